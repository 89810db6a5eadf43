//! Targets and TTLs. Commits of the fixture are at time 100 and due at time 200.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

const SLOW: Target = Target::Latency(Duration::from_secs(1));
const FAST: Target = Target::Latency(Duration::from_millis(50));

pub fn create_namespace_address() -> OverrideAddress {
    OverrideAddress::Namespace { tenant: "t".into(), namespace: "n".into() }
}

fn build_change(shard: &mut Shard, address: &OverrideAddress) -> OverrideChange {
    let (request, address) = (shard.create_request(), address.clone());
    OverrideChange { request, address, target: None, ttl: None, time: AgingTime(100) }
}

pub fn set_target(
    shard: &mut Shard,
    address: &OverrideAddress,
    target: Option<Target>,
) -> WriteOutcome {
    let change = OverrideChange { target: Some(target), ..build_change(shard, address) };
    let Outcome::Write(outcome) = shard.apply(Command::SetOverrides(change)) else {
        panic!("no write")
    };
    outcome
}

pub fn set_ttl(shard: &mut Shard, address: &OverrideAddress, ttl_us: Option<u64>, time: u64) {
    let (ttl, time) = (Some(ttl_us.map(Duration::from_micros)), AgingTime(time));
    let change = OverrideChange { ttl, time, ..build_change(shard, address) };
    shard.apply(Command::SetOverrides(change));
}

fn get_requirement(shard: &Shard, group: &GroupKey) -> Requirement {
    shard.get_group(group).unwrap().placement.requirement
}

pub fn create_groups(shard: &mut Shard, count: usize) -> Vec<GroupKey> {
    let groups: Vec<_> = (0..count).map(|index| create_key("n", &format!("{index:03}"))).collect();
    for group in &groups {
        let commit = shard.build_commit(group, vec![build_put("a", Vec::new())]);
        shard.apply_unverified(Command::Commit(commit));
    }
    groups
}

/// Proposes the expiry of `group` at its current version, and returns whether it was deleted.
pub fn expire_group(shard: &mut Shard, group: &GroupKey, time: u64) -> bool {
    let groups = vec![(group.clone(), shard.get_group(group).unwrap().version)];
    shard.apply(Command::Expire { groups, time: TtlTime(time) });
    shard.get_group(group).is_none()
}

#[test]
fn most_specific_target_wins() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let version = shard.commit(&group, vec![build_put("a", Vec::new())]).version;
    let targets = [Some(Target::PinDram), None, None, None];
    shard.apply(Command::SetKindTargets { targets, time: AgingTime(100) });
    let mut expected = (Target::PinDram, TargetScope::Kind);
    for (address, target, scope) in [
        (create_namespace_address(), Target::PinNvme, TargetScope::Namespace),
        (OverrideAddress::Group(group.clone()), FAST, TargetScope::Group),
        (OverrideAddress::Object(group.clone(), "a".into()), SLOW, TargetScope::Object),
    ] {
        set_target(&mut shard, &address, Some(target));
        set_target(&mut shard, &address, None);
        assert_eq!(get_requirement(&shard, &group).fastest, Some(expected));
        set_target(&mut shard, &address, Some(target));
        expected = (target, scope);
        assert_eq!(get_requirement(&shard, &group).fastest, Some(expected));
    }
    let record = shard.get_group(&group).unwrap();
    assert_eq!((record.version, record.placement.due_time), (version, AgingTime(100)));
}

#[test]
fn group_needs_fastest_target_of_its_live_objects() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    shard.commit(&group, vec![build_put("a", Vec::new()), build_append("b", Vec::new())]);
    let create_address = |name: &str| OverrideAddress::Object(group.clone(), name.into());
    set_target(&mut shard, &create_address("b"), Some(Target::PinArchive));
    assert!(!get_requirement(&shard, &group).is_pinned_to_archive());
    set_target(&mut shard, &create_address("a"), Some(Target::PinDram));
    shard.commit(&group, vec![build_put("a", vec![create_payload(1, 10)])]);
    assert!(get_requirement(&shard, &group).needs_dram());
    shard.commit(&group, vec![Operation::Delete { name: "a".into() }]);
    assert!(get_requirement(&shard, &group).is_pinned_to_archive());
    let error = expect_refusal(set_target(&mut shard, &create_address("a"), Some(FAST)));
    assert_eq!(error.kind(), ErrorKind::NotFound);
}

#[test]
fn distinct_object_targets_are_limited() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    for index in 1..=33 {
        shard.commit(&group, vec![build_put(&index.to_string(), Vec::new())]);
        let address = OverrideAddress::Object(group.clone(), index.to_string());
        let target = Target::Latency(Duration::from_millis(index));
        let outcome = set_target(&mut shard, &address, Some(target));
        assert_eq!(matches!(outcome, WriteOutcome::Refused(_)), index == 33, "{outcome:?}");
    }
}

