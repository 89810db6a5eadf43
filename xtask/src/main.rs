//! Development tasks, such as `cargo xtask check` and `cargo xtask test`.

mod fuzz;
mod regressions;
mod release;
mod test_suites;
mod typescript;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use clap::Parser;
use serde::Deserialize;

/// The extras of the Python package that the tests and the linters need.
const DEVELOPMENT_EXTRAS: [&str; 4] = ["dev", "langgraph", "openai-agents", "claude-agent-sdk"];

/// Development tasks. They need Python 3.11 and Node.js 20.19 or newer, and install their tools in
/// python/.venv and typescript/node_modules.
#[derive(Parser)]
#[command(bin_name = "cargo xtask")]
enum Task {
    /// Run the linters, the Rust unit tests and the seeded simulation, in a few minutes.
    Check,
    /// Run every Rust, Python and TypeScript test.
    Test,
    /// Build all that `test` runs.
    BuildTests,
    /// Run the scripts of all open and fixed bugs in parallel. It needs root; see
    /// docs/internals/testing.md.
    Regressions(regressions::Options),
    /// Build `tiermem` with profile-guided optimization; see docs/guide/installation.md.
    Release(release::Options),
    /// Run only the Python tests.
    TestPython {
        /// Passed to pytest.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        pytest_arguments: Vec<String>,
    },
    /// Run the S3 contract, the demo and a chaos run against SeaweedFS; see
    /// docs/operations/archive.md.
    TestS3 {
        /// Passed to pytest.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        pytest_arguments: Vec<String>,
    },
    /// Install the commit HEAD from packages and from a git URL, and run the README's examples.
    TestPackages,
    /// Run the fuzz tests with coverage guidance. It needs a C++ compiler.
    Fuzz(fuzz::Options),
    /// Run rustfmt, clippy, ruff, mypy, Biome and tsc without changing any source file.
    Lint,
    /// Compare the LangGraph checkpointer with the PostgreSQL saver.
    BenchLanggraph {
        /// Passed to python/benchmarks/langgraph_savers.py.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        script_arguments: Vec<String>,
    },
    /// Compare the LangGraph.js checkpointer with the PostgreSQL saver, and time the npm package.
    BenchTypescript {
        /// Passed to typescript/benchmarks/savers.js.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        script_arguments: Vec<String>,
    },
    /// Measure the recall, size and maintenance of LangGraph data.
    BenchAdapters {
        /// Passed to python/benchmarks/adapter_costs.py.
        #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
        script_arguments: Vec<String>,
    },
}

fn main() -> Result<()> {
    match Task::parse() {
        Task::Check => run_quick_checks(),
        Task::Test => test_suites::run_all_suites(),
        Task::BuildTests => test_suites::build_tests().map(drop),
        Task::Regressions(options) => regressions::run_regression_scripts(&options),
        Task::Release(options) => release::build_release(options),
        Task::TestPython { pytest_arguments } => test_python(&pytest_arguments),
        Task::TestS3 { pytest_arguments } => test_s3(&pytest_arguments),
        Task::TestPackages => test_packages(),
        Task::Fuzz(options) => fuzz::run_fuzz_tests(&options),
        Task::Lint => run_linters(),
        Task::BenchLanggraph { script_arguments } => {
            run_benchmark("python/benchmarks/langgraph_savers.py", &script_arguments)
        }
        Task::BenchTypescript { script_arguments } => typescript::run_benchmarks(&script_arguments),
        Task::BenchAdapters { script_arguments } => {
            run_benchmark("python/benchmarks/adapter_costs.py", &script_arguments)
        }
    }
}

fn run_quick_checks() -> Result<()> {
    run_linters()?;
    let targets = ["--lib", "--bins", "--test", "simulation"];
    run_command(create_cargo_command().args(["test", "--workspace"]).args(targets))
}

