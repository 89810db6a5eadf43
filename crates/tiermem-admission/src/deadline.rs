//! The deadline of the call that the current future serves. A spawned task does not inherit it.

use tokio::time::Instant;

tokio::task_local! {
    static DEADLINE: Option<Instant>;
}

/// Runs `call`, whose client stops waiting at `deadline`. It does not cancel `call`: only the
/// admission of its work fails after `deadline`.
pub fn run_with_deadline<F: Future>(
    deadline: Option<Instant>,
    call: F,
) -> impl Future<Output = F::Output> {
    DEADLINE.scope(deadline, call)
}

/// The deadline of the enclosing [`run_with_deadline`], if there is one.
pub fn get_deadline() -> Option<Instant> {
    DEADLINE.try_get().ok().flatten()
}
