//! SIGINT, SIGTERM and SIGHUP.

use std::process::ExitCode;

use anyhow::{Context, Result};
use tokio::signal::unix::{SignalKind, signal};

const STOP_SIGNALS: [SignalKind; 3] =
    [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];

/// A signal asked the process to stop.
#[derive(Debug, thiserror::Error)]
#[error("interrupted by signal {}", .kind.as_raw_value())]
pub struct Interrupted {
    kind: SignalKind,
    is_fatal: bool,
}

impl Interrupted {
    /// Ends the process by a fatal signal. For another one, it returns the exit code by which shells
    /// report that signal.
    #[allow(unsafe_code, reason = "no safe wrapper resets the action of a signal")]
    pub fn end_process(&self) -> ExitCode {
        let number = self.kind.as_raw_value();
        if self.is_fatal {
            // SAFETY: both calls take a valid signal number, and install no handler.
            unsafe {
                libc::signal(number, libc::SIG_DFL);
                libc::raise(number);
            }
        }
        ExitCode::from(128 + number as u8)
    }
}

/// Whether the process was started with `kind` ignored, as by `nohup`.
#[allow(unsafe_code, reason = "no safe wrapper reads the action of a signal")]
fn is_ignored(kind: SignalKind) -> bool {
    // SAFETY: zero bytes are a valid `sigaction`, and without a new action the call only writes it.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(kind.as_raw_value(), std::ptr::null(), &mut action);
        action.sa_sigaction == libc::SIG_IGN
    }
}

/// Installs the handlers at once, and returns a future that completes at the first signal.
pub fn listen_for_signals() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    install_handlers(false)
}

/// As [`listen_for_signals`], but only to delay the default action. An ignored signal stays ignored,
/// and the process ends by the signal, so that a shell also ends the script that runs it.
pub fn listen_for_fatal_signals() -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    install_handlers(true)
}

fn install_handlers(is_fatal: bool) -> Result<impl Future<Output = Interrupted> + Send + 'static> {
    let mut arrivals = Vec::new();
    for kind in STOP_SIGNALS {
        if (is_fatal || kind == SignalKind::hangup()) && is_ignored(kind) {
            continue;
        }
        let mut listener = signal(kind)
            .with_context(|| format!("cannot handle signal {}", kind.as_raw_value()))?;
        arrivals.push(Box::pin(async move {
            listener.recv().await;
            Interrupted { kind, is_fatal }
        }));
    }
    Ok(async {
        if arrivals.is_empty() {
            return std::future::pending().await;
        }
        futures::future::select_all(arrivals).await.0
    })
}