fn test_python(pytest_arguments: &[String]) -> Result<()> {
    install_package(&DEVELOPMENT_EXTRAS, "dev")?;
    // Unlike `python -m pytest`, the script imports the installed package and not its source.
    run_command(
        create_python_command("pytest")
            .args(pytest_arguments)
            .env("TIERMEM_BINARY", build_binary()?),
    )
}

fn test_s3(pytest_arguments: &[String]) -> Result<()> {
    install_development_requirements()?;
    run_command(create_cargo_command().args(["build", "--workspace", "--bin", "tiermem-verify"]))?;
    run_command(
        create_python_command("pytest")
            .args(["checks/test_seaweedfs.py", "--capture=no", "--override-ini=pythonpath=tests"])
            .args(pytest_arguments)
            .env("TIERMEM_BINARY", build_binary()?),
    )
}

fn test_packages() -> Result<()> {
    install_development_requirements()?;
    let arguments = ["checks/test_packages.py", "--capture=no", "--override-ini=pythonpath=tests"];
    run_command(create_python_command("pytest").args(arguments))
}

fn run_benchmark(script: &str, script_arguments: &[String]) -> Result<()> {
    install_package(&["benchmark", "langgraph"], "release")?;
    run_with_servers(["python/.venv/bin/python", script], script_arguments)
}

/// Runs a script beside a release build of a cluster, and a replicated PostgreSQL.
fn run_with_servers(interpreter_and_script: [&str; 2], script_arguments: &[String]) -> Result<()> {
    let binaries = ["--bin", "tiermem", "--bin", "tiermem-bench"];
    run_command(create_cargo_command().args(["build", "--release"]).args(binaries))?;
    run_command(
        create_cargo_command()
            .args(["run", "--release", "--bin", "tiermem-bench", "--", "exec", "--"])
            .args(interpreter_and_script)
            .args(script_arguments),
    )
}

/// Builds the Python package with the Cargo profile `profile`, and installs it with `extras`.
fn install_package(extras: &[&str], profile: &str) -> Result<()> {
    let _lock = lock_virtual_environment()?;
    let mut command = create_python_command("pip");
    command.args(["install", "--quiet", &format!(".[{}]", extras.join(","))]);
    command.env("MATURIN_PEP517_ARGS", format!("--profile {profile}"));
    // The package resolves other features than the workspace, so it shares few artifacts with it. In
    // its own directory, it need not wait for the lock of another build.
    run_command(command.env("CARGO_TARGET_DIR", get_repository_root().join("target/python")))
}

fn run_linters() -> Result<()> {
    lint_rust()?;
    lint_python()?;
    typescript::run_linters()
}

fn lint_rust() -> Result<()> {
    run_command(create_cargo_command().args(["fmt", "--all", "--check"]))?;
    let arguments = ["clippy", "--workspace", "--all-targets", "--", "-D", "warnings"];
    run_command(create_cargo_command().args(arguments))
}

/// Needs only the source: the extension module is not built.
fn lint_python() -> Result<()> {
    install_development_requirements()?;
    let whole_repository = ["--config", "pyproject.toml", ".."];
    run_command(create_python_command("ruff").arg("check").args(whole_repository))?;
    run_command(create_python_command("ruff").args(["format", "--check"]).args(whole_repository))?;
    run_command(create_python_command("mypy").args(["tiermem", "../examples"]))
}

/// Builds `tiermem` and returns the path that Cargo reports for it.
fn build_binary() -> Result<PathBuf> {
    // With `--examples`, Cargo resolves features with the development dependencies, as `cargo test`
    // does. Otherwise one feature that only a test enables would compile the workspace again.
    let arguments = ["build", "--workspace", "--bin", "tiermem", "--examples"];
    let executables = build_executables(create_cargo_command().args(arguments))?;
    let binary = executables.into_iter().find(|path| path.ends_with("tiermem"));
    binary.context("cargo build reported no executable named tiermem")
}

/// Runs the Cargo command `build`, and returns the paths of the executables that it reports.
fn build_executables(build: &mut Command) -> Result<Vec<PathBuf>> {
    Ok(build_artifacts(build)?.into_iter().map(|artifact| artifact.executable).collect())
}

