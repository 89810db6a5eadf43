//! What every subsystem knows of its node and its cluster: the identity, the devices, the cluster
//! map, the policy, the time, and the way to call other members. [`Member`] holds all of it.
//!
//! This crate and those above it use only Tokio time and `Tasks`, and draw random numbers only from
//! the boot ID, so a seed of the simulation replays them exactly.

mod activity;
mod addresses;
mod client_identity;
mod client_port;
mod cluster_time;
mod environment;
mod history;
mod map_log;
mod member;
pub mod node_rows;
mod peers;
mod policy;
mod prepared_loss;
mod probes;
mod senders;
mod slowness;
mod tick_lag;
mod view;
mod warnings;

pub use activity::{Activity, Ticker};
pub use addresses::{AddressBook, MAX_LEADER_INACTIVITY};
pub use client_port::ClientPortMonitor;
pub use cluster_time::{
    ClusterClock, ConvertMonotonicTimes, MAX_STORED_TIME_LEAD, ReadClocks, WriteTime,
    create_unconfirmed_error, start_clock_sampling,
};
pub use environment::{Clock, Environment, NodeOptions};
pub use history::{DirectoryHistory, START_HOLD_CODE, get_ownership};
pub use member::{Member, VIOLATION_REMEDY};
pub use peers::PeerHealth;
pub use policy::PolicyState;
pub use prepared_loss::PreparedLoss;
pub use probes::start_probing;
pub use slowness::{LatencyTimer, ReplicaLoad, SlownessMonitor};
pub use tiermem_identity::DirectoryIdentity;
pub use view::{ClusterRecord, ClusterView};
pub use warnings::{Warning, Warnings};
