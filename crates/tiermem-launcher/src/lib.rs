//! Runs a tiermem cluster as local processes.
//!
//! ```no_run
//! # async fn run() -> Result<(), tiermem_launcher::LaunchError> {
//! use tiermem_launcher::{ClusterOptions, LocalCluster};
//!
//! let mut cluster = LocalCluster::start(ClusterOptions::new("target/release/tiermem")).await?;
//! cluster.node_mut(0).kill();
//! cluster.node_mut(0).restart().await?;
//! cluster.wait_until_healthy().await?;
//! # Ok(()) }
//! ```
//!
//! Invariants:
//! - At most one launcher uses a data directory at a time.
//! - A data directory whose `Init` has succeeded is never initialized again, so emptied node
//!   directories never lead to a new cluster.
//! - No child outlives the launcher's process; see [`SUPERVISED_VARIABLE`].

mod cluster;
mod command;
mod directory;
mod error;
mod options;
mod ports;
mod process;

pub use cluster::LocalCluster;
pub use command::get_node_name;
pub use error::LaunchError;
pub use options::{ClusterOptions, NodeOptions};
pub use process::{Process, SUPERVISED_VARIABLE, raise_file_limit};

/// The fewest nodes that form a cluster.
pub const MIN_NODE_COUNT: usize = 5;
