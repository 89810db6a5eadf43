//! The fuzz test of the trace format.

use super::trace::TraceReader;
use super::validation::validate_trace;

#[test]
fn fuzz_replay_trace() {
    let (header, records) = include_str!("../../traces/example.jsonl").split_once('\n').unwrap();
    let seeds: Vec<_> = records.lines().map(|record| format!("{header}\n{record}\n")).collect();
    tiermem_fuzz::fuzz_bytes(&seeds, |input| {
        TraceReader::new(input, "prefix").and_then(validate_trace).is_ok()
    });
}
