//! From cluster version 6 on, a TTL counts from the stamp that follows its restart.

use std::collections::BTreeMap;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tiermem_proto::boundary::encode_after_group;
use tiermem_proto::codec::version::{ClusterVersion, Feature};

use crate::fixture::*;
use crate::overrides::{
    create_groups, create_namespace_address, expire_group, set_target, set_ttl,
};

const UNSTAMPED_TABLE: u8 = 16;
const ACTIVATION: Command = Command::ActivateVersion(Feature::TTL_STAMPS.get_first_version());

/// Creates `group_count` unstamped groups in a namespace with a TTL of 1,000 microseconds.
fn create_shard(group_count: usize) -> (Shard, Vec<GroupKey>) {
    let mut shard = Shard::new();
    shard.apply(ACTIVATION);
    set_ttl(&mut shard, &create_namespace_address(), Some(1000), 0);
    let groups = create_groups(&mut shard, group_count);
    (shard, groups)
}

fn build_stamp(shard: &Shard, time: u64) -> Command {
    Command::StampTtls { counter: shard.get_record().counter, time: TtlTime(time) }
}

fn stamp_groups(shard: &mut Shard, time: u64) {
    shard.apply(build_stamp(shard, time));
}

fn commit_at(shard: &mut Shard, group: &GroupKey, time: u64) {
    shard.commit_with_ttl_start(group, vec![build_put("a", Vec::new())], time);
}

fn get_expiry_time(shard: &Shard, group: &GroupKey) -> Option<u64> {
    Some(shard.get_group(group).unwrap().get_expiry_time().0).filter(|time| *time != u64::MAX)
}

fn has_stamp_cursor(shard: &Shard) -> bool {
    query::get_shard_extension(&*shard.snapshot()).unwrap().stamp_cursor.is_some()
}

fn count_unstamped_rows(shard: &Shard) -> usize {
    shard.list_rows().iter().filter(|(key, _)| key[0] == UNSTAMPED_TABLE).count()
}

#[test]
fn time_of_a_commit_does_not_affect_its_expiry() {
    for commit_time in [0, 1 << 50] {
        let (mut shard, groups) = create_shard(1);
        commit_at(&mut shard, &groups[0], commit_time);
        assert!(!expire_group(&mut shard, &groups[0], u64::MAX));
        stamp_groups(&mut shard, 5000);
        assert!(!expire_group(&mut shard, &groups[0], 6000));
        assert!(expire_group(&mut shard, &groups[0], 6001));
    }
}

#[test]
fn late_or_repeated_stamp_skips_later_commits() {
    let (mut shard, groups) = create_shard(2);
    let late_stamp = build_stamp(&shard, 2000);
    commit_at(&mut shard, &groups[1], 0);
    shard.apply(late_stamp.clone());
    assert_eq!([0, 1].map(|index| get_expiry_time(&shard, &groups[index])), [Some(3000), None]);
    stamp_groups(&mut shard, 5000);
    shard.apply(late_stamp);
    let expiry_times = [0, 1].map(|index| get_expiry_time(&shard, &groups[index]));
    assert_eq!(expiry_times, [Some(3000), Some(6000)]);
    assert!(!has_stamp_cursor(&shard));
}

#[test]
fn group_without_a_finite_ttl_needs_no_stamp() {
    for ttl_us in [None, Some(u64::MAX)] {
        let [old_rows, new_rows] = [false, true].map(|has_stamps| {
            let mut shard = Shard::new();
            // An upgrade directly from version 4 would also record deletions.
            shard.apply(Command::ActivateVersion(ClusterVersion::V5));
            set_ttl(&mut shard, &create_namespace_address(), ttl_us, 0);
            if has_stamps {
                shard.apply(ACTIVATION);
            }
            create_groups(&mut shard, 3);
            assert!(!has_stamp_cursor(&shard));
            // The first row is the shard row, which has the cluster version.
            shard.list_rows().split_off(1)
        });
        assert_eq!(old_rows, new_rows);
    }
}

