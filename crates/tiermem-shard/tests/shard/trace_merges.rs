//! Merges of long traces, and their conditions. `random_commands` compares merged traces with the model.

use api::trace_read::Start;
use codec::version::{ClusterVersion, Feature};
use trace_merging::{MergeBatch, MergeCandidates, TraceMerge, TraceRun, plan_runs};

use crate::fixture::*;

const FIRST_MERGED_SEQUENCE: u64 = 1 << 20;

pub fn build_merge(run: TraceRun, payload: NewPayload) -> TraceMerge {
    let NewPayload { id, size, checksum, uncompressed_size, locations, .. } = payload;
    TraceMerge { run, id, size, checksum, uncompressed_size, locations }
}

pub fn build_merge_command(epoch: Epoch, merges: Vec<TraceMerge>) -> Command {
    let pack_size = (locate_in_pack(epoch).pack().unwrap(), 1 << 20);
    Command::MergeTracePayloads(MergeBatch { epoch, pack_size, merges })
}

fn create_shard(version: ClusterVersion) -> (Shard, GroupKey) {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(version));
    (shard, create_key("n", "g"))
}

/// Appends each record in its own commit. Its offset is the sequence number of its payload, and its write time.
fn append_records(shard: &mut Shard, group: &GroupKey, offsets: std::ops::Range<u64>, size: u32) {
    for offset in offsets {
        let append = build_append("trace", vec![create_payload(offset, size)]);
        let commit = Commit { time: AgingTime(offset), ..shard.build_commit(group, vec![append]) };
        shard.apply_unverified(Command::Commit(commit));
    }
}

/// Plans the merges of all fresh payloads, whose records have `record_size`.
fn plan_merges(shard: &mut Shard, group: &GroupKey, record_size: u32) -> (Epoch, Vec<TraceMerge>) {
    let (epoch, mut candidates) = (shard.begin_migration(group), MergeCandidates::default());
    for (slot, payload) in shard.list_payloads(group) {
        candidates.add_payload(slot, &payload, payload.usage().fresh_bytes > 0);
    }
    let record = shard.get_group(group).unwrap();
    let runs = plan_runs(&*shard.snapshot(), (group, &record), &candidates).unwrap();
    let create_merge = |run: TraceRun| {
        let size = (run.offsets.end - run.offsets.start) as u32 * record_size;
        let payload = create_payload(FIRST_MERGED_SEQUENCE + run.offsets.start, size);
        let locations = vec![locate_on_node(4), locate_in_pack(epoch)];
        build_merge(run, NewPayload { locations, ..payload })
    };
    (epoch, runs.into_iter().map(create_merge).collect())
}

/// Merges all fresh payloads, and returns the offsets of each run.
fn merge_payloads(shard: &mut Shard, group: &GroupKey, record_size: u32) -> Vec<(u64, u64)> {
    let (epoch, merges) = plan_merges(shard, group, record_size);
    let offsets = Vec::from_iter(merges.iter().map(|m| (m.run.offsets.start, m.run.offsets.end)));
    let outcome = shard.apply(build_merge_command(epoch, merges));
    assert_eq!(outcome, Outcome::Merged(vec![true; offsets.len()]));
    offsets
}

/// Returns the response, and the offset at which each byte was appended to a trace of one-byte records.
fn read_records(shard: &Shard, group: &GroupKey, start: Start) -> (api::ReadResponse, Vec<u64>) {
    let traces = vec![api::TraceRead { name: "trace".into(), start: Some(start), limit: None }];
    let request = api::ReadRequest { traces, ..Default::default() };
    let (response, data) = shard.read(group, &request).unwrap();
    let find_offset =
        |(sequence, index): ByteId| sequence % FIRST_MERGED_SEQUENCE + u64::from(index);
    (response, data.into_iter().map(find_offset).collect())
}

#[test]
fn repeated_merges_leave_few_rows_and_change_no_read() {
    let (mut shard, group) = create_shard(Feature::TRACE_MERGES.get_first_version());
    let rounds: [(u64, &[(u64, u64)]); 4] = [
        (5, &[(0, 5)]),
        (600, &[(5, 261), (261, 517), (517, 600)]),
        (603, &[(600, 603)]),
        (700, &[(603, 700)]),
    ];
    let mut length = 0;
    for (new_length, expected_runs) in rounds {
        append_records(&mut shard, &group, length..new_length, 1);
        length = new_length;
        let starts = [Start::Offset(0), Start::Offset(260), Start::Last(1), Start::Last(60)];
        let expected_reads = starts.map(|start| read_records(&shard, &group, start));
        let charged_bytes = shard.get_group(&group).unwrap().sum_charged_bytes(&group);
        assert_eq!(merge_payloads(&mut shard, &group, 1), expected_runs);
        assert_eq!(starts.map(|start| read_records(&shard, &group, start)), expected_reads);
        assert_eq!(shard.get_group(&group).unwrap().sum_charged_bytes(&group), charged_bytes);
    }
    let write_times = shard.list_payloads(&group).into_iter().map(|(_, row)| row.write_time.0);
    assert_eq!(Vec::from_iter(write_times), [4, 260, 516, 599, 602, 699]);
    assert_eq!(shard.get_record().usage, Usage { warm_bytes: 700, ..Usage::default() });
    assert_eq!(shard.get_file(locate_on_node(1)), None);
    shard.verify_batched_replay();
}

