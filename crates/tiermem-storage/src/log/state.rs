//! The state of an open log: its files, and the frame that collects the next batches. It does no I/O.

use std::collections::VecDeque;

use bytes::Bytes;
use tiermem_proto::codec;

use super::Batch;
use super::frame::{FrameHeader, HEADER_BYTES, encode_frame, pad_length};
use super::live::{LiveRecords, RecordOutput, RewriteCursor};
use super::record::Record;
use crate::Result;
use crate::disk::{BLOCK_BYTES, round_up_to_block};

/// Stands for the whole log of format 5. The conversion is a rewrite of this file.
pub(super) const FORMAT_5_FILE_NUMBER: u64 = 0;
const INITIAL_FRAME_CAPACITY: usize = 1024;

#[derive(Clone, Copy, Debug)]
pub(super) struct LogFile {
    pub number: u64,
    /// The bytes that have been written and synced, and can therefore be overwritten.
    pub length: u64,
    /// The end of the last durable frame.
    pub durable_offset: u64,
}

/// A sealed frame.
pub(super) struct FrameWrite {
    pub header: FrameHeader,
    pub has_records: bool,
    pub file_write: FileWrite,
}

pub(super) struct FileWrite {
    pub file_number: u64,
    /// A block boundary.
    pub offset: u64,
    /// The durable bytes of the first block, which are written again, and the frame.
    pub buffers: [Bytes; 2],
    pub end_offset: u64,
    pub extends_file: bool,
}

#[derive(Default)]
pub(super) struct LogState {
    pub live: LiveRecords,
    /// The files with frames, oldest first. The last one is active. Empty only while the log is opened.
    pub files: VecDeque<LogFile>,
    /// The next active files. Their names are durable.
    pub prepared_files: VecDeque<LogFile>,
    pub last_file_number: u64,
    /// A file with a lower number may have entries that a purge must erase, so it is not reused.
    pub min_reusable_file_number: u64,
    /// The end of the last sealed frame in the active file.
    pub end_offset: u64,
    /// The bytes from the last block boundary to `end_offset`.
    pub tail: Bytes,
    pub last_checksum: u64,
    /// The number of the last sealed frame.
    pub sealed_number: u64,
    /// The header of the last durable frame.
    pub durable: FrameHeader,
    /// The header space and the records of the next frame, or nothing.
    open_frame: Vec<u8>,
}

impl LogState {
    pub fn get_active_file_number(&self) -> u64 {
        self.files.back().expect("a file is active").number
    }

    /// The oldest file that the next frame needs.
    pub fn get_first_file_number(&self) -> u64 {
        self.live.get_first_file_number().unwrap_or(self.get_active_file_number())
    }

    /// The oldest file, if no recovery needs it.
    pub fn get_obsolete_file(&self) -> Option<LogFile> {
        self.files.front().copied().filter(|file| file.number < self.durable.first_file_number)
    }

    pub fn allocate_file_number(&mut self) -> u64 {
        self.last_file_number += 1;
        self.last_file_number
    }

    /// Makes the next frame start `file`.
    pub fn activate_file(&mut self, file: LogFile) {
        self.files.push_back(file);
        (self.end_offset, self.tail) = (0, Bytes::new());
    }

    pub fn start_boot(&mut self, nonce: u64) {
        codec::append_encoding(&Record::StartBoot(nonce), reserve_header(&mut self.open_frame));
    }

    /// After an error, the state has a part of `batch`, so no later frame may be written.
    pub fn append_batch(&mut self, batch: Batch) -> Result<()> {
        let (live, mut output) = self.split_output();
        batch.into_iter().try_for_each(|(shard, write)| live.apply_write(shard, write, &mut output))
    }

    /// See [`LiveRecords::copy_records`].
    pub fn copy_records(
        &mut self,
        cursor: RewriteCursor,
        end_file_number: u64,
        max_bytes: u64,
    ) -> (u64, Option<RewriteCursor>) {
        let (live, mut output) = self.split_output();
        live.copy_records(cursor, end_file_number, max_bytes, &mut output)
    }

    fn split_output(&mut self) -> (&mut LiveRecords, RecordOutput<'_>) {
        let file_number = self.get_active_file_number();
        let buffer = reserve_header(&mut self.open_frame);
        (&mut self.live, RecordOutput { file_number, buffer })
    }

    /// Ends the open frame. Files end at `file_bytes`, unless no other file is prepared.
    pub fn seal_frame(&mut self, file_bytes: u64) -> FrameWrite {
        let header = FrameHeader {
            log_id: self.durable.log_id,
            previous_checksum: self.last_checksum,
            number: self.sealed_number + 1,
            durable_number: self.durable.number,
            first_file_number: self.get_first_file_number(),
        };
        let has_records = self.open_frame.len() > HEADER_BYTES;
        let file_write = self.allocate_frame(header, file_bytes);
        self.sealed_number = header.number;
        FrameWrite { header, has_records, file_write }
    }

    fn allocate_frame(&mut self, header: FrameHeader, file_bytes: u64) -> FileWrite {
        let mut frame = std::mem::take(reserve_header(&mut self.open_frame));
        let length = pad_length(frame.len()) as u64;
        // Two writes in flight must not share a block, and sharing one must not lengthen a write.
        let shares_block = self.sealed_number == self.durable.number
            && round_up_to_block(self.tail.len() as u64 + length) == round_up_to_block(length);
        if !shares_block {
            (self.end_offset, self.tail) = (round_up_to_block(self.end_offset), Bytes::new());
        }
        let get_active_file = |state: &Self| *state.files.back().expect("a file is active");
        let (start_offset, active_length) = (self.end_offset, get_active_file(self).length);
        if start_offset > 0
            && start_offset + length > active_length
            && let Some(file) = (self.prepared_files)
                .pop_front_if(|file| file.length >= length || start_offset + length > file_bytes)
        {
            self.activate_file(file);
        }

        let file = get_active_file(self);
        self.last_checksum = encode_frame(&mut frame, header, file.number);
        let (prefix, frame) = (std::mem::take(&mut self.tail), Bytes::from(frame));
        let offset = self.end_offset - prefix.len() as u64;
        self.end_offset += length;
        self.tail = match frame.len().checked_sub((self.end_offset % BLOCK_BYTES) as usize) {
            Some(tail_offset) => Bytes::copy_from_slice(&frame[tail_offset..]),
            None => [&prefix[..], &frame].concat().into(),
        };
        FileWrite {
            file_number: file.number,
            offset,
            buffers: [prefix, frame],
            end_offset: self.end_offset,
            extends_file: self.end_offset > file.length,
        }
    }

    /// Records that `write` and all earlier frames are durable.
    pub fn complete_frame(&mut self, write: &FrameWrite) {
        self.durable = write.header;
        let FileWrite { file_number, end_offset, .. } = write.file_write;
        let file = self.files.iter_mut().rfind(|file| file.number == file_number);
        let file = file.expect("a file with a write in flight is not obsolete");
        file.durable_offset = end_offset;
        file.length = file.length.max(round_up_to_block(end_offset));
    }
}

fn reserve_header(frame: &mut Vec<u8>) -> &mut Vec<u8> {
    if frame.is_empty() {
        frame.reserve(INITIAL_FRAME_CAPACITY);
        frame.resize(HEADER_BYTES, 0);
    }
    frame
}
