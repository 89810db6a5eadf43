//! Describes the replicas of a node for `declare-lost`.

use std::collections::BTreeMap;

use bytes::Bytes;
use tiermem_control::{ReplicaSummary, UnappliedSplit};
use tiermem_proto::{ShardId, codec};

use super::Lifecycle;
use crate::hosted::HostedReplica;

fn list_unapplied_splits(hosted: &HostedReplica) -> Vec<UnappliedSplit> {
    if !hosted.has_data() {
        return Vec::new();
    }
    let decode_split = |(term, data): (u64, Bytes)| match codec::decode(&data) {
        Ok(tiermem_shard::Command::Split { child, key }) => {
            Some(UnappliedSplit { child, key, term })
        }
        _ => None,
    };
    let commands = hosted.replica.list_commands_after(hosted.row.applied.index);
    commands.into_iter().filter_map(decode_split).collect()
}

impl Lifecycle<'_> {
    pub(super) fn summarize_replicas(&self) -> BTreeMap<ShardId, ReplicaSummary> {
        let mut summaries = BTreeMap::<ShardId, ReplicaSummary>::new();
        for (id, hosted) in self.replicas.iter() {
            let summary = ReplicaSummary {
                applied: hosted.replica.applied().get_position(),
                last_entry: hosted.replica.get_last_position(),
                term: hosted.replica.term(),
                membership: hosted.replica.applied().membership.clone(),
                range: hosted.shard.range.read().clone(),
                unapplied_splits: list_unapplied_splits(hosted),
                unapplied_members: hosted.replica.list_unapplied_members().collect(),
                ..ReplicaSummary::default()
            };
            summaries.insert(*id, summary);
        }
        for (id, tombstone) in self.replicas.sets.iter().flat_map(|set| &set.tombstones) {
            summaries.entry(*id).or_default().tombstone = tombstone.get_position();
        }
        summaries
    }
}
