//! The bytes of entries, and the effects of those that earlier releases have written.

use bytes::Bytes;
use proptest::collection::{btree_map, vec};
use proptest::prelude::*;
use proptest::sample::select;
use proptest::test_runner::{Config, RngSeed};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::digest::ContentDigest;
use tiermem_proto::tags::TAG_PREFIX;

use crate::fixture::*;
use crate::unlocated_payloads::create_inline_payload;

/// Random entries that the release f5579644 has encoded and applied to a new shard, each with its
/// encoded outcome and the checksum of all rows after it. Never regenerate the file.
const RECORDED_LOG: &[u8] = include_bytes!("../fixtures/log-5.bin");
/// Three such logs of the release 95fe88a6 at cluster version 6, with the membership of each entry.
const VERSION_6_LOGS: &[u8] = include_bytes!("../fixtures/log-6.bin");
/// Four such logs of the release acfe92bb at cluster version 7, which also have the commands of that version.
const VERSION_7_LOGS: &[u8] = include_bytes!("../fixtures/log-7.bin");

pub fn decode_recorded_log() -> Vec<(Bytes, Bytes, u32)> {
    let steps: Vec<_> = codec::decode(RECORDED_LOG).unwrap();
    assert_eq!(steps.len(), 300);
    steps
}

fn convert_entry(entry: &Bytes) -> Bytes {
    encode_entry(&decode_entry(entry).unwrap()).into()
}

pub fn create_commit_with_all_fields() -> Command {
    let operations = vec![
        Operation::DeleteGroup,
        Operation::DeleteRange { prefix: "p".into(), start: "s".into(), end: "e".into() },
        Operation::Delete { name: "d".into() },
        Operation::Put {
            name: "a".into(),
            kind: ObjectKind::Blob,
            metadata: [("k".into(), "v".into())].into(),
            if_absent: true,
            payloads: vec![create_payload(8, 9)],
            document: None,
            ttl_us: None,
        },
        Operation::Append {
            name: "t".into(),
            record_sizes: vec![1, 3],
            payloads: vec![create_inline_payload(10, "data")],
            initial_offset: Some(0),
        },
        Operation::Trim { name: "t".into(), bound: TrimBound::KeepLast(11) },
    ];
    Command::Commit(Commit {
        request: RequestKey { issue_time_us: 100, nonce: [7; 16] },
        group: create_key("n", "g"),
        conditions: vec![Condition::ObjectVersion("c".into(), 0)],
        operations,
        time: AgingTime(3),
        due_time: AgingTime(4),
        ttl_start_time: TtlTime(5),
        digest: Some(ContentDigest(6)),
        map_version: 2,
        has_tags: true,
        is_import: true,
        call_id: 0,
        cancelled_calls: Vec::new(),
        observed_version: None,
        disputed_time: None,
        defers_ttls: false,
    })
}

#[test]
fn recorded_entries_keep_their_effect_in_every_encoding() {
    for is_converted in [false, true] {
        let mut shard = Shard::new();
        for (index, (entry, outcome, row_checksum)) in decode_recorded_log().iter().enumerate() {
            let entry = if is_converted { convert_entry(entry) } else { entry.clone() };
            let case = format!("entry {index}, is_converted={is_converted}");
            assert_eq!(shard.apply_entry(&entry), codec::decode(outcome).unwrap(), "{case}");
            let rows = codec::encode(&shard.list_rows());
            assert_eq!(codec::compute_checksum(&rows), *row_checksum, "{case}");
        }
    }
}

#[test]
fn entries_of_version_6_keep_their_bytes_and_their_effect() {
    check_recorded_logs(VERSION_6_LOGS, 3);
}

#[test]
fn entries_of_version_7_keep_their_bytes_and_their_effect() {
    check_recorded_logs(VERSION_7_LOGS, 4);
}

