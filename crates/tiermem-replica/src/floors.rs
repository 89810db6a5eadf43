//! Records the commit floors of the groups that this node leads, and resumes a group after an
//! accepted loss.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tiermem_consensus::quorum::MAX_MISSING_VOTERS;
use tiermem_control::{Command, ReplicaSummary};
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{CommitFloor, CommitFloors, Error, LogPosition, Result, ShardId, codec};
use tiermem_shard::query;
use tokio::sync::oneshot;

use crate::input::{Input, LifecycleRequest};
use crate::{ReplicaHost, Shard};

const RECORD_INTERVAL: Duration = Duration::from_millis(250);

pub(crate) async fn run_floor_records(host: Arc<ReplicaHost>) {
    loop {
        host.member.activity.sleep_until_tick(RECORD_INTERVAL).await;
        let shards = host.list_shards().into_iter();
        let floors = shards.filter_map(|shard| Some((shard.id, host.find_due_floor(&shard)?)));
        let floors = CommitFloors(floors.collect());
        if !floors.0.is_empty()
            && let Err(error) = crate::floor_batches::submit_floors(&host, floors).await
        {
            tracing::debug!(%error, "cannot record the commit floors");
        }
    }
}

impl ReplicaHost {
    /// The floor that this node has yet to record as the leader of `shard`, because the members have
    /// changed, or three voters are active again after an accepted loss.
    pub fn find_due_floor(&self, shard: &Shard) -> Option<CommitFloor> {
        let view = shard.get_view();
        let membership = &view.applied.membership;
        if (view.leader, view.term) != (Some(self.member.id), view.applied.term)
            || !membership.outgoing_voters.is_empty()
        {
            return None;
        }
        let (_, floor) = self.member.cluster.get_quorum_inputs(shard.id);
        if floor.is_resuming && view.active_voter_count > MAX_MISSING_VOTERS {
            let position = view.applied.get_position();
            return Some(CommitFloor { position, is_resuming: false, ..floor.clone() })
                .filter(|due| position.term > floor.get_resume_term() && due.supersedes(&floor));
        }
        let position = LogPosition {
            term: membership.configuration_term,
            index: membership.configuration_index,
        };
        (position.index > 1 && position > floor.position && floor.find_loss(position).is_none())
            .then_some(CommitFloor { position, configuration_index: position.index, ..floor })
    }

    /// Fails with `Unavailable` while `shard` has the keys of a child again, because an accepted loss
    /// has dropped its split. Its rows then say nothing about the groups and packs of that child.
    pub fn check_repeated_splits(&self, shard: &Shard) -> Result<()> {
        let map = self.member.get_map();
        let end_key = map.shards.get(&shard.id).map(|assignment| &assignment.range.end);
        if end_key.is_some_and(|key| !key.is_empty() && shard.owns(key))
            && self.member.cluster.get_quorum_inputs(shard.id).1.get_resume_term() > 0
        {
            return Err(Error::unavailable(format!(
                "shard {} is repeating a lost split",
                shard.id
            )));
        }
        Ok(())
    }

    /// Describes all replicas and tombstones of this node.
    pub async fn summarize_replicas(&self) -> Result<BTreeMap<ShardId, ReplicaSummary>> {
        let (reply, receiver) = oneshot::channel();
        self.inbox.send(ShardId::CONTROL, Input::Lifecycle(LifecycleRequest::Summarize(reply)));
        let mut summaries =
            receiver.await.map_err(|_| Error::unavailable("the node is stopping"))?;
        for shard in self.list_data_shards() {
            let (summary, snapshot) =
                (summaries.entry(shard.id).or_default(), shard.take_snapshot());
            summary.holders = self.member.check_index(query::list_holders(&snapshot.rows))?;
            // Restored rows have the `resume_term` of their source, which a new loss must exceed.
            if snapshot.applied.index > 0 {
                let extension =
                    self.member.check_index(query::get_shard_extension(&snapshot.rows))?;
                summary.term = summary.term.max(extension.resume_term);
            }
            tokio::task::yield_now().await;
        }
        Ok(summaries)
    }

    /// Whether the applied state of `shard` is older than the versions at which this build serves.
    pub fn needs_conversion(&self, shard: &Shard) -> bool {
        let version = match shard.id {
            ShardId::CONTROL => Ok(self.member.get_map().extension.cluster_version),
            _ => self.member.check_index(shard.get_applied_version()),
        };
        !version.is_ok_and(|version| version >= ClusterVersion::MIN_SERVED)
    }

    /// The commands that precede all other proposals of a new leader of `shard`. They are idempotent.
    /// So no entry of this build is applied below [`ClusterVersion::MIN_SERVED`].
    pub(crate) fn list_resume_commands(&self, shard: &Shard) -> Vec<Bytes> {
        let term = self.member.cluster.get_quorum_inputs(shard.id).1.get_resume_term();
        let version = self.needs_conversion(shard).then_some(ClusterVersion::MIN_SERVED);
        let commands = if shard.id == ShardId::CONTROL {
            // `Resume` compares map versions, which an earlier activation would change.
            let resume = (term > self.member.get_map().extension.resume_term)
                .then(|| Command::Resume(Box::new(self.member.cluster.get_map_with_lost_nodes())));
            [resume, version.map(Command::ActivateVersion)].map(|c| c.map(|c| codec::encode(&c)))
        } else {
            let resume = (term > 0).then_some(tiermem_shard::Command::Resume { term });
            let activation = version.map(tiermem_shard::Command::ActivateVersion);
            [activation, resume].map(|c| c.map(|c| codec::encode(&c)))
        };
        commands.into_iter().flatten().map(Bytes::from).collect()
    }
}
