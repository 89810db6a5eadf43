//! Scripted runs of the simulation. Each is deterministic, and ends with recovery, a final read of
//! every group and the history check.
//!
//! `TIERMEM_SEED_OFFSET=N` runs the scripts with other latencies, holders and torn writes, and
//! `RUST_LOG=debug` prints the events of a failed one.

#![cfg(debug_assertions)]

mod admission;
mod archive_durability;
mod archive_verification;
mod attached_commits;
mod backups;
mod breakpoint;
mod clocks;
mod cluster_copies;
mod commits;
mod compression;
mod conversion;
mod crashes;
mod damping;
mod devices;
mod disk_stalls;
mod dram_holds;
mod elasticity;
mod erasure;
mod exports;
mod fixture;
mod full_tiers;
mod holes;
mod inline_commits;
mod known_faults;
mod many_shards;
mod membership;
mod namespace_overrides;
mod open_loop;
mod overload;
mod overrides;
mod parts;
mod placement;
mod planted_bugs;
mod policy;
mod promotions;
mod read_errors;
mod reconciler;
mod scrubs;
mod search;
mod slow_nodes;
mod space_pressure;
mod splits;
mod stalled_streams;
mod stop_advice;
mod target_changes;
mod tenant_isolation;
mod tenants;
mod term_queries;
mod token_limits;
mod trace_merges;
mod unequal_nodes;
mod unlocated_backlog;
mod warm_copies;
mod zone_copies;
mod zone_outages;
