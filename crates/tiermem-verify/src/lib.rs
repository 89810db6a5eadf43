//! Checks the guarantees of tiermem.
//!
//! One [`workload`] records what its clients send and receive in a [`history`], whose checker
//! decides whether the guarantees held. The [`simulation`] runs it against the production node on
//! simulated devices, and [`chaos`] against real processes.

pub mod chaos;
pub mod history;
pub mod model;
pub mod simulation;
pub mod workload;
