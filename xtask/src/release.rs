//! Builds `tiermem` with profile-guided optimization (PGO).
//!
//! An instrumented build runs the workloads of `tiermem-bench`, and the final build is optimized for
//! the resulting profile. journal/design/pgo.md has the gains.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

use crate::{
    build_executables, create_cargo_command, create_command, get_repository_root, run_command,
};

/// The arguments of `tiermem-bench` for each training run. LLVM optimizes the code that no run
/// executes for size, so every path whose speed matters needs one. The open loops take the paths of a
/// node under normal load, which differ from those of a saturated one.
const TRAINING_RUNS: [&str; 7] = [
    "turn --groups 500 --rate 300 --duration 20s",
    "turn --groups 1000 --rate 1500 --duration 15s",
    "turn --groups 1000 --concurrency 256 --duration 6s",
    "wave --groups 1000 --rate 500 --wave-size 200MB --warmup 2s --quiet 3s --probes 50 \
     --upload-delay 1s --reclamation-timeout 0",
    "recall --samples 50 --bytes-per-size 16MiB --day 100ms",
    "search --items 4000 --users 4 --dimensions 384 --concurrency 4 --duration 1s",
    "operations --sizes 100B,100KB,10MB --large-count 20000 --stream-mib 64",
];

#[derive(clap::Args)]
pub struct Options {
    /// An `llvm-profdata` of the LLVM version that `rustc -vV` prints [default: that of the rustup
    /// component `llvm-tools`]
    #[arg(long, env = "LLVM_PROFDATA", value_name = "FILE")]
    llvm_profdata: Option<PathBuf>,
    /// The directory for the builds and the profile. The result is its file `tiermem`
    /// [default: target/pgo]
    #[arg(long, value_name = "DIR")]
    output_directory: Option<PathBuf>,
}

pub fn build_release(options: Options) -> Result<()> {
    let host = query_rustc("host-tuple")?;
    let llvm_profdata = match options.llvm_profdata {
        Some(path) => path,
        None => Path::new(&query_rustc("target-libdir")?).with_file_name("bin/llvm-profdata"),
    };
    run_command(create_command(&llvm_profdata).args(["merge", "--version"]).stdout(Stdio::null()))
        .context("run `rustup component add llvm-tools`, or pass --llvm-profdata")?;
    let directory = options.output_directory.unwrap_or(get_repository_root().join("target/pgo"));
    let directory = std::path::absolute(directory)?;
    let builder = Builder { directory: &directory, host: &host };

    let (server, benchmark) = std::thread::scope(|scope| {
        let benchmark = scope.spawn(|| builder.build("tiermem-bench", "quick", "benchmark", &[]));
        let server = builder.build("tiermem", "release", "instrumented", &["-Cprofile-generate"]);
        (server, benchmark.join().expect("a build does not panic"))
    });
    let raw_profile_directory = directory.join("raw-profiles");
    run_training(&benchmark?, &server?, &raw_profile_directory)?;
    let profile = directory.join("tiermem.profdata");
    let mut merge = create_command(&llvm_profdata);
    run_command(merge.args(["merge", "--output"]).args([&profile, &raw_profile_directory]))?;

    let flag = format!("-Cprofile-use={}", profile.to_str().context("the path is not UTF-8")?);
    let output = directory.join("tiermem");
    std::fs::rename(builder.build("tiermem", "release", "optimized", &[&flag])?, &output)?;
    println!("{}", output.display());
    Ok(())
}

struct Builder<'a> {
    directory: &'a Path,
    host: &'a str,
}

impl Builder<'_> {
    /// Builds the executable of `package` with `rust_flags`, in addition to the configured ones.
    fn build(
        &self,
        package: &str,
        profile: &str,
        subdirectory: &str,
        rust_flags: &[&str],
    ) -> Result<PathBuf> {
        for variable in ["RUSTFLAGS", "CARGO_ENCODED_RUSTFLAGS"] {
            ensure!(
                std::env::var_os(variable).is_none(),
                "{variable} would replace the flags of PGO; set CARGO_BUILD_RUSTFLAGS instead"
            );
        }
        let mut command = create_cargo_command();
        command.args(["build", "--locked", "--package", package, "--profile", profile]);
        // With an explicit target, the flags do not apply to build scripts and procedural macros.
        command.args(["--target", self.host]);
        command.arg(format!("--config=build.rustflags={}", serde_json::to_string(rust_flags)?));
        command.arg("--target-dir").arg(self.directory.join(subdirectory));
        let executables = build_executables(&mut command)?;
        let executable = executables.into_iter().find(|path| path.ends_with(package));
        executable.with_context(|| format!("cargo build reported no executable named {package}"))
    }
}

/// Runs [`TRAINING_RUNS`] against `server`, whose processes write to `profile_directory`.
fn run_training(benchmark: &Path, server: &Path, profile_directory: &Path) -> Result<()> {
    if profile_directory.exists() {
        std::fs::remove_dir_all(profile_directory)?;
    }
    for (index, arguments) in TRAINING_RUNS.iter().enumerate() {
        // With `%m`, all processes of the run merge their counters into one file.
        let run_directory = profile_directory.join(index.to_string());
        let mut command = create_command(benchmark);
        command.args(arguments.split(' ')).args(["--seed", "1", "--timeout", "120s"]);
        command.arg("--tiermem-binary").arg(server).stdout(std::io::stderr());
        run_command(command.env("LLVM_PROFILE_FILE", run_directory.join("%m.profraw")))?;
        let has_profile = std::fs::read_dir(&run_directory)?
            .any(|file| file.and_then(|file| file.metadata()).is_ok_and(|file| file.len() > 0));
        ensure!(has_profile, "the servers of `tiermem-bench {arguments}` wrote no profile");
    }
    Ok(())
}

fn query_rustc(property: &str) -> Result<String> {
    let output = Command::new("rustc").args(["--print", property]).output()?;
    ensure!(output.status.success(), "`rustc --print {property}` failed with {}", output.status);
    Ok(String::from_utf8(output.stdout)?.trim().to_owned())
}
