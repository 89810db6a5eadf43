//! Tests of the `tiermem` binary on real processes.

mod access;
mod archive_latency;
mod capacity;
mod command_line;
mod compression;
mod demo;
mod durability;
mod erasure;
mod errors;
mod failures;
mod formats;
mod grpc;
mod late_streams;
mod membership;
mod migration;
mod overload;
mod placement;
mod planned_stops;
mod restore_drill;
mod scrub;
mod servers;
mod splits;
mod support;
mod transfer;
mod trims;
mod up;
