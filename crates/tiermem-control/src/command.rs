//! The commands in the log of the control group.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Error, NodeId, ShardId, VOTER_COUNT};

use crate::{ClusterMap, NodeInfo, NodeRecord, NodeState, ShardChange};

/// A change of the cluster map.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Command {
    /// Adds a node, or updates the addresses of the node with this name and marks it as up.
    Register(NodeInfo),
    /// Reports missed heartbeats before cluster version 6.
    MarkDown(NodeId),
    /// Moves everything off a node.
    Drain(NodeId),
    /// Performs a plan of the balancer, except for the shards that have changed since.
    ChangeShards {
        /// The version of the map on which the plan is based.
        map_version: u64,
        /// The changes of one shard apply in order.
        changes: Vec<(ShardId, ShardChange)>,
    },
    /// Records an operator's declaration.
    DeclareLost {
        /// The node.
        node: NodeId,
        /// See [`NodeState::Lost`].
        accept_data_loss: bool,
    },
    /// Reserves a shard ID, and asks the leader of `shard` to split it.
    BeginSplit {
        /// The parent.
        shard: ShardId,
        /// The first key of the child.
        key: Bytes,
    },
    /// Reports that the log of `shard` has committed the requested split.
    FinishSplit {
        /// The parent.
        shard: ShardId,
        /// The reserved ID.
        child: ShardId,
    },
    /// Changes the speed of the aging clock.
    SetTimeScale {
        /// When the change takes effect.
        wall_time_us: u64,
        /// Aging seconds for each wall-clock second.
        scale: f64,
        /// The value comes from the configuration file, not from an API call.
        is_configured: bool,
    },
    /// Changes a tenant or a token.
    Access(crate::AccessCommand),
    /// Detaches the TTLs of format 3 from the aging clock, and resumes an aging clock whose origin
    /// is in the future. Both clocks continue from their values at `time_us`.
    AnchorClocks {
        /// The cluster time.
        time_us: u64,
    },
    /// Moves the request clock past `floor_us`, unless it is there already.
    AdvanceRequestClock {
        /// The cluster time.
        time_us: u64,
        /// The request floor of a shard.
        floor_us: u64,
    },
    /// Begins or finishes the deletion of a tenant.
    TenantDeletion(crate::TenantDeletionStep),
    /// Changes the cluster policy.
    Policy(crate::PolicyCommand),
    /// Raises the cluster version.
    ActivateVersion(tiermem_proto::codec::version::ClusterVersion),
    /// Changes what the cluster knows of the claims on its archive.
    Ownership(crate::OwnershipCommand),
    /// Replaces the list of the retained backups of the map.
    RecordBackups(Vec<crate::ControlBackup>),
    /// Lets the halted replicas of a shard repair their rows.
    RepairRows(crate::RowRepair),
    /// Applies the command, unless the request has been applied.
    ApplyOnce(crate::OperatorRequest, Box<Command>),
    /// Records the floors that supersede those of the map.
    RaiseFloors(tiermem_proto::codec::Extension<tiermem_proto::CommitFloors>),
    /// Continues from the newest map of any node, once after each accepted loss.
    Resume(Box<ClusterMap>),
    /// Changes what the cluster knows of the contents of its archive.
    Archive(crate::ArchiveCommand),
    /// Records the progress of the hold on deletions after an accepted loss.
    AdvanceLossHold(crate::LossHold),
    /// Records failed nodes, or a planned stop.
    Outage(crate::OutageCommand),
    /// As `Register` for each node, except that it skips the lost ones.
    RegisterNodes(Vec<NodeInfo>),
    /// As `Policy`, but a conflict unless the policy has the expected value.
    ChangePolicyIf(Box<crate::ClusterPolicy>, crate::PolicyCommand),
    /// Revokes the signed tokens of one namespace.
    RevokeSignedTokens(crate::Revocation),
}

impl ClusterMap {
    /// Applies `command` and reassigns leaderships as needed. After an error the map is unchanged.
    pub fn apply(&mut self, command: Command) -> Result<(), Error> {
        let previous = self.clone();
        self.execute_command(command)?;
        self.prune_awaited_nodes();
        if !self.nodes.keys().all(|node| self.is_up(*node)) {
            self.replace_unavailable_leaders();
            if !self.has_planned_repairs() {
                self.replace_unavailable_replicas();
            }
        }
        self.record_changes(&previous);
        Ok(())
    }

