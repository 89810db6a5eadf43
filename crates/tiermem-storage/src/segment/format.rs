//! The segment file format, version 1. All integers are little-endian.
//!
//! A segment is a sequence of *frames*. Each starts on a 4 KiB boundary and is padded to one, so a
//! write never touches an acknowledged block.
//!
//! ```text
//! segment   = batch* [directory [holes holes]]
//! batch     = header entry* payload* padding
//! directory = header (header entry*)* padding offset:u64
//! holes     = header bitmap padding offset:u64
//! ```
//!
//! The directory is written when the segment is closed. Its body repeats the header and entries
//! of every batch, and the last 8 bytes of the file are its offset.
//!
//! The *hole record* needs cluster version 8. It has two frames of one block, which are overwritten
//! in turn, and is the union of the valid ones. Bit `i % 8` of byte `i / 8` of the bitmap is set if
//! block `i` may have been freed. Each frame ends with the offset of the directory too.
//!
//! | Header offset | Field | Meaning |
//! |---|---|---|
//! | 0 | `magic: [u8; 4]` | `TMSG` |
//! | 4 | `checksum: u32` | CRC-32C of header bytes 8 to 72, in every version |
//! | 8 | `version: u32` | 1 |
//! | 12 | `kind: u32` | 0 for a batch, 1 for the directory, 2 for holes |
//! | 16 | `node: u32, boot: [u8; 16], sequence: u64` | The segment |
//! | 44 | `offset: u64` | The position of this frame |
//! | 52 | `durable_offset: u64` | All bytes before it were synced before this frame was written |
//! | 60 | `body_length: u32` | The bytes of the entries, of the directory's body or of the bitmap |
//! | 64 | `body_checksum: u32` | Their CRC-32C |
//! | 68 | `payload_length: u32` | The bytes of the payloads |
//!
//! ```text
//! entry = flags:u8 [key_length:u16 group_key] [boot:[u8; 16]] sequence:u64 size:u32 checksum:u32
//! ```
//!
//! Flag 1 means that the group key is present, and flag 2 that the boot of the payload ID is;
//! otherwise they are those of the previous entry. Payloads follow in entry order, without gaps.
//!
//! A header is valid only in its own segment and at its own offset, so the stale content of a
//! recycled file is never valid. An invalid frame before the `durable_offset` of any valid header
//! is corruption. Any other invalid frame cannot be told from a torn write, and ends the segment.

use bytes::{Buf, BufMut, Bytes};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{BootId, GroupKey, NodeId, PayloadId, SegmentId};

use super::SegmentWrite;
use super::hole_map::HoleMap;
use crate::disk::{BLOCK_BYTES, FileName, round_up_to_block};
use crate::{DirectoryEntry, Extent, Result, StorageError};

const MAGIC: &[u8; 4] = b"TMSG";
const VERSION: u32 = 1;
pub(super) const HEADER_BYTES: u64 = 72;
const HEADER_LENGTH: usize = HEADER_BYTES as usize;
pub(super) const TRAILER_BYTES: u64 = 8;
pub(super) const HOLE_RECORD_BYTES: u64 = 2 * BLOCK_BYTES;
/// It covers 125 MiB, about twice the largest segment.
pub(super) const MAX_HOLE_MAP_BYTES: u64 = BLOCK_BYTES - HEADER_BYTES - TRAILER_BYTES;
const HAS_GROUP: u8 = 1;
const HAS_BOOT: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FrameKind {
    Batch,
    Directory,
    Holes,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub kind: FrameKind,
    pub segment: SegmentId,
    pub offset: u64,
    pub durable_offset: u64,
    pub body_length: u32,
    pub body_checksum: u32,
    pub payload_length: u32,
}

impl Header {
    pub fn get_payload_offset(&self) -> u64 {
        self.offset + HEADER_BYTES + u64::from(self.body_length)
    }

