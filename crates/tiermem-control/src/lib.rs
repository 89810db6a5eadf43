//! The state of the control group: the node registry and the shard map, without I/O.
//!
//! The map states what is desired. Each shard leader moves its own members toward it, so the data
//! path keeps working while the control group is down.

mod access;
mod balancer;
mod command;
mod map;
mod splits;

pub use access::{AccessCommand, AccessTable, Quota, TokenRecord};
pub use balancer::plan_assignments;
pub use command::Command;
pub use map::{ClusterMap, Founder, NodeInfo, NodeRecord, NodeState, ShardAssignment};
pub use splits::SplitRequest;
