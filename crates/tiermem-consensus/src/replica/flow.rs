//! Bounds the bytes of the appends that a leader has in flight to each follower.
//!
//! raft-rs counts only messages, and takes every heartbeat response as permission to send or repeat
//! one more. Each read causes such a response, so a follower on a slow link would be sent 1 MiB for
//! each read; see `journal/design/queue-bounds.md`. Invariants:
//!
//! - At most about [`WINDOW_BYTES`] of entries and attachments, or two larger entries, are
//!   unacknowledged.
//! - Entries are sent again only after a response to an append. A loss is found by empty appends.

use raft::ProgressState;
use raft::eraftpb::{Message, MessageType};
use tiermem_proto::NodeId;

use super::Replica;

/// The entries of one append. A larger entry is sent alone.
pub(super) const MAX_APPEND_BYTES: u64 = 1 << 20;
/// The appends in flight to a follower that lags by at most [`WINDOW_BYTES`].
pub(super) const MAX_APPEND_COUNT: usize = 256;
const WINDOW_BYTES: u64 = 2 << 20;

impl Replica {
    /// The index that all members have acknowledged to the leader. No guarantee depends on it.
    pub(super) fn compute_replicated_index(&self) -> u64 {
        if !self.is_leader() {
            return self.announced_replicated_index;
        }
        let members = self.applied.membership.members.keys();
        let peers = members.filter(|node| **node != self.options.node);
        peers.map(|node| self.get_acknowledged_index(*node)).min().unwrap_or(self.applied.index)
    }

    /// Converts [`WINDOW_BYTES`] to the message count that raft-rs enforces. It must run before
    /// raft-rs handles acknowledgements, and after the log has grown.
    pub(super) fn resize_windows(&mut self) {
        for (node, peer) in &mut self.peers {
            let acknowledged_index = peer.acknowledged.get().map_or(0, |(_, index)| index);
            let lag_bytes = self.raw.store().measure_bytes_after(acknowledged_index)
                + peer.attachments.acknowledge_appends(acknowledged_index);
            let is_lagging = lag_bytes > WINDOW_BYTES;
            if let Some(progress) = self.raw.raft.mut_prs().get_mut(node.0.into()) {
                progress.ins.set_cap(match is_lagging {
                    true => (WINDOW_BYTES / MAX_APPEND_BYTES) as usize,
                    false => MAX_APPEND_COUNT,
                });
            }
        }
    }

    /// Sends an empty append if the leader waits for a response of `follower`, and returns whether
    /// it did. The response acknowledges the earlier appends, or shows that one was lost.
    pub(super) fn probe_paused_follower(&mut self, follower: NodeId) -> bool {
        let (first_index, raft) = (self.first_index(), &mut self.raw.raft);
        let Some(progress) = raft.prs().get(follower.0.into()) else { return false };
        if !progress.is_paused() || progress.next_idx < first_index {
            return false;
        }
        let index = progress.next_idx - 1;
        let message = Message {
            msg_type: MessageType::MsgAppend,
            to: follower.0.into(),
            term: raft.term,
            index,
            log_term: raft.raft_log.term(index).expect("the log has the entry before first_index"),
            commit: raft.raft_log.committed,
            ..Message::default()
        };
        raft.msgs.push(message);
        true
    }

    /// Resumes replication once `follower` has accepted an empty append at `index`. raft-rs ignores
    /// that response if it does not raise the matched index.
    pub(super) fn resume_replication(&mut self, follower: NodeId, index: u64) {
        let (first_index, raft) = (self.first_index(), &mut self.raw.raft);
        if let Some(progress) = raft.mut_prs().get_mut(follower.0.into())
            && progress.state == ProgressState::Probe
            && (progress.matched, progress.next_idx) == (index, index + 1)
            && progress.next_idx >= first_index
        {
            progress.become_replicate();
            raft.send_append(follower.0.into());
        }
    }
}