    pub fn get_end_offset(&self) -> u64 {
        let body_bytes = u64::from(self.body_length);
        self.offset
            + match self.kind {
                FrameKind::Batch => compute_batch_bytes(body_bytes, self.payload_length.into()),
                FrameKind::Directory => compute_directory_bytes(body_bytes),
                FrameKind::Holes => BLOCK_BYTES,
            }
    }

    /// Encodes the header, followed by `body`.
    pub fn encode(&self, body: &[u8]) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_LENGTH + body.len());
        bytes.put_slice(MAGIC);
        bytes.put_u32_le(0);
        bytes.put_u32_le(VERSION);
        bytes.put_u32_le(self.kind as u32);
        bytes.put_u32_le(self.segment.node.0);
        bytes.put_slice(&self.segment.boot.0);
        bytes.put_u64_le(self.segment.sequence);
        bytes.put_u64_le(self.offset);
        bytes.put_u64_le(self.durable_offset);
        bytes.put_u32_le(self.body_length);
        bytes.put_u32_le(self.body_checksum);
        bytes.put_u32_le(self.payload_length);
        let checksum = compute_checksum(&bytes[8..]);
        bytes[4..8].copy_from_slice(&checksum.to_le_bytes());
        bytes.put_slice(body);
        bytes
    }

    /// Decodes the header at the start of `bytes`, if it is valid for `offset` of `segment`.
    pub fn decode(bytes: &[u8], segment: SegmentId, offset: u64) -> Result<Option<Self>> {
        let Some(mut fields) = bytes.get(..HEADER_LENGTH).and_then(|b| b.strip_prefix(MAGIC))
        else {
            return Ok(None);
        };
        if fields.get_u32_le() != compute_checksum(fields) {
            return Ok(None);
        }
        let version = fields.get_u32_le();
        let kind = match fields.get_u32_le() {
            0 => FrameKind::Batch,
            2 => FrameKind::Holes,
            _ => FrameKind::Directory,
        };
        let header = Self {
            kind,
            segment: SegmentId {
                node: NodeId(fields.get_u32_le()),
                boot: BootId(fields.get_u128().to_be_bytes()),
                sequence: fields.get_u64_le(),
            },
            offset: fields.get_u64_le(),
            durable_offset: fields.get_u64_le(),
            body_length: fields.get_u32_le(),
            body_checksum: fields.get_u32_le(),
            payload_length: fields.get_u32_le(),
        };
        // Only the first header decides the version: any other block may hold payload bytes.
        if version != VERSION && offset == 0 {
            return Err(StorageError::Fatal(format!(
                "{} has format version {version}, but this build reads only version {VERSION}",
                FileName::Segment(segment)
            )));
        }
        Ok((version == VERSION && header.segment == segment && header.offset == offset)
            .then_some(header))
    }

    /// Decodes the entries of a batch, or returns `None` if `body` is damaged.
    pub fn decode_entries(&self, mut body: &[u8]) -> Option<Vec<DirectoryEntry>> {
        if compute_checksum(body) != self.body_checksum {
            return None;
        }
        let mut entries: Vec<DirectoryEntry> = Vec::new();
        let mut offset = self.get_payload_offset();
        while let Ok(flags) = body.try_get_u8() {
            let group = if flags & HAS_GROUP == 0 {
                entries.last()?.group.clone()
            } else {
                let key_length = usize::from(body.try_get_u16_le().ok()?);
                GroupKey::split_from(&Bytes::copy_from_slice(body.split_off(..key_length)?))?.0
            };
            let boot = if flags & HAS_BOOT == 0 {
                entries.last()?.id.boot
            } else {
                BootId(body.try_get_u128().ok()?.to_be_bytes())
            };
            let id = PayloadId { boot, sequence: body.try_get_u64_le().ok()? };
            let (size, checksum) = (body.try_get_u32_le().ok()?, body.try_get_u32_le().ok()?);
            entries.push(DirectoryEntry { group, id, extent: Extent { offset, size, checksum } });
            offset += u64::from(size);
        }
        (offset == self.get_payload_offset() + u64::from(self.payload_length)).then_some(entries)
    }

    /// Decodes the body of a directory, or returns `None` if it is damaged.
    pub fn decode_directory(&self, mut body: &[u8]) -> Option<Vec<DirectoryEntry>> {
        let mut entries = Vec::new();
        let mut offset = 0;
        while !body.is_empty() {
            let batch =
                Self::decode(body.split_off(..HEADER_LENGTH)?, self.segment, offset).ok()??;
            entries.extend(batch.decode_entries(body.split_off(..batch.body_length as usize)?)?);
            offset = batch.get_end_offset();
        }
        (offset == self.offset).then_some(entries)
    }

    /// Decodes the bitmap in the `frame` of this header, or returns `None` if it is damaged.
    pub fn decode_hole_map(&self, frame: &[u8]) -> Option<HoleMap> {
        let body = frame.get(HEADER_LENGTH..HEADER_LENGTH + self.body_length as usize)?;
        (compute_checksum(body) == self.body_checksum).then(|| HoleMap::from_bytes(body))
    }
}

