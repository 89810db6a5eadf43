//! Conditions, refusals, deduplication and touches.

use crate::fixture::*;

#[test]
fn commit_decides_whether_the_group_exists() {
    let delete = || Operation::Delete { name: "a".into() };
    // (name, the group exists, operations, expected version, expected is_new_group)
    let cases = [
        ("empty commit creates", false, vec![], 1, true),
        ("empty commit increases the version", true, vec![], 2, false),
        ("delete leaves it absent", false, vec![delete()], 0, false),
        ("delete of the last object keeps it", true, vec![delete()], 2, false),
        ("group deletion", true, vec![Operation::DeleteGroup], 0, false),
        ("group deletion of an absent group", false, vec![Operation::DeleteGroup], 0, false),
        ("recreation", true, vec![Operation::DeleteGroup, build_append("a", vec![])], 2, true),
    ];
    for (case_name, exists, operations, version, expected_new) in cases {
        let (mut shard, group) = (Shard::new(), create_key("n", "g"));
        if exists {
            shard.commit(&group, vec![build_put("a", vec![create_payload(1, 5)])]);
        }
        let commit = shard.build_commit(&group, operations);
        let WriteOutcome::Applied { receipt, is_new_group, .. } = shard.write(&commit) else {
            panic!("case: {case_name}");
        };
        assert_eq!((receipt.version, is_new_group), (version, expected_new), "case: {case_name}");
        let stored_version = shard.get_group(&group).map_or(0, |record| record.version);
        assert_eq!(stored_version, version, "case: {case_name}");
    }
}

#[test]
fn refusal_is_recorded_and_leaves_no_partial_change() {
    use ErrorKind::{Conflict, InvalidArgument};
    let (value, trace) = (|| "value".to_owned(), || "trace".to_owned());
    let cases = [
        (Some(Condition::GroupVersion(0)), None, Conflict, "\"g\" is 1, but the commit expected 0"),
        (
            Some(Condition::ObjectVersion(value(), 9)),
            None,
            Conflict,
            "is 1, but the commit expected 9",
        ),
        (
            Some(Condition::TraceLength(trace(), 4)),
            None,
            Conflict,
            "is 1, but the commit expected 4",
        ),
        (Some(Condition::TraceLength(value(), 0)), None, Conflict, "has kind state"),
        (None, Some(build_put("trace", vec![])), InvalidArgument, "which is a trace"),
        (None, Some(build_append("value", vec![])), InvalidArgument, "is not a trace"),
    ];
    for (condition, operation, kind, message) in cases {
        let (mut shard, group) = (Shard::new(), create_key("n", "g"));
        let append = build_append("trace", vec![create_payload(1, 5)]);
        shard.commit(&group, vec![build_put("value", vec![]), append]);
        let rows = shard.list_rows();
        // The result goes into a bucket of its own.
        shard.request_count += 1_000_000;
        let mut operations = vec![build_put("value", vec![create_payload(2, 5)])];
        operations.extend(operation);
        let conditions = condition.into_iter().collect();
        let commit = Commit { conditions, ..shard.build_commit(&group, operations) };
        let error = expect_refusal(shard.write(&commit));
        assert_eq!((error.kind(), error.detail.recorded), (kind, true), "case: {message}");
        assert!(error.message.contains(message), "{error} lacks {message}");
        let new_rows = shard.list_rows();
        assert_eq!(new_rows.len(), rows.len() + 1, "case: {message}");
        assert!(rows.iter().all(|row| new_rows.contains(row)), "case: {message}");

        shard.commit(&group, vec![Operation::DeleteGroup]);
        assert_eq!(shard.write(&commit), WriteOutcome::Refused(error), "case: {message}");
    }
}

