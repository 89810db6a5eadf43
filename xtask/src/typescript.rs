//! The commands that install, build, lint and test the package in `typescript/`.

use std::path::Path;
use std::process::Command;

use anyhow::Result;

use crate::{create_command, get_repository_root, run_command, run_with_servers};

fn create_package_command(program: &str, arguments: &[&str]) -> Command {
    let mut command = create_command(program);
    command.current_dir(get_repository_root().join("typescript")).args(arguments);
    command
}

fn create_install_command() -> Command {
    create_package_command("npm", &["ci", "--no-audit", "--no-fund", "--loglevel=error"])
}

/// Needs only the source: the addon is not built.
pub fn run_linters() -> Result<()> {
    run_command(&mut create_install_command())?;
    run_command(&mut create_package_command("npm", &["run", "lint"]))
}

fn create_addon_command() -> Command {
    // These targets resolve the features as `cargo test` does, so only the addon is compiled.
    let mut build = create_package_command("node", &["scripts/build-addon.js", "build"]);
    build.args(["--workspace", "--lib", "--examples"]);
    build.arg("--exclude=tiermem-python");
    build
}

/// Builds the package in place, with the development profile.
pub fn build_package() -> Result<()> {
    run_command(&mut create_install_command())?;
    run_command(&mut create_addon_command())?;
    run_command(&mut create_package_command("npm", &["run", "compile"]))
}

pub fn create_test_commands(binary: &Path) -> Vec<Command> {
    let mut test = create_package_command("npm", &["test", "--ignore-scripts"]);
    test.env("TIERMEM_BINARY", binary);
    vec![create_install_command(), create_addon_command(), test]
}

pub fn run_benchmarks(script_arguments: &[String]) -> Result<()> {
    run_command(&mut create_install_command())?;
    run_command(&mut create_package_command("npm", &["run", "build"]))?;
    run_with_servers(["node", "typescript/benchmarks/savers.js"], script_arguments)?;
    run_with_servers(["node", "typescript/benchmarks/latency.js"], &[])
}
