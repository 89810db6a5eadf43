//! Rust client of tiermem.
//!
//! ```no_run
//! # async fn run() -> tiermem_client::Result<()> {
//! use tiermem_client::{Client, ClientOptions};
//!
//! let client = Client::new("127.0.0.1:7400,127.0.0.1:7404", ClientOptions::default())?;
//! let group = client.group("bela", "trip-planning");
//! group.commit().put("state", "Lisbon").append("tool-calls", ["search"]).if_version(0).await?;
//!
//! let snapshot = group.read().object("state").trace_tail("tool-calls", 10).await?;
//! assert_eq!(snapshot.data("state").unwrap(), "Lisbon");
//! # Ok(())
//! # }
//! ```
//!
//! There are two layers. The methods of [`Client`] take and return the messages of [`api`], and
//! [`Group`] builds those messages. Every call is validated, routed to the shard leader and
//! retried until [`ClientOptions::timeout`]. Calls need a Tokio runtime. The methods of the
//! data API return boxed futures, so that the crates which await them do not compile them again.

mod access;
mod admin;
mod appender;
mod archive_claims;
mod backup;
mod call;
mod channel;
#[doc(hidden)]
pub mod checksum;
mod client;
mod cluster_time;
mod commit;
mod download;
mod erasure;
mod export;
mod forwarded_streams;
#[cfg(test)]
mod fuzzing;
mod group;
mod import_window;
mod late_commits;
mod leader_change;
mod listing;
#[doc(hidden)]
pub mod locks;
mod peer;
mod pipeline;
mod pipelined_read;
mod placement;
mod progress_body;
mod query_log;
mod read;
#[doc(hidden)]
pub mod read_quorum;
mod receive_window;
mod request_id;
mod requirement;
mod response_tracker;
mod retry;
mod router;
mod row_repair;
mod search;
mod shard_map;
mod signed_tokens;
mod socket_monitor;
mod status;
mod upgrade;
mod upload;
mod watch;
mod window;

pub use appender::Appender;
pub use bytes::Bytes;
pub use client::{Client, ClientOptions};
pub use cluster_time::ClusterTime;
pub use commit::{CommitBuilder, CommitResult, Put};
pub use download::{DataStream, Download};
pub use erasure::format_boundary_warning;
pub use group::Group;
pub use late_commits::AbandonedWrites;
pub use listing::NameStream;
pub use placement::encode_ttl;
pub use read::{ReadBuilder, Snapshot};
pub use request_id::{format_request_id, parse_request_id};
pub use search::SearchBuilder;
pub use signed_tokens::TokenRights;
pub use status::{probe_node_status, probe_node_status_within};
pub use tiermem_proto::api::{
    Metric, NameRange, Object, RangeRead, RequestId, SearchHit, SearchResponse, StatResponse,
    Target, Trace,
};
pub use tiermem_proto::{Error, ErrorKind, Kind, Result, Tier, api, limits};
pub use tiermem_security::{ClientCredentials, SecurityError, Token, TrustStore};
pub use upload::REPLAY_LIMIT_BYTES;
pub use watch::{Follower, Record, WatchStream};
