//! The copy rule, epochs, cutovers and due times.

use RelocateError::{Fenced, InsufficientCopies, StaleLocation};

use crate::fixture::*;

const ARCHIVE: u32 = 0;

/// A shard with one group, whose payload is on the nodes 1, 2 and 3, and an open attempt.
fn create_migrating_group() -> (Shard, GroupKey, Epoch) {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    shard.commit(&group, vec![build_put("a", vec![create_payload(1, 5)])]);
    let epoch = shard.begin_migration(&group);
    (shard, group, epoch)
}

fn build_schedule(shard: &Shard, group: &GroupKey) -> Schedule {
    let record = shard.get_group(group).unwrap();
    Schedule {
        group: group.clone(),
        observed_version: record.version,
        observed_access_time: record.placement.last_access_time,
        observed_requirement: Default::default(),
        observed_move_count: 0,
        due_time: AgingTime(900),
        due_time_if_changed: AgingTime(300),
        history: "history".into(),
    }
}

#[test]
fn relocation_enforces_the_copy_rule() {
    enum Fault {
        Damage(u32),
        Removal(u32),
        Restart(u32),
    }
    use Fault::*;
    let refused = Err(InsufficientCopies);
    // (name, has an archive copy, faults, added, removed, expected)
    let cases = [
        ("two local copies", false, vec![], vec![], vec![3], refused),
        ("replacement", false, vec![], vec![4], vec![3], Ok(())),
        ("demotion", false, vec![], vec![ARCHIVE], vec![1, 2, 3], Ok(())),
        ("no copy", true, vec![], vec![], vec![ARCHIVE, 1, 2, 3], refused),
        ("archive copy dropped", true, vec![], vec![], vec![ARCHIVE], Ok(())),
        ("only a damaged pack", true, vec![Damage(ARCHIVE)], vec![], vec![1, 2, 3], refused),
        ("damaged pack, two local", true, vec![Damage(ARCHIVE)], vec![], vec![1], refused),
        ("damaged pack dropped", true, vec![Damage(ARCHIVE)], vec![], vec![ARCHIVE], Ok(())),
        ("damaged local copy", true, vec![Damage(1)], vec![], vec![ARCHIVE], refused),
        ("copy on a non-member", true, vec![Removal(1)], vec![], vec![ARCHIVE], refused),
        ("unchecked copy", true, vec![Restart(1)], vec![], vec![ARCHIVE], refused),
        (
            "unchecked copy dropped",
            true,
            vec![Damage(ARCHIVE), Restart(1)],
            vec![],
            vec![1],
            refused,
        ),
        ("partial repair", false, vec![Damage(1), Removal(2)], vec![4], vec![1], Ok(())),
        ("intact copy swapped", false, vec![Damage(1)], vec![4], vec![3], Ok(())),
        ("damaged copy dropped", false, vec![Damage(1)], vec![], vec![1], refused),
        ("restarted target", false, vec![Restart(4)], vec![4], vec![], Err(StaleLocation)),
    ];
    for (case_name, is_archived, faults, added, removed, expected) in cases {
        let (mut shard, group, epoch) = create_migrating_group();
        let locate =
            |node| if node == ARCHIVE { locate_in_pack(epoch) } else { locate_on_node(node) };
        if is_archived {
            shard
                .relocate(&shard.build_relocation(epoch, &group, &[locate(ARCHIVE)], &[]))
                .unwrap();
        }
        for fault in faults {
            match fault {
                Damage(node) => drop(shard.apply(Command::MarkDamaged(vec![locate(node).file]))),
                Removal(node) => shard.remove_member(node),
                Restart(node) => shard.rejoin(node, 2),
            }
        }
        let [added, removed] =
            [added, removed].map(|nodes| Vec::from_iter(nodes.into_iter().map(locate)));
        let relocate = shard.build_relocation(epoch, &group, &added, &removed);
        let payloads = shard.list_payloads(&group);
        assert_eq!(shard.relocate(&relocate), expected, "case: {case_name}");
        assert_eq!(shard.list_payloads(&group) != payloads, expected.is_ok(), "case: {case_name}");
        let rows = shard.list_rows();
        assert_eq!(shard.relocate(&relocate), expected, "duplicate of case: {case_name}");
        assert_eq!(shard.list_rows(), rows, "duplicate of case: {case_name}");
    }
}

