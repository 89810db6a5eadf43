//! Recovery of the directory of a closed segment, and verification of its content.

use bytes::{Buf, Bytes};
use tiermem_proto::SegmentId;
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::fault::{Bug, is_planted};

use super::files::SegmentFiles;
use super::format::{FrameKind, HEADER_BYTES, Header, TRAILER_BYTES};
use super::hole_map::HoleMap;
use crate::disk::{BLOCK_BYTES, FileName};
use crate::scheduler::{CHUNK_BYTES, Priority};
use crate::{DirectoryEntry, Extent, Result, StorageError};

const READ_AHEAD_BYTES: u64 = 4 * CHUNK_BYTES;

/// What a search for intact payloads does if the device fails the read of a block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadErrorPolicy {
    /// It fails with `Unreadable`.
    Fail,
    /// It omits the payloads that depend on that block.
    Skip,
    /// As `Fail`, but it lists an unreadable payload of a readable batch header without verifying it.
    /// The caller must read each payload that it uses.
    Defer,
}

impl ReadErrorPolicy {
    /// Returns `None` for an error that this policy skips.
    pub fn filter_result<T>(self, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(StorageError::Unreadable(_)) if self == Self::Skip => Ok(None),
            result => result.map(Some),
        }
    }
}

/// Reads one segment through a buffer of bounded size.
pub(super) struct Scanner<'a> {
    files: &'a SegmentFiles,
    segment: SegmentId,
    length: u64,
    priority: Priority,
    buffer_offset: u64,
    buffer: Bytes,
    /// 0 after a failed read, so that a bad sector hides no other block.
    read_ahead_bytes: u64,
    /// The hole record at the latest payload that has failed its checksum.
    holes: HoleMap,
}

impl<'a> Scanner<'a> {
    pub fn new(
        files: &'a SegmentFiles,
        segment: SegmentId,
        length: u64,
        priority: Priority,
    ) -> Self {
        Self {
            files,
            segment,
            length,
            priority,
            buffer_offset: 0,
            buffer: Bytes::new(),
            read_ahead_bytes: READ_AHEAD_BYTES,
            holes: HoleMap::default(),
        }
    }

    /// Returns the stored directory, or `None` if it is absent or damaged.
    pub async fn read_stored_directory(&mut self) -> Result<Option<Vec<DirectoryEntry>>> {
        Ok(self.read_directory_frame().await?.map(|(_, entries)| entries))
    }

    /// As [`Self::read_stored_directory`], without the payloads that holes have freed.
    pub async fn read_unfreed_directory(&mut self) -> Result<Option<Vec<DirectoryEntry>>> {
        let Some((header, mut entries)) = self.read_directory_frame().await? else {
            return Ok(None);
        };
        if header.get_end_offset() < self.length {
            let record = self.files.read_hole_record(self.segment, self.priority).await?;
            entries.retain(|entry| !record.holes.overlaps(&entry.extent));
        }
        Ok(Some(entries))
    }

    /// As [`Self::read_stored_directory`], with the header of the directory.
    pub async fn read_directory_frame(&mut self) -> Result<Option<(Header, Vec<DirectoryEntry>)>> {
        let last_block = self.read(self.length.saturating_sub(BLOCK_BYTES), BLOCK_BYTES).await?;
        let trailer_start = last_block.len().saturating_sub(TRAILER_BYTES as usize);
        let Ok(offset) = last_block.slice(trailer_start..).try_get_u64_le() else {
            return Ok(None);
        };
        match self.read_header(offset).await? {
            Some(header) if header.kind == FrameKind::Directory => {
                let entries = header.decode_directory(&self.read_body(&header).await?);
                Ok(entries.map(|entries| (header, entries)))
            }
            _ => Ok(None),
        }
    }

    /// Reads every batch and lists the payloads before the torn tail, also the freed ones. Damage
    /// before that tail is `Corrupt`.
    pub async fn scan_batches(&mut self) -> Result<Vec<DirectoryEntry>> {
        let mut entries = Vec::new();
        let mut offset = 0;
        let damage = loop {
            let Some(header) = self.read_header(offset).await? else {
                break "an invalid header".to_owned();
            };
            if header.kind != FrameKind::Batch {
                return Ok(entries);
            }
            let Some(batch_entries) = header.decode_entries(&self.read_body(&header).await?) else {
                break "invalid entries".to_owned();
            };
            if let Some(payload_offset) = self.find_damaged_payload(&batch_entries).await? {
                break format!("a payload that fails its checksum at offset={payload_offset}");
            }
            entries.extend(batch_entries);
            offset = header.get_end_offset();
        };

        let mut later_offset = offset + BLOCK_BYTES;
        while later_offset < self.length {
            if let Some(header) = self.read_header(later_offset).await?
                && header.durable_offset > offset
            {
                return Err(StorageError::Corrupt(format!(
                    "{} is corrupt: the batch at offset={offset} has {damage}, but the file was \
                     synced through durable_offset={}",
                    FileName::Segment(self.segment),
                    header.durable_offset
                )));
            }
            later_offset += BLOCK_BYTES;
        }
        Ok(entries)
    }

