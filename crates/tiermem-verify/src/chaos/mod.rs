//! Fault injection on real processes.
//!
//! - [`run_chaos`] injects random faults into a local cluster, in rounds that are checked one by one.
//! - [`run_recording`] runs the same traffic and checks against a cluster that others disturb.
//! - [`measure_failover`] measures how long the shards of a failed leader are unavailable.
//! - [`run_upgrade`] upgrades, rolls back and finalizes a cluster under load.
//! - [`run_zone_outages`] stops one zone after the other under load, and measures the repair.

mod budget;
mod failover;
mod files;
mod monitor;
mod nemesis;
mod pack_damage;
mod proxy;
mod record;
mod recovery;
mod rounds;
mod split;
mod testbed;
mod traffic;
mod upgrade;
mod zone_outage;

pub use failover::{FailoverOptions, FailoverReport, LeaderFault, measure_failover};
pub use nemesis::Fault;
pub use record::{RecordOptions, run_recording};
pub use rounds::{ChaosOptions, ChaosReport, run_chaos};
pub use upgrade::{UpgradeOptions, run_upgrade};
pub use zone_outage::{ZoneOutageOptions, run_zone_outages};
