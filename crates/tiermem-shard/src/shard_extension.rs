//! The fields that the shard row has gained since format 3.

use serde::{Deserialize, Serialize};

/// Stored in an [`Extension`](tiermem_proto::codec::Extension). The default of each field must
/// mean the behavior of format 3.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ShardExtension {
    /// The highest map version in the fence of a deleted tenant.
    #[serde(rename = "t", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub tenant_fence_version: u64,
    /// No TTL of the shard starts later. `None` until the rows of format 3 have been checked.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub max_ttl_start: Option<tiermem_proto::TtlTime>,
    /// Whether the shard has changed since its latest backup began.
    #[serde(rename = "b", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub backup_state: crate::backup::BackupState,
    /// The newest version that the log of this shard has activated.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub cluster_version: tiermem_proto::codec::version::ClusterVersion,
    /// The term of the latest accepted loss after which the shard has resumed, or 0.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub resume_term: u64,
    /// The `resume_term` up to which the dropped writes have been recorded as a deletion.
    #[serde(skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub recorded_loss_term: u64,
    /// The total size of the payloads without a location.
    #[serde(rename = "i", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub unlocated_bytes: u64,
    /// A commit that ends a hold makes its group due, an import that is older than its group gets
    /// due times, and each change of a shared target ends a hold.
    #[serde(rename = "p", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub has_prompt_scheduling: bool,
    /// No unstamped TTL has a mark with a lower counter. `None` proves that no TTL is unstamped.
    #[serde(rename = "s", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub stamp_cursor: Option<u64>,
    /// No entry of the expiry index of objects is lower. `None` proves that the index is empty.
    #[serde(rename = "o", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub(crate) object_expiry_cursor: Option<crate::object_ttls::ExpiryPosition>,
    /// The latest commit with a disputed write time. `None` proves that all such times are resolved.
    #[serde(rename = "w", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub disputed_time_version: Option<u64>,
    /// What compression saves in the payloads that `ShardRecord::usage` counts.
    #[serde(rename = "z", skip_serializing_if = "tiermem_proto::codec::is_default")]
    pub savings: crate::Savings,
}
