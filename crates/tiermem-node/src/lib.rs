//! A tiermem node.
//!
//! [`NodeService`] is the entry point: it serves client requests and peer messages on top of an
//! [`Environment`] of devices. [`server`] supplies real disks and sockets, and the simulation
//! supplies simulated ones. All other modules use only Tokio time and `Tasks`, and draw random
//! numbers only from the boot ID, so a seed replays them exactly.
//!
//! | Module | Job |
//! |---|---|
//! | `cluster` | Creates or joins a cluster, and follows the control group |
//! | `cluster_time` | Derives the time from the clocks of a quorum |
//! | `raft_host` | Drives all replicas: log, apply, snapshots |
//! | `data` | Commits, reads and payload copies |
//! | `migration` | The placement loop and migration engine of each shard leader |
//! | `erasure` | Removes deleted data from the files of this node |
//! | `holder` | Checks, scrubs, compacts and deletes the segments of this node |
//! | `ownership` | Keeps copies of the cluster from deleting each other's packs |
//! | `split` | Decides when and where shards split, and calls the owner of a key |
//! | `quota` | Counts the stored bytes of tenants |
//! | `status` | Describes the node and its routing table |
//! | `warnings` | The registry of the conditions that need an operator |
//! | `service`, `peer_service` | Dispatch the calls of clients and of other nodes |
//! | `node`, `peer` | The state that all of these share; the messages between nodes |

mod cluster;
mod cluster_time;
mod data;
mod environment;
mod erasure;
mod holder;
mod migration;
mod node;
mod node_rows;
mod ownership;
pub mod peer;
mod peer_latency;
mod peer_service;
mod planted;
mod quota;
mod raft_host;
pub mod server;
mod service;
mod split;
mod status;
mod warnings;

pub use data::{Caller, CommitUpload, DataStream, ExportStream};
pub use environment::{Clock, Environment, Network, NodeOptions};
pub use ownership::DirectoryIdentity;
pub use raft_host::{ShardSnapshot, load_replica_snapshots};
pub use service::NodeService;
pub use tiermem_consensus::ReadNonce;
pub use warnings::{Warning, Warnings};