/// Appends the entry of `write`. `previous` is the write of the preceding entry, if known.
pub(super) fn encode_entry(
    entries: &mut Vec<u8>,
    write: &SegmentWrite,
    previous: Option<&SegmentWrite>,
) {
    let SegmentWrite { group, payload, .. } = write;
    let has_group = previous.is_none_or(|previous| previous.group != *group);
    let has_boot = previous.is_none_or(|previous| previous.payload.id.boot != payload.id.boot);
    entries.put_u8(u8::from(has_group) * HAS_GROUP + u8::from(has_boot) * HAS_BOOT);
    if has_group {
        entries.put_u16_le(group.as_bytes().len().try_into().expect("the key length is checked"));
        entries.put_slice(group.as_bytes());
    }
    if has_boot {
        entries.put_slice(&payload.id.boot.0);
    }
    entries.put_u64_le(payload.id.sequence);
    entries.put_u32_le(payload.data.len() as u32);
    entries.put_u32_le(payload.checksum);
}

/// Encodes the directory at `offset`. `body` holds the header and entries of every batch.
pub(super) fn encode_directory(segment: SegmentId, offset: u64, body: &[u8]) -> Bytes {
    encode_final_frame(FrameKind::Directory, segment, offset, offset, body)
}

/// Encodes the frame at `offset` of the hole record.
pub(super) fn encode_hole_frame(
    segment: SegmentId,
    offset: u64,
    directory_offset: u64,
    holes: &HoleMap,
) -> Bytes {
    encode_final_frame(FrameKind::Holes, segment, offset, directory_offset, holes.as_bytes())
}

/// Encodes a frame with which the file may end.
fn encode_final_frame(
    kind: FrameKind,
    segment: SegmentId,
    offset: u64,
    directory_offset: u64,
    body: &[u8],
) -> Bytes {
    let header = Header {
        kind,
        segment,
        offset,
        durable_offset: directory_offset,
        body_length: body.len() as u32,
        body_checksum: compute_checksum(body),
        payload_length: 0,
    };
    let mut frame = header.encode(body);
    frame.resize((compute_directory_bytes(body.len() as u64) - TRAILER_BYTES) as usize, 0);
    frame.put_u64_le(directory_offset);
    frame.into()
}

pub(super) fn compute_batch_bytes(entry_bytes: u64, payload_bytes: u64) -> u64 {
    round_up_to_block(HEADER_BYTES + entry_bytes + payload_bytes)
}

pub(super) fn compute_directory_bytes(body_bytes: u64) -> u64 {
    round_up_to_block(HEADER_BYTES + body_bytes + TRAILER_BYTES)
}
