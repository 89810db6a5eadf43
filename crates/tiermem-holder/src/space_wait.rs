//! Lets a commit that finds the NVMe tier full wait for the space that eviction is freeing.
//!
//! Space returns seconds after an upload, because the holders must first compact or release their
//! segments. A writer that outruns them is thus slowed down instead of refused.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tiermem_proto::{Error, ErrorKind, Result};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::pins::HOLD_PERIOD;

/// A segment is deleted `HOLD_PERIOD` after its last write at the earliest. The limit is below the
/// default timeout of a client, which thus gets a definite answer.
const MAX_WAIT: Duration = HOLD_PERIOD.saturating_mul(2);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Holders report their free space with each heartbeat. If they refuse writes for this long although
/// they report ample space, their devices have a limit that eviction does not see.
const MAX_REPORT_DELAY: Duration = Duration::from_millis(300);
/// A waiting commit has returned its admission slots, so this limit bounds the memory of all of them.
const MAX_WAITER_COUNT: usize = 256;

/// The free space of the holders by their latest reports, in relation to one write.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReportedSpace {
    Insufficient,
    /// Concurrent writes may take it first.
    Low,
    Ample,
}

/// The commits of one node that wait for space.
pub(crate) struct SpaceWaiters {
    slots: Semaphore,
    /// A wait has reached `MAX_WAIT`, and no write has succeeded since. The tier may be full of pinned
    /// data, so further commits are refused at once.
    has_timed_out: AtomicBool,
}

impl Default for SpaceWaiters {
    fn default() -> Self {
        Self { slots: Semaphore::new(MAX_WAITER_COUNT), has_timed_out: AtomicBool::new(false) }
    }
}

fn is_full<T>(result: &Result<T>) -> bool {
    result.as_ref().is_err_and(|error| error.kind() == ErrorKind::TierFull)
}

impl SpaceWaiters {
    /// Runs `write`. While that fails with `TierFull` and eviction `can_free_space`, it runs again
    /// as soon as `get_space` permits. A blind retry would fill the freed space with orphaned
    /// copies. The argument of `write` says whether the call is a retry.
    ///
    /// The wait fails with `NotLeader` at `leadership_end`. A client abandons an attempt once it knows
    /// the next leader, and without an answer it must assume that the commit may be applied.
    pub async fn retry_while_full<T, F: Future<Output = Result<T>>>(
        &self,
        write: impl Fn(bool) -> F,
        can_free_space: impl Fn() -> bool,
        get_space: impl Fn() -> ReportedSpace,
        before_wait: impl FnOnce(),
        leadership_end: impl Future<Output = ()>,
    ) -> Result<T> {
        let mut result = write(false).await;
        if is_full(&result) && !self.has_timed_out.load(Relaxed) && can_free_space() {
            let _slot = self.slots.try_acquire().map_err(|_| {
                Error::unavailable(format!(
                    "{MAX_WAITER_COUNT} commits already wait for NVMe space"
                ))
            })?;
            before_wait();
            let start_time = Instant::now();
            // The refusal must reach the client before its deadline, or the outcome is unknown to it.
            let remaining_time = tiermem_admission::get_deadline().map(|time| time - start_time);
            let limit = remaining_time.map_or(MAX_WAIT, |time| MAX_WAIT.min(time * 4 / 5));
            let mut is_shortage_reported = false;
            let mut leadership_end = std::pin::pin!(leadership_end);
            while is_full(&result)
                && start_time.elapsed() + POLL_INTERVAL <= limit
                && (is_shortage_reported || start_time.elapsed() < MAX_REPORT_DELAY)
                && can_free_space()
            {
                let retry = async {
                    tokio::time::sleep(POLL_INTERVAL).await;
                    let space = get_space();
                    is_shortage_reported |= space != ReportedSpace::Ample;
                    if space != ReportedSpace::Insufficient {
                        result = Box::pin(write(true)).await;
                    }
                };
                tokio::select! {
                    biased;
                    () = &mut leadership_end => return Err(Error::not_leader(None)),
                    () = retry => {}
                }
            }
            if is_full(&result) && start_time.elapsed() + POLL_INTERVAL > MAX_WAIT {
                self.has_timed_out.store(true, Relaxed);
            }
        }
        if result.is_ok() && self.has_timed_out.load(Relaxed) {
            self.has_timed_out.store(false, Relaxed);
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Writes to a tier that has space after `full_seconds`. Returns the success and the wait.
    async fn measure_write(
        waiters: &SpaceWaiters,
        full_seconds: u64,
        can_free_space: bool,
    ) -> (bool, Duration) {
        let start_time = Instant::now();
        let has_space = || start_time.elapsed().as_secs() >= full_seconds;
        let write =
            |_| async { has_space().then_some(()).ok_or(Error::new(ErrorKind::TierFull, "full")) };
        let result = waiters
            .retry_while_full(
                write,
                || can_free_space,
                || ReportedSpace::Low,
                || (),
                std::future::pending(),
            )
            .await;
        (result.is_ok(), start_time.elapsed())
    }

    #[tokio::test(start_paused = true)]
    async fn commit_waits_only_while_space_can_be_expected() {
        let waiters = SpaceWaiters::default();
        let steps = [
            ("space returns", 3, true, (true, 3)),
            ("the archive is full", 3, false, (false, 0)),
            ("no space returns", 100, true, (false, 8)),
            ("after a timeout", 3, true, (false, 0)),
            ("a write succeeds", 0, true, (true, 0)),
            ("space returns again", 3, true, (true, 3)),
        ];
        for (step_name, full_seconds, can_free_space, (is_ok, seconds)) in steps {
            let outcome = measure_write(&waiters, full_seconds, can_free_space).await;
            assert_eq!(outcome, (is_ok, Duration::from_secs(seconds)), "step: {step_name}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_precedes_a_short_deadline_and_affects_no_other_commit() {
        let (waiters, second) = (SpaceWaiters::default(), Duration::from_secs(1));
        let write = measure_write(&waiters, 3, true);
        let outcome =
            tiermem_admission::run_with_deadline(Some(Instant::now() + second), write).await;
        assert_eq!(outcome, (false, second * 4 / 5));
        assert_eq!(measure_write(&waiters, 3, true).await, (true, 3 * second));
    }
}
