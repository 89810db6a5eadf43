//! The frames in a log file. One write adds one frame, which holds whole batches.
//!
//! ```text
//! frame: checksum, the five fields of `FrameHeader`, length of the records, records, zeros to 8 bytes
//! ```
//!
//! The integers are little-endian `u64`. The checksum is the XXH3 of all later bytes of the frame, seeded with
//! the file number, so the old frames of a reused file are invalid. A frame starts at the end of its
//! predecessor, at the next block boundary, or at the start of the next file.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::disk::BLOCK_BYTES;

const WORD_BYTES: usize = size_of::<u64>();
pub(super) const HEADER_BYTES: usize = 7 * WORD_BYTES;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct FrameHeader {
    /// Random and equal in all frames, so that no value of a client can imitate a frame.
    pub log_id: u64,
    /// The checksum of the preceding frame. A frame that has survived its torn predecessor thus never
    /// continues the frames of a later boot.
    pub previous_checksum: u64,
    pub number: u64,
    /// All frames through this number were durable when this one was submitted.
    pub durable_number: u64,
    /// The frames from the start of this file through this frame have all live records.
    pub first_file_number: u64,
}

/// A frame with a valid checksum.
#[derive(Clone, Copy)]
pub(super) struct Frame<'a> {
    pub header: FrameHeader,
    pub checksum: u64,
    pub records: &'a [u8],
    pub end_offset: usize,
}

/// The length of a frame whose header and records have `length` bytes.
pub(super) fn pad_length(length: usize) -> usize {
    length.next_multiple_of(WORD_BYTES)
}

/// Completes `frame`, which has `HEADER_BYTES` of any value and then the records. Returns the checksum.
pub(super) fn encode_frame(frame: &mut Vec<u8>, header: FrameHeader, file_number: u64) -> u64 {
    let FrameHeader { log_id, previous_checksum, number, durable_number, first_file_number } =
        header;
    let length = (frame.len() - HEADER_BYTES) as u64;
    let words = [log_id, previous_checksum, number, durable_number, first_file_number, length];
    frame[WORD_BYTES..HEADER_BYTES].copy_from_slice(words.map(u64::to_le_bytes).as_flattened());
    frame.resize(pad_length(frame.len()), 0);
    let checksum = xxh3_64_with_seed(&frame[WORD_BYTES..], file_number);
    frame[..WORD_BYTES].copy_from_slice(&checksum.to_le_bytes());
    checksum
}

/// The content of one file.
#[derive(Clone, Copy)]
pub(super) struct FileReader<'a> {
    pub file_number: u64,
    pub content: &'a [u8],
}

impl<'a> FileReader<'a> {
    /// Returns the frame at the start of the file, and each valid frame that continues it.
    pub fn list_frames(self) -> impl Iterator<Item = Frame<'a>> {
        std::iter::successors(self.parse_frame(0, |_| true), move |previous| {
            let block_end = previous.end_offset.next_multiple_of(BLOCK_BYTES as usize);
            [previous.end_offset, block_end].into_iter().find_map(|offset| {
                self.parse_frame(offset, |header| header.previous_checksum == previous.checksum)
            })
        })
    }

    /// Returns the highest of `minimum` and the `durable_number` of each valid frame of `log_id` at any
    /// offset from `start_offset`.
    pub fn find_durable_number(self, start_offset: usize, log_id: u64, minimum: u64) -> u64 {
        (start_offset..self.content.len()).step_by(WORD_BYTES).fold(minimum, |highest, offset| {
            self.parse_frame(offset, |header| {
                header.log_id == log_id && header.durable_number > highest
            })
            .map_or(highest, |frame| frame.header.durable_number)
        })
    }

    /// Computes the checksum only if `is_expected` accepts the header.
    fn parse_frame(
        self,
        offset: usize,
        is_expected: impl Fn(&FrameHeader) -> bool,
    ) -> Option<Frame<'a>> {
        let bytes = self.content.get(offset..)?;
        let (words, remainder) = bytes.split_at_checked(HEADER_BYTES)?;
        let read_word = |index: usize| u64::from_le_bytes(words.as_chunks().0[index]);
        let header = FrameHeader {
            log_id: read_word(1),
            previous_checksum: read_word(2),
            number: read_word(3),
            durable_number: read_word(4),
            first_file_number: read_word(5),
        };
        if !is_expected(&header) {
            return None;
        }
        let records = remainder.get(..usize::try_from(read_word(6)).ok()?)?;
        let (checksum, length) = (read_word(0), pad_length(HEADER_BYTES + records.len()));
        (xxh3_64_with_seed(bytes.get(WORD_BYTES..length)?, self.file_number) == checksum)
            .then_some(Frame { header, checksum, records, end_offset: offset + length })
    }
}
