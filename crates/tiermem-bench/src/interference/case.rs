//! The cases of the benchmark, with their loads and latency targets.

use std::time::Duration;

use clap::ValueEnum;
use serde::Serialize;

/// One disturbance of the victim tenant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Case {
    /// One node is stopped for 200 ms of every 250 ms
    SlowProcess,
    /// The disk of one node is capped at 100 IOPS
    SlowDisk,
    /// The packets that one node sends are delayed by 50 ms
    SlowNetwork,
    /// 5% of the packets that one node sends are lost
    PacketLoss,
    /// One node is killed at 70% of saturation, and restarts after --duration
    NodeLoss,
    /// A further node joins
    Join,
    /// One of six nodes is drained
    Drain,
    /// Each node restarts in turn, with `policy.warm_copy_count = 2`
    RollingRestart,
    /// Another tenant runs 1,000 downloads of 16 MiB
    Downloads,
    /// Another tenant sends 100 uploads of 16 MiB, whose three copies fill 62% of the free tier
    Uploads,
    /// Another tenant has 800 readers of cold groups of 3.75 MiB
    ColdReaders,
    /// Another tenant has 64 readers of pages of 10,000 objects
    LargePages,
    /// 5,000 plain gRPC clients commit with a deadline of 200 ms, and retry at once
    RetryStorm,
    /// Another tenant offers twice the saturation rate
    Overload,
    /// Another tenant scans its cold history on an NVMe tier that is 80% full
    ColdScan,
}

impl Case {
    pub fn get_name(self) -> String {
        self.to_possible_value().expect("no case is hidden").get_name().to_owned()
    }

    pub fn get_description(self) -> String {
        let value = self.to_possible_value().expect("no case is hidden");
        value.get_help().expect("each case has a doc comment").to_string()
    }

    pub fn has_slow_node(self) -> bool {
        matches!(self, Self::SlowProcess | Self::SlowDisk) || self.has_network_fault()
    }

    pub fn has_network_fault(self) -> bool {
        matches!(self, Self::SlowNetwork | Self::PacketLoss)
    }

    /// The concurrent clients of the neighbor tenant, or `None` if the case disturbs a node.
    /// `Overload` is open loop, so its count is that of the groups.
    pub fn get_client_count(self) -> Option<usize> {
        match self {
            Self::Downloads => Some(1000),
            Self::Uploads => Some(100),
            Self::ColdReaders => Some(800),
            Self::LargePages => Some(64),
            Self::RetryStorm => Some(5000),
            Self::Overload => Some(2000),
            Self::ColdScan => Some(16),
            _ => None,
        }
    }

    /// The rate of the victim as a share of the saturation rate.
    pub fn get_load_share(self) -> f64 {
        if self == Self::NodeLoss { 0.7 } else { 0.25 }
    }

    /// The time after each event that the latency target excludes.
    pub fn get_reaction_time(self) -> Duration {
        match self {
            Self::NodeLoss => Duration::from_secs(2),
            _ if self.has_slow_node() => Duration::from_secs(5),
            _ => Duration::ZERO,
        }
    }

    /// The limit for the disturbed p99 of the victim over its undisturbed p99.
    pub fn get_max_p99_ratio(self) -> Option<f64> {
        match self {
            Self::SlowProcess | Self::SlowDisk | Self::SlowNetwork | Self::PacketLoss => Some(1.5),
            Self::Join | Self::Drain => Some(1.3),
            Self::NodeLoss | Self::Downloads | Self::Uploads | Self::LargePages => Some(2.0),
            Self::RetryStorm | Self::Overload => Some(3.0),
            Self::RollingRestart | Self::ColdReaders | Self::ColdScan => None,
        }
    }
}
