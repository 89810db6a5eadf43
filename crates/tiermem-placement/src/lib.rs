//! Placement decisions of a shard leader. Everything here is a synchronous function of an index
//! snapshot and a [`Context`]; the node performs the I/O.
//!
//! - [`cost`] picks the cheapest state that meets a latency target, and [`Policy`] turns it into
//!   thresholds.
//! - [`evaluate_group`] compares the desired with the actual placement. It yields a [`Job`] or the
//!   next due time. [`History`] damps oscillation.
//! - [`parts`] ages the payloads of a group on NVMe by their own idle times and targets.
//! - [`explain_group`] reports that decision, with its reason, to a user.
//! - [`planner`] decides which copies of one payload to add and to drop, for every kind of job.
//! - [`Attempt`] runs a batch of jobs under one epoch.
//! - [`dram`], [`space`] and [`packs`] select what to promote, to evict and to compact.
//! - [`reconciler`] decides when a node runs each background task of its shards.
//!
//! No promise of the store depends on these decisions: the shard rejects unsafe changes.

mod attempt;
pub mod compaction;
pub mod cost;
pub mod dram;
mod durability;
mod evaluation;
pub mod eviction;
mod explanation;
#[cfg(test)]
mod fuzzing;
mod history;
pub mod holder_space;
mod job;
pub mod packs;
pub mod parts;
pub mod planner;
mod policy;
pub mod reconciler;
pub mod space;
pub mod zones;

pub use attempt::{Action, Attempt, CopyReport, CopyTask, JobOutcome, PACK_BYTES};
pub use evaluation::{Context, Decision, evaluate_group, is_promotion_admitted, plan_touch};
pub use explanation::{Explanation, Reason, explain_group};
pub use history::{DemotionCause, History};
pub use job::{Job, Purpose, Scope, split_into_batches};
pub use policy::{ArchiveLatencyFilter, Policy};
