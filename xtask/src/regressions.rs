//! Runs the scripts of all bugs in python/regressions, and builds the releases that they need.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::{
    DEVELOPMENT_EXTRAS, build_binary, create_cargo_command, create_command, create_python_command,
    get_python_directory, get_repository_root, install_package, run_command,
};

/// A script runs one cluster, and mostly waits for it.
const CORES_PER_SCRIPT: usize = 2;

#[derive(clap::Args)]
pub struct Options {
    /// Test this `tiermem` binary, such as a release build, instead of the development build.
    #[arg(long, value_name = "PATH", value_parser = |path: &str| fs::canonicalize(path))]
    binary: Option<PathBuf>,
    /// Passed to pytest.
    #[arg(trailing_var_arg = true, allow_hyphen_values = true)]
    pytest_arguments: Vec<String>,
}

/// The part of python/regressions/bugs.toml that this task reads.
#[derive(Deserialize)]
struct BugIndex {
    /// Maps the commit of each earlier release to the scripts that need it.
    releases: BTreeMap<String, Vec<String>>,
}

pub fn run_regression_scripts(options: &Options) -> Result<()> {
    let path = get_python_directory().join("regressions/bugs.toml");
    let text = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
    for commit in toml::from_str::<BugIndex>(&text)?.releases.keys() {
        build_release(commit).with_context(|| format!("cannot build the release {commit}"))?;
    }
    install_package(&DEVELOPMENT_EXTRAS, "dev")?;
    crate::typescript::build_package()?;
    let development_binary = build_binary()?;
    let job_count = std::thread::available_parallelism()?.get().div_ceil(CORES_PER_SCRIPT);
    run_command(
        create_python_command("pytest")
            .args(["regressions", "--all", "-rfs", "--maxschedchunk=1"])
            .arg(format!("--numprocesses={job_count}"))
            .args(&options.pytest_arguments)
            .env("TIERMEM_BINARY", options.binary.as_ref().unwrap_or(&development_binary))
            .env("TIERMEM_DEVELOPMENT_BINARY", &development_binary),
    )
}

/// Puts the binary `tiermem` and the package `python/tiermem` of `commit` into
/// `target/releases/COMMIT`, unless they are there already.
fn build_release(commit: &str) -> Result<()> {
    let cache_directory = get_repository_root().join("target/releases").join(commit);
    let binary_path = cache_directory.join("tiermem");
    if binary_path.exists() {
        return Ok(());
    }
    let source_directory = cache_directory.join("source");
    fs::create_dir_all(&source_directory)?;
    let tar_path = source_directory.join("source.tar");
    let mut git = create_command("git");
    git.current_dir(get_repository_root()).args(["archive", commit, "--output"]).arg(&tar_path);
    run_command(&mut git).context("a shallow clone needs `git fetch --unshallow` first")?;
    for (directory, members) in
        [(&source_directory, None), (&cache_directory, Some("python/tiermem"))]
    {
        let mut tar = create_command("tar");
        run_command(tar.current_dir(directory).arg("-xf").arg(&tar_path).args(members))?;
    }
    run_command(
        create_cargo_command()
            .current_dir(&source_directory)
            .args(["build", "--locked", "--workspace", "--lib", "--bin", "tiermem", "--examples"])
            .arg("--target-dir=target")
            .env("CARGO_INCREMENTAL", "0"),
    )?;
    let output_directory = source_directory.join("target/debug");
    let module_path = cache_directory.join("python/tiermem/_native.abi3.so");
    fs::copy(output_directory.join("libtiermem_native.so"), module_path)?;
    // The binary marks the cache as complete, so it is moved last.
    fs::rename(output_directory.join("tiermem"), binary_path)?;
    Ok(fs::remove_dir_all(source_directory)?)
}
