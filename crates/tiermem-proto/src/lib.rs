//! Wire types, identifiers, limits and errors that all tiermem crates share.

mod backup_ids;
pub mod boundary;
pub mod codec;
mod commit_floor;
pub mod digest;
mod disputed_time;
pub mod durable_fs;
mod error;
pub mod fault;
#[cfg(test)]
mod fuzzing;
mod ids;
mod key;
pub mod limits;
mod membership;
pub mod redundancy;
pub mod search_limits;
mod service_ids;
mod shard_table;
pub mod stop_obstacles;
pub mod tags;
mod time;
mod time_bounds;
mod token_id;
mod watch;

/// The generated gRPC API; see `proto/`.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod api {
    tonic::include_proto!("tiermem.v1");
}

pub use api::{ErrorKind, Kind, Tier};
pub use backup_ids::BackupObjectKind;
pub use commit_floor::{AcceptedLoss, CommitFloor, CommitFloors, LogPosition};
pub use disputed_time::{DisputedTime, MonotonicTime};
pub use error::{Error, Result, join_abbreviated};
pub use ids::{BootId, Epoch, FileId, Location, NodeId, PackId, PayloadId, SegmentId, ShardId};
pub use key::{DEFAULT_TENANT, GroupKey, KeyRange};
pub use membership::{Core, Member, Membership, VOTER_COUNT};
pub use service_ids::ServiceId;
pub use shard_table::ShardTable;
pub use time::{AgingClock, AgingTime, TtlTime};
pub use time_bounds::TimeBounds;
pub use token_id::{Grant, TokenId};

/// The `known_map_version` for which a node answers with a partial routing at any version.
pub const ANY_MAP_VERSION: u64 = u64::MAX;
/// The gRPC metadata entry that makes a node answer `NotLeader` instead of forwarding.
pub const DIRECT_METADATA_KEY: &str = "tiermem-direct";
/// The gRPC metadata entry that has the format of `grpc-timeout`, but limits only the time until a
/// call is admitted. It suits a stream, whose client waits for as long as data moves.
pub const TIMEOUT_METADATA_KEY: &str = "tiermem-admission-timeout";
/// The gRPC metadata entry with the [`api::routing::Identity`] that the caller expects.
pub const CLUSTER_IDENTITY_METADATA_KEY: &str = "tiermem-cluster-identity";
/// The metadata key of a random number that all attempts of one `Admin.Init` call share.
pub const INIT_TOKEN_METADATA_KEY: &str = "tiermem-init-token";
/// The gRPC metadata entry with which an admin selects the tenant of a call.
pub const TENANT_METADATA_KEY: &str = "tiermem-tenant";
/// The gRPC metadata entry in which a forwarding node names the [`TokenId`] of its caller.
pub const FORWARDED_TOKEN_METADATA_KEY: &str = "tiermem-forwarded-token";
/// The gRPC metadata entry with the version of the map in which a forwarding node authorized the call.
pub const FORWARDED_MAP_VERSION_METADATA_KEY: &str = "tiermem-forwarded-map-version";
/// The gRPC metadata entry with the request ID of an operator call, as 48 hexadecimal digits.
pub const REQUEST_ID_METADATA_KEY: &str = "tiermem-request-id";
/// The gRPC metadata entry with the secret that all attempts of one `Access.CreateToken` call share.
pub const TOKEN_SECRET_METADATA_KEY: &str = "tiermem-token-secret";

impl From<&str> for api::DeleteNamespaceRequest {
    fn from(namespace: &str) -> Self {
        Self { namespace: namespace.to_owned(), ..Self::default() }
    }
}

impl std::fmt::Debug for api::CreateTokenResponse {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CreateTokenResponse").finish_non_exhaustive()
    }
}

impl std::fmt::Debug for api::SignTokenResponse {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("SignTokenResponse").finish_non_exhaustive()
    }
}

impl api::Target {
    /// A latency target, rounded up to microseconds.
    pub fn from_latency(latency: std::time::Duration) -> Self {
        Self { value: Some(api::target::Value::LatencyUs(round_up_to_microseconds(latency))) }
    }

    /// A pin to `tier`.
    pub fn from_pin(tier: Tier) -> Self {
        Self { value: Some(api::target::Value::Pin(tier.into())) }
    }
}

/// Converts `duration` so that only zero becomes 0. It saturates at `u64::MAX`.
pub fn round_up_to_microseconds(duration: std::time::Duration) -> u64 {
    duration.as_nanos().div_ceil(1000).try_into().unwrap_or(u64::MAX)
}

/// The `Content-Type` of a pack in the archive.
pub const PACK_CONTENT_TYPE: &str = "application/vnd.tiermem.pack";
