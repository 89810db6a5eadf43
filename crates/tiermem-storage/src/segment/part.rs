//! The division of one write call among writers and batches.

use bytes::Bytes;

use super::format::{self, HEADER_BYTES};
use super::{Lifetime, SegmentWrite};
use crate::scheduler::Priority;

/// One foreground writer for each `Lifetime`, and the background writer.
pub(super) const WRITER_COUNT: usize = 4;
const BACKGROUND_WRITER: usize = 3;

/// The lifetime of the payloads of a writer. Those of the background writer have any.
pub(super) fn get_lifetime(writer_index: usize) -> Option<Lifetime> {
    let lifetimes = [Lifetime::Short, Lifetime::Long, Lifetime::UntilUpload];
    lifetimes.into_iter().find(|lifetime| *lifetime as usize == writer_index)
}

/// Payloads of one call that are stored consecutively in one batch.
#[derive(Default)]
pub(super) struct Part {
    pub writer_index: usize,
    pub entries: Vec<u8>,
    pub payloads: Vec<Bytes>,
    pub payload_bytes: u64,
}

impl Part {
    pub fn get_size(&self) -> u64 {
        self.entries.len() as u64 + self.payload_bytes
    }

    /// The growth of a segment in the worst case: a batch and a directory for this part alone.
    pub fn compute_max_charge(&self) -> u64 {
        let entry_bytes = self.entries.len() as u64;
        format::compute_batch_bytes(entry_bytes, self.payload_bytes)
            + format::compute_directory_bytes(HEADER_BYTES + entry_bytes)
    }
}

/// Returns parts of about `part_bytes`, and for each write the index of its part and its offset
/// among the payloads of that part.
pub(super) fn split_into_parts(
    writes: &[SegmentWrite],
    priority: Priority,
    part_bytes: u64,
) -> (Vec<Part>, Vec<(usize, u64)>) {
    let mut parts: Vec<Part> = Vec::new();
    let mut positions = Vec::with_capacity(writes.len());
    let mut last_writes: [Option<(usize, &SegmentWrite)>; WRITER_COUNT] = [None; _];
    for write in writes {
        let writer_index = match priority {
            Priority::Foreground => write.lifetime as usize,
            _ => BACKGROUND_WRITER,
        };
        let (part_index, previous) = match last_writes[writer_index] {
            Some((index, previous)) if parts[index].get_size() < part_bytes => {
                (index, Some(previous))
            }
            _ => {
                parts.push(Part { writer_index, ..Part::default() });
                (parts.len() - 1, None)
            }
        };
        last_writes[writer_index] = Some((part_index, write));
        let part = &mut parts[part_index];
        positions.push((part_index, part.payload_bytes));
        format::encode_entry(&mut part.entries, write, previous);
        part.payload_bytes += write.payload.data.len() as u64;
        part.payloads.push(write.payload.data.clone());
    }
    (parts, positions)
}
