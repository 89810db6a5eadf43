//! What the commands that use real servers share.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use tokio::signal::unix::{SignalKind, signal};

/// Selects the server executable.
#[derive(clap::Args)]
pub struct BinaryArgument {
    /// The server executable [default: `tiermem` beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
}

impl BinaryArgument {
    pub fn resolve_path(&self) -> Result<PathBuf> {
        let default = std::env::current_exe()?.with_file_name("tiermem");
        let path = self.binary.clone().unwrap_or(default);
        ensure!(
            path.is_file(),
            "the server executable {path:?} does not exist; build the package `tiermem` with the \
             same profile, or pass --binary"
        );
        Ok(path)
    }
}

/// Runs `future` on a new runtime. SIGINT and SIGTERM drop it, which removes its cluster.
pub fn run_until_signal<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build();
    runtime?.block_on(async {
        let mut terminations = signal(SignalKind::terminate())?;
        tokio::select! {
            result = future => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
            _ = terminations.recv() => bail!("interrupted by SIGTERM"),
        }
    })
}

/// Prints `failures` and the last line of the output, and exits with 1 if there is a failure.
pub fn print_verdict(passed_count: u64, failures: &[anyhow::Error]) {
    failures.iter().for_each(|failure| println!("{failure:#}"));
    println!("{passed_count} passed, {} failed", failures.len());
    if !failures.is_empty() {
        std::process::exit(1);
    }
}
