//! A set whose items expire unless they are inserted again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Keeps each item for `ttl` after its latest insertion.
pub(crate) struct ExpiringSet<T> {
    insertion_times: Mutex<BTreeMap<T, Instant>>,
    ttl: Duration,
}

impl<T: Copy + Ord> ExpiringSet<T> {
    pub fn new(ttl: Duration) -> Self {
        Self { insertion_times: Mutex::default(), ttl }
    }

    pub fn insert(&self, item: T) {
        self.insertion_times.lock().insert(item, Instant::now());
    }

    /// Removes the expired items, and returns the others.
    pub fn list_items(&self) -> BTreeSet<T> {
        let mut insertion_times = self.insertion_times.lock();
        insertion_times.retain(|_, time| time.elapsed() < self.ttl);
        insertion_times.keys().copied().collect()
    }
}