#[test]
fn only_a_change_of_the_applicable_ttl_restarts_it() {
    for change_time in [0, 1 << 50] {
        let (mut shard, groups) = create_shard(1);
        stamp_groups(&mut shard, 100);
        let (namespace, own) =
            (create_namespace_address(), OverrideAddress::Group(groups[0].clone()));
        for (case_name, address, ttl_us, stamp_time, expected) in [
            ("same TTL again", &namespace, Some(1000), 200, Some(1100)),
            ("other namespace TTL", &namespace, Some(2000), 300, Some(2300)),
            ("group TTL", &own, Some(5000), 400, Some(5400)),
            ("same group TTL again", &own, Some(5000), 450, Some(5400)),
            ("replaced namespace TTL", &namespace, Some(3000), 500, Some(5400)),
            ("exemption", &own, Some(u64::MAX), 600, None),
            ("group TTL removed", &own, None, 700, Some(3700)),
            ("group TTL removed again", &own, None, 800, Some(3700)),
            ("namespace TTL removed", &namespace, None, 900, None),
        ] {
            set_ttl(&mut shard, address, ttl_us, change_time);
            let target = Target::Latency(std::time::Duration::from_millis(stamp_time));
            set_target(&mut shard, address, Some(target));
            stamp_groups(&mut shard, stamp_time);
            assert_eq!(get_expiry_time(&shard, &groups[0]), expected, "case: {case_name}");
        }
    }
}

#[test]
fn group_that_awaits_its_refresh_restarts_a_ttl_that_was_removed_and_set_again() {
    let (mut shard, groups) = create_shard(300);
    stamp_groups(&mut shard, 100);
    for ttl_us in [None, Some(1000)] {
        set_ttl(&mut shard, &create_namespace_address(), ttl_us, 0);
    }
    assert_eq!(get_expiry_time(&shard, &groups[299]), Some(1100), "the refresh must be queued");
    assert!(!expire_group(&mut shard, &groups[299], 9000));
    stamp_groups(&mut shard, 9000);
    shard.collect_garbage();
    assert_eq!(get_expiry_time(&shard, &groups[299]), Some(10_000));
}

#[test]
fn one_entry_stamps_a_bounded_number_of_groups() {
    let (mut shard, _) = create_shard(600);
    for expected_count in [88, 0] {
        stamp_groups(&mut shard, 100);
        assert_eq!(count_unstamped_rows(&shard), expected_count);
        assert_eq!(has_stamp_cursor(&shard), expected_count > 0);
    }
}

#[test]
fn activation_keeps_running_ttls_and_stamps_those_of_a_queued_refresh() {
    let mut shard = Shard::new();
    let groups = create_groups(&mut shard, 300);
    set_ttl(&mut shard, &create_namespace_address(), Some(1000), 500);
    commit_at(&mut shard, &groups[1], 700);
    assert!(!has_stamp_cursor(&shard));
    shard.apply(ACTIVATION);
    commit_at(&mut shard, &groups[299], 0);
    shard.collect_garbage();
    stamp_groups(&mut shard, 5000);
    let expiry_times = [0, 1, 299].map(|index| get_expiry_time(&shard, &groups[index]));
    assert_eq!(expiry_times, [Some(1500), Some(1700), Some(6000)]);
}

#[test]
fn each_half_of_a_split_stamps_its_groups() {
    for (half, owned) in [(Half::Lower, 0..150), (Half::Upper, 150..300)] {
        let (mut shard, groups) = create_shard(300);
        shard.apply(Command::KeepHalf { half, key: encode_after_group(&groups[149]) });
        assert!(is_trimming(&*shard.snapshot()).unwrap());
        stamp_groups(&mut shard, 100);
        shard.collect_garbage();
        let expired = query::list_expired_groups(&*shard.snapshot(), TtlTime(1101), 300).unwrap();
        assert!(expired.iter().map(|(_, group)| group).eq(&groups[owned]));
    }
}

#[test]
fn deletions_remove_the_names_of_unstamped_groups() {
    let (mut shard, groups) = create_shard(300);
    shard.commit(&groups[0], vec![Operation::DeleteGroup]);
    assert_eq!(count_unstamped_rows(&shard), 299);
    let deletion = shard.build_namespace_deletion("n");
    shard.apply(deletion);
    shard.collect_garbage();
    assert_eq!(count_unstamped_rows(&shard), 0);
    stamp_groups(&mut shard, 100);
    assert!(!has_stamp_cursor(&shard));
}