    fn execute_command(&mut self, command: Command) -> Result<(), Error> {
        match command {
            Command::ApplyOnce(request, command) => {
                if !self.extension.request_log.contains(request)? {
                    self.execute_command(*command)?;
                    self.extension.request_log.insert(request);
                }
            }
            Command::Register(info) => self.register(info)?,
            Command::RegisterNodes(nodes) => {
                nodes.into_iter().for_each(|info| _ = self.register(info))
            }
            Command::MarkDown(node) if self.is_up(node) => self.set_state(node, NodeState::Down),
            Command::MarkDown(_) => {}
            Command::Outage(command) => self.change_outages(command),
            Command::RaiseFloors(floors) => self.extension.commit_floors.merge_floors(&floors),
            Command::Resume(newest) => self.resume_from(*newest),
            Command::Access(command) => self.change_access(command)?,
            Command::RevokeSignedTokens(revocation) => {
                self.extension.revocations.insert(&revocation, self.version + 1);
            }
            Command::TenantDeletion(step) => self.apply_deletion_step(step)?,
            Command::Policy(command) => self.extension.policy.apply(command),
            Command::ChangePolicyIf(expected, command) => {
                if self.extension.policy != *expected {
                    let message = "another command has changed the cluster policy; repeat this one";
                    return Err(Error::new(tiermem_proto::ErrorKind::Conflict, message));
                }
                self.extension.policy.apply(command)
            }
            Command::ActivateVersion(version) => {
                self.extension.cluster_version = self.extension.cluster_version.max(version);
            }
            Command::Ownership(command) => {
                self.extension.ownership.get_or_insert_default().apply(command);
            }
            Command::Archive(command) => self.extension.archive.apply(command),
            Command::AdvanceLossHold(hold) => self.extension.loss_hold.merge_progress(hold),
            Command::RecordBackups(backups) => self.extension.backups = backups,
            Command::RepairRows(repair) => self.authorize_repair(repair),
            Command::Drain(node) => self.drain(node)?,
            Command::ChangeShards { map_version, changes } => {
                for (shard, change) in changes {
                    let is_unsafe = matches!(change, ShardChange::StartMove(change)
                        if self.extension.cluster_version.supports(Feature::PLANNED_STOP_GUARDS)
                            && self.shards.get(&shard).is_some_and(|shard| self.endangers_planned_stop(&shard.replicas, change)));
                    if self.get_shard_version(shard) <= map_version && !is_unsafe {
                        self.change_shard(shard, change);
                    }
                }
            }
            Command::DeclareLost { node, accept_data_loss } => {
                self.set_state(node, NodeState::Lost { accept_data_loss });
            }
            Command::BeginSplit { shard, key } => self.begin_split(shard, key)?,
            Command::FinishSplit { shard, child } => self.finish_split(shard, child),
            Command::AnchorClocks { time_us } => self.anchor_clocks(time_us),
            Command::AdvanceRequestClock { time_us, floor_us } => {
                self.advance_request_clock(time_us, floor_us);
            }
            Command::SetTimeScale { wall_time_us, scale, is_configured } => {
                if !(0.0..=1e9).contains(&scale) {
                    let message = format!("time_scale is {scale}; it must be between 0 and 1e9");
                    return Err(Error::invalid_argument(message));
                }
                if self.extension.cluster_version.supports(Feature::CREATION_TIME) {
                    self.extension.creation_time_us.get_or_insert(self.clock.wall_origin_us);
                }
                self.clock = self.clock.rescale(wall_time_us, scale);
                if is_configured {
                    self.configured_time_scale = scale;
                }
            }
        }
        Ok(())
    }

    fn set_state(&mut self, node: NodeId, state: NodeState) {
        if let Some(record) = self.nodes.get_mut(&node) {
            record.state = state;
        }
    }

    fn register(&mut self, info: NodeInfo) -> Result<(), Error> {
        let next_id = NodeId(self.nodes.last_key_value().map_or(0, |(id, _)| id.0) + 1);
        let id = self.find_node(&info.name).unwrap_or(next_id);
        let previous_state = self.nodes.get(&id).map(|node| node.state);
        if matches!(previous_state, Some(NodeState::Lost { .. }))
            || self.extension.commit_floors.has_lost_name(&info.name)
        {
            return Err(Error::invalid_argument(format!(
                "node {:?} was declared lost; join with an empty directory and a new name",
                info.name
            )));
        }
        let state = match previous_state {
            Some(NodeState::Draining) => NodeState::Draining,
            _ => NodeState::Up,
        };
        if previous_state == Some(NodeState::Down) && self.has_planned_repairs() {
            self.extension.outages.awaited_nodes.insert(id);
        }
        self.nodes.insert(id, NodeRecord { info, state });
        Ok(())
    }

    fn drain(&mut self, node: NodeId) -> Result<(), Error> {
        let remaining_count =
            self.nodes.keys().filter(|id| **id != node && self.is_up(**id)).count();
        if remaining_count < VOTER_COUNT {
            return Err(Error::invalid_argument(format!(
                "draining would leave {remaining_count} nodes up, and a cluster needs \
                 {VOTER_COUNT}; join another node first"
            )));
        }
        if !matches!(self.nodes.get(&node).map(|node| node.state), Some(NodeState::Lost { .. })) {
            self.set_state(node, NodeState::Draining);
        }
        Ok(())
    }
}
