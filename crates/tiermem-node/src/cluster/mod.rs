//! Membership of this node in its cluster.

mod admin;
mod admission;
mod heartbeat;
mod view;

pub(crate) use admin::{declare_lost, drain, set_time_scale, submit};
pub(crate) use heartbeat::{FailureDetector, answer_heartbeat, start};
pub(crate) use view::{ClusterRecord, ClusterView};
