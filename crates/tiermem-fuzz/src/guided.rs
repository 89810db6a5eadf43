//! The driver of `cargo xtask fuzz`. It runs libFuzzer inside the test binary, so a target can call
//! private decoders. The process must run one test only, and libFuzzer ends it.

// libfuzzer-sys offers a safe interface only for a binary whose `main` is libFuzzer's.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{CString, c_char, c_int};

use crate::Target;

/// The limit of the heap memory that one input may hold at a time. A reader of frames may reserve
/// one message of 64 MiB.
const MAX_ALLOCATED_BYTES: u64 = 80 << 20;

thread_local! {
    static TARGET: RefCell<Option<Target>> = const { RefCell::new(None) };
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| run_input(input));

unsafe extern "C" {
    fn LLVMFuzzerRunDriver(
        argument_count: *mut c_int,
        arguments: *mut *const *const c_char,
        callback: unsafe extern "C" fn(*const u8, usize) -> c_int,
    ) -> c_int;
    fn LLVMFuzzerTestOneInput(data: *const u8, size: usize) -> c_int;
}

fn run_input(input: &[u8]) {
    let allocations = allocation_counter::measure(|| {
        TARGET.with_borrow_mut(|target| target.as_mut().expect("run_inputs set it")(input));
    });
    assert!(allocations.bytes_max <= MAX_ALLOCATED_BYTES, "the target allocated {allocations:?}");
}

/// Adds `seeds` to the corpus, which is the working directory.
pub fn run_inputs(seeds: &[&[u8]], target: Target) {
    for (index, seed) in seeds.iter().enumerate() {
        std::fs::write(format!("seed-{index}"), seed).expect("the corpus directory is writable");
    }
    TARGET.set(Some(target));
    let options = std::env::var("TIERMEM_FUZZ_OPTIONS").expect("`cargo xtask fuzz` sets it");
    let words = ["libfuzzer", "."].into_iter().chain(options.split_whitespace());
    let arguments: Vec<_> = words.map(|word| CString::new(word).expect("no NUL byte")).collect();
    let pointers: Vec<_> = arguments.iter().map(|argument| argument.as_ptr()).collect();
    let (mut count, mut array) = (pointers.len() as c_int, pointers.as_ptr());
    // SAFETY: `array` holds `count` C strings, which outlive the call.
    unsafe { LLVMFuzzerRunDriver(&mut count, &mut array, LLVMFuzzerTestOneInput) };
}
