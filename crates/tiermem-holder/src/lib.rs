//! The payload copies of one node: it writes and fetches them, pins them for long reads, checks
//! and scrubs its segments, punches holes into them, compacts and deletes them, and erases deleted
//! data from its files.

mod check;
mod compaction;
mod compression;
mod copy_batch;
mod device_reports;
mod devices;
mod dropped;
mod erasure;
mod fetch;
mod former_references;
mod hedging;
mod holes;
mod live_bytes;
mod payloads;
mod pins;
mod reclaim;
mod replicate;
mod scrub;
mod scrub_deadlines;
mod scrub_schedule;
mod space_wait;
mod stalls;
mod store;
mod timeouts;
mod unlocated;
mod valid_lengths;

use std::sync::Arc;

pub use compaction::Compact;
pub use dropped::DroppedPayloads;
pub use erasure::{
    CompactForErasure, DiscardStalledPacks, EraseRemovedRows, ErasureState, ExportLease, LiveBytes,
    RewriteTrimmedPayloads, compute_max_erasure_pause, load_hashes, measure_age, poll_erasure,
    request_compaction, rewrite_trimmed_payloads, wait_for_index_purge,
};
pub use former_references::{ListSegmentReferences, SegmentReferences};
pub use payloads::{is_cacheable, is_cached_on_read, is_only_in_archive};
pub use pins::{PackPins, Pin, limit_holds};
pub use replicate::get_copy_count;
pub use scrub::{MAX_START_DELAY, ScrubState, get_scrub_status};
pub use store::PayloadStore;
pub use tiermem_replica::select_lifetime;
pub use unlocated::{AttachmentReservation, request_locations, run_locator};

/// Serves the calls of other nodes to `store`, and starts the maintenance of its files.
pub fn start_holder(store: &Arc<PayloadStore>) {
    device_reports::register_calls(store);
    erasure::register_calls(store);
    fetch::register_calls(store);
    holes::register_calls(store);
    unlocated::register_calls(store);
    pins::register_calls(store);
    replicate::register_calls(store);
    valid_lengths::register_calls(store);
    let tasks = &store.member.tasks;
    tasks.spawn_background(check::run_restart_check(store.clone()));
    tasks.spawn_background(check::run_scrub(store.clone()));
    tasks.spawn_background(scrub::run_metadata_scrub(store.clone()));
    tasks.spawn_background(erasure::run(store.clone()));
    tasks.spawn_background(erasure::track_urgency(store.clone()));
    tasks.spawn(devices::run_device_checks(store.clone()));
    tasks.spawn_background(holes::run(store.clone()));
    tasks.spawn_background(reclaim::run(store.clone()));
}
