//! `cargo xtask fuzz`: builds the tests named `fuzz_*` with coverage counters, and runs libFuzzer.

use std::fs::File;
use std::num::NonZeroUsize;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::{build_executables, create_cargo_command, create_command, get_repository_root};

const COMPILER_FLAGS: &str = "--cfg libfuzzer -Cpasses=sancov-module \
    -Cllvm-args=-sanitizer-coverage-level=3 -Cllvm-args=-sanitizer-coverage-inline-8bit-counters \
    -Cllvm-args=-sanitizer-coverage-pc-table -Cllvm-args=-sanitizer-coverage-trace-compares";
/// Selects the test binaries that have fuzz tests. Any other would not link without libFuzzer.
const TEST_SELECTION: &str = "--lib --bin tiermem -p tiermem -p tiermem-archive -p tiermem-bench \
    -p tiermem-client -p tiermem-config -p tiermem-consensus -p tiermem-placement \
    -p tiermem-proto -p tiermem-security -p tiermem-storage -p tiermem-transport \
    -p tiermem-shard --test shard";

#[derive(clap::Args)]
pub struct Options {
    /// Run only the fuzz tests whose name contains this text.
    #[arg(default_value = "")]
    filter: String,
    /// The duration of each fuzz test.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u32).range(1..))]
    seconds: u32,
    /// The number of fuzz tests that run at a time.
    #[arg(long, default_value = "4")]
    jobs: NonZeroUsize,
}

pub fn run_fuzz_tests(options: &Options) -> Result<()> {
    let directory = get_repository_root().join("target/fuzz");
    // An explicit target keeps the flags away from build scripts and procedural macros.
    let executables = build_executables(
        create_cargo_command()
            .args(["test", "--no-run", "--target=host-tuple", "--target-dir"])
            .arg(&directory)
            .args(TEST_SELECTION.split_whitespace())
            .env("RUSTFLAGS", COMPILER_FLAGS)
            .env("CARGO_INCREMENTAL", "0"),
    )?;
    let mut tests = Vec::new();
    for executable in &executables {
        let output = create_command(executable).args(["--list", "::fuzz_"]).output()?;
        ensure!(output.status.success(), "{executable:?} --list failed with {}", output.status);
        for line in String::from_utf8(output.stdout)?.lines() {
            let name = line.strip_suffix(": test").filter(|name| name.contains(&options.filter));
            tests.extend(name.map(|name| (executable, name.to_owned())));
        }
    }
    ensure!(!tests.is_empty(), "no fuzz test matches filter={:?}", options.filter);
    let mut failure_count = 0;
    for batch in tests.chunks(options.jobs.get()) {
        std::thread::scope(|scope| {
            let start_test = |(executable, name)| {
                let directory = &directory;
                scope.spawn(move || run_fuzz_test(executable, name, directory, options.seconds))
            };
            let tests =
                batch.iter().map(|(executable, name)| (executable.as_path(), name.as_str()));
            for thread in tests.map(start_test).collect::<Vec<_>>() {
                if let Err(error) = thread.join().expect("run_fuzz_test does not panic") {
                    eprintln!("{error:#}");
                    failure_count += 1;
                }
            }
        });
    }
    ensure!(failure_count == 0, "{failure_count} of {} fuzz tests failed", tests.len());
    Ok(())
}

/// A failing input is saved in the corpus, so the next run starts by reproducing it.
fn run_fuzz_test(executable: &Path, name: &str, directory: &Path, seconds: u32) -> Result<()> {
    let short_name = name.rsplit("::").next().unwrap_or(name);
    let corpus_directory = directory.join("corpus").join(short_name);
    std::fs::create_dir_all(&corpus_directory)?;
    let log_path = corpus_directory.with_extension("log");
    let log = File::create(&log_path)?;
    let status = create_command(executable)
        .args(["--exact", "--nocapture", name])
        .env("TIERMEM_FUZZ_OPTIONS", format!("-max_total_time={seconds} -timeout=20"))
        .current_dir(&corpus_directory)
        .stdout(log.try_clone()?)
        .stderr(log)
        .status()
        .with_context(|| format!("cannot start {executable:?}"))?;
    ensure!(status.success(), "{short_name} failed with {status}; see {}", log_path.display());
    let log = String::from_utf8_lossy(&std::fs::read(&log_path)?).into_owned();
    println!("{short_name}: {}", log.lines().find(|line| line.contains("DONE")).unwrap_or("done"));
    Ok(())
}
