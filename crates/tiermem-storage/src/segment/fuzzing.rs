//! Fuzz tests of the segment format. The targets repair the checksums of their input.

use bytes::Bytes;
use tiermem_fuzz::fuzz_bytes;
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{BootId, GroupKey, NodeId, PayloadId, SegmentId};

use super::format::{FrameKind, HEADER_BYTES, Header, encode_directory, encode_entry};
use super::{Lifetime, SegmentWrite};
use crate::Payload;
use crate::disk::BLOCK_BYTES;

const SEGMENT: SegmentId = SegmentId { node: NodeId(1), boot: BootId([2; 16]), sequence: 3 };
const HEADER_LENGTH: usize = HEADER_BYTES as usize;

/// The header and the entries of a batch of three payloads in two groups.
fn encode_batch(offset: u64) -> Vec<u8> {
    let writes = ["a", "a", "b"].map(|group| SegmentWrite {
        group: GroupKey::new("t", "n", group),
        lifetime: Lifetime::Short,
        payload: Payload {
            id: PayloadId { boot: SEGMENT.boot, sequence: 1 },
            checksum: 0,
            data: Bytes::from_static(b"data"),
        },
    });
    let mut body = Vec::new();
    for (index, write) in writes.iter().enumerate() {
        encode_entry(&mut body, write, writes[..index].last());
    }
    let header = Header {
        kind: FrameKind::Batch,
        segment: SEGMENT,
        offset,
        durable_offset: offset,
        body_length: body.len() as u32,
        body_checksum: compute_checksum(&body),
        payload_length: 12,
    };
    header.encode(&body)
}

/// Sets both checksums of the frame at the start of `bytes`, and returns the bytes after its body.
fn repair_checksums(bytes: &mut [u8]) -> Option<&mut [u8]> {
    let (header, rest) = bytes.split_at_mut_checked(HEADER_LENGTH)?;
    let body_length = u32::from_le_bytes(header[60..64].try_into().unwrap()) as usize;
    let (body, rest) = rest.split_at_mut(body_length.min(rest.len()));
    header[64..68].copy_from_slice(&compute_checksum(body).to_le_bytes());
    let checksum = compute_checksum(&header[8..]);
    header[4..8].copy_from_slice(&checksum.to_le_bytes());
    Some(rest)
}

#[test]
fn fuzz_segment_batch() {
    fuzz_bytes(&[encode_batch(0)], |input| {
        let mut bytes = input.to_vec();
        repair_checksums(&mut bytes);
        let Ok(Some(header)) = Header::decode(&bytes, SEGMENT, 0) else { return false };
        let Some(entries) = header.decode_entries(&bytes[HEADER_LENGTH..]) else { return false };
        for entry in entries {
            assert!(entry.extent.offset + u64::from(entry.extent.size) <= header.get_end_offset());
        }
        true
    });
}

#[test]
fn fuzz_segment_directory() {
    const OFFSET: u64 = 2 * BLOCK_BYTES;
    fuzz_bytes(&[[encode_batch(0), encode_batch(BLOCK_BYTES)].concat()], |input| {
        let mut body = input.to_vec();
        let mut remainder = Some(&mut body[..]);
        while let Some(bytes) = remainder {
            remainder = repair_checksums(bytes);
        }
        let frame = encode_directory(SEGMENT, OFFSET, &body);
        let header = Header::decode(&frame, SEGMENT, OFFSET).unwrap().unwrap();
        let Some(entries) = header.decode_directory(&body) else { return false };
        for entry in entries {
            assert!(entry.extent.offset + u64::from(entry.extent.size) <= OFFSET);
        }
        true
    });
}