#[test]
fn relocation_is_fenced() {
    type Change = fn(&mut Shard, &GroupKey, Epoch);
    let cases: [(&str, Change); 4] = [
        ("later attempt", |shard, group, _| _ = shard.begin_migration(group)),
        ("closed", |shard, _, epoch| _ = shard.apply(Command::CloseAttempts(vec![epoch]))),
        ("recreated", |shard, group, _| {
            shard.commit(group, vec![Operation::DeleteGroup, build_put("a", vec![])]);
        }),
        ("namespace deleted", |shard, _, _| {
            let command = shard.build_namespace_deletion("n");
            shard.apply(command);
        }),
    ];
    for (case_name, change) in cases {
        let (mut shard, group, epoch) = create_migrating_group();
        let relocate = shard.build_relocation(epoch, &group, &[locate_on_node(4)], &[]);
        change(&mut shard, &group, epoch);
        assert_eq!(shard.relocate(&relocate), Err(Fenced), "case: {case_name}");
    }
}

#[test]
fn pack_reference_needs_its_attempt_and_its_size() {
    let (mut shard, group, earlier_epoch) = create_migrating_group();
    let epoch = shard.begin_migration(&group);
    let pack = locate_in_pack(epoch);
    let locations = [
        locate_in_pack(earlier_epoch),
        Location { offset: 996, ..pack },
        Location { offset: u64::MAX, ..pack },
    ];
    let unsized_pack =
        Relocate { pack_sizes: Vec::new(), ..shard.build_relocation(epoch, &group, &[pack], &[]) };
    assert_eq!(shard.relocate(&unsized_pack), Err(StaleLocation));
    for location in locations {
        let relocate = shard.build_relocation(epoch, &group, &[location], &[]);
        assert_eq!(shard.relocate(&relocate), Err(StaleLocation), "{location:?}");
    }
}

#[test]
fn cutover_leaves_newer_writes_their_copies() {
    let (mut shard, group, _) = create_migrating_group();
    shard.commit(&group, vec![build_put("b", vec![create_payload(2, 7)])]);
    let epoch = shard.begin_migration(&group);
    let local = [1, 2, 3].map(locate_on_node);
    let mut relocate = shard.build_relocation(epoch, &group, &[locate_in_pack(epoch)], &local);
    let schedule = build_schedule(&shard, &group);
    relocate.groups[0].cutover =
        Some(Cutover { tier: DurableTier::Archive, hold_time: None, schedule });
    let version = shard.commit(&group, vec![build_put("a", vec![create_payload(3, 11)])]).version;
    for _ in 0..2 {
        shard.relocate(&relocate).unwrap();
        let GroupRecord { usage, placement, version: new_version, .. } =
            shard.get_group(&group).unwrap();
        assert_eq!(usage, Usage { fresh_bytes: 11, warm_bytes: 0, cold_bytes: 7 });
        assert_eq!(
            (new_version, placement.move_count, placement.due_time),
            (version, 1, AgingTime(300))
        );
    }
    let newest = query::list_newest_payloads(&*shard.snapshot(), &group, 0, 1).unwrap();
    assert_eq!((newest[0].0.version, &newest[0].1.locations[..]), (version, &local[..]));

    // A commit makes an archived group due at once.
    shard.commit(&group, vec![]);
    assert_eq!(shard.get_group(&group).unwrap().placement.due_time, AgingTime(100));
}

#[test]
fn hold_lasts_until_a_later_touch() {
    for (touch_time, expected) in [(140, Some(AgingTime(150))), (160, None)] {
        for order in [[0, 1], [1, 0]] {
            let (mut shard, group, epoch) = create_migrating_group();
            let mut relocate = shard.build_relocation(epoch, &group, &[], &[]);
            let (hold_time, schedule) = (Some(AgingTime(150)), build_schedule(&shard, &group));
            relocate.groups[0].cutover =
                Some(Cutover { tier: DurableTier::Archive, hold_time, schedule });
            let touch = Touch {
                group: group.clone(),
                time: AgingTime(touch_time),
                due_time: AgingTime(170),
            };
            let commands = [Command::Relocate(relocate), Command::Touch(vec![touch])];
            for index in order {
                shard.apply(commands[index].clone());
            }
            let hold_time = shard.get_group(&group).unwrap().placement.hold_time;
            assert_eq!(hold_time, expected, "touch_time: {touch_time}, order: {order:?}");
        }
    }
}

#[test]
fn schedule_notices_concurrent_changes() {
    let recreation = vec![Operation::DeleteGroup, build_put("a", vec![])];
    for (operations, due_time) in [(None, 900), (Some(vec![]), 300), (Some(recreation), 200)] {
        let (mut shard, group, _) = create_migrating_group();
        let schedule = build_schedule(&shard, &group);
        if let Some(operations) = operations {
            shard.commit(&group, operations);
        }
        shard.apply(Command::Schedule(vec![schedule]));
        let list_due = |after, now| {
            query::list_due_groups(&*shard.snapshot(), after, AgingTime(now), 9).unwrap()
        };
        let entry = (AgingTime(due_time), group);
        assert_eq!(list_due(None, due_time), std::slice::from_ref(&entry));
        assert_eq!(list_due(None, due_time - 1), []);
        assert_eq!(list_due(Some(&entry), u64::MAX), []);
    }
}
