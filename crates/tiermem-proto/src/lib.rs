//! Wire types, identifiers, limits and errors that all tiermem crates share.

pub mod codec;
mod error;
pub mod fault;
mod ids;
mod key;
pub mod limits;
mod membership;
mod time;

/// The generated gRPC API; see `proto/`.
#[allow(missing_docs, clippy::large_enum_variant)]
pub mod api {
    tonic::include_proto!("tiermem.v1");
}

pub use api::{ErrorKind, Kind, Tier};
pub use error::{Error, Result};
pub use ids::{BootId, Epoch, FileId, Location, NodeId, PackId, PayloadId, SegmentId, ShardId};
pub use key::{DEFAULT_TENANT, GroupKey, KeyRange};
pub use membership::{Member, Membership};
pub use time::{AgingClock, AgingTime};

/// The gRPC metadata entry that makes a node answer `NotLeader` instead of forwarding.
pub const DIRECT_METADATA_KEY: &str = "tiermem-direct";

impl From<&str> for api::DeleteNamespaceRequest {
    fn from(namespace: &str) -> Self {
        Self { namespace: namespace.to_owned(), request_id: None }
    }
}

/// Whether the environment variable `name` selects an experiment.
pub fn is_experiment(name: &str) -> bool {
    static NAMES: std::sync::LazyLock<Vec<String>> = std::sync::LazyLock::new(|| {
        std::env::vars().map(|(name, _)| name).filter(|name| name.starts_with("X_")).collect()
    });
    NAMES.iter().any(|other| other == name)
}
