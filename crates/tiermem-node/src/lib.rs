//! A tiermem node: the assembly of its subsystems, its membership, and the requests of clients.
//!
//! [`NodeService`] is the entry point: it serves client requests and peer messages on top of an
//! `Environment` of devices. `tiermem-server` supplies real disks and sockets, and the simulation
//! supplies simulated ones.
//!
//! | Module | Job |
//! |---|---|
//! | `node`, `startup` | Create and start the subsystems |
//! | `cluster` | Creates or joins a cluster, and follows the control group |
//! | `restore` | Creates a cluster from backups |
//! | `data` | Commits, reads and the other operations on groups |
//! | `split` | Decides when and where shards split |
//! | `quota` | Counts the stored bytes of tenants |
//! | `status` | Describes the node and its routing table |
//! | `service`, `peer_service` | Dispatch the calls of clients and of other nodes |

mod cluster;
pub mod cluster_status;
mod data;
mod node;
mod peer_service;
mod planted;
mod quota;
mod restore;
mod service;
mod split;
mod startup;
mod status;

pub use cluster::{can_catch_up, check_peer_versions, convert_to_unknown_outcome, refresh_map};
pub use data::{Caller, CommitUpload, DataStream, ExportStream, read_small, report_term};
pub use node::Node;
pub use quota::TenantUsage;
pub use service::NodeService;
pub use status::{name_state, observe_node};
