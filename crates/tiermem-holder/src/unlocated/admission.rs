//! Decides whether a commit attaches its payloads to its entry, or writes them to segments first.
//! No guarantee depends on this decision.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_proto::{NodeId, Result};
use tiermem_replica::Shard;
use tiermem_shard::{LOCAL_COPY_COUNT, query};

use super::backlog::BacklogReservation;
use crate::store::PayloadStore;

/// Bounds the uncommitted attachments of one shard. More would exceed what a follower may have in
/// flight, and so go to the lazy voters too.
const MAX_PROPOSED_BYTES: u64 = 2 << 20;
/// Bounds what the holders of one shard must copy after a power cut.
const MAX_UNLOCATED_BYTES: u64 = 64 << 20;
/// With more bytes of names and metadata, the record of an entry could exceed the size of a payload.
const MAX_HEADER_BYTES: u64 = 64 << 10;

/// The state of a shard that limits its attachments, as its leader sees it.
#[derive(Clone, Copy, Debug)]
struct AttachmentUsage {
    /// The attachments that have been proposed and not applied, the new one included.
    proposed_bytes: u64,
    /// The applied payloads without locations.
    unlocated_bytes: u64,
    /// The least free space among the leader and its preferred voters.
    available_bytes: u64,
    /// The number of shards that compete for the space of a holder.
    shard_count: u64,
}

impl AttachmentUsage {
    /// An appended entry can no longer be refused. Near a full tier, commits therefore write their
    /// copies first, which yields an exact `TIER_FULL`.
    fn is_within_limits(&self) -> bool {
        let space_limit = self.available_bytes / (2 * self.shard_count.max(1));
        self.proposed_bytes <= MAX_PROPOSED_BYTES
            && self.proposed_bytes + self.unlocated_bytes <= space_limit.min(MAX_UNLOCATED_BYTES)
    }
}

/// Counts the attachment of one commit against the limit of its shard until it is dropped.
pub struct AttachmentReservation {
    shard: Arc<Shard>,
    size_bytes: u64,
    backlog: Option<BacklogReservation>,
}

impl Drop for AttachmentReservation {
    fn drop(&mut self) {
        self.shard.attachments.proposed_bytes.fetch_sub(self.size_bytes, Ordering::Relaxed);
    }
}

impl PayloadStore {
    /// Orders the voters of `shard` by preference for attachments.
    pub fn sort_voters(&self, shard: &Shard) -> Vec<NodeId> {
        let voters = shard.get_membership().voters.iter().copied().collect();
        self.sort_holders(
            shard,
            &[],
            voters,
            self.member.config.nvme.max_inline_commit_size.as_u64(),
        )
    }

    /// Returns `None` if a commit with these payloads and `header_bytes` must write its copies first.
    pub fn reserve_attachment(
        &self,
        shard: &Arc<Shard>,
        payload_count: u64,
        payload_bytes: u64,
        header_bytes: u64,
    ) -> Result<Option<AttachmentReservation>> {
        let member = &self.member;
        self.replicas.record_commit();
        if !(1..=member.config.nvme.max_inline_commit_size.as_u64()).contains(&payload_bytes)
            || header_bytes > MAX_HEADER_BYTES
            || shard.attachments.is_locating_stalled.load(Ordering::Relaxed)
            || shard.attachments.has_write_backlog.load(Ordering::Relaxed)
            // The later entry with the locations makes each replica rewrite the rows of the payloads.
            || self.replicas.is_cpu_bound()
            // A split waits until all payloads have their locations.
            || member.get_map().split_requests.contains_key(&shard.id)
        {
            return Ok(None);
        }
        let applied =
            member.check_index(query::get_shard_extension(&shard.take_snapshot().rows))?;
        let mut holders = self.sort_voters(shard);
        holders.truncate(LOCAL_COPY_COUNT);
        if !holders.contains(&member.id) {
            return Ok(None);
        }
        // A hedge or a change of members brings an attachment to any member, whose log would take it.
        let is_full = |node: &NodeId| {
            let health = member.get_peer_health(*node);
            health.is_responsive && health.available_bytes < payload_bytes
        };
        if shard.get_membership().members.keys().any(is_full) {
            return Ok(None);
        }
        let healths = holders.into_iter().map(|holder| member.get_peer_health(holder));
        let spaces = healths.map(|h| if h.is_responsive { h.available_bytes } else { 0 });
        // Each lifetime takes whole blocks.
        let size_bytes = payload_bytes + header_bytes + 2 * tiermem_storage::disk::BLOCK_BYTES;
        let earlier_bytes =
            shard.attachments.proposed_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let mut reservation =
            AttachmentReservation { shard: shard.clone(), size_bytes, backlog: None };
        let usage = AttachmentUsage {
            proposed_bytes: earlier_bytes + size_bytes,
            unlocated_bytes: applied.unlocated_bytes,
            available_bytes: spaces.min().unwrap_or(0),
            shard_count: self.replicas.count_shards() as u64,
        };
        if usage.is_within_limits() {
            reservation.backlog =
                self.attachment_backlog.reserve_payloads(shard.id, payload_count, size_bytes);
        }
        Ok(reservation.backlog.is_some().then_some(reservation))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_limit_selects_the_payload_first_path() {
        let idle = AttachmentUsage {
            proposed_bytes: 1000,
            unlocated_bytes: 0,
            available_bytes: 1 << 40,
            shard_count: 10,
        };
        let cases = [
            ("idle", idle, true),
            (
                "no quorum",
                AttachmentUsage { proposed_bytes: MAX_PROPOSED_BYTES + 1, ..idle },
                false,
            ),
            (
                "late locations",
                AttachmentUsage { unlocated_bytes: MAX_UNLOCATED_BYTES, ..idle },
                false,
            ),
            ("just enough space", AttachmentUsage { available_bytes: 20_000, ..idle }, true),
            ("nearly full", AttachmentUsage { available_bytes: 19_999, ..idle }, false),
        ];
        for (case_name, usage, expected) in cases {
            assert_eq!(usage.is_within_limits(), expected, "case: {case_name}");
        }
    }
}
