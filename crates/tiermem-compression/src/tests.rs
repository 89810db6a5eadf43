use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;

fn generate_bytes(size: usize, value_count: u32) -> Vec<u8> {
    let mut random = SmallRng::seed_from_u64(size as u64);
    (0..size).map(|_| random.random_range(0..value_count) as u8).collect()
}

/// Shrinks to about a half.
fn generate_text(size: usize) -> Vec<u8> {
    generate_bytes(size, 16)
}

/// Shrinks to less than a tenth.
fn generate_json(size: usize) -> Vec<u8> {
    let format_line = |index| format!(r#"{{"role": "assistant", "content": "order {index}"}}"#);
    (0..).flat_map(|index| format_line(index).into_bytes()).take(size).collect()
}

fn list_content_sizes(frames: &[u8]) -> Vec<usize> {
    decompress_embedded_frames(frames).map(|content| content.len()).collect()
}

#[test]
fn every_range_equals_that_of_the_original() {
    let mut random = SmallRng::seed_from_u64(1);
    let sizes = [200, 5000, FRAME_BYTES, FRAME_BYTES + 1, 3 * FRAME_BYTES - 1, MAX_PAYLOAD_BYTES];
    for data in sizes.into_iter().flat_map(|size| [generate_text(size), generate_json(size)]) {
        let (frames, size) = (compress_payload(&data).unwrap(), data.len());
        let mut offsets = vec![0, 1, FRAME_BYTES - 1, FRAME_BYTES, 2 * FRAME_BYTES + 1, size];
        offsets.extend([size - 1, random.random_range(0..size)]);
        offsets.retain(|offset| *offset <= size);
        for start in offsets.iter().copied() {
            for end in offsets.iter().copied().filter(|end| *end >= start) {
                let actual = decompress_range(&frames, size, start..end).unwrap();
                assert!(actual == data[start..end], "size={size}, range={start}..{end}");
            }
        }
    }
}

#[test]
fn only_highly_redundant_payload_is_one_frame() {
    let frames = compress_payload(&generate_text(MAX_PAYLOAD_BYTES)).unwrap();
    assert_eq!(list_content_sizes(&frames), [FRAME_BYTES; 4]);
    let frames = compress_payload(&generate_json(MAX_PAYLOAD_BYTES)).unwrap();
    assert_eq!(list_content_sizes(&frames), [MAX_PAYLOAD_BYTES]);
}

#[test]
fn range_does_not_decompress_other_frames() {
    let (data, size) = (generate_text(3 * FRAME_BYTES), 3 * FRAME_BYTES);
    let mut frames = compress_payload(&data).unwrap().to_vec();
    let mut remaining = &frames[..];
    skip_frame(&mut remaining, size).unwrap();
    // The last byte of a compressed block is never zero.
    for end in [frames.len() - remaining.len(), frames.len()] {
        frames[end - 100..end].fill(0);
    }
    let decompress_frame =
        |index| decompress_range(&frames, size, index * FRAME_BYTES..(index + 1) * FRAME_BYTES);
    assert!(decompress_frame(0).is_err() && decompress_frame(2).is_err());
    assert!(decompress_frame(1).unwrap() == data[FRAME_BYTES..2 * FRAME_BYTES]);
}

#[test]
fn sample_selects_text_and_skips_random_bytes() {
    let mut random = SmallRng::seed_from_u64(1);
    let embedding =
        Vec::from_iter((0..1536).flat_map(|_| random.random_range(-0.1f32..0.1).to_le_bytes()));
    let chinese = String::from_iter((0..1000).map(|_| random.random_range('\u{4e00}'..'\u{9fff}')));
    let cases = [
        ("empty", Vec::new(), false),
        ("short", vec![0; 79], false),
        ("short random", generate_bytes(100, 256), false),
        ("random", generate_bytes(MAX_PAYLOAD_BYTES, 256), false),
        ("media file", [vec![0; 600], generate_bytes(100_000, 256)].concat(), false),
        ("embedding", embedding.clone(), false),
        ("embedding and text", [embedding, generate_json(1500)].concat(), true),
        ("base64", generate_bytes(10_000, 64), true),
        ("Chinese", chinese.into_bytes(), true),
        ("JSON", generate_json(100), true),
    ];
    for (case_name, data, expected) in cases {
        assert_eq!(may_be_compressible(&data), expected, "case: {case_name}");
        assert_eq!(compress_payload(&data).is_some(), expected, "case: {case_name}");
    }
}

#[test]
fn small_saving_is_discarded() {
    let data = [generate_bytes(7000, 256), generate_text(1000)].concat();
    assert!(may_be_compressible(&data));
    assert_eq!(compress_payload(&data), None);
}

#[test]
fn content_beyond_the_logical_size_is_refused() {
    let mut frames = Vec::new();
    append_frame(&mut frames, &vec![0; 64 << 20], DEFAULT_LEVEL).unwrap();
    for logical_size in [1000, MAX_PAYLOAD_BYTES, 64 << 20] {
        assert!(decompress_range(&frames, logical_size, 0..10).is_err());
    }
    assert_eq!(list_content_sizes(&frames), [0; 0]);
}

#[test]
fn damaged_frames_yield_an_error_or_the_requested_length() {
    let frames = compress_payload(&generate_json(3000)).unwrap();
    assert!(decompress_range(&frames, 3001, 0..3001).is_err());
    for index in 0..frames.len() {
        assert!(decompress_range(&frames[..index], 3000, 0..3000).is_err());
        for bit in 0..8 {
            let mut damaged = frames.to_vec();
            damaged[index] ^= 1 << bit;
            let result = decompress_range(&damaged, 3000, 5..2000);
            assert!(result.ok().is_none_or(|data| data.len() == 1995), "index={index}, bit={bit}");
        }
    }
}

#[test]
fn frames_are_found_between_other_bytes() {
    let (text, json, other) = (generate_text(500), generate_json(900), generate_bytes(77, 256));
    let [first, second] = [&text, &json].map(|data| compress_payload(data).unwrap());
    let file = [&other[..], &first, &first[..20], &other, &second].concat();
    assert_eq!(Vec::from_iter(decompress_embedded_frames(&file)), [text, json]);
}
