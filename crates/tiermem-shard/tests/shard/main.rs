//! Tests of the state machine through its public interface.

mod backups;
mod commits;
mod entries;
mod files;
mod fixture;
mod fuzzing;
mod garbage;
mod late_commits;
mod migrations;
mod model;
mod object_ttls;
mod overrides;
mod payload_targets;
mod random_commands;
mod range_deletions;
mod rebuild;
mod recording_index;
mod splits;
mod tags;
mod tenants;
mod tombstones;
mod trace_merges;
mod trims;
mod ttl_stamps;
mod unlocated_payloads;
mod versions;
