//! Recognizes encrypted data, media files and embeddings from a sample, so that zstd need not read them.

/// The header of a frame outweighs what a shorter payload can save.
const MIN_PAYLOAD_BYTES: usize = 80;
const WINDOW_BYTES: usize = 128;
/// A window has about 101 distinct byte values if it is random, and 84 if it has 32-bit floats. It has
/// about 30 for English text, and 55 for base64 or Chinese text.
const MAX_DISTINCT_BYTE_COUNT: usize = 72;
const BASE_WINDOW_COUNT: usize = 8;
/// A payload gets a further window for each this many bytes.
const BYTES_PER_WINDOW: usize = 16 << 10;
/// At least one of this many windows must have few distinct byte values.
const WINDOW_SHARE_DIVISOR: usize = 16;

/// Whether a part of `data` uses few byte values. Repetitions of random bytes are not detected.
pub fn may_be_compressible(data: &[u8]) -> bool {
    if data.len() < MIN_PAYLOAD_BYTES {
        return false;
    }
    let max_window_count = BASE_WINDOW_COUNT + data.len() / BYTES_PER_WINDOW;
    let window_count = (data.len() / WINDOW_BYTES).clamp(1, max_window_count);
    // Each window ends its section, which skips the header of a media file.
    let windows = data
        .chunks_exact(data.len() / window_count)
        .map(|section| &section[section.len().saturating_sub(WINDOW_BYTES)..]);
    let mut matching = windows.filter(|window| has_few_byte_values(window));
    matching.nth((window_count - 1) / WINDOW_SHARE_DIVISOR).is_some()
}

fn has_few_byte_values(window: &[u8]) -> bool {
    let mut is_present = [0u8; 256];
    for byte in window {
        is_present[usize::from(*byte)] = 1;
    }
    let distinct_count = usize::from(is_present.into_iter().fold(0, u8::wrapping_add));
    distinct_count <= MAX_DISTINCT_BYTE_COUNT.min(window.len() * 3 / 4)
}
