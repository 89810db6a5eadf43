//! Payloads whose bytes arrive in their commit. The fixture verifies the rows after each command.

use bytes::Bytes;
use tiermem_proto::boundary::encode_after_group;
use tiermem_proto::codec::version::ClusterVersion;

use crate::fixture::*;

pub fn create_inline_payload(sequence: u64, data: &str) -> NewPayload {
    let checksum = codec::compute_checksum(data.as_bytes());
    let inline_data = Some(Bytes::copy_from_slice(data.as_bytes()));
    NewPayload {
        checksum,
        locations: Vec::new(),
        inline_data,
        ..create_payload(sequence, data.len() as u32)
    }
}

/// Builds a commit with one inline put for each name and value.
fn build_inline_commit(
    shard: &mut Shard,
    group: &GroupKey,
    puts: &[(&str, &'static str)],
) -> Commit {
    let operations = (10 * shard.request_count..).zip(puts).map(|(sequence, (name, data))| {
        build_put(name, vec![create_inline_payload(sequence, data)])
    });
    shard.build_commit(group, operations.collect())
}

pub fn commit_inline(shard: &mut Shard, group: &GroupKey, puts: &[(&str, &'static str)]) {
    let commit = build_inline_commit(shard, group, puts);
    assert!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }));
}

fn list_unlocated_payloads(shard: &Shard) -> Vec<UnlocatedPayload> {
    scan_unlocated_payloads(&*shard.snapshot(), Slot::default()).map(Result::unwrap).collect()
}

pub fn list_inline_data(shard: &Shard) -> Vec<Bytes> {
    list_unlocated_payloads(shard).into_iter().filter_map(|payload| payload.inline_data).collect()
}

/// Gives every inline payload the same `locations`.
fn build_write_back(shard: &Shard, locations: &[Location]) -> Command {
    let payloads = list_unlocated_payloads(shard).into_iter().map(|payload| {
        let UnlocatedPayload { slot, record, .. } = payload;
        PayloadLocations { slot, id: record.id, locations: locations.to_vec() }
    });
    Command::LocatePayloads(payloads.collect())
}

#[test]
fn write_back_locates_only_the_payloads_that_are_still_inline() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    commit_inline(&mut shard, &group, &[("kept", "first"), ("overwritten", "second")]);
    let locations = [1, 2, 3].map(locate_on_node);
    let write_back = build_write_back(&shard, &locations);
    let late_write_back = build_write_back(&shard, &[3, 4, 5].map(locate_on_node));
    commit_inline(&mut shard, &group, &[("overwritten", "third")]);
    assert_eq!(list_inline_data(&shard), ["first", "third"]);
    let record = shard.get_group(&group);
    for command in [write_back.clone(), write_back, late_write_back] {
        shard.apply(command);
        assert_eq!(list_inline_data(&shard), ["third"]);
        assert_eq!(shard.list_payloads(&group)[0].1.locations, locations);
    }
    assert_eq!(shard.get_group(&group), record);
    shard.verify_batched_replay();
}

#[test]
fn payload_stays_inline_unless_three_segments_accept_it() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    commit_inline(&mut shard, &group, &[("a", "data")]);
    let epoch = shard.begin_migration(&group);
    shard.rejoin(4, 2);
    shard.apply(build_release(5, 1, 1, &[], &[]));
    let cases = [
        ("two copies", None),
        ("two copies on one node", Some(locate_in_segment(2, 1, 1))),
        ("an earlier boot", Some(locate_on_node(4))),
        ("a fenced segment", Some(locate_on_node(5))),
        ("no member", Some(locate_on_node(6))),
        ("a pack", Some(locate_in_pack(epoch))),
    ];
    for (case_name, third) in cases {
        let locations: Vec<_> = [1, 2].map(locate_on_node).into_iter().chain(third).collect();
        shard.apply(build_write_back(&shard, &locations));
        assert_eq!(list_inline_data(&shard), ["data"], "case: {case_name}");
    }
    let relocate = shard.build_relocation(epoch, &group, &[locate_in_pack(epoch)], &[]);
    assert_eq!(shard.relocate(&relocate), Ok(()));
    assert!(shard.list_payloads(&group)[0].1.is_unlocated());
}

