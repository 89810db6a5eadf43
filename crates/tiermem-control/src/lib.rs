//! The state of the control group: the node registry and the shard map, without I/O.
//!
//! The map states what is desired. Each shard leader moves its own members toward it, so the data
//! path keeps working while the control group is down.

mod access;
mod archive_state;
mod assignment;
mod backup;
mod balancer;
mod clocks;
mod command;
mod delta;
mod format_3;
mod identity;
mod leader_transfer;
mod loss_hold;
mod losses;
mod map;
mod map_extension;
mod outages;
mod policy;
mod request_log;
mod row_repair;
mod slowness;
mod splits;
mod tenant_deletion;

pub use access::{
    AccessCommand, AccessTable, MAX_SIGNED_LIFETIME, Quota, Revocation, Revocations, TokenLimits,
    TokenRecord, compute_tenant_key, create_token_denial,
};
pub use archive_state::{ArchiveCommand, ArchiveState};
pub use assignment::{COPYSETS_PER_NODE, ReplicaMove, ShardChange};
pub use backup::{ControlBackup, RestoreOrigin};
pub use balancer::{Balancer, BalancerOptions, RepairProgress, ShardReport, can_separate_zones};
pub use clocks::ClockOffsets;
pub use command::Command;
pub use delta::{EntryVersions, MapDelta};
pub use leader_transfer::{BASE_SHARD_LOAD, TransferableShard, plan_transfers};
pub use loss_hold::LossHold;
pub use losses::{Declaration, RESUME_STEP, ReplicaReports, ReplicaSummary, UnappliedSplit};
pub use map::{
    ClusterMap, Founder, NodeInfo, NodeRecord, NodeState, SHARDS_PER_NODE, ShardAssignment,
};
pub use map_extension::MapExtension;
pub use outages::{OutageCommand, OutageDetector, Outages};
pub use policy::{ClusterPolicy, PolicyCommand};
pub use request_log::{OperatorRequest, RequestLog};
pub use row_repair::RowRepair;
pub use slowness::{
    LatencyReport, LatencyReportExtension, LatencySignal, SLOWNESS_WINDOW, Slowness,
    SlownessDetector, WindowContext,
};
pub use splits::SplitRequest;
pub use tenant_deletion::{TenantDeletionStep, TenantDeletions};
pub use tiermem_identity::{ArchiveOwnership, HistoryPosition, NodeHistory, OwnershipCommand};
