//! Decides when a connection sends a ping, and when its other end counts as dead.
//!
//! The caller pings while it waits for something, and rarely otherwise, so an idle connection costs
//! almost nothing. The callee answers each ping. It also pings while it keeps receiving and sends nothing,
//! because the ping of the caller may be queued behind data. Inactivity is counted in ticks, so a pause of
//! this process does not close its connections.

use std::io;
use std::sync::LazyLock;
use std::time::Duration;

use tokio::time::{Instant, sleep};

const TICK_INTERVAL: Duration = Duration::from_millis(250);
const MAX_UNANSWERED_TICKS: u32 = 6;
/// The inactivity after which a caller that waits for nothing pings.
const IDLE_PING_TICKS: u32 = 40;
/// A quiet connection performs this many ticks at once, so an idle node wakes once a second for them.
const QUIET_TICK_COUNT: u32 = 4;
/// A connection that waits for nothing is quiet with up to this many sends and receipts in a tick.
const QUIET_TRANSFERS_PER_TICK: u32 = 1;
const MAX_CALLEE_UNRESPONSIVE_TICKS: u32 = 2 * IDLE_PING_TICKS;

/// The end of a connection.
#[derive(Clone, Copy)]
pub(super) enum Role<'a> {
    /// It has connected. The function tells whether a call is pending.
    Caller(&'a (dyn Fn() -> bool + Sync)),
    /// It has accepted.
    Callee,
}

/// The traffic of one connection.
#[derive(Default)]
pub(super) struct Liveness {
    unresponsive_ticks: u32,
    unanswered_ticks: u32,
    /// Whether the caller has sent, or the callee has received, in this tick and the previous one.
    traffic: [bool; 2],
    /// Whether the callee has sent in this tick, which makes its ping redundant.
    has_replied: bool,
    /// The sends and receipts since the last [`Self::advance_ticks`].
    transfer_count: u32,
}

/// Sleeps until the next multiple of `tick_count` ticks. All connections share these times, so that they
/// wake the process once.
pub(super) async fn sleep_until_tick(tick_count: u32) {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let interval = TICK_INTERVAL * tick_count;
    let phase_ns = ORIGIN.elapsed().as_nanos() % interval.as_nanos();
    sleep(interval - Duration::from_nanos(phase_ns as u64)).await;
}

impl Liveness {
    /// Any byte counts, so a large frame on a slow link is not taken for inactivity.
    pub fn record_receipt(&mut self, role: Role<'_>) {
        (self.unresponsive_ticks, self.unanswered_ticks) = (0, 0);
        self.transfer_count += 1;
        self.traffic[0] |= matches!(role, Role::Callee);
    }

    /// `frame_count` frames other than pings have been sent.
    pub fn record_sends(&mut self, frame_count: u32, role: Role<'_>) {
        self.transfer_count += frame_count;
        self.traffic[0] |= frame_count > 0 && matches!(role, Role::Caller(_));
        self.has_replied |= frame_count > 0;
    }

    /// Ends a sleep of `tick_count` ticks. Returns whether to ping and the ticks of the next sleep, or
    /// the error that closes the connection. A call may have begun at the end of the sleep, so only the
    /// last tick counts as unanswered.
    pub fn advance_ticks(&mut self, tick_count: u32, role: Role<'_>) -> io::Result<(bool, u32)> {
        if tick_count > 1 {
            self.unresponsive_ticks += tick_count - 1;
            self.traffic[1] = false;
        }
        let must_ping = self.advance_tick(role)?;
        let is_quiet = std::mem::take(&mut self.transfer_count)
            <= tick_count * QUIET_TRANSFERS_PER_TICK
            && self.unanswered_ticks == 0
            && (tick_count > 1 || !self.traffic[1]);
        Ok((must_ping, if is_quiet { QUIET_TICK_COUNT } else { 1 }))
    }

