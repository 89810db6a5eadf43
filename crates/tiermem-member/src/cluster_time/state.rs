//! What the samples and the messages of peers have shown about the time. There is no I/O here.

use tokio::time::Instant;

use super::estimate::{Estimate, Sample, TOLERANCE_US, compute_bounds, update_estimate};

/// The start of a round of samples. A later round compares as greater.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Round {
    pub generation: u64,
    pub peer_report_count: u64,
    pub start_time: Instant,
}

/// How many nodes of a round agree with the confirmed time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Agreement {
    Insufficient,
    /// One more clock would complete a quorum.
    Partial,
    /// Most nodes have this time, or the wall clocks alone prove it.
    Sufficient,
}

impl Agreement {
    /// The first of `samples` is that of this node, which precedes its new `offset_us`.
    fn compute(samples: &[Sample], quorum_size: usize, offset_us: i64) -> Self {
        let matches_time =
            |sample: &Sample| sample.matches_offset(sample.get_best_offset_us(), offset_us);
        let matches_any_clock = |sample: &Sample| {
            matches_time(sample) || sample.matches_offset(sample.wall_offset_us, offset_us)
        };
        let (peers, majority) = (samples[1..].iter().copied(), samples.len() / 2 + 1);
        let (min_us, max_us) = compute_bounds(samples, quorum_size.max(majority));
        let is_proven = (max_us - offset_us).max(offset_us - min_us) <= TOLERANCE_US;
        if is_proven || 1 + peers.clone().filter(matches_time).count() >= majority {
            Self::Sufficient
        } else if 1 + peers.filter(matches_any_clock).count() >= quorum_size - 1 {
            Self::Partial
        } else {
            Self::Insufficient
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct State {
    pub estimate: Option<Estimate>,
    /// The round that `estimate` stems from.
    pub round: Round,
    /// When the estimate was last unconfirmed, or moved by more than `TOLERANCE_US`.
    pub step_time: Instant,
    /// When a confirmed estimate last advanced by more than `TOLERANCE_US`.
    pub forward_step_time: Option<Instant>,
    /// The offset of the local wall clock at the latest check for a suspension.
    pub wall_offset_us: i64,
    /// Counts the local signs of a suspension.
    pub generation: u64,
    /// Counts the messages that have raised `max_peer_offset_us`.
    pub peer_report_count: u64,
    /// The highest offset that both the wall clock and the confirmed time of one node have reached,
    /// in `round` or in a later message, as far as no quorum has refuted it.
    pub max_peer_offset_us: Option<i64>,
    /// The lowest offset that neither clock of one node had passed in `round`.
    min_peer_offset_us: Option<i64>,
    pub agreement: Agreement,
    /// The sample count of the latest complete round that had a quorum.
    reachable_node_count: usize,
    /// When commits stop waiting for the end of the current disagreement.
    pub agreement_deadline: Option<Instant>,
}

impl State {
    pub fn new(start_time: Instant, wall_offset_us: i64) -> Self {
        Self {
            estimate: None,
            round: Round { generation: 0, peer_report_count: 0, start_time },
            step_time: start_time,
            forward_step_time: None,
            wall_offset_us,
            generation: 0,
            peer_report_count: 0,
            max_peer_offset_us: None,
            min_peer_offset_us: None,
            agreement: Agreement::Insufficient,
            reachable_node_count: 0,
            agreement_deadline: None,
        }
    }

    /// Returns the offset of a peer that is over `TOLERANCE_US` ahead of `offset_us`, or `offset_us`.
    pub fn raise_to_peers(&self, offset_us: i64) -> i64 {
        self.max_peer_offset_us.filter(|us| *us > offset_us + TOLERANCE_US).unwrap_or(offset_us)
    }

    /// Returns the offset of a peer that is over `TOLERANCE_US` behind `offset_us`, or `offset_us`.
    pub fn lower_to_peers(&self, offset_us: i64) -> i64 {
        self.min_peer_offset_us.filter(|us| *us < offset_us - TOLERANCE_US).unwrap_or(offset_us)
    }

    pub fn get_upper_offset_us(&self) -> Option<i64> {
        Some(self.raise_to_peers(self.estimate?.get_max_offset_us()))
    }

    pub fn get_confirmed_offset_us(&self) -> Option<i64> {
        self.estimate?.get_confirmed_offset_us()
    }

    /// Whether the time is confirmed, by samples that follow the latest local sign of a suspension.
    pub fn is_current(&self) -> bool {
        self.get_confirmed_offset_us().is_some() && self.round.generation == self.generation
    }

    /// Whether the time is confirmed, and no peer is known to be ahead or behind.
    pub fn is_unanimous(&self) -> bool {
        self.get_confirmed_offset_us()
            .is_some_and(|us| self.raise_to_peers(us) == self.lower_to_peers(us))
    }

    /// Updates the estimate from the `samples` of `round`, and returns whether they count. An incomplete
    /// round counts only if it yields a confirmed time, so that no commit waits for a peer that is down.
    pub fn record_samples(
        &mut self,
        samples: &[Sample],
        quorum_size: usize,
        round: Round,
        is_round_complete: bool,
        now: Instant,
    ) -> bool {
        if is_round_complete && samples.len() >= quorum_size {
            self.reachable_node_count = samples.len();
        }
        if samples.len() < quorum_size || round < self.round {
            return false;
        }
        let estimate = update_estimate(self.estimate, samples, quorum_size);
        let new_us = estimate.and_then(Estimate::get_confirmed_offset_us);
        if !is_round_complete && new_us.is_none() {
            return false;
        }
        let step_us = self.get_confirmed_offset_us().zip(new_us).map(|(old, new)| new - old);
        if step_us.is_none_or(|step_us| step_us.abs() > TOLERANCE_US) {
            self.step_time = now;
        }
        if step_us > Some(TOLERANCE_US) {
            self.forward_step_time = Some(now);
        }
        self.agreement = new_us
            .map_or(Agreement::Insufficient, |us| Agreement::compute(samples, quorum_size, us));
        let min_offsets_us =
            Vec::from_iter(samples.iter().filter_map(Sample::compute_min_offset_us));
        let mut max_offsets_us = Vec::from_iter(samples.iter().map(Sample::compute_max_offset_us));
        max_offsets_us.sort_unstable();
        // Only a quorum that has answered after a message includes a node that can refute it.
        let keeps_report =
            round.peer_report_count < self.peer_report_count || min_offsets_us.len() < quorum_size;
        let reported_us = self.max_peer_offset_us.filter(|_| keeps_report);
        // A time that no clock of a quorum has reached is in the future.
        let sampled_us =
            min_offsets_us.into_iter().max().min(Some(max_offsets_us[quorum_size - 1]));
        self.max_peer_offset_us = sampled_us.max(reported_us);
        self.min_peer_offset_us = Some(max_offsets_us[0]);
        (self.estimate, self.round) = (estimate, round);
        if self.is_unanimous() {
            self.agreement_deadline = None;
        } else if samples.len() < self.reachable_node_count
            && (samples.len() == quorum_size || self.agreement == Agreement::Partial)
        {
            // The first two nodes that agree may both be wrong, so the remaining samples decide.
            self.agreement = Agreement::Insufficient;
        }
        true
    }
}
