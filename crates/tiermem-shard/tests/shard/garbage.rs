//! The cost of operations on large traces, groups and namespaces.

use crate::fixture::*;
use crate::recording_index::RecordingIndex;

const LARGE_COUNT: u64 = 2000;
/// Above what the inline budget allows, and far below `LARGE_COUNT`.
const MAX_INLINE_WRITE_COUNT: usize = 400;

/// Applies `LARGE_COUNT` commits, each with one operation.
fn fill_shard(shard: &mut Shard, build: impl Fn(u64) -> (GroupKey, Operation)) {
    for (group, operation) in (0..LARGE_COUNT).map(build) {
        let commit = shard.build_commit(&group, vec![operation]);
        shard.apply_unverified(Command::Commit(commit));
    }
}

fn create_long_trace() -> (Shard, GroupKey) {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    fill_shard(&mut shard, |index| {
        (group.clone(), build_append("a", vec![create_payload(index, 1)]))
    });
    (shard, group)
}

/// Checks that the deleted data is bounded work now, and that collection leaves one payload.
fn check_collection(mut shard: Shard, group: &GroupKey) {
    assert!(shard.write_count < MAX_INLINE_WRITE_COUNT, "write_count: {}", shard.write_count);
    assert_eq!(shard.audit().live_payload_count, 0);
    let receipt =
        shard.commit(group, vec![build_append("a", vec![create_payload(LARGE_COUNT, 1)])]);
    assert_eq!(receipt.first_offsets, [0]);
    assert!(shard.get_file(locate_on_node(1)).unwrap().live_bytes > LARGE_COUNT / 2);

    assert!(shard.collect_garbage() > 1);
    assert_eq!(shard.audit(), Audit { live_payload_count: 1, ..Audit::default() });
    assert_eq!(shard.get_file(locate_on_node(1)).unwrap().live_bytes, 1);
    assert_eq!(list_live_payloads(&*shard.snapshot()).unwrap()[0].2.id.sequence, LARGE_COUNT);
}

#[test]
fn large_trace_and_group_are_hidden_at_once_and_collected_later() {
    let delete_trace = || Operation::Delete { name: "a".into() };
    let cases = [
        vec![delete_trace()],
        vec![Operation::DeleteGroup],
        vec![delete_trace(), Operation::DeleteGroup],
    ];
    for operations in cases {
        let (mut shard, group) = create_long_trace();
        for operation in operations {
            shard.commit(&group, vec![operation]);
        }
        check_collection(shard, &group);
    }
}

#[test]
fn large_namespace_is_hidden_at_once_and_collected_later() {
    let mut shard = Shard::new();
    fill_shard(&mut shard, |index| {
        (create_key("n", &format!("{index:04}")), build_put("a", vec![create_payload(index, 1)]))
    });
    let command = shard.build_namespace_deletion("n");
    shard.apply(command);
    let snapshot = shard.snapshot();
    assert_eq!(
        query::list_namespaces(&*snapshot, "t", "", "", 9).unwrap(),
        api::NamePage::default()
    );
    assert_eq!(
        query::list_groups(&*snapshot, "t", "n", "", "", 9).unwrap(),
        api::NamePage::default()
    );
    check_collection(shard, &create_key("n", "1999"));
}

#[test]
fn small_deletion_needs_no_collection() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let payload = create_payload(1, 5);
    shard.commit(&group, vec![build_append("a", vec![payload.clone()])]);
    let commit = shard.build_commit(&group, vec![Operation::DeleteGroup]);
    let WriteOutcome::Applied { dropped_payloads, .. } = shard.write(&commit) else { panic!() };
    assert_eq!((dropped_payloads, shard.collect_garbage()), (vec![payload.id], 0));
}

#[test]
fn expired_requests_are_removed_in_bounded_steps() {
    let mut shard = Shard::new();
    let interval_us = 1 << 20;
    for _ in 0..1500 {
        shard.request_count += interval_us - 1;
        let command = shard.build_namespace_deletion("n");
        shard.apply_unverified(command);
    }
    assert!(!query::has_garbage(&*shard.snapshot(), interval_us).unwrap());
    assert!(query::has_garbage(&*shard.snapshot(), 2 * interval_us).unwrap());
    shard.apply(Command::CollectGarbage { request_floor_us: 1500 * interval_us });
    assert_eq!(shard.collect_garbage(), 1);
    // The shard row, and the result whose issue time equals the floor.
    assert_eq!(shard.list_rows().len(), 2);
}

#[test]
fn trace_read_touches_only_the_selected_records() {
    use api::trace_read::Start;
    let (shard, group) = create_long_trace();
    for (start, first_offset) in [(Start::Last(10), LARGE_COUNT - 10), (Start::Offset(250), 250)] {
        let read = api::TraceRead { name: "a".into(), start: Some(start), limit: Some(10) };
        let request = api::ReadRequest { traces: vec![read], ..Default::default() };
        let index = RecordingIndex::new(&shard);
        let plan = query::plan_read(&index, &group, &request).unwrap().unwrap();
        let sequences = plan.slices.iter().map(|slice| slice.payload.id.sequence);
        assert!(sequences.eq(first_offset..first_offset + 10));
        // Group, namespace and object; up to two chunks; a payload for each record.
        let reads = index.into_reads();
        assert!((14..=15).contains(&(reads.get_count + reads.scanned_row_count)));
    }
}

#[test]
fn due_scan_starts_above_removed_entries_with_the_same_time() {
    let (mut shard, groups) = (Shard::new(), ["a", "b"].map(|name| create_key("n", name)));
    for group in &groups {
        shard.commit(group, vec![build_put("a", vec![])]);
    }
    shard.commit(&groups[0], vec![Operation::DeleteGroup]);
    shard.apply(Command::CollectGarbage { request_floor_us: 0 });
    let index = RecordingIndex::new(&shard);
    assert_eq!(query::list_due_groups(&index, None, AgingTime(200), 9).unwrap().len(), 1);
    assert!(index.into_reads().scan_starts[0].ends_with(groups[1].as_bytes()));
    // The audit of this commit checks that the cursor moves back.
    shard.commit(&groups[0], vec![build_put("a", vec![])]);
}
