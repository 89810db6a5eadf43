//! Deletions of name ranges that exceed the budget of one commit.

use tiermem_proto::codec::version::ClusterVersion;

use crate::fixture::*;
use crate::recording_index::RecordingIndex;

const OBJECT_COUNT: u64 = 3000;

fn build_deletion(prefix: &str) -> Operation {
    Operation::DeleteRange { prefix: prefix.into(), start: String::new(), end: String::new() }
}

/// A group with the object `kept`, and many values and traces with the prefix `old/`.
fn create_large_group() -> (Shard, GroupKey) {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let build = |index| {
        let build = if index % 10 == 0 { build_append } else { build_put };
        build(&format!("old/{index:04}"), vec![create_payload(index, 1)])
    };
    let operations = (0..OBJECT_COUNT).map(build).chain([build_put("kept", vec![])]);
    shard.commit(&group, operations.collect());
    (shard, group)
}

fn list_names(shard: &Shard, group: &GroupKey, reverse: bool) -> Vec<String> {
    let range = api::RangeRead { limit: 10, reverse, ..Default::default() };
    let request = api::ReadRequest { ranges: vec![range], ..Default::default() };
    let result = shard.read(group, &request).unwrap().0.ranges.remove(0);
    assert_eq!(result.next_cursor, "");
    result.objects.into_iter().map(|object| object.name).collect()
}

#[test]
fn large_range_is_hidden_at_once_and_collected_later() {
    let (mut shard, group) = create_large_group();
    let put = build_put("old/2990", vec![create_payload(OBJECT_COUNT, 1)]);
    shard.commit(&group, vec![build_deletion("old/"), put]);
    assert!(shard.write_count < 1200, "write_count: {}", shard.write_count);
    assert_eq!(shard.audit().live_payload_count, 1);

    let objects = vec![api::ObjectRead { name: "old/2999".into(), ..Default::default() }];
    let (response, _) =
        shard.read(&group, &api::ReadRequest { objects, ..Default::default() }).unwrap();
    assert_eq!(response.objects, []);
    let address = OverrideAddress::Object(group.clone(), "old/2999".into());
    assert_eq!(query::get_overrides(&*shard.snapshot(), &address).unwrap(), None);

    let append = build_append("old/2980", vec![create_payload(OBJECT_COUNT + 1, 1)]);
    let conditions = vec![Condition::ObjectVersion("old/2999".into(), 0)];
    let commit = Commit { conditions, ..shard.build_commit(&group, vec![append]) };
    let WriteOutcome::Applied { receipt, .. } = shard.write(&commit) else { panic!() };
    assert_eq!(receipt.first_offsets, [0]);

    assert_eq!(list_names(&shard, &group, true), ["old/2990", "old/2980", "kept"]);
    assert!(shard.collect_garbage() > 1);
    assert_eq!(list_names(&shard, &group, false), ["kept", "old/2980", "old/2990"]);
    let record = shard.get_group(&group).unwrap();
    assert_eq!((record.object_count, record.logical_bytes), (3, 2));
    assert_eq!(shard.audit(), Audit { live_payload_count: 2, ..Audit::default() });
}

#[test]
fn queued_deletion_spares_later_objects_and_groups() {
    for replacement in [build_deletion("old/2"), Operation::DeleteGroup] {
        let (mut shard, group) = create_large_group();
        let put = |name| build_put(name, vec![]);
        shard.commit(&group, vec![build_deletion(""), put("old/2998")]);
        shard.commit(&group, vec![replacement, put("old/2999")]);
        assert_eq!(list_names(&shard, &group, false), ["old/2999"]);
        shard.collect_garbage();
        assert_eq!(list_names(&shard, &group, false), ["old/2999"]);
        assert_eq!(shard.audit(), Audit::default());
    }
}

#[test]
fn deletion_after_a_write_of_the_same_commit_removes_that_write() {
    let (mut shard, group) = create_large_group();
    shard.commit(&group, vec![build_put("old/9999", vec![]), build_deletion("old/")]);
    assert_eq!(list_names(&shard, &group, false), ["kept"]);
}

#[test]
fn too_many_queued_deletions_are_refused_until_they_are_collected() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let puts = (0..8000).map(|index| build_put(&format!("{index:04}"), vec![]));
    shard.commit(&group, puts.collect());
    let commit = shard.build_commit(&group, vec![build_deletion(""); 257]);
    assert_eq!(expect_refusal(shard.write(&commit)).kind(), ErrorKind::LimitExceeded);

    shard.commit(&group, vec![build_deletion(""); 256]);
    let commit = shard.build_commit(&group, vec![build_deletion("")]);
    let error = expect_refusal(shard.write(&commit));
    assert_eq!((error.kind(), error.detail.recorded), (ErrorKind::Unavailable, false));
    shard.collect_garbage();
    assert!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }));
}

#[test]
fn range_read_skips_hidden_objects_outside_the_rewritten_names() {
    let (mut shard, group) = create_large_group();
    shard.commit(&group, vec![build_deletion("old/"), build_put("old/2002", vec![])]);
    shard.commit(&group, vec![build_append("old/2000", vec![]), build_put("recent", vec![])]);
    let expected = ["kept", "old/2000", "old/2002", "recent"];
    for reverse in [false, true] {
        let index = RecordingIndex::new(&shard);
        let range = api::RangeRead { reverse, ..Default::default() };
        let request = api::ReadRequest { ranges: vec![range], ..Default::default() };
        let mut plan = query::plan_read(&index, &group, &request).unwrap().unwrap();
        let objects = &mut plan.response.ranges[0].objects;
        if reverse {
            objects.reverse();
        }
        assert_eq!(objects.iter().map(|object| &object.name).collect::<Vec<_>>(), expected);
        // The fifth row is the hidden `old/2001`.
        assert_eq!(index.into_reads().scanned_row_count, 5, "reverse: {reverse}");
    }
}

#[test]
fn many_small_ranges_are_deleted_from_cluster_version_5() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let puts = (0..8000).map(|index| build_put(&format!("{}/{index}", index % 400), vec![]));
    let large_puts = (0..1500).map(|index| build_put(&format!("large/{index}"), vec![]));
    shard.commit(&group, puts.chain(large_puts).chain([build_put("kept", vec![])]).collect());
    let mut deletions = Vec::from_iter((0..400).map(|index| build_deletion(&format!("{index}/"))));
    deletions.push(build_deletion("large/"));
    let commit = shard.build_commit(&group, deletions.clone());
    assert_eq!(expect_refusal(shard.write(&commit)).kind(), ErrorKind::LimitExceeded);

    shard.apply(Command::ActivateVersion(ClusterVersion::V5));
    shard.commit(&group, deletions);
    assert_eq!(list_names(&shard, &group, false), ["kept"]);
    assert_eq!(shard.get_group(&group).unwrap().range_deletions.len(), 1);
}
