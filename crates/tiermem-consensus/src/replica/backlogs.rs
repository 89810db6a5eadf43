//! Keeps the entries that a member lacks while it catches up, as after the download of a snapshot.
//!
//! A backlog stays until it has doubled. A member that is slower than the clients therefore cannot make
//! the log grow without a limit.

use super::Replica;

/// The backlog of a member that has not responded for longer is dropped.
const MAX_INACTIVITY_TICKS: u64 = 100;

impl Replica {
    /// Updates the limits of the backlogs above `retained_bytes`. Returns the lowest index that a member
    /// within its limit has acknowledged.
    pub(super) fn retain_backlogs(&mut self, retained_bytes: u64) -> Option<u64> {
        let may_retain = self.is_leader() && retained_bytes > 0;
        let (log, members) = (self.raw.store(), &self.applied.membership.members);
        let indexes = self.peers.iter_mut().filter_map(|(node, peer)| {
            let previous_limit = peer.max_backlog_bytes.take();
            let (_, index) = peer.acknowledged.get().filter(|_| may_retain)?;
            let backlog_bytes = log.measure_bytes_after(index);
            if !members.contains_key(node)
                || index < log.get_truncated_index()
                || backlog_bytes <= retained_bytes
            {
                return None;
            }
            let limit = *peer.max_backlog_bytes.insert(previous_limit.unwrap_or(2 * backlog_bytes));
            let inactivity_ticks = self.tick_count - peer.last_response_tick?;
            (backlog_bytes <= limit && inactivity_ticks <= MAX_INACTIVITY_TICKS).then_some(index)
        });
        indexes.min()
    }
}