/// A message in which Cargo reports an executable.
#[derive(Deserialize)]
struct Artifact {
    executable: PathBuf,
    manifest_path: PathBuf,
    profile: ArtifactProfile,
    target: ArtifactTarget,
}

#[derive(Deserialize)]
struct ArtifactProfile {
    test: bool,
}

#[derive(Deserialize)]
struct ArtifactTarget {
    src_path: PathBuf,
}

fn build_artifacts(build: &mut Command) -> Result<Vec<Artifact>> {
    let output = build
        .arg("--message-format=json-render-diagnostics")
        .stderr(Stdio::inherit())
        .output()
        .context("cannot start cargo build")?;
    ensure!(output.status.success(), "cargo build failed with {}", output.status);
    Ok(serde_json::Deserializer::from_slice(&output.stdout)
        .into_iter::<serde_json::Value>()
        .filter_map(|message| serde_json::from_value(message.ok()?).ok())
        .collect())
}

fn install_development_requirements() -> Result<()> {
    let _lock = lock_virtual_environment()?;
    let requirements = read_development_requirements()?;
    run_command(create_python_command("pip").args(["install", "--quiet"]).args(requirements))
}

/// Reads the requirements of [`DEVELOPMENT_EXTRAS`].
fn read_development_requirements() -> Result<Vec<String>> {
    let path = get_python_directory().join("pyproject.toml");
    let text = std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
    let manifest: toml::Value = toml::from_str(&text)?;
    let mut requirements = Vec::new();
    for extra in DEVELOPMENT_EXTRAS {
        let list = ["project", "optional-dependencies", extra]
            .into_iter()
            .try_fold(&manifest, |table, key| table.get(key))
            .with_context(|| format!("{path:?} has no project.optional-dependencies.{extra}"))?;
        requirements.extend(list.clone().try_into::<Vec<String>>()?);
    }
    Ok(requirements)
}

/// Creates the virtual environment unless it exists. No other task installs into it while the returned
/// file is open.
fn lock_virtual_environment() -> Result<File> {
    let directory = get_python_directory().join(".venv");
    std::fs::create_dir_all(&directory)?;
    let lock = File::create(directory.join("install.lock"))?;
    lock.lock()?;
    if !directory.join("bin/pip").exists() {
        run_command(Command::new("python3").args(["-m", "venv"]).arg(directory)).context(
            "Python 3.11 or newer is needed, with its venv module (Debian: python3-venv)",
        )?;
    }
    Ok(lock)
}

fn get_repository_root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is inside the repository")
}

fn get_python_directory() -> PathBuf {
    get_repository_root().join("python")
}

fn create_cargo_command() -> Command {
    let mut command = create_command(env!("CARGO"));
    command.current_dir(get_repository_root());
    command
}

/// Runs a program of the virtual environment in `python/`.
fn create_python_command(program: &str) -> Command {
    let mut command = create_command(get_python_directory().join(".venv/bin").join(program));
    command.current_dir(get_python_directory());
    command.env("PIP_CONSTRAINT", get_python_directory().join("constraints.txt"));
    command
}

/// Removes the variables that `cargo run` sets for xtask. Build scripts that track them, such as
/// ring's, would otherwise run again whenever a plain `cargo build` and a task alternate.
fn create_command(program: impl AsRef<Path>) -> Command {
    let mut command = Command::new(program.as_ref());
    for (name, _) in std::env::vars_os() {
        let text = name.to_string_lossy();
        if text.starts_with("CARGO_PKG_") || text.starts_with("CARGO_MANIFEST_") {
            command.env_remove(&name);
        }
    }
    command
}

fn run_command(command: &mut Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let description = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {description}");
    let status = command.status().with_context(|| format!("cannot start `{description}`"))?;
    ensure!(status.success(), "`{description}` failed with {status}");
    Ok(())
}
