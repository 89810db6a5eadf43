//! The placement loop and migration engine of a shard leader. `tiermem_placement` decides, and
//! this crate performs the I/O.
//!
//! One `reconciler` for each node runs the work of all its led shards. Each kind of work is a separate
//! task, so a slow archive delays only the tasks that need it. All tasks run their jobs through
//! `AttemptRunner::run_batch`. `components` shows which work depends on which.
//!
//! | Module | Wakes on | Work |
//! |---|---|---|
//! | `due` | The due-time index | Uploads and demotions; new due times after a policy change |
//! | `touches` | Reads and commits | Persists touches |
//! | `promotion` | Touches | Promotions to NVMe |
//! | `dram_promotion` | Touches | Promotions to DRAM |
//! | `moves` | Clients | Explicit moves |
//! | `explain` | Clients | Reports the decision for one group |
//! | `prefetch` | Clients | Touches groups before they are read |
//! | `pins` | Clients | Refuses a pin to a full tier |
//! | `dram_targets` | The index of DRAM targets | Keeps those groups in DRAM |
//! | `expiry` | The expiry index | Deletes groups whose TTL has ended |
//! | `override_copies` | Changes, expiry and a timer | Copies overrides from the first shard of a namespace |
//! | `compaction` | Holders | Empties sparse files, and those with erased groups |
//! | `eviction` | Nearly full holders | Uploads and demotes early |
//! | `repair` | The file table | Repair and drain |
//! | `rebuild` | An unresponsive holder | Rebuilds its warm copies from the archive |
//! | `relocation` | A moved leadership | Moves the warm copies to the leader |
//! | `upload` | An abandoned upload | Fences its PUT with a tombstone |
//! | `packs` | Garbage in packs | Compacts and deletes packs |
//! | `pack_erasure` | Deletions of groups | Empties the packs that name them |
//! | `trimmed_payloads` | Erasure | Rewrites payloads without their trimmed records |
//! | `pack_scrub` | A timer | Finds missing and corrupt packs |
//! | `housekeeping` | Applied entries | Closes attempts, collects garbage, tracks draining nodes |
//!
//! Invariants:
//! - All state here may be lost at any time: the next leader derives the work from the index.
//! - A group is in at most one unfenced attempt, and an attempt fences only less urgent ones.

mod attempt;
mod charges;
mod compaction;
mod components;
mod copy;
mod copy_check;
mod description;
mod dram_promotion;
mod dram_targets;
mod due;
mod engine;
mod eviction;
mod expiring_set;
mod expiry;
mod explain;
mod former_holders;
mod housekeeping;
mod job_limits;
mod latency_probes;
mod leadership;
mod lineage;
mod lost_payloads;
mod migrator;
mod moves;
mod object_expiry;
mod override_copies;
mod pack_erasure;
mod pack_scrub;
mod packs;
mod payload_touches;
mod payload_write;
mod pending_pins;
mod pins;
mod planted;
mod prefetch;
mod promotion;
mod queue;
mod read_back;
mod rebuild;
mod reconciler;
mod relocation;
mod repair;
mod resources;
mod salvage;
mod shared_packs;
mod stored_packs;
mod target_refresh;
mod time_repair;
mod touches;
mod trimmed_payloads;
mod ttl_stamps;
mod unlocated_payloads;
mod upload;
mod upload_backoff;
mod urgent_repair;
mod view;
mod write_times;

pub use description::{create_absent_group_error, describe_group, get_serving_tier};
pub use leadership::Leadership;
pub use migrator::Migrator;
pub use pending_pins::{PendingPinGuard, PendingPinId};
pub use prefetch::PrefetchCandidates;
pub use resources::Counters;