fn check_recorded_logs(fixture: &[u8], log_count: usize) {
    let logs: Vec<Vec<(Membership, Bytes, Bytes, u32)>> = codec::decode(fixture).unwrap();
    assert_eq!(logs.len(), log_count);
    for (log_index, log) in logs.into_iter().enumerate() {
        let mut shard = Shard::new();
        for (index, (membership, entry, outcome, row_checksum)) in log.into_iter().enumerate() {
            let case = format!("entry {index} of log {log_index}");
            assert_eq!(convert_entry(&entry), entry, "{case}");
            shard.membership = membership;
            assert_eq!(shard.apply_entry(&entry), codec::decode(&outcome).unwrap(), "{case}");
            let rows = codec::encode(&shard.list_rows());
            assert_eq!(codec::compute_checksum(&rows), row_checksum, "{case}");
        }
    }
}

#[test]
fn tagged_entry_has_the_expected_bytes() {
    let (boot, group) = ([1; 16], codec::encode(&create_key("n", "g")));
    let locations = codec::encode(&create_payload(8, 9).locations);
    let checksum = codec::encode(&codec::compute_checksum(b"data"));
    let lines: [&[&[u8]]; 10] = [
        &[&[127, 100], &[7; 16], &group, &[2, 3, 4, 5, 6]],
        &[&[0, 0]],
        &[&[1, 1, b'p', 1, b's', 1, b'e', 0]],
        &[&[2, 1, b'd', 0]],
        &[&[3, 1, b'a', 2, 1], &boot, &[8, 9, 0, 1], &locations, &[0]],
        &[&[1, 1, 1, b'k', 1, b'v', 2, 1, 0]],
        &[&[4, 1, b't', 2, 1, 3, 1], &boot, &[10, 4], &checksum, &[2, 4], b"data", &[0]],
        &[&[1, 0, 0]],
        &[&[5, 1, b't', 1, 11, 0]],
        &[&[1, 6, 2, 1, 1, 1, b'c', 0, 3, 1, 4, 1, 0]],
    ];
    let (command, expected) = (create_commit_with_all_fields(), lines.concat().concat());
    assert_eq!(encode_entry(&command), expected);
    assert!(codec::decode::<Command>(&expected).is_err(), "a variant has the index of the tag");
    assert_eq!(decode_entry(&expected.into()), Ok(command));
}

#[test]
fn inline_data_shares_the_buffer_of_a_tagged_entry() {
    let entry = Bytes::from(encode_entry(&create_commit_with_all_fields()));
    let Ok(Command::Commit(commit)) = decode_entry(&entry) else { panic!("expected a commit") };
    let data = commit.operations[4].get_payloads()[0].inline_data.as_ref().unwrap();
    assert!(entry.as_ptr_range().contains(&data.as_ptr()));
}

#[test]
fn truncated_entry_and_unknown_or_repeated_tag_are_errors() {
    let entry = Bytes::from(encode_entry(&create_commit_with_all_fields()));
    for length in 0..entry.len() {
        assert!(decode_entry(&entry.slice(..length)).is_err(), "length {length}");
    }
    for tag in [4, 200] {
        let extended_entry = [&entry[..entry.len() - 1], &[tag, 1, 0]].concat();
        assert!(decode_entry(&extended_entry.into()).is_err(), "tag {tag}");
    }
}

