//! What the event loop, the commits and the write-back of one replica share about inline payloads.

use std::sync::atomic::AtomicU64;

use tokio::sync::Notify;

/// No guarantee depends on it.
#[derive(Default)]
pub struct InlineState {
    /// The inline bytes of the commits that wait for their outcome.
    pub proposed_bytes: AtomicU64,
    /// The size of the entries that the slowest member lacked at the last tick.
    pub lag_bytes: AtomicU64,
    /// Notified when the replica has applied entries. A `watch` channel would wake its receivers in a
    /// random order, with which a seed of the simulation does not replay.
    pub apply_signal: Notify,
    /// Notified by a task that waits for the next write-back.
    pub write_back_request: Notify,
}