    /// Lists every payload that passes its checksum, also behind damage or a torn batch.
    pub async fn scan_intact_payloads(
        &mut self,
        policy: ReadErrorPolicy,
    ) -> Result<Vec<DirectoryEntry>> {
        let (mut entries, mut offset) = (Vec::new(), 0);
        while offset < self.length {
            let end_offset = self.add_intact_payloads(offset, policy, &mut entries).await;
            offset = policy.filter_result(end_offset)?.flatten().unwrap_or(offset + BLOCK_BYTES);
        }
        Ok(entries)
    }

    /// Returns the end of the batch at `offset`, if a valid one starts there.
    async fn add_intact_payloads(
        &mut self,
        offset: u64,
        policy: ReadErrorPolicy,
        entries: &mut Vec<DirectoryEntry>,
    ) -> Result<Option<u64>> {
        let header = self.read_header(offset).await?.filter(|h| h.kind == FrameKind::Batch);
        let Some(header) = header else { return Ok(None) };
        for entry in header.decode_entries(&self.read_body(&header).await?).unwrap_or_default() {
            let is_intact = self.verify_payload(&entry.extent).await;
            let is_deferred = policy == ReadErrorPolicy::Defer
                && matches!(is_intact, Err(StorageError::Unreadable(_)));
            if is_deferred || policy.filter_result(is_intact)? == Some(true) {
                entries.push(entry);
            }
        }
        Ok(Some(header.get_end_offset()))
    }

    async fn find_damaged_payload(&mut self, entries: &[DirectoryEntry]) -> Result<Option<u64>> {
        for DirectoryEntry { extent, .. } in entries {
            if self.holes.overlaps(extent) || self.verify_payload(extent).await? {
                continue;
            }
            self.holes = self.files.read_hole_record(self.segment, self.priority).await?.holes;
            if !self.holes.overlaps(extent) && !self.has_zeros_as_hole(extent).await? {
                return Ok(Some(extent.offset));
            }
        }
        Ok(None)
    }

    async fn has_zeros_as_hole(&mut self, extent: &Extent) -> Result<bool> {
        if !is_planted(Bug::ZerosAsHole) {
            return Ok(false);
        }
        let data = self.read(extent.offset, extent.size.into()).await?;
        Ok(data.chunks_exact(BLOCK_BYTES as usize).any(|block| block.iter().all(|byte| *byte == 0)))
    }

    async fn verify_payload(&mut self, extent: &Extent) -> Result<bool> {
        let data = self.read(extent.offset, extent.size.into()).await?;
        Ok(data.len() == extent.size as usize && compute_checksum(&data) == extent.checksum)
    }

    async fn read_header(&mut self, offset: u64) -> Result<Option<Header>> {
        Header::decode(&self.read(offset, HEADER_BYTES).await?, self.segment, offset)
    }

    async fn read_body(&mut self, header: &Header) -> Result<Bytes> {
        self.read(header.offset + HEADER_BYTES, header.body_length.into()).await
    }

    /// Reads `length` bytes at `offset`, or fewer at the end of the segment.
    async fn read(&mut self, offset: u64, length: u64) -> Result<Bytes> {
        let end = offset.saturating_add(length).min(self.length);
        if offset >= end {
            return Ok(Bytes::new());
        }
        if offset < self.buffer_offset || end > self.buffer_offset + self.buffer.len() as u64 {
            let start = offset - offset % BLOCK_BYTES;
            self.buffer = loop {
                let length = (start + self.read_ahead_bytes).clamp(end, self.length) - start;
                match self.files.read_range(self.segment, start, length, self.priority).await {
                    Err(StorageError::Unreadable(_)) if start + length > end => {
                        self.read_ahead_bytes = 0;
                    }
                    result => break result?,
                }
            };
            self.buffer_offset = start;
        }
        let get_index =
            |offset: u64| ((offset - self.buffer_offset) as usize).min(self.buffer.len());
        Ok(self.buffer.slice(get_index(offset)..get_index(end)))
    }
}
