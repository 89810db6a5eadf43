//! Invalid input ends the command with a clear error before any cluster starts.
//! The tests that need a cluster are in `crates/tiermem/tests/benchmarks.rs`.

use std::fs;
use std::process::Command;

#[test]
fn invalid_input_is_rejected_with_a_message() {
    let directory = tempfile::tempdir().unwrap();
    let trace = include_str!("../traces/example.jsonl").replacen("\"size\":900", "\"size\":9", 1);
    fs::write(directory.path().join("invalid.jsonl"), trace).unwrap();
    fs::write(directory.path().join("config.toml"), "[dram]\ncapactiy = 1").unwrap();
    let cases = [
        ("replay invalid.jsonl --output-dir output", "invalid.jsonl: line 2: size 9 is outside"),
        ("replay absent.jsonl --output-dir output", "absent.jsonl: cannot open the trace"),
        ("interference --case slow", "possible values: slow-process"),
        ("interference --endpoints 127.0.0.1:1", "require exactly one --case"),
        ("scale --wave-size 1GB", "--wave-after is 90s, but the turns end after 60s"),
        ("scale-merge config.toml", "cannot read config.toml"),
        ("archive-rate --archive 127.0.0.1:1 --read-size 1GB", "expected 1 B to 16 MiB"),
        ("turn --rate 0", "the rate must be between"),
        ("turn --rate 10 --concurrency 2", "cannot be used with"),
        ("turn --duration 0", "the duration must be positive"),
        ("turn --peers=mysql", "possible values: postgresql, valkey"),
        ("turn --peers --endpoints 127.0.0.1:1", "cannot be used with"),
        ("turn --valkey-shards 2", "--peers"),
        ("turn --tiermem-binary absent", "TIERMEM_ENDPOINTS is ignored"),
        ("turn --groups 0", "--groups"),
        ("turn --server-cpus 100000", "--server-cpus is 100000"),
        ("turn --config config.toml", "capactiy"),
        ("turn --tiermem-binary absent", "absent does not exist"),
        ("turn --tiermem-binary config.toml --data-dir .", "--data-dir . is not empty"),
    ];
    for (arguments, expected) in cases {
        let output = Command::new(env!("CARGO_BIN_EXE_tiermem-bench"))
            .args(arguments.split(' '))
            .env("TIERMEM_ENDPOINTS", "unused")
            .current_dir(&directory)
            .output()
            .unwrap();
        let stderr = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && output.stdout.is_empty(), "arguments: {arguments}");
        assert!(stderr.contains(expected), "expected {expected:?} in {stderr:?}");
    }
}
