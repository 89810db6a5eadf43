//! SIGINT and SIGTERM.

use std::process::ExitCode;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

/// A signal asked the process to stop.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {}", .0.as_raw_value())]
pub struct Interrupted(SignalKind);

impl Interrupted {
    /// The exit code by which shells report this signal.
    pub fn get_exit_code(&self) -> ExitCode {
        ExitCode::from(128 + self.0.as_raw_value() as u8)
    }
}

/// Installs the handlers at once, and returns a future that completes at the first signal.
pub fn listen_for_signals() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    let mut interrupt = signal(SignalKind::interrupt()).context("cannot handle SIGINT")?;
    let mut terminate = signal(SignalKind::terminate()).context("cannot handle SIGTERM")?;
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => Interrupted(SignalKind::interrupt()),
            _ = terminate.recv() => Interrupted(SignalKind::terminate()),
        }
    })
}