#[test]
fn repair_restores_the_index_of_unstamped_groups() {
    let (mut shard, groups) = create_shard(1);
    let rows = shard.list_rows();
    shard.update_rows(|transaction, membership| {
        let entries = rows.into_iter().filter(|(key, _)| key[0] == UNSTAMPED_TABLE);
        entries.for_each(|(key, _)| transaction.delete(key));
        assert!(verify_invariants(transaction, membership).is_err());
        rebuild_derived_rows(transaction, membership, &[], RepairRules::Complete)
    });
    stamp_groups(&mut shard, 100);
    assert_eq!(get_expiry_time(&shard, &groups[0]), Some(1100));
}

#[test]
fn late_clamp_shortens_no_ttl() {
    let (mut shard, groups) = create_shard(2);
    stamp_groups(&mut shard, 100);
    commit_at(&mut shard, &groups[1], 0);
    stamp_groups(&mut shard, 90_000);
    shard.apply(Command::ClampTimes { aging_time: AgingTime(200), ttl_time: TtlTime(200) });
    stamp_groups(&mut shard, 5000);
    let expiry_times = [0, 1].map(|index| get_expiry_time(&shard, &groups[index]));
    assert_eq!(expiry_times, [Some(1100), Some(6000)]);
}

/// The step number is the correct time. Stamps are applied late, and all other times are random.
#[test]
fn random_commands_end_each_ttl_and_none_early() {
    let (mut random, (mut shard, _)) = (StdRng::seed_from_u64(1), create_shard(0));
    // These groups precede the checked ones, whose refreshes therefore wait in the garbage queue.
    create_groups(&mut shard, 130);
    let mut namespace_ttl_us = Some(1000);
    // The own TTL of each group, and the time of the latest restart of its TTL.
    let mut model = BTreeMap::<GroupKey, (Option<u64>, u64)>::new();
    let (mut stamps, mut expired_count) = (vec![build_stamp(&shard, 0)], 0);
    for now in 1..3000 {
        let group = create_key("n", &format!("g{}", random.random_range(0..6)));
        let wrong_time = random.random_range(0..6000);
        let ttl_us = [None, None, Some(5), Some(30)][random.random_range(0..4)];
        match (random.random_range(0..24), model.get_mut(&group)) {
            (0..4, _) => {
                commit_at(&mut shard, &group, wrong_time);
                model.entry(group).or_default().1 = now;
            }
            (4, Some(state)) if state.0 != ttl_us => {
                set_ttl(&mut shard, &OverrideAddress::Group(group), ttl_us, wrong_time);
                *state = (ttl_us, now);
            }
            (5, _) if namespace_ttl_us != ttl_us => {
                set_ttl(&mut shard, &create_namespace_address(), ttl_us, wrong_time);
                namespace_ttl_us = ttl_us;
                model
                    .values_mut()
                    .filter(|state| state.0.is_none())
                    .for_each(|state| state.1 = now);
            }
            (6, _) => drop(shard.apply(Command::CollectGarbage { request_floor_us: 0 })),
            (7, _) if now % 4 == 0 => {
                let (aging_time, ttl_time) = (AgingTime(now), TtlTime(wrong_time));
                shard.apply(Command::ClampTimes { aging_time, ttl_time });
            }
            (8..12, _) => stamps.push(build_stamp(&shard, now)),
            (12..16, _) => {
                let index = stamps.len().saturating_sub(random.random_range(1..4));
                shard.apply(stamps[index].clone());
            }
            (_, Some(&mut (own_ttl_us, start_time))) if expire_group(&mut shard, &group, now) => {
                let ttl_us = own_ttl_us.or(namespace_ttl_us).expect("the group has a TTL");
                assert!(start_time + ttl_us < now, "start_time={start_time}, now={now}");
                model.remove(&group);
                expired_count += 1;
            }
            _ => {}
        }
    }
    assert!(expired_count > 20, "expired_count={expired_count}");
    shard.collect_garbage();
    stamp_groups(&mut shard, 3000);
    for (group, (own_ttl_us, _)) in model {
        let has_ttl = own_ttl_us.or(namespace_ttl_us).is_some();
        assert_eq!(expire_group(&mut shard, &group, 3031), has_ttl);
    }
    shard.verify_batched_replay();
}
