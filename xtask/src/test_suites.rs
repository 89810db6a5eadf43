//! Runs the Rust test executables, the documentation tests and the Python tests side by side.
//!
//! Most of their time is spent waiting for clusters. Each executable stays one process, because its
//! tests share a limit on the number of running clusters.

use std::io::{Read, Write};
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use crate::{
    Artifact, DEVELOPMENT_EXTRAS, build_artifacts, create_cargo_command, create_command,
    create_python_command, get_python_directory, install_package,
};

/// Each suite runs its own tests in parallel too, so a machine with fewer cores runs one at a time.
const CORES_PER_SUITE: usize = 4;
/// A script of a known issue runs one cluster.
const SCRIPTS_PER_SUITE: usize = 2;
/// Each of their tests starts a cluster without a permit, so the thread count is the limit.
const UNLIMITED_CLUSTER_SUITES: [&str; 3] =
    ["tiermem/tests/benchmarks.rs", "tiermem/tests/chaos.rs", "tiermem-server/src/lib.rs"];
/// The Rust suites that start first, so that none of them runs alone at the end.
const SLOWEST_SUITES: [&str; 6] = [
    "tiermem/tests/cluster/main.rs",
    "tiermem/tests/benchmarks.rs",
    "tiermem/tests/chaos.rs",
    "tiermem-verify/tests/placement.rs",
    "tiermem-verify/tests/scenarios/main.rs",
    "tiermem-verify/tests/simulation.rs",
];
/// Selects the tests that also run with the oldest frameworks. The excluded files, on reruns of the
/// migration and on stored sizes, would double the duration.
const ADAPTER_TEST_FILTER: &str = "(test_adapter_ or test_langgraph_ or test_openai_agents) \
    and not test_langgraph_migration_ and not test_langgraph_storage";

/// Commands that run in order, up to the first failure.
struct Suite {
    name: String,
    commands: Vec<Command>,
}

pub fn run_all_suites() -> Result<()> {
    let core_count = std::thread::available_parallelism()?.get();
    let job_count = (core_count / CORES_PER_SUITE).max(1);
    let (suites, known_issues) = build_suites(core_count, job_count)?;
    let mut failures = run_suites(suites, job_count);
    // These scripts exhaust disks, memory and threads, so no other suite runs beside them.
    failures.extend(run_suite(known_issues));
    ensure!(failures.is_empty(), "these test suites failed:\n{}", failures.join("\n"));
    Ok(())
}

/// Runs `job_count` of `suites` at a time, and returns the causes of the failures.
fn run_suites(suites: Vec<Suite>, job_count: usize) -> Vec<String> {
    let queue = Mutex::new(suites.into_iter());
    let take_suite = || queue.lock().expect("no thread panics with the lock").next();
    let run_queue = || Vec::from_iter(std::iter::from_fn(take_suite).filter_map(run_suite));
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..job_count).map(|_| scope.spawn(run_queue)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("no suite panics")).collect()
    })
}

/// Builds the Rust tests and the programs that they start, and installs the Python package meanwhile.
pub fn build_tests() -> Result<Vec<Artifact>> {
    std::thread::scope(|scope| {
        let installation = scope.spawn(|| install_package(&DEVELOPMENT_EXTRAS, "dev"));
        let artifacts =
            build_artifacts(create_cargo_command().args(["test", "--workspace", "--no-run"]));
        installation.join().expect("the installation does not panic").and(artifacts)
    })
}

