//! Encodes or decodes the commit of a turn N times: `PROGRAM FORMAT inline|located encode|decode N`.
//! With `--cfg old` it links the crates of f5579644.
#![allow(warnings)]
use bytes::Bytes;
use std::hint::black_box;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::*;
pub use tiermem_shard::*;
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
#[cfg(not(old))] #[path = "src/command.rs"] mod command;
#[cfg(not(old))] #[path = "src/compat.rs"] mod compat;
#[cfg(not(old))] #[path = "src/entry.rs"] mod entry;
#[cfg(not(old))] pub use command::{Command, Commit, Condition, NewPayload, Operation, RequestKey, WriteGuard};

fn create_turn(is_inline: bool) -> Command {
    let (boot, time) = (BootId([0xA5; 16]), 1_800_000_000_000_000);
    let data = |size: u32| Bytes::from(vec![7; size as usize]);
    let payloads = |size| vec![NewPayload {
        id: PayloadId { boot, sequence: 100_000 }, size, checksum: 0xDEAD_BEEF,
        locations: (1..=3).filter(|_| !is_inline).map(|node| Location {
            file: FileId::Segment(SegmentId { node: NodeId(node), boot, sequence: 20 }), offset: 30 << 20,
        }).collect(),
        #[cfg(not(old))] inline_data: is_inline.then(|| data(size)),
    }];
    let put = |name: &str, kind, size| Operation::Put { name: name.into(), kind, metadata: [].into(), if_absent: false, payloads: payloads(size) };
    let operations = vec![
        put("state", ObjectKind::State, 8192), put("vector", ObjectKind::Vector, 4096),
        Operation::Append { name: "trace".into(), record_sizes: vec![1024; 2], payloads: payloads(2048), #[cfg(not(old))] initial_offset: None },
        #[cfg(old)] Operation::SetTtlStart { time: AgingTime(time) },
    ];
    let digest = Some(digest::ContentDigest(u64::MAX - 5));
    Command::Commit(Commit {
        request: RequestKey { issue_time_us: time, nonce: [9; 16] }, group: GroupKey::new("default", "user-1234", "chat-4937"),
        conditions: vec![], operations, time: AgingTime(time), due_time: AgingTime(time),
        #[cfg(old)] extension: CommitExtension {
            guard: WriteGuard { digest, map_version: 40, ..Default::default() },
            inline_data: [8192, 4096, 2048].into_iter().filter(|_| is_inline).map(data).collect(), ..Default::default()
        }.into(),
        #[cfg(not(old))] ttl_start_time: TtlTime(time), #[cfg(not(old))] digest, #[cfg(not(old))] map_version: 40,
        #[cfg(not(old))] has_tags: false, #[cfg(not(old))] is_import: false,
    })
}

/// The best case of prost: flat messages with fixed-width numbers, and no conversion to domain types.
#[cfg(not(old))]
mod protobuf {
    use bytes::Bytes;
    #[derive(prost::Message)]
    pub struct Commit {
        #[prost(fixed64)] issue_time: u64, #[prost(fixed64)] nonce_high: u64, #[prost(fixed64)] nonce_low: u64,
        #[prost(bytes = "vec")] group: Vec<u8>, #[prost(message, repeated)] operations: Vec<Operation>,
        #[prost(fixed64)] time: u64, #[prost(fixed64)] due_time: u64, #[prost(fixed64)] ttl_start_time: u64,
        #[prost(fixed64)] digest: u64, #[prost(uint64)] map_version: u64,
    }
    #[derive(prost::Message)]
    struct Operation {
        #[prost(uint32)] variant_and_kind: u32, #[prost(string)] name: String,
        #[prost(uint32, repeated)] record_sizes: Vec<u32>, #[prost(message, repeated)] payloads: Vec<Payload>,
    }
    #[derive(prost::Message)]
    struct Payload {
        #[prost(fixed64)] boot_high: u64, #[prost(fixed64)] boot_low: u64, #[prost(uint64)] sequence: u64, #[prost(uint32)] size: u32,
        #[prost(fixed32)] checksum: u32, #[prost(message, repeated)] locations: Vec<Location>, #[prost(bytes = "bytes")] data: Bytes,
    }
    #[derive(prost::Message)]
    struct Location {
        #[prost(uint32)] node: u32, #[prost(fixed64)] boot_high: u64, #[prost(fixed64)] boot_low: u64,
        #[prost(uint64)] sequence: u64, #[prost(uint64)] offset: u64,
    }
    pub fn convert_commit(commit: &crate::Commit) -> Commit {
        let operations = commit.operations.iter().zip(["state", "vector", "trace"]).map(|(operation, name)| Operation {
            variant_and_kind: 1, name: name.into(), record_sizes: if name == "trace" { vec![1024; 2] } else { vec![] },
            payloads: operation.get_payloads().iter().map(|p| Payload {
                boot_high: 1, boot_low: 1, sequence: p.id.sequence, size: p.size, checksum: p.checksum, data: p.inline_data.clone().unwrap_or_default(),
                locations: p.locations.iter().map(|l| Location { node: 1, boot_high: 1, boot_low: 1, sequence: 20, offset: l.offset }).collect(),
            }).collect(),
        }).collect();
        let time = commit.time.0;
        Commit { issue_time: time, nonce_high: 1, nonce_low: 1, group: commit.group.as_bytes().into(), operations, time, due_time: time, ttl_start_time: time, digest: 1, map_version: 40 }
    }
}

fn run_case<T>(arguments: &[String], encode: impl Fn() -> Vec<u8>, decode: impl Fn(&Bytes) -> T) {
    let entry = Bytes::from(encode());
    println!("{}", entry.len());
    let is_encoding = arguments[3] == "encode";
    for _ in 0..arguments[4].parse().unwrap() {
        if is_encoding { drop(black_box(Bytes::from(encode()))) } else { drop(black_box(decode(black_box(&entry)))) }
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let command = create_turn(arguments[2] == "inline");
    #[cfg(old)]
    run_case(&arguments, || codec::encode(black_box(&command)), |entry| codec::decode::<Command>(entry).unwrap());
    #[cfg(not(old))]
    if let Ok(version) = arguments[1].parse() {
        run_case(&arguments, || entry::encode_entry(black_box(&command), ClusterVersion(version)), |entry| entry::decode_entry(entry).unwrap());
    } else if let Command::Commit(commit) = &command {
        use prost::Message;
        let message = protobuf::convert_commit(commit);
        run_case(&arguments, || black_box(&message).encode_to_vec(), |entry| protobuf::Commit::decode(entry.clone()).unwrap());
    }
}
