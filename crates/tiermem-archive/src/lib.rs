//! Durable S3-compatible service with injected latency and faults.
//!
//! A request passes through `access` (signatures and browser checks), `gateway` (HTTP, counters,
//! latency, bandwidth and faults), `s3` (the S3 operations) and `store` (files). Without
//! credentials the service listens only on loopback, and accepts any signature, or none.

mod access;
mod bandwidth;
mod error;
mod faults;
mod gateway;
mod request_limits;
mod s3;
mod server;
mod stats;
mod store;
mod tasks;

pub use error::ArchiveError;
pub use faults::{Faults, Latency};
pub use server::{ArchiveOptions, ArchiveServer};
pub use stats::Stats;

/// The bucket that always exists.
pub const DEFAULT_BUCKET: &str = "tiermem";
/// `GET` returns [`Stats`] as JSON.
pub const STATS_PATH: &str = "/_tiermem/stats";
/// `PUT` replaces the active [`Faults`], given as JSON; `GET` returns them.
pub const FAULTS_PATH: &str = "/_tiermem/faults";