#[test]
fn run_ends_at_its_size_limit_a_large_payload_and_a_commit_with_a_value() {
    let (mut shard, group) = create_shard(Feature::TRACE_MERGES.get_first_version());
    let size = trace_merging::MAX_SOURCE_BYTES;
    append_records(&mut shard, &group, 0..6, size);
    append_records(&mut shard, &group, 6..7, size + 1);
    append_records(&mut shard, &group, 7..8, size);
    let (value, record) = (create_payload(1000, 1), create_payload(8, size));
    let operations = vec![build_put("file", vec![value]), build_append("trace", vec![record])];
    let version = shard.commit(&group, operations).version;
    append_records(&mut shard, &group, 9..11, size);
    assert_eq!(merge_payloads(&mut shard, &group, size), [(0, 4), (4, 6), (7, 9), (9, 11)]);
    let siblings =
        shard.list_payloads(&group).into_iter().filter(|(slot, _)| slot.version == version);
    let sequences = Vec::from_iter(siblings.map(|(_, payload)| payload.id.sequence));
    assert_eq!(sequences, [1000, FIRST_MERGED_SEQUENCE + 7]);
}

#[test]
fn merge_has_no_effect_unless_all_its_conditions_hold() {
    fn commit(shard: &mut Shard, operations: Vec<Operation>) {
        shard.commit(&create_key("n", "g"), operations);
    }
    fn build_trim(offset: u64) -> Operation {
        Operation::Trim { name: "trace".into(), bound: TrimBound::BeforeOffset(offset) }
    }
    fn build_new_trace() -> Operation {
        build_append("trace", (100..140).map(|sequence| create_payload(sequence, 1)).collect())
    }
    type Change = fn(&mut Shard, Epoch, &mut TraceMerge);
    let cases: [(&str, Change); 15] = [
        ("none", |_, _, _| {}),
        ("trim", |shard, _, _| commit(shard, vec![build_trim(1)])),
        ("new trace", |shard, _, _| {
            commit(shard, vec![Operation::Delete { name: "trace".into() }, build_new_trace()])
        }),
        ("new group", |shard, _, _| commit(shard, vec![Operation::DeleteGroup, build_new_trace()])),
        ("later attempt", |shard, _, merge| _ = shard.begin_migration(&merge.run.group)),
        ("closed attempt", |shard, epoch, _| _ = shard.apply(Command::CloseAttempts(vec![epoch]))),
        ("duplicate", |shard, epoch, merge| {
            shard.apply(build_merge_command(epoch, vec![merge.clone()]));
        }),
        ("released segment", |shard, _, _| _ = shard.apply(build_release(4, 1, 1, &[], &[]))),
        ("restarted holder", |shard, _, _| shard.rejoin(4, 2)),
        ("other source", |_, _, merge| merge.run.source_ids.swap(0, 1)),
        ("other size", |_, _, merge| merge.size -= 1),
        ("no local copy", |_, _, merge| _ = merge.locations.remove(0)),
        ("no archive copy", |_, _, merge| merge.locations = [1, 2, 3].map(locate_on_node).into()),
        ("pack of another attempt", |_, _, merge| merge.locations[1] = locate_in_pack(Epoch(1))),
        ("version 7", |_, _, _| {}),
    ];
    for (case_name, change) in cases {
        let version =
            if case_name == "version 7" { ClusterVersion::V7 } else { ClusterVersion::V8 };
        let (mut shard, group) = create_shard(version);
        append_records(&mut shard, &group, 0..40, 1);
        let (epoch, mut merges) = plan_merges(&mut shard, &group, 1);
        change(&mut shard, epoch, &mut merges[0]);
        let (payloads, is_applied) = (shard.list_payloads(&group), case_name == "none");
        let outcome = shard.apply(build_merge_command(epoch, merges));
        assert_eq!(outcome, Outcome::Merged(vec![is_applied]), "case: {case_name}");
        assert_eq!(shard.list_payloads(&group) != payloads, is_applied, "case: {case_name}");
    }
}