/// Builds the tests, and lists their suites with the slowest ones first. The second result runs the
/// scripts of the known issues.
fn build_suites(core_count: usize, job_count: usize) -> Result<(Vec<Suite>, Suite)> {
    let (mut tests, programs): (Vec<_>, Vec<_>) =
        build_tests()?.into_iter().partition(|artifact| artifact.profile.test);
    let binary = programs.iter().find(|program| program.executable.ends_with("tiermem"));
    let binary = binary.context("cargo test reported no executable named tiermem")?;
    let create_pytest_command = |process_count: usize| {
        let mut pytest = create_python_command("pytest");
        pytest.args(["--dist=loadfile", &format!("--numprocesses={process_count}")]);
        pytest.env("TIERMEM_BINARY", &binary.executable);
        pytest
    };
    let commands = vec![create_pytest_command(job_count)];
    let mut suites = vec![Suite { name: "python/tests".to_owned(), commands }];
    let commands = create_oldest_framework_commands(create_pytest_command(job_count)).into();
    let oldest_frameworks = Suite { name: "python/tests, oldest frameworks".to_owned(), commands };
    let commands = crate::typescript::create_test_commands(&binary.executable);
    let typescript = Suite { name: "typescript/tests".to_owned(), commands };
    let mut pytest = create_python_command("pytest");
    pytest.args(["regressions", "-rsX", "--maxschedchunk=1"]);
    pytest.arg(format!("--numprocesses={}", (SCRIPTS_PER_SUITE * job_count).min(core_count)));
    pytest.env("TIERMEM_BINARY", &binary.executable);
    let known_issues = Suite { name: "python/regressions".to_owned(), commands: vec![pytest] };

    tests.sort_by_key(|test| {
        let rank = SLOWEST_SUITES.iter().position(|path| test.target.src_path.ends_with(path));
        (rank.unwrap_or(SLOWEST_SUITES.len()), test.target.src_path.clone())
    });
    for test in tests {
        let package_directory = test.manifest_path.parent().unwrap_or(Path::new("."));
        let mut command = create_command(&test.executable);
        command.current_dir(package_directory).env("CARGO_MANIFEST_DIR", package_directory);
        if UNLIMITED_CLUSTER_SUITES.iter().any(|path| test.target.src_path.ends_with(path)) {
            command.arg(format!("--test-threads={}", job_count.div_ceil(2)));
        }
        let name = test.target.src_path.display().to_string();
        suites.push(Suite { name, commands: vec![command] });
    }
    let next_index = 1 + SLOWEST_SUITES.len();
    suites.splice(next_index..next_index, [typescript, oldest_frameworks]);
    let mut command = create_cargo_command();
    command.args(["test", "--workspace", "--doc", "--no-fail-fast"]);
    suites.push(Suite { name: "documentation tests".to_owned(), commands: vec![command] });
    Ok((suites, known_issues))
}

/// Installs the oldest supported frameworks in a directory that precedes the virtual environment in
/// Python's module search path, and runs the adapter tests with `pytest` against them.
fn create_oldest_framework_commands(mut pytest: Command) -> [Command; 2] {
    let overlay_directory = get_python_directory().join(".venv/oldest-frameworks");
    let mut pip = create_python_command("pip");
    pip.args([
        "install",
        "--quiet",
        "--no-deps",
        "--upgrade",
        "--requirement=oldest-frameworks.txt",
    ]);
    pip.arg("--target").arg(&overlay_directory).env_remove("PIP_CONSTRAINT");
    pytest.args(["-k", ADAPTER_TEST_FILTER]).env("PYTHONPATH", &overlay_directory);
    [pip, pytest]
}

/// Prints the output of `suite` in one piece after its end, and returns the cause of a failure.
fn run_suite(Suite { name, commands }: Suite) -> Option<String> {
    eprintln!("starting {name}");
    let (start_time, mut output) = (Instant::now(), Vec::new());
    let result = commands.into_iter().try_for_each(|command| capture_output(command, &mut output));
    let heading = format!("\n{name} ended after {:.0?}\n", start_time.elapsed());
    let printed = std::io::stdout().write_all(&[heading.as_bytes(), &output].concat());
    result.and(printed.map_err(Into::into)).err().map(|error| format!("{name}: {error:#}"))
}

fn capture_output(mut command: Command, output: &mut Vec<u8>) -> Result<()> {
    let (program, (mut reader, writer)) = (command.get_program().to_owned(), std::io::pipe()?);
    let child = command.stdout(writer.try_clone()?).stderr(writer).spawn();
    let mut child = child.with_context(|| format!("cannot start {program:?}"))?;
    // The pipe ends only after `command` has closed its copies of the writer.
    drop(command);
    reader.read_to_end(output)?;
    let status = child.wait()?;
    ensure!(status.success(), "{program:?} failed with {status}");
    Ok(())
}
