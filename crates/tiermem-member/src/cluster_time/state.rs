//! What the samples and the messages of peers have shown about the time. There is no I/O here.

use tokio::time::Instant;

use super::estimate::{Estimate, OffsetRange, Sample, TOLERANCE_US, find_agreed_offset_us};

/// One round of samples.
#[derive(Clone, Copy)]
pub(super) struct Round {
    /// Counts from 1, in the order in which the rounds start.
    pub number: u64,
    pub start_time: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct State {
    pub estimate: Option<Estimate>,
    /// The round that `estimate` stems from.
    pub round: Round,
    pub next_round_number: u64,
    /// Rounds with a lower number have started before the latest sign of a pause of this machine.
    pub min_valid_round_number: u64,
    /// When the time was last unconfirmed, or moved by more than `TOLERANCE_US`.
    pub step_time: Instant,
    /// The offset of the local wall clock at the latest check for a suspension.
    pub wall_offset_us: i64,
    /// The highest offset in the message of a peer that is ahead, until a later round has checked it.
    pub message_offset_us: Option<i64>,
    /// A Unix time that had passed in the latest undisputed round, or 0 before the first.
    pub last_undisputed_time_us: u64,
    /// The sample count of the latest complete round that had a quorum.
    reachable_node_count: usize,
    /// The offset that most machines of `round` had, if any.
    pub agreed_offset_us: Option<i64>,
}

impl State {
    pub fn new(start_time: Instant, wall_offset_us: i64) -> Self {
        Self {
            estimate: None,
            round: Round { number: 0, start_time },
            next_round_number: 1,
            min_valid_round_number: 1,
            step_time: start_time,
            wall_offset_us,
            message_offset_us: None,
            last_undisputed_time_us: 0,
            reachable_node_count: usize::MAX,
            agreed_offset_us: None,
        }
    }

    pub fn get_confirmed_offset_us(&self) -> Option<i64> {
        self.estimate?.confirmed_offset_us
    }

    /// Whether `round` follows the latest sign of a pause of this machine.
    pub fn has_valid_round(&self) -> bool {
        self.round.number >= self.min_valid_round_number
    }

    pub fn invalidate_rounds(&mut self) {
        self.min_valid_round_number = self.next_round_number;
    }

    /// Whether the time is confirmed, and the samples of `round` allow no other.
    pub fn is_undisputed(&self) -> bool {
        self.estimate.is_some_and(|estimate| {
            estimate.confirmed_offset_us.is_some() && estimate.dispute.is_none()
        })
    }

    /// Whether the machines of `round` disagree, and are too few to tell which of them are wrong.
    pub fn has_dispute(&self) -> bool {
        self.estimate.is_some_and(|estimate| estimate.dispute.is_some())
    }

    /// The bounds of `estimate`, without the round trips if the time is confirmed, and extended to
    /// `message_offset_us`.
    pub fn estimate_range(&self) -> Option<OffsetRange> {
        let Estimate { bounds, dispute, confirmed_offset_us, .. } = self.estimate?;
        let range = confirmed_offset_us.map_or(bounds, |offset_us| {
            dispute.unwrap_or(OffsetRange { min_us: offset_us, max_us: offset_us })
        });
        let max_us = range.max_us.max(self.message_offset_us.unwrap_or(i64::MIN));
        Some(OffsetRange { max_us, ..range })
    }

    /// Updates the estimate from the `samples` of `round`, and returns whether callers need no further
    /// samples of it. If the clocks disagree, they need those of all nodes that were reachable before.
    pub fn record_samples(
        &mut self,
        samples: &[Sample],
        quorum_size: usize,
        round: Round,
        is_round_complete: bool,
        now: Instant,
    ) -> bool {
        if samples.len() < quorum_size {
            return false;
        }
        if is_round_complete {
            self.reachable_node_count = samples.len();
        }
        if round.number < self.round.number {
            return true;
        }
        let old_offset_us = self.get_confirmed_offset_us();
        let estimate = Estimate::compute(old_offset_us, samples, quorum_size);
        let mut next = Self { estimate: Some(estimate), round, ..*self };
        if !next.is_undisputed() && samples.len() < self.reachable_node_count {
            return false;
        }
        let step_us = old_offset_us.zip(estimate.confirmed_offset_us).map(|(old, new)| new - old);
        if step_us.is_none_or(|step_us| step_us.abs() > TOLERANCE_US) {
            next.step_time = now;
        }
        if next.has_valid_round() {
            next.message_offset_us = None;
        }
        *self = next;
        self.agreed_offset_us = match estimate.dispute {
            None => Some(estimate.median_offset_us),
            Some(_) => find_agreed_offset_us(samples).map(|us| estimate.bounds.clamp_offset(us)),
        };
        true
    }
}
