//! An example for `tiermem-shard` of f5579644. It records random commits with their effects.

use bytes::Bytes;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::*;
use tiermem_shard::*;
use tiermem_storage::index::{Direction, Index, MemoryIndex, Transaction};

fn create_commit(random: &mut StdRng, step: u64) -> Command {
    let (is_format_3, boot) = (step < 50, BootId([1; 16]));
    let mut extension = CommitExtension::default();
    let mut operations = Vec::from_iter(random.random_bool(0.1).then_some(Operation::DeleteGroup));
    for index in 0..random.random_range(0..5) {
        let choice = random.random_range(0..9);
        let is_trace = matches!(choice, 3..=6) != random.random_bool(0.05);
        let name = [["a", "b"], ["s", "t"]][is_trace as usize][random.random_range(0..2)].to_owned();
        let payloads = Vec::from_iter((0..random.random_range(0..3) * u64::from(choice < 6)).map(|ordinal| {
            let data = Bytes::from_iter((0..random.random_range(1..6)).map(|_| random.random::<u8>()));
            let id = PayloadId { boot, sequence: step * 10 + index * 2 + ordinal };
            let (size, checksum) = (data.len() as u32, codec::compute_checksum(&data));
            let boot = if random.random_bool(0.03) { BootId([2; 16]) } else { boot };
            let mut locations = Vec::from_iter((1..=3).map(|node| Location {
                file: FileId::Segment(SegmentId { node: NodeId(node), boot, sequence: step / 20 }),
                offset: id.sequence,
            }));
            if !is_format_3 && random.random_bool(0.7) {
                locations.clear();
                extension.inline_data.push(data);
            }
            NewPayload { id, size, checksum, locations }
        }));
        let operation = match choice {
            0..=2 => {
                let is_tag = random.random_bool(0.2);
                extension.has_tags |= is_tag && !is_format_3;
                let name = if is_tag { format!("{}{name}", tiermem_proto::tags::TAG_PREFIX) } else { name };
                let metadata = random.random_bool(0.3).then(|| ("k".into(), step.to_string()));
                let kind = [ObjectKind::State, ObjectKind::Vector, ObjectKind::Blob][choice];
                let if_absent = random.random_bool(0.4);
                Operation::Put { name, kind, metadata: metadata.into_iter().collect(), if_absent, payloads }
            }
            3..=5 => {
                if !is_format_3 && random.random_bool(0.4) {
                    let offset = [0, 7, 1000, (1 << 62) + 1][random.random_range(0..4)];
                    operations.push(Operation::SetInitialOffset { offset });
                }
                Operation::Append { name, record_sizes: payloads.iter().map(|p| p.size).collect(), payloads }
            }
            6 if !is_format_3 => {
                let bound = [TrimBound::KeepLast(1), TrimBound::BeforeOffset(8)][random.random_range(0..2)];
                Operation::Trim { name, bound }
            }
            7 => Operation::DeleteRange { prefix: String::new(), start: name, end: "u".into() },
            _ => Operation::Delete { name },
        };
        operations.push(operation);
    }
    let [time, due_time, ttl_time] = [(); 3].map(|()| AgingTime(step * 100 + random.random_range(0..300)));
    if is_format_3 {
        operations.extend(random.random_bool(0.5).then_some(Operation::RestartTtl { time: ttl_time }));
    } else {
        operations.push(Operation::SetTtlStart { time: ttl_time });
        extension.guard.digest = Some(digest::ContentDigest(u64::MAX - random.random_range(0..2)));
        extension.guard.map_version = step;
        extension.is_import = step > 120 && random.random_bool(0.2);
    }
    let conditions = match random.random_range(0..15) {
        0 => vec![Condition::GroupVersion(0)],
        1 => vec![Condition::ObjectVersion("a".into(), 0), Condition::TraceLength("t".into(), 0)],
        _ => vec![],
    };
    let request = RequestKey { issue_time_us: step + u64::from(random.random_bool(0.05)), nonce: [7; 16] };
    let group = GroupKey::new("t", "n", &random.random_range(0..8).to_string());
    Command::Commit(Commit { request, group, conditions, operations, time, due_time, extension: extension.into() })
}

fn main() {
    let (index, mut random) = (MemoryIndex::default(), StdRng::seed_from_u64(5));
    let members = (1..=5).map(|node| (NodeId(node), Member { boot: Some(BootId([1; 16])), index: 0 }));
    let membership = Membership { members: members.collect(), ..Default::default() };
    let mut steps = Vec::new();
    for step in 0..300 {
        let command = match step {
            120 => Command::ActivateVersion(ClusterVersion::V5),
            130 => Command::EnablePromptScheduling,
            _ => create_commit(&mut random, step),
        };
        let mut entry = codec::encode(&command);
        if step < 50 {
            // An entry of format 3 ends before the extension.
            assert_eq!(entry.pop(), Some(0));
        }
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        if step == 0 {
            initialize(&mut transaction, KeyRange::default());
        }
        let outcome = apply(&mut transaction, &membership, codec::decode(&entry).unwrap()).unwrap();
        println!("{outcome:?}");
        index.write(transaction.into_batch());
        let rows = Vec::from_iter(index.snapshot().scan(&[0], &[0xFF], Direction::Forward).map(|row| row.unwrap()));
        steps.push((entry, codec::encode(&outcome), codec::compute_checksum(&codec::encode(&rows))));
    }
    std::fs::write(std::env::args().nth(1).unwrap(), codec::encode(&steps)).unwrap();
}
