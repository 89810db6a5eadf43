//! Compresses single payloads with zstd. `journal/design/compression.md` has the measurements.
//!
//! Invariants:
//! - A compressed payload is a sequence of standard zstd frames, each with its content size and without
//!   a dictionary. No frame depends on another payload, so deleting a payload erases all that derives from it.
//! - A decompression allocates at most the logical size of its payload, whatever the frames state.

mod sampling;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::io::Cursor;
use std::ops::Range;

use bytes::Bytes;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use zstd_safe::{CCtx, CompressionLevel, DCtx};

pub use self::sampling::may_be_compressible;

const DEFAULT_LEVEL: CompressionLevel = 3;
/// The usual content size of a frame, and so the unit in which a byte range is decompressed.
const FRAME_BYTES: usize = 256 << 10;
/// A payload whose first frame shrinks by this factor becomes one frame. Such data loses the most at a
/// frame boundary, and decompresses the fastest.
const SINGLE_FRAME_RATIO: usize = 5;
/// The level of such a frame in a value of several payloads. It compensates for the matches between them.
const FULL_PAYLOAD_LEVEL: CompressionLevel = 7;
/// The logical size takes about this many bytes in the log entry and the rows of a compressed payload.
const MIN_SAVED_BYTES: usize = 8;
/// A saving below 1/8, as that of 32-bit floats, does not justify a decompression in each read.
const MIN_SAVING_DIVISOR: usize = 8;

thread_local! {
    static COMPRESSOR: RefCell<CCtx<'static>> = RefCell::new(CCtx::create());
    static DECOMPRESSOR: RefCell<DCtx<'static>> = RefCell::new(DCtx::create());
}

/// The stored bytes are no result of [`compress_payload`] for the given logical size.
#[derive(Debug, thiserror::Error)]
#[error("invalid compressed payload: {0}")]
pub struct DecompressionError(String);

impl DecompressionError {
    fn from_code(code: zstd_safe::ErrorCode) -> Self {
        Self(zstd_safe::get_error_name(code).into())
    }
}

/// Returns the frames of `data`, or `None` if it should be stored as it is.
pub fn compress_payload(data: &[u8]) -> Option<Bytes> {
    if !may_be_compressible(data) {
        return None;
    }
    let (first, remaining) = data.split_at(data.len().min(FRAME_BYTES));
    let mut frames = Vec::new();
    append_frame(&mut frames, first, DEFAULT_LEVEL)?;
    if !remaining.is_empty() && frames.len() * SINGLE_FRAME_RATIO <= first.len() {
        let level = if data.len() < MAX_PAYLOAD_BYTES { DEFAULT_LEVEL } else { FULL_PAYLOAD_LEVEL };
        frames.clear();
        append_frame(&mut frames, data, level)?;
    } else {
        for content in remaining.chunks(FRAME_BYTES) {
            append_frame(&mut frames, content, DEFAULT_LEVEL)?;
        }
    }
    let min_saved_bytes = MIN_SAVED_BYTES.max(data.len() / MIN_SAVING_DIVISOR);
    (frames.len() + min_saved_bytes <= data.len()).then(|| Bytes::copy_from_slice(&frames))
}

/// Returns `None` if zstd cannot allocate its tables.
fn append_frame(frames: &mut Vec<u8>, content: &[u8], level: CompressionLevel) -> Option<usize> {
    frames.reserve(zstd_safe::compress_bound(content.len()));
    let mut output = Cursor::new(frames);
    output.set_position(output.get_ref().len() as u64);
    COMPRESSOR.with_borrow_mut(|context| context.compress(&mut output, content, level)).ok()
}

/// Returns `range` of the `logical_size` bytes that `frames` encode. It decompresses only the frames that
/// overlap `range`.
pub fn decompress_range(
    mut frames: &[u8],
    logical_size: usize,
    range: Range<usize>,
) -> Result<Bytes, DecompressionError> {
    if range.start > range.end || range.end > logical_size || logical_size > MAX_PAYLOAD_BYTES {
        return Err(DecompressionError(format!(
            "range={range:?} exceeds logical_size={logical_size}, or that exceeds {MAX_PAYLOAD_BYTES}"
        )));
    }
    // `selected` ends where `frames` begins, and encodes the bytes `content`.
    let (mut selected, mut content) = (frames, 0..0);
    while content.end < range.end {
        content.end += skip_frame(&mut frames, logical_size - content.end)?;
        if content.end <= range.start {
            (selected, content.start) = (frames, content.end);
        }
    }
    let data = decompress_frames(&selected[..selected.len() - frames.len()], content.len())?;
    let range = range.start - content.start..range.end - content.start;
    // A short slice would keep the whole buffer allocated.
    Ok(match range.len() < data.len() / 2 {
        true => Bytes::copy_from_slice(&data[range]),
        false => Bytes::from(data).slice(range),
    })
}

/// Decompresses every frame that lies anywhere in `file`, for a check that the file has no erased data.
pub fn decompress_embedded_frames(file: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    const MAGIC: &[u8] = &zstd_safe::MAGICNUMBER.to_le_bytes();
    memchr::memmem::find_iter(file, MAGIC).filter_map(|start| {
        let mut remaining = &file[start..];
        let content_size = skip_frame(&mut remaining, MAX_PAYLOAD_BYTES).ok()?;
        decompress_frames(&file[start..file.len() - remaining.len()], content_size).ok()
    })
}

/// Removes the first frame from `frames`, and returns its content size.
fn skip_frame(frames: &mut &[u8], max_content_size: usize) -> Result<usize, DecompressionError> {
    let length =
        zstd_safe::find_frame_compressed_size(frames).map_err(DecompressionError::from_code)?;
    let content_size = zstd_safe::get_frame_content_size(frames).ok().flatten();
    *frames = &frames[length..];
    match content_size {
        Some(size) if size <= max_content_size as u64 => Ok(size as usize),
        _ => Err(DecompressionError(format!(
            "a frame has content_size={content_size:?}, but {max_content_size} bytes remain"
        ))),
    }
}

/// zstd fails if the content of a frame differs from its stated size, or exceeds the buffer.
fn decompress_frames(frames: &[u8], content_size: usize) -> Result<Vec<u8>, DecompressionError> {
    let mut data = Vec::with_capacity(content_size);
    match DECOMPRESSOR.with_borrow_mut(|context| context.decompress(&mut data, frames)) {
        Ok(size) if size == content_size => Ok(data),
        Ok(size) => Err(DecompressionError(format!("got {size} bytes, expected {content_size}"))),
        Err(code) => Err(DecompressionError::from_code(code)),
    }
}
