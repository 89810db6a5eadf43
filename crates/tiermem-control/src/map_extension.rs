//! The fields that the cluster map has gained since format 3.

use serde::{Deserialize, Serialize};

/// Stored in an [`Extension`](tiermem_proto::codec::Extension). The default of each field must
/// mean the behavior of format 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct MapExtension {
    /// Whether packs may be deleted. It is absent until a control leader has compared the data
    /// directories for the first time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ownership: Option<Box<crate::ArchiveOwnership>>,
    /// What the archive must contain.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub archive: crate::ArchiveState,
    /// The configuration values that all nodes follow.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub policy: crate::ClusterPolicy,
    /// The deletions of tenants.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub tenant_deletions: crate::TenantDeletions,
    /// The latest changes of operators.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub request_log: crate::RequestLog,
    /// The offsets of the TTL clock and the request clock.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub clock_offsets: crate::ClockOffsets,
    /// The first `wall_origin_us` of the clock, once a change of the time scale has replaced it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub creation_time_us: Option<u64>,
    /// The retained backups of the map, oldest first.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub backups: Vec<crate::ControlBackup>,
    /// Present if a restore created the cluster.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub restore_origin: Option<Box<crate::RestoreOrigin>>,
    /// The repairs of shards that operators have authorized.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub row_repairs: std::collections::BTreeSet<crate::RowRepair>,
    /// The members of `row_repairs` that use the complete rules also in a shard of cluster version 4.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub complete_row_repairs: std::collections::BTreeSet<crate::RowRepair>,
    /// The floors of the groups whose members have changed, and those of the declarations.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub commit_floors: tiermem_proto::CommitFloors,
    /// The term of the latest accepted loss after which the control group has resumed, or 0.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub resume_term: u64,
    /// The accepted losses that no longer hold the deletions in the archive.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub loss_hold: crate::LossHold,
    /// The failed nodes whose repair is deferred.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub outages: crate::Outages,
    /// The revocations of signed tokens.
    #[serde(skip_serializing_if = "crate::Revocations::is_empty")]
    pub revocations: crate::Revocations,
    /// The least valid generation of all signed tokens: the map version after the latest accepted loss
    /// of the control group, which may have dropped revocations. It is 0 before cluster version 8.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub min_token_generation: u64,
    /// The map version in which the access table last changed; 0 before cluster version 8.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub access_version: u64,
    /// The newest version that the control log has activated.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub cluster_version: tiermem_proto::codec::version::ClusterVersion,
}
