//! SIGINT, SIGTERM and SIGHUP.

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

/// Whether the process was started with SIGHUP ignored, as by `nohup`.
#[allow(unsafe_code, reason = "no safe wrapper reads the action of a signal")]
fn is_hangup_ignored() -> bool {
    // SAFETY: zero bytes are a valid `sigaction`, and without a new action the call only writes it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(libc::SIGHUP, std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// Installs the handlers at once, and returns a future that completes at the first signal.
pub fn listen_for_signals() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    let hangup = (!is_hangup_ignored()).then(SignalKind::hangup);
    let mut arrivals = Vec::new();
    for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
        let mut listener = signal(kind)
            .with_context(|| format!("cannot handle signal {}", kind.as_raw_value()))?;
        arrivals.push(Box::pin(async move {
            listener.recv().await;
            Interrupted(kind)
        }));
    }
    Ok(async { futures::future::select_all(arrivals).await.0 })
}
