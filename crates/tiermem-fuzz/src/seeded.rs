//! The driver of `cargo test`: the same inputs in every run, without coverage feedback.

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng, rngs::StdRng};

use crate::Target;

const INPUT_COUNT: usize = 5000;
/// The largest `u64` as a varint, as a fixed-width integer and as text, and multibyte UTF-8.
const BOUNDARY_VALUES: [&[u8]; 5] = [
    b"\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01",
    b"\xff\xff\xff\xff\xff\xff\xff\xff",
    b"18446744073709551615",
    b"\0\0\0\0",
    "\u{10FFFF}".as_bytes(),
];

pub fn run_inputs(seeds: &[&[u8]], mut target: Target) {
    let mut random = StdRng::seed_from_u64(0);
    for _ in 0..INPUT_COUNT {
        let mut input = seeds.choose(&mut random).expect("seeds is not empty").to_vec();
        for _ in 0..random.random_range(1..=3) {
            mutate_input(&mut input, &mut random);
        }
        let result = catch_unwind(AssertUnwindSafe(|| target(&input)));
        assert!(result.is_ok(), "the target panicked on b\"{}\"", input.escape_ascii());
    }
}

fn mutate_input(input: &mut Vec<u8>, random: &mut StdRng) {
    let start = random.random_range(0..=input.len());
    let boundary_value = BOUNDARY_VALUES.choose(random).expect("the array is not empty").to_vec();
    let (removed_count, inserted) = match random.random_range(0..7) {
        0 => (1, vec![random.random()]),
        1 => (1, vec![random.random_range(0..8)]),
        2 => (1, boundary_value),
        3 => (boundary_value.len(), boundary_value),
        4 => (0, input[random.random_range(0..=start)..start].to_vec()),
        5 => (random.random_range(1..=8), Vec::new()),
        _ => (input.len(), Vec::new()),
    };
    input.splice(start..input.len().min(start + removed_count), inserted);
}
