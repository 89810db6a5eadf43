//! The one budget for the retries and hedges to a service.
//!
//! Invariant: beyond a fixed reserve, only answers pay for further attempts. A service that answers
//! nothing gets one of them each second from a node, however many requests wait.

use tokio::time::Instant;

const MAX_TOKENS: f64 = 50.0;
/// It lets waiting requests notice the end of an outage.
const TOKENS_PER_SECOND: f64 = 1.0;
/// An answer earns one token, so hedges add at most a tenth to the requests.
const HEDGE_TOKENS: f64 = 10.0;

/// An attempt after the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::pack) enum ExtraAttempt {
    /// The earlier attempt has failed, or has received nothing for at least a second.
    Retry,
    /// The earlier attempt is only later than most.
    Hedge,
}

pub(super) struct RetryBudget {
    tokens: f64,
    refill_time: Option<Instant>,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self { tokens: MAX_TOKENS, refill_time: None }
    }
}

impl RetryBudget {
    fn add_tokens(&mut self, tokens: f64) {
        self.tokens = (self.tokens + tokens).min(MAX_TOKENS);
    }

    pub fn record_answer(&mut self) {
        self.add_tokens(1.0);
    }

    pub fn try_spend(&mut self, now: Instant, kind: ExtraAttempt) -> bool {
        let elapsed = now - self.refill_time.replace(now).unwrap_or(now);
        self.add_tokens(elapsed.as_secs_f64() * TOKENS_PER_SECOND);
        // A request can do without a hedge, so hedges leave tokens for retries.
        let (cost, reserve) = match kind {
            ExtraAttempt::Retry => (1.0, 0.0),
            ExtraAttempt::Hedge => (HEDGE_TOKENS, HEDGE_TOKENS),
        };
        let is_affordable = self.tokens >= cost + reserve;
        if is_affordable {
            self.tokens -= cost;
        }
        is_affordable
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_are_a_tenth_of_the_answers_and_leave_tokens_for_retries() {
        let (mut budget, now) = (RetryBudget::default(), Instant::now());
        while budget.try_spend(now, ExtraAttempt::Hedge) {}
        let hedges = (0..1000).filter(|_| {
            budget.record_answer();
            budget.try_spend(now, ExtraAttempt::Hedge)
        });
        assert_eq!(hedges.count(), 100);
        let retries = (0..1000).filter(|_| budget.try_spend(now, ExtraAttempt::Retry));
        assert_eq!(retries.count(), 10);
    }
}
