//! Trims of long traces. `random_commands` compares those of short traces with the model.

use crate::fixture::*;

const RECORD_COUNT: u64 = 4000;

/// A trace in 200 chunks, whose record at each offset is the payload with that sequence number.
fn create_long_trace() -> (Shard, GroupKey) {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    for start in (0..RECORD_COUNT).step_by(20) {
        let payloads = (start..start + 20).map(|offset| create_payload(offset, 1)).collect();
        let commit = shard.build_commit(&group, vec![build_append("trace", payloads)]);
        shard.apply_unverified(Command::Commit(commit));
    }
    (shard, group)
}

fn build_trim(offset: u64) -> Operation {
    Operation::Trim { name: "trace".into(), bound: TrimBound::BeforeOffset(offset) }
}

/// Returns the first offset, and the sequence number of the payload of each byte.
fn read_trace(shard: &Shard, group: &GroupKey) -> (u64, Vec<u64>) {
    let traces = vec![api::TraceRead { name: "trace".into(), ..Default::default() }];
    let (response, data) =
        shard.read(group, &api::ReadRequest { traces, ..Default::default() }).unwrap();
    (response.traces[0].first_offset, data.into_iter().map(|(sequence, _)| sequence).collect())
}

#[test]
fn long_trim_hides_records_at_once_and_frees_them_in_bounded_steps() {
    let (mut shard, group) = create_long_trace();
    for offset in [2010, 3995] {
        shard.commit(&group, vec![build_trim(offset)]);
        assert!(shard.write_count < 200, "write_count={}", shard.write_count);
        assert_eq!(read_trace(&shard, &group), (offset, (offset..RECORD_COUNT).collect()));
    }
    let count_deletions =
        |shard: &Shard| erasure::get_erasure(&*shard.snapshot()).unwrap().deletion_count;
    assert_eq!(count_deletions(&shard), 2);
    assert!(shard.collect_garbage() > 1);
    assert_eq!(count_deletions(&shard), 4, "a migration may have copied the queued records");
    let record = shard.get_group(&group).unwrap();
    assert_eq!((record.logical_bytes, record.usage.fresh_bytes), (5, 5));
    let receipt = shard.commit(&group, vec![build_append("trace", vec![create_payload(9000, 1)])]);
    assert_eq!(receipt.first_offsets, [RECORD_COUNT]);
    shard.verify_batched_replay();
}

#[test]
fn queued_trim_spares_the_successor_of_its_trace() {
    for deletion in [Operation::Delete { name: "trace".into() }, Operation::DeleteGroup] {
        let (mut shard, group) = create_long_trace();
        shard.commit(&group, vec![build_trim(3000)]);
        let payloads = (9000..9020).map(|sequence| create_payload(sequence, 1)).collect();
        shard.commit(&group, vec![deletion, build_append("trace", payloads)]);
        shard.collect_garbage();
        assert_eq!(read_trace(&shard, &group), (0, (9000..9020).collect()));
        assert_eq!(shard.get_record().usage.fresh_bytes, 20);
    }
}

#[test]
fn replacement_gets_an_unused_slot_and_never_drops_a_remaining_record() {
    for (record_count, is_compressed) in [(8, false), (20, false), (8, true), (20, true)] {
        let (mut shard, group) = (Shard::new(), create_key("n", "g"));
        if is_compressed {
            shard.apply(Command::ActivateVersion(codec::version::ClusterVersion::V6));
        }
        let create_payload = |sequence, size| match is_compressed {
            true => NewPayload { uncompressed_size: Some(size), ..create_payload(sequence, 2) },
            false => create_payload(sequence, size),
        };
        let (record_sizes, payloads) =
            (vec![1; record_count], vec![create_payload(0, record_count as u32)]);
        let append = Operation::Append {
            name: "trace".into(),
            record_sizes,
            payloads,
            initial_offset: None,
        };
        let version = shard.commit(&group, vec![append, build_trim(3)]).version;
        let mut slots = std::collections::BTreeSet::new();
        // The old and the new payload, the offset of its first record, and the resulting payload.
        for (old, new, offset, expected) in [(0, 1, 4, 0), (0, 2, 1, 2), (0, 3, 3, 2), (2, 4, 3, 4)]
        {
            let replacements = vec![trimmed_payloads::PayloadReplacement {
                trace: (group.clone(), "trace".into()),
                old_id: create_payload(old, 1).id,
                suffix: create_payload(new, record_count as u32 - offset),
            }];
            shard.apply(trimmed_payloads::create_replacement_command(replacements, AgingTime(100)));
            assert_eq!(read_trace(&shard, &group), (3, vec![expected; record_count - 3]));
            slots.extend(shard.list_payloads(&group).into_iter().map(|(slot, _)| slot));
        }
        let record = shard.get_group(&group).unwrap();
        assert_eq!((slots.len(), record.version), (3, version));
        assert!(!record.may_have_trimmed_payloads());
        shard.verify_batched_replay();
    }
}

#[test]
fn initial_offset_above_the_limit_of_format_4_needs_cluster_version_5() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    let append = Operation::Append {
        name: "trace".into(),
        record_sizes: Vec::new(),
        payloads: Vec::new(),
        initial_offset: Some((1 << 62) + 1),
    };
    let commit = shard.build_commit(&group, vec![append]);
    let error = expect_refusal(shard.write(&commit));
    assert_eq!((error.kind(), error.detail.recorded), (ErrorKind::LimitExceeded, false));
    shard.apply(Command::ActivateVersion(codec::version::ClusterVersion::V5));
    assert!(matches!(shard.write(&commit), WriteOutcome::Applied { .. }));
}