/// Some payloads have a stale location, and some have inline data that contradicts their checksum.
fn generate_payloads() -> impl Strategy<Value = Vec<NewPayload>> {
    let payload = (any::<u64>(), "[a-z]{1,300}", 0..60).prop_map(|(sequence, data, choice)| {
        let located = create_payload(sequence, data.len() as u32);
        let stale_locations = [1, 2, 3].map(|node| locate_in_segment(node, 2, 0)).to_vec();
        match choice {
            0 => NewPayload { locations: stale_locations, ..located },
            1 => NewPayload { checksum: 0, ..create_inline_payload(sequence, &data) },
            2..30 => located,
            _ => create_inline_payload(sequence, &data),
        }
    });
    vec(payload, 0..3)
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let tag_name = Just(format!("{TAG_PREFIX}a"));
    let value_name = prop_oneof![10 => "[ab]", 3 => tag_name, 1 => "t"];
    let kind = select(vec![ObjectKind::State, ObjectKind::Vector, ObjectKind::Blob]);
    let metadata = btree_map("[k-m]", "[a-z]{0,3}", 0..3);
    let initial_offset = select(vec![None, None, Some(0), Some(7), Some((1 << 62) + 1)]);
    let bound = prop_oneof![
        (0..9u64).prop_map(TrimBound::BeforeOffset),
        (0..3u64).prop_map(TrimBound::KeepLast),
    ];
    let put = (value_name, kind, metadata, any::<bool>(), generate_payloads()).prop_map(
        |(name, kind, metadata, if_absent, payloads)| Operation::Put {
            name,
            kind,
            metadata,
            if_absent,
            payloads,
            document: None,
            ttl_us: None,
        },
    );
    let append = ("[st]", generate_payloads(), initial_offset).prop_map(
        |(name, payloads, initial_offset)| {
            let record_sizes = payloads.iter().map(|payload| payload.size).collect();
            Operation::Append { name, record_sizes, payloads, initial_offset }
        },
    );
    let range = ("[as]?", "[ab]?", "[bt]?")
        .prop_map(|(prefix, start, end)| Operation::DeleteRange { prefix, start, end });
    let trim = ("[st]", bound).prop_map(|(name, bound)| Operation::Trim { name, bound });
    let delete = "[abst]".prop_map(|name| Operation::Delete { name });
    prop_oneof![4 => put, 4 => append, 1 => range, 1 => trim, 1 => delete]
}

prop_compose! {
    fn generate_commit()(
        (issue_time_us, group) in (0..200u64, "[f-h]"),
        condition in select(vec![
            Condition::GroupVersion(0),
            Condition::ObjectVersion("a".into(), 0),
            Condition::TraceLength("t".into(), 7),
        ]),
        [has_condition, deletes_group] in [prop::bool::weighted(0.1); 2],
        operations in vec(generate_operation(), 0..5),
        [time, due_time, ttl_start_time, map_version] in prop::array::uniform4(0..1000u64),
        digest in prop::option::of((0..2u64).prop_map(ContentDigest)),
        [has_tags, is_import] in any::<[bool; 2]>(),
    ) -> Command {
        let deletion = deletes_group.then_some(Operation::DeleteGroup);
        Command::Commit(Commit {
            request: RequestKey { issue_time_us, nonce: [7; 16] },
            group: create_key("n", &group),
            conditions: Vec::from_iter(has_condition.then_some(condition)),
            operations: deletion.into_iter().chain(operations).collect(),
            time: AgingTime(time),
            due_time: AgingTime(due_time),
            ttl_start_time: TtlTime(ttl_start_time),
            digest,
            map_version,
            has_tags,
            is_import,
            call_id: 0,
            cancelled_calls: Vec::new(),
            observed_version: None,
            disputed_time: None, defers_ttls: false,
        })
    }
}

proptest! {
    #![proptest_config(Config { cases: 2048, rng_seed: RngSeed::Fixed(0), ..Default::default() })]

    #[test]
    fn tagged_entry_decodes_to_its_commit(commit in generate_commit()) {
        prop_assert_eq!(decode_entry(&encode_entry(&commit).into()), Ok(commit));
    }
}

#[test]
fn compressed_payload_needs_a_larger_uncompressed_size() {
    let mut shard = Shard::new();
    shard.apply(Command::ActivateVersion(ClusterVersion::V6));
    for (size, is_valid) in [(10, false), (11, true), (1 << 20, true), ((1 << 20) + 1, false)] {
        let payload =
            NewPayload { uncompressed_size: Some(size), ..create_payload(size.into(), 10) };
        let commit = shard.build_commit(&create_key("n", "g"), vec![build_put("a", vec![payload])]);
        assert_eq!(
            matches!(shard.write(&commit), WriteOutcome::Applied { .. }),
            is_valid,
            "size={size}"
        );
    }
}
