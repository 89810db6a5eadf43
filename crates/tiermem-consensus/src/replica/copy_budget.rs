//! Limits the attachments that a leader sends beyond the two that a quorum needs.
//!
//! A hedge, or a change of the preferred voters, sends all uncommitted attachments to further voters. Near
//! saturation that would be nearly every attachment, on disks that are already the bottleneck. No guarantee
//! depends on the limit, and it does not apply while the preferred voters make no progress.

/// The copies of an attachment that a leader must send.
const REQUIRED_COPY_COUNT: i64 = 2;
/// The proposed bytes that allow one further byte.
const PROPOSED_BYTES_PER_SURPLUS_BYTE: i64 = 16;
/// What each tick allows in addition, so that the limit does not apply at low rates.
const SURPLUS_BYTES_PER_TICK: i64 = 32 << 10;
const MAX_HEDGE_DEBT_BYTES: i64 = 1 << 20;
/// It is higher, so that the hedges around a slow voter cannot prevent its replacement.
const MAX_RANKING_DEBT_BYTES: i64 = 2 * MAX_HEDGE_DEBT_BYTES;
const MAX_DEBT_BYTES: i64 = 2 * MAX_RANKING_DEBT_BYTES;
const STALL_TICKS: u64 = 4;

#[derive(Default)]
pub(super) struct CopyBudget {
    /// The sent bytes less the allowed ones.
    debt_bytes: i64,
    /// The commit index at the last tick.
    commit_index: u64,
    /// For this many ticks, a hedge could have committed the entry after `commit_index`.
    waiting_ticks: u64,
}

impl CopyBudget {
    pub fn record_proposal(&mut self, attached_bytes: usize) {
        let size = attached_bytes as i64;
        self.debt_bytes -= size * REQUIRED_COPY_COUNT + size / PROPOSED_BYTES_PER_SURPLUS_BYTE;
    }

    pub fn record_send(&mut self, attached_bytes: u64) {
        self.debt_bytes += attached_bytes as i64;
    }

    pub fn record_tick(&mut self, commit_index: u64, hedgeable_index: u64) {
        self.debt_bytes = (self.debt_bytes - SURPLUS_BYTES_PER_TICK).clamp(0, MAX_DEBT_BYTES);
        let is_waiting = commit_index == self.commit_index && hedgeable_index > commit_index;
        self.waiting_ticks = if is_waiting { self.waiting_ticks + 1 } else { 0 };
        self.commit_index = commit_index;
    }

    pub fn allows_hedge(&self) -> bool {
        self.allows_debt(MAX_HEDGE_DEBT_BYTES)
    }

    pub fn allows_ranking_change(&self) -> bool {
        self.allows_debt(MAX_RANKING_DEBT_BYTES)
    }

    fn allows_debt(&self, max_debt_bytes: i64) -> bool {
        self.debt_bytes < max_debt_bytes || self.waiting_ticks >= STALL_TICKS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn debt_stops_hedges_first_and_nothing_during_a_stall() {
        // The KiB sent for one MiB, the ticks without a commit, and whether a hedge and a change are allowed.
        let cases = [
            ("two copies", 2048, 1, (true, true)),
            ("one hedge", 3584, 1, (false, true)),
            ("many hedges", 8192, STALL_TICKS - 1, (false, false)),
            ("stall", 8192, STALL_TICKS, (true, true)),
        ];
        for (case_name, sent_kib, tick_count, expected) in cases {
            let mut budget = CopyBudget::default();
            budget.record_proposal(1 << 20);
            budget.record_send(sent_kib << 10);
            (0..tick_count).for_each(|_| budget.record_tick(0, 1));
            assert_eq!(
                (budget.allows_hedge(), budget.allows_ranking_change()),
                expected,
                "case: {case_name}"
            );
        }
    }
}