#[test]
fn malformed_commit_is_refused_without_a_record() {
    let put_at = |locations: &[Location]| {
        build_put("a", vec![NewPayload { locations: locations.to_vec(), ..create_payload(1, 5) }])
    };
    let (first, second) = (locate_on_node(1), locate_on_node(2));
    let append = Operation::Append {
        name: "a".into(),
        record_sizes: vec![3],
        payloads: vec![],
        initial_offset: None,
    };
    let cases = [
        ("two copies", put_at(&[first, second])),
        ("two copies on one node", put_at(&[first, second, locate_in_segment(2, 1, 1)])),
        ("pack", put_at(&[first, second, locate_in_pack(Epoch(1))])),
        ("empty payload", build_put("a", vec![create_payload(1, 0)])),
        ("oversized payload", build_put("a", vec![create_payload(1, u32::MAX)])),
        ("oversized name", build_put(&"a".repeat(100_000), vec![])),
        ("records without payloads", append),
        ("late group deletion", Operation::DeleteGroup),
    ];
    let mut shard = Shard::new();
    let rows = shard.list_rows();
    let mut commits = Vec::new();
    for (case_name, operation) in cases {
        let operations = vec![build_put("first", vec![]), operation];
        commits.push((case_name, shard.build_commit(&create_key("n", "g"), operations)));
    }
    for key in [&b""[..], b"hash\0\0", b"hasht\0n\0g\0extra"] {
        let group = codec::decode(&codec::encode(key)).unwrap();
        commits.push(("malformed key", shard.build_commit(&group, vec![])));
    }
    for (case_name, commit) in commits {
        assert!(!expect_refusal(shard.write(&commit)).detail.recorded, "case: {case_name}");
        assert_eq!(shard.list_rows(), rows, "case: {case_name}");
    }
}

#[test]
fn retry_returns_the_first_result_until_it_expires() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let commit = shard.build_commit(&group, vec![build_append("a", vec![create_payload(1, 5)])]);
    let WriteOutcome::Applied { receipt, .. } = shard.write(&commit) else { panic!() };
    shard.commit(&group, vec![Operation::DeleteGroup]);
    shard.rejoin(1, 2);
    assert_eq!(shard.write(&commit), WriteOutcome::Duplicate(receipt));

    for request_floor_us in [2, 0] {
        shard.apply(Command::CollectGarbage { request_floor_us });
        let error = expect_refusal(shard.write(&commit));
        let detail = &error.detail;
        let expected = (ErrorKind::RequestExpired, 2, false);
        assert_eq!((error.kind(), detail.cluster_time_us, detail.recorded), expected);
    }
    assert_eq!(shard.get_group(&group), None);
}

#[test]
fn write_outside_the_range_is_refused() {
    let group = create_key("n", "g");
    for range in KeyRange::split_evenly(3) {
        let mut shard = Shard::with_range(range.clone());
        let commit = Command::Commit(shard.build_commit(&group, vec![]));
        for command in [commit, shard.build_namespace_deletion("n")] {
            let Outcome::Write(outcome) = shard.apply(command) else { panic!() };
            if range.contains(group.as_bytes()) {
                assert!(matches!(outcome, WriteOutcome::Applied { .. }));
            } else {
                assert_eq!(expect_refusal(outcome).kind(), ErrorKind::NotLeader);
            }
        }
    }
}

#[test]
fn imported_commit_never_lowers_the_access_time() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    for (time, expected) in [(50, 50), (100, 100), (20, 100)] {
        let commit = Commit { time: AgingTime(time), ..shard.build_commit(&group, vec![]) };
        shard.write(&commit);
        let placement = shard.get_group(&group).unwrap().placement;
        assert_eq!(placement.last_access_time, AgingTime(expected));
    }
}

#[test]
fn common_commit_writes_only_the_rows_that_it_changes() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    for sequence in [0u64, 10] {
        let create = |index: u64| vec![create_payload(sequence + index, 5)];
        let operations = vec![
            build_put("a", create(1)),
            build_put("b", create(2)),
            build_append("t", create(3)),
        ];
        shard.commit(&group, operations);
    }
    // Shard, request and group; 3 objects; 3 new and 2 old payloads; 3 files.
    assert_eq!(shard.write_count, 14);
}

#[test]
fn retries_find_long_results_and_those_of_full_buckets() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let mut results = Vec::new();
    for index in 0..400 {
        let append_count = if index % 50 == 0 { 300 } else { 1 };
        let commit = shard.build_commit(&group, vec![build_append("t", vec![]); append_count]);
        let WriteOutcome::Applied { receipt, .. } = shard.write(&commit) else { panic!() };
        results.push((commit, WriteOutcome::Duplicate(receipt)));
    }
    for (commit, expected) in results {
        assert_eq!(shard.write(&commit), expected);
    }
}