#[test]
fn namespace_target_reaches_present_and_future_groups_in_bounded_entries() {
    let (mut shard, address) = (Shard::new(), create_namespace_address());
    let groups = create_groups(&mut shard, 300);
    set_target(&mut shard, &address, Some(Target::PinDram));
    assert!(!get_requirement(&shard, &groups[299]).needs_dram());
    shard.collect_garbage();
    assert_eq!(query::list_dram_groups(&*shard.snapshot(), None, 1000).unwrap(), groups);

    let deletion = shard.build_namespace_deletion("n");
    shard.apply(deletion);
    assert_eq!(
        query::get_overrides(&*shard.snapshot(), &address).unwrap(),
        Some(Overrides::default())
    );
    set_target(&mut shard, &address, Some(FAST));
    assert!(query::list_namespaces(&*shard.snapshot(), "t", "", "", 10).unwrap().names.is_empty());
    assert_eq!(shard.get_group(&groups[299]), None);
    shard.commit(&groups[299], vec![build_put("a", Vec::new())]);
    shard.collect_garbage();
    assert_eq!(get_requirement(&shard, &groups[299]).get_target(), Some(FAST));
}

#[test]
fn late_retry_and_stale_schedule_do_not_undo_change() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let version = shard.commit(&group, vec![build_put("a", Vec::new())]).version;
    let address = OverrideAddress::Group(group.clone());
    let first = OverrideChange { target: Some(Some(SLOW)), ..build_change(&mut shard, &address) };
    shard.apply(Command::SetOverrides(first.clone()));
    let schedule = Schedule {
        group: group.clone(),
        observed_version: version,
        observed_access_time: AgingTime(100),
        observed_requirement: get_requirement(&shard, &group),
        observed_move_count: 0,
        due_time: AgingTime::NEVER,
        due_time_if_changed: AgingTime::NEVER,
        history: Default::default(),
    };
    set_target(&mut shard, &address, Some(FAST));
    shard.apply(Command::SetOverrides(first));
    shard.apply(Command::Schedule(vec![schedule]));
    let placement = shard.get_group(&group).unwrap().placement;
    assert_eq!(
        (placement.requirement.get_target(), placement.due_time),
        (Some(FAST), AgingTime(100))
    );
}

#[test]
fn commit_beats_concurrent_expiry_whatever_the_clock() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    set_ttl(&mut shard, &create_namespace_address(), Some(1000), 0);
    let version = shard.commit(&group, vec![build_put("a", vec![create_payload(1, 10)])]).version;
    assert!(!expire_group(&mut shard, &group, 1099));
    shard.commit(&group, vec![build_append("b", vec![create_payload(2, 10)])]);
    shard.apply(Command::Expire { groups: vec![(group.clone(), version)], time: TtlTime(9000) });
    assert_eq!(shard.get_group(&group).unwrap().object_count, 2);
    assert!(expire_group(&mut shard, &group, 1101));
    assert_eq!(shard.get_record().usage, Usage::default());
}

#[test]
fn ttl_counts_from_later_of_commit_and_change() {
    let mut shard = Shard::new();
    let group = &create_groups(&mut shard, 1)[0];
    let (namespace, own) = (create_namespace_address(), OverrideAddress::Group(group.clone()));
    for (case_name, address, ttl_us, time, expected) in [
        ("namespace TTL", &namespace, Some(1000), 500, 1500),
        ("same TTL again", &namespace, Some(1000), 900, 1500),
        ("longer group TTL", &own, Some(5000), 50, 5100),
        ("exemption", &own, Some(u64::MAX), 900, u64::MAX),
        ("group TTL removed", &own, None, 2000, 3000),
        ("group TTL removed again", &own, None, 2500, 3000),
        ("namespace TTL removed", &namespace, None, 900, u64::MAX),
    ] {
        set_ttl(&mut shard, address, ttl_us, time);
        let expiry_time = shard.get_group(group).unwrap().get_expiry_time();
        assert_eq!(expiry_time, TtlTime(expected), "case: {case_name}");
    }
}

#[test]
fn ttl_of_an_imported_group_counts_from_the_import() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    set_ttl(&mut shard, &create_namespace_address(), Some(1000), 0);
    shard.commit_with_ttl_start(&group, Vec::new(), 5000);
    assert_eq!(shard.get_group(&group).unwrap().placement.last_access_time, AgingTime(100));
    assert!(!expire_group(&mut shard, &group, 5999));
    assert!(expire_group(&mut shard, &group, 6001));
}