#[test]
fn skipped_refused_and_repeated_writes_store_no_bytes() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    commit_inline(&mut shard, &group, &[("a", "first")]);
    let mut commit = build_inline_commit(&mut shard, &group, &[("a", "skipped"), ("b", "second")]);
    let Operation::Put { if_absent, .. } = &mut commit.operations[0] else { unreachable!() };
    *if_absent = true;
    shard.write(&commit);
    assert!(matches!(shard.write(&commit), WriteOutcome::Duplicate(_)));
    let mut commit = build_inline_commit(&mut shard, &group, &[("a", "refused")]);
    commit.operations.push(build_append("b", Vec::new()));
    assert_eq!(expect_refusal(shard.write(&commit)).kind(), ErrorKind::InvalidArgument);
    assert_eq!(list_inline_data(&shard), ["first", "second"]);
    shard.verify_batched_replay();
}

#[test]
fn commit_with_missing_or_damaged_bytes_is_refused() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let mut commit = build_inline_commit(&mut shard, &group, &[("a", "data")]);
    for data in [None, Some("dat"), Some("date")] {
        commit.operations[0].get_payloads_mut()[0].inline_data = data.map(Bytes::from);
        assert_eq!(expect_refusal(shard.write(&commit)).kind(), ErrorKind::Internal);
    }
    assert_eq!(shard.get_group(&group), None);
}

#[test]
fn deletions_remove_the_bytes() {
    let mut shard = Shard::new();
    let groups = [create_key("n", "object"), create_key("n", "group"), create_key("other", "g")];
    groups.iter().for_each(|group| commit_inline(&mut shard, group, &[("a", "data")]));
    let write_back = build_write_back(&shard, &[1, 2, 3].map(locate_on_node));
    shard.commit(&groups[0], vec![Operation::Delete { name: "a".into() }]);
    shard.commit(&groups[1], vec![Operation::DeleteGroup]);
    let deletion = shard.build_namespace_deletion("other");
    shard.apply(deletion);
    shard.collect_garbage();
    assert_eq!(list_unlocated_payloads(&shard), []);
    shard.apply(write_back);
    assert_eq!(shard.get_file(locate_on_node(1)), None);
}

#[test]
fn attached_payload_blocks_a_split_until_its_lost_copies_are_recorded() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    shard.apply(Command::ActivateVersion(ClusterVersion::V6));
    let mut commit = build_inline_commit(&mut shard, &group, &[("a", "data")]);
    commit.operations[0].get_payloads_mut()[0].inline_data = None;
    assert!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }));
    assert!(!can_split(&*shard.snapshot(), &shard.membership, &[0x80]).unwrap());
    let lost = [2, 3].map(|node| create_lost_location(NodeId(node)));
    shard.apply(build_write_back(&shard, &[locate_on_node(1), lost[0], lost[1]]));
    assert!(can_split(&*shard.snapshot(), &shard.membership, &[0x80]).unwrap());
    assert_eq!(query::get_shard(&*shard.snapshot()).unwrap().damaged_file_count, 2);
}

#[test]
fn relocation_skips_an_inline_payload() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    commit_inline(&mut shard, &group, &[("a", "data")]);
    let (epoch, expected) = (shard.begin_migration(&group), shard.list_payloads(&group));
    shard.relocate(&shard.build_relocation(epoch, &group, &[locate_in_pack(epoch)], &[])).unwrap();
    assert_eq!(shard.list_payloads(&group), expected);
    assert_eq!(list_inline_data(&shard), ["data"]);
}

/// Only cluster version 5 splits a shard with inline rows, and a log can still have such an entry.
#[test]
fn each_half_of_a_split_at_version_5_keeps_its_inline_payloads() {
    for (half, expected) in [(Half::Lower, "lower"), (Half::Upper, "upper")] {
        let (mut shard, key) = (Shard::new(), encode_after_group(&create_key("n", "lower")));
        shard.apply(Command::ActivateVersion(ClusterVersion::V5));
        for name in ["lower", "upper"] {
            commit_inline(&mut shard, &create_key("n", name), &[("a", name)]);
        }
        assert!(can_split(&*shard.snapshot(), &shard.membership, &key).unwrap());
        shard.apply(Command::KeepHalf { half, key });
        shard.apply(Command::ActivateVersion(ClusterVersion::MIN_SERVED));
        shard.collect_garbage();
        assert_eq!(list_inline_data(&shard), [expected]);
        shard.apply(build_write_back(&shard, &[1, 2, 3].map(locate_on_node)));
        assert!(list_unlocated_payloads(&shard).is_empty());
        assert_eq!(shard.audit().live_payload_count, 1);
    }
}
