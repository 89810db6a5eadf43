//! The harness of the fuzz tests. A fuzz test is a `#[test]` named `fuzz_*` that calls [`fuzz_bytes`].
//!
//! Under `cargo test` it runs a fixed sequence of mutations of its seeds. Under `cargo xtask fuzz`
//! the same test runs libFuzzer, which also limits the time and the memory of each input.

#[cfg(libfuzzer)]
mod guided;
#[cfg(not(libfuzzer))]
mod seeded;

#[cfg(libfuzzer)]
use guided::run_inputs;
#[cfg(not(libfuzzer))]
use seeded::run_inputs;

/// Calls `target` with mutations of `seeds`. `target` returns whether its input was valid.
///
/// Panics if `target` panics, or if it rejects a seed: mutations of an invalid seed would test only
/// the first check of a decoder. `target` should recompute the checksums of its input.
pub fn fuzz_bytes(seeds: &[impl AsRef<[u8]>], mut target: impl FnMut(&[u8]) -> bool + 'static) {
    let seeds: Vec<&[u8]> = seeds.iter().map(AsRef::as_ref).collect();
    for seed in &seeds {
        assert!(target(seed), "the target rejects the seed b\"{}\"", seed.escape_ascii());
    }
    run_inputs(&seeds, Box::new(target));
}

/// [`fuzz_bytes`] for a decoder of text.
pub fn fuzz_text(seeds: &[impl AsRef<[u8]>], mut target: impl FnMut(&str) -> bool + 'static) {
    fuzz_bytes(seeds, move |bytes| target(&String::from_utf8_lossy(bytes)));
}

type Target = Box<dyn FnMut(&[u8]) -> bool>;
