//! Fences and releases under delayed and duplicated commands.

use crate::fixture::*;

/// Commits a payload at `location` and on the nodes 2 and 3, and returns whether it was accepted.
fn try_reference(shard: &mut Shard, location: Location) -> bool {
    let mut payload = create_payload(1, 5);
    payload.locations[0] = location;
    let commit =
        shard.build_commit(&create_key("n", "probe"), vec![build_append("a", vec![payload])]);
    let rows = shard.list_rows();
    match shard.write(&commit) {
        WriteOutcome::Applied { .. } => true,
        outcome => {
            assert_eq!(outcome, WriteOutcome::StaleLocations(vec![location.segment().unwrap()]));
            assert_eq!(shard.list_rows(), rows);
            false
        }
    }
}

fn release_segments(shard: &mut Shard, command: Command) -> Vec<Location> {
    let Outcome::Released { segments, .. } = shard.apply(command) else { panic!() };
    segments.into_iter().map(|id| Location { file: FileId::Segment(id), offset: 0 }).collect()
}

#[test]
fn commit_refuses_a_stale_holder() {
    let location = locate_on_node(1);
    type Change<'a> = &'a dyn Fn(&mut Shard);
    let cases: [(&str, Change); 5] = [
        ("restarted", &|shard| shard.rejoin(1, 2)),
        ("removed", &|shard| shard.remove_member(1)),
        ("excluded", &|shard| drop(shard.apply(Command::SetExcludedHolders([NodeId(1)].into())))),
        ("fenced", &|shard| drop(shard.apply(build_release(1, 1, 1, &[], &[])))),
        ("damaged", &|shard| drop(shard.apply(Command::MarkDamaged(vec![location.file])))),
    ];
    for (case_name, change) in cases {
        let mut shard = Shard::new();
        assert!(try_reference(&mut shard, location), "case: {case_name}");
        change(&mut shard);
        assert!(!try_reference(&mut shard, location), "case: {case_name}");
        assert!(try_reference(&mut shard, locate_on_node(4)), "case: {case_name}");
    }
}

#[test]
fn release_covers_only_fenced_segments_without_references() {
    let mut shard = Shard::new();
    let candidates = [0, 1, 2, 3].map(|sequence| locate_in_segment(1, 1, sequence));
    assert!(try_reference(&mut shard, candidates[0]));
    let command = build_release(1, 1, 3, &[2], &[&candidates[..], &[locate_on_node(5)]].concat());
    assert_eq!(release_segments(&mut shard, command.clone()), [candidates[1]]);
    shard.commit(&create_key("n", "probe"), vec![Operation::DeleteGroup]);
    assert_eq!(release_segments(&mut shard, command), candidates[..2]);
}

#[test]
fn fences_combine_to_their_union_in_any_order() {
    let fences = [build_release(1, 1, 3, &[0, 1, 5], &[]), build_release(1, 1, 6, &[1, 2, 4], &[])];
    for order in [[0, 1, 0], [1, 0, 1]] {
        let mut shard = Shard::new();
        for index in order {
            shard.apply(fences[index].clone());
        }
        let accepted: Vec<_> = (0..7)
            .filter(|sequence| try_reference(&mut shard, locate_in_segment(1, 1, *sequence)))
            .collect();
        assert_eq!(accepted, [1, 4, 6], "order: {order:?}");
    }
}

#[test]
fn release_from_another_boot_of_a_member_has_no_effect() {
    let mut shard = Shard::new();
    shard.rejoin(1, 2);
    shard.apply(build_release(1, 2, 1, &[], &[]));
    let rows = shard.list_rows();
    for boot in [1, 3] {
        let candidates = [locate_in_segment(1, boot, 0), locate_in_segment(1, 2, 5)];
        assert_eq!(release_segments(&mut shard, build_release(1, boot, 9, &[], &candidates)), []);
        assert_eq!(shard.list_rows(), rows);
    }
}

#[test]
fn fence_of_a_non_member_survives_a_delayed_request_and_its_return() {
    let mut shard = Shard::new();
    shard.remove_member(1);
    let released = locate_in_segment(1, 2, 0);
    assert_eq!(release_segments(&mut shard, build_release(1, 2, 1, &[], &[released])), [released]);
    shard.apply(build_release(1, 1, 9, &[], &[locate_on_node(1)]));
    shard.rejoin(1, 2);
    assert!(!try_reference(&mut shard, released));
    assert!(try_reference(&mut shard, locate_in_segment(1, 2, 1)));
}

#[test]
fn released_segment_stays_fenced_after_a_delayed_rejoin() {
    let mut shard = Shard::new();
    shard.rejoin(1, 2);
    let released = locate_on_node(1);
    assert_eq!(release_segments(&mut shard, build_release(1, 2, 0, &[], &[released])), [released]);
    shard.rejoin(1, 1);
    assert!(!try_reference(&mut shard, released));
}

#[test]
fn segment_check_counts_only_for_the_rejoined_boot() {
    let mut shard = Shard::new();
    assert!(try_reference(&mut shard, locate_on_node(1)));
    shard.rejoin(1, 2);
    for (boot, expected) in [(1, 0), (2, 1), (2, 1)] {
        let damaged = [1, 2].map(|node| locate_on_node(node).segment().unwrap()).to_vec();
        shard.apply(Command::FinishSegmentCheck {
            node: NodeId(1),
            boot: BootId([boot; 16]),
            damaged,
        });
        let record = shard.get_record();
        assert_eq!(
            (record.damaged_file_count, record.checked_boots.len() as u64),
            (expected, expected)
        );
        assert_eq!(shard.audit().degraded_payload_count, expected);
    }
}

#[test]
fn pack_is_forgotten_only_after_its_release() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    shard.commit(&group, vec![build_put("a", vec![create_payload(1, 5)])]);
    let try_forget = |shard: &mut Shard, location: Location| {
        let pack = location.pack().unwrap();
        let file = shard.get_file(location);
        assert_eq!(file.map(|file| file.length), Some(1000));
        let is_released = is_pack_released(&shard.get_record(), pack, file.as_ref());
        shard.apply(Command::ForgetPacks(vec![pack]));
        assert_eq!(shard.get_file(location).is_none(), is_released);
        is_released
    };
    let (abandoned, epoch) = (shard.begin_migration(&group), shard.begin_migration(&group));
    for (epoch, expected) in [(abandoned, Err(RelocateError::Fenced)), (epoch, Ok(()))] {
        let relocate = shard.build_relocation(epoch, &group, &[locate_in_pack(epoch)], &[]);
        assert_eq!(shard.relocate(&relocate), expected);
        assert!(!try_forget(&mut shard, locate_in_pack(epoch)));
    }
    shard.apply(Command::CloseAttempts(vec![abandoned, epoch]));
    assert!(try_forget(&mut shard, locate_in_pack(abandoned)));
    assert!(!try_forget(&mut shard, locate_in_pack(epoch)));
    shard.commit(&group, vec![Operation::DeleteGroup]);
    assert!(try_forget(&mut shard, locate_in_pack(epoch)));
    assert_eq!(shard.get_record().pack_bytes, 0);
    let future_pack = locate_in_pack(Epoch(99)).pack().unwrap();
    assert!(!is_pack_released(&shard.get_record(), future_pack, None));
}
