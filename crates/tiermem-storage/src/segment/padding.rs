//! Decides how many zeros follow a batch, so that the next batches overwrite allocated blocks.
//!
//! The sync of an append also writes the metadata of the file, which costs more than a small batch.
//! Zeros double the written bytes, so large batches get none. See `journal/design/disk-path.md`.
//! Recovery treats zeros as it treats the stale content of a reused file, and closing the segment
//! removes them.

use std::ops::Range;

use bytes::Bytes;

use crate::disk::BLOCK_BYTES;

pub(super) const MAX_PADDED_BATCH_BYTES: u64 = 64 << 10;
const MAX_PADDING_BYTES: u64 = 512 << 10;
/// Padding takes at most this fraction of the available space.
const AVAILABLE_SPACE_DIVISOR: u64 = 64;

static ZEROS: [u8; MAX_PADDING_BYTES as usize] = [0; _];

/// Returns whole blocks of zeros to write after the batch at `batch_range`, which extends its file.
/// They never exceed the earlier batches, so a segment with few writes wastes little.
pub(super) fn create_padding(
    batch_range: Range<u64>,
    segment_bytes: u64,
    available_bytes: u64,
) -> Bytes {
    let batch_bytes = batch_range.end - batch_range.start;
    let padding_bytes = MAX_PADDING_BYTES
        .min(batch_range.start)
        .min(segment_bytes.saturating_sub(batch_range.end))
        .min(available_bytes / AVAILABLE_SPACE_DIVISOR);
    if batch_bytes > MAX_PADDED_BATCH_BYTES.min(padding_bytes) {
        return Bytes::new();
    }
    Bytes::from_static(&ZEROS[..(padding_bytes - padding_bytes % BLOCK_BYTES) as usize])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn padding_respects_each_limit() {
        // The batch, the available space and the expected padding, in KiB, in a segment of 4 MiB.
        let cases = [
            (0..8, 1 << 20, 0),
            (24..32, 1 << 20, 24),
            (1024..1088, 1 << 20, 512),
            (1024..1092, 1 << 20, 0),
            (4000..4008, 1 << 20, 88),
            (4092..4100, 1 << 20, 0),
            (1024..1032, 1100, 16),
            (1024..1032, 500, 0),
        ];
        for (batch_kib, available_kib, expected_kib) in cases {
            let batch_range = batch_kib.start << 10..batch_kib.end << 10;
            let padding = create_padding(batch_range, 4 << 20, available_kib << 10);
            assert_eq!(padding.len(), expected_kib << 10, "{batch_kib:?}, {available_kib}");
        }
    }
}