    /// Returns whether to ping, or the error that closes the connection.
    fn advance_tick(&mut self, role: Role<'_>) -> io::Result<bool> {
        let is_busy = self.traffic == [true; 2];
        self.traffic = [false, self.traffic[0]];
        self.unresponsive_ticks += 1;
        let needs_reply = !std::mem::take(&mut self.has_replied) && is_busy;
        let (must_ping, is_dead) = match role {
            Role::Callee => (needs_reply, self.unresponsive_ticks > MAX_CALLEE_UNRESPONSIVE_TICKS),
            Role::Caller(has_pending_call) => {
                let is_waiting = self.unanswered_ticks > 0
                    || is_busy
                    || self.unresponsive_ticks >= IDLE_PING_TICKS
                    || has_pending_call();
                self.unanswered_ticks += u32::from(is_waiting);
                (self.unanswered_ticks > 1, self.unanswered_ticks > MAX_UNANSWERED_TICKS)
            }
        };
        if is_dead {
            let message =
                format!("no data for {:?}", TICK_INTERVAL * (self.unresponsive_ticks - 1));
            return Err(io::Error::new(io::ErrorKind::TimedOut, message));
        }
        Ok(must_ping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the ticks of the first ping and of the closure, if the other end sends nothing.
    fn run_until_closed(role: Role<'_>, ticks_per_send: u32) -> (Option<u32>, u32) {
        let (mut liveness, mut first_ping) = (Liveness::default(), None);
        for tick in 1.. {
            if tick % ticks_per_send == 0 {
                liveness.record_sends(1, role);
            }
            let Ok(must_ping) = liveness.advance_tick(role) else { return (first_ping, tick) };
            first_ping = first_ping.or(must_ping.then_some(tick));
        }
        unreachable!("the range is unbounded")
    }

    #[test]
    fn only_a_quiet_connection_sleeps_for_several_ticks() {
        // (name, role, ticks of the last sleep, sends in it, expected ticks of the next sleep)
        let cases = [
            ("no traffic", Role::Caller(&|| false), 1, 0, QUIET_TICK_COUNT),
            ("heartbeat", Role::Caller(&|| false), QUIET_TICK_COUNT, 2, QUIET_TICK_COUNT),
            ("traffic begins", Role::Caller(&|| false), QUIET_TICK_COUNT, 5, 1),
            ("traffic continues", Role::Caller(&|| false), 1, 1, 1),
            ("pending call", Role::Caller(&|| true), QUIET_TICK_COUNT, 1, 1),
        ];
        for (case_name, role, tick_count, send_count, expected) in cases {
            let mut liveness = Liveness::default();
            liveness.record_sends(send_count, role);
            let actual = liveness.advance_ticks(tick_count, role).unwrap();
            assert_eq!(actual, (false, expected), "case: {case_name}");
        }
    }

    #[test]
    fn receiving_callee_pings_only_if_it_sends_nothing_else() {
        for (send_count, expected) in [(0, true), (1, false)] {
            let mut liveness = Liveness::default();
            let pings = [(); 2].map(|()| {
                liveness.record_receipt(Role::Callee);
                liveness.record_sends(send_count, Role::Callee);
                liveness.advance_tick(Role::Callee).unwrap()
            });
            assert_eq!(pings, [false, expected], "send_count={send_count}");
        }
    }

    #[test]
    fn inactivity_is_noticed_quickly_only_while_it_matters() {
        let cases = [
            ("pending call", Role::Caller(&|| true), 100, (Some(2), 7)),
            ("stream of messages", Role::Caller(&|| false), 1, (Some(3), 8)),
            ("one message a second", Role::Caller(&|| false), 4, (Some(41), 46)),
            ("callee", Role::Callee, 1, (None, 81)),
        ];
        for (case_name, role, ticks_per_send, expected) in cases {
            assert_eq!(run_until_closed(role, ticks_per_send), expected, "case: {case_name}");
        }
    }
}