#[test]
fn removed_namespace_ttl_deletes_no_group_that_awaits_its_refresh() {
    let (mut shard, address) = (Shard::new(), create_namespace_address());
    set_ttl(&mut shard, &address, Some(1000), 0);
    let groups = create_groups(&mut shard, 300);
    set_ttl(&mut shard, &address, None, 500);
    assert_eq!(shard.get_group(&groups[299]).unwrap().get_expiry_time(), TtlTime(1100));
    assert!(!expire_group(&mut shard, &groups[299], 9000));
}

#[test]
fn clamp_lowers_future_ttl_starts_except_those_of_later_commits() {
    let (mut shard, address) = (Shard::new(), create_namespace_address());
    set_ttl(&mut shard, &address, Some(1000), 90_000);
    let groups = create_groups(&mut shard, 140);
    shard.apply(Command::ClampTimes { aging_time: AgingTime(50), ttl_time: TtlTime(200) });
    let get_expiry_time =
        |shard: &Shard, index: usize| shard.get_group(&groups[index]).unwrap().get_expiry_time().0;
    assert_eq!(get_expiry_time(&shard, 139), 91_000, "the pass must still be queued");
    shard.commit_with_ttl_start(&groups[139], Vec::new(), 700);
    shard.apply(Command::CollectGarbage { request_floor_us: 0 });
    assert_eq!([0, 138, 139].map(|index| get_expiry_time(&shard, index)), [1200, 1200, 1700]);
    assert_eq!(shard.get_group(&groups[0]).unwrap().placement.last_access_time, AgingTime(50));
}

/// `Shard::apply` recomputes the counts, the requirements and the indexes after each command.
#[test]
fn random_changes_keep_counts_and_indexes_consistent() {
    let targets = [None, Some(Target::PinDram), Some(FAST), Some(Target::PinArchive)];
    let (mut random, mut shard) = (StdRng::seed_from_u64(1), Shard::new());
    let mut expired_count = 0;
    for time in 100..3100 {
        let group = create_key("n", &random.random_range(0..4).to_string());
        let (name, target) =
            (random.random_range(0..3).to_string(), targets[random.random_range(0..4)]);
        let address = match random.random_range(0..3) {
            0 => create_namespace_address(),
            1 => OverrideAddress::Group(group.clone()),
            _ => OverrideAddress::Object(group.clone(), name.clone()),
        };
        let command = match random.random_range(0..20) {
            0..4 => {
                set_target(&mut shard, &address, target);
                continue;
            }
            4 | 5 => {
                set_ttl(&mut shard, &address, target.map(|_| random.random_range(1..30)), time);
                continue;
            }
            6 | 7 if shard.get_group(&group).is_some() => {
                let is_expired = shard.get_group(&group).unwrap().get_expiry_time().0 < time;
                assert_eq!(expire_group(&mut shard, &group, time), is_expired);
                expired_count += u32::from(is_expired);
                continue;
            }
            8 => Command::SetKindTargets {
                targets: [target, None, None, None],
                time: AgingTime(time),
            },
            9 if time % 4 == 0 => shard.build_namespace_deletion("n"),
            10 => Command::CollectGarbage { request_floor_us: 0 },
            choice => {
                let operation = match choice {
                    11 => Operation::DeleteGroup,
                    12 | 13 => Operation::Delete { name },
                    14 | 15 => build_append(&name, vec![create_payload(time, 1)]),
                    _ => build_put(&name, vec![create_payload(time, 1)]),
                };
                Command::Commit(Commit {
                    time: AgingTime(time),
                    ttl_start_time: TtlTime(time),
                    ..shard.build_commit(&group, vec![operation])
                })
            }
        };
        shard.apply(command);
    }
    assert!(expired_count > 0);
}

#[test]
fn ttl_is_extended_only_if_no_client_has_set_it_since_the_restore() {
    let address = OverrideAddress::of_namespace(&create_key("n", "g"));
    let restored = Ttl { duration: std::time::Duration::from_secs(1), start_time: TtlTime(5) };
    let (mut shard, time) = (Shard::new(), AgingTime(5));
    // The client repeats the restored TTL, which keeps its start time.
    for restore_id in [None, Some(1)] {
        let (request, address) = (shard.create_request(), address.clone());
        let ttl = Some(Some(restored.duration));
        let change = OverrideChange { request, address, target: None, ttl, time };
        let guard = WriteGuard { restore_id, ..Default::default() }.into();
        shard.apply(Command::SetOverridesAt { change, ttl_time: restored.start_time, guard });
    }
    for (restore_id, expected) in [(1, Some(restored)), (2, None)] {
        let extension =
            TtlExtension { address: address.clone(), restored, longer: None, restore_id, time };
        shard.apply(Command::ExtendRestoredTtl(extension));
        let overrides = query::get_overrides(&*shard.snapshot(), &address).unwrap().unwrap();
        assert_eq!(overrides.ttl, expected);
    }
}
