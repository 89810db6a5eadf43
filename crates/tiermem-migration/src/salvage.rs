//! Reads the intact payloads of a damaged pack for a migration.
//!
//! One corrupt payload fails the whole GET that includes it, so a failed fetch is split in halves.
//! A payload that fails alone is tried again ever more rarely: repair never gives up, and each try
//! costs archive requests.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_proto::{GroupKey, Location};
use tiermem_shard::PayloadRecord;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Result, StorageError};
use tokio::time::Instant;

use crate::engine::{Engine, RETRY_DELAY};

const MAX_RETRY_DELAY: Duration = Duration::from_secs(3600);

struct Failure {
    error: StorageError,
    time: Instant,
    delay: Duration,
}

/// The archive copies that are corrupt or missing, and the only copies of their payloads.
#[derive(Default)]
pub(crate) struct UnreadablePayloads(Mutex<BTreeMap<Location, Failure>>);

impl UnreadablePayloads {
    fn get_recent_error(&self, copy: Location) -> Option<StorageError> {
        let failures = self.0.lock();
        failures.get(&copy).filter(|f| f.time.elapsed() < f.delay).map(|f| f.error.clone())
    }

    fn record_failure(&self, copy: Location, error: StorageError) {
        let mut failures = self.0.lock();
        let delay = failures.get(&copy).map_or(RETRY_DELAY, |f| (2 * f.delay).min(MAX_RETRY_DELAY));
        failures.insert(copy, Failure { error, time: Instant::now(), delay });
    }

    /// Forgets the payloads that no migration asks for any more.
    fn remove_expired(&self) {
        self.0.lock().retain(|_, failure| failure.time.elapsed() < 2 * MAX_RETRY_DELAY);
    }
}

impl Engine {
    /// As `Node::fetch_payloads`, for `payloads` that exist only in the archive.
    pub(crate) async fn salvage_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        let unreadable = &self.migrator.unreadable_payloads;
        unreadable.remove_expired();
        let mut results: Vec<_> = (payloads.iter())
            .map(|(_, payload)| {
                unreadable.get_recent_error(payload.locations[0]).map_or(Ok(Bytes::new()), Err)
            })
            .collect();
        let mut runs = vec![Vec::from_iter((0..results.len()).filter(|i| results[*i].is_ok()))];
        while let Some(run) = runs.pop() {
            let selected: Vec<_> = run.iter().map(|index| payloads[*index]).collect();
            let values = self.store.fetch_payloads(&selected, priority).await;
            let mut suspects = Vec::new();
            for (index, value) in run.iter().copied().zip(values) {
                match &value {
                    Err(StorageError::Corrupt(_)) if run.len() > 1 => suspects.push(index),
                    Err(error @ (StorageError::Corrupt(_) | StorageError::NotFound(_))) => {
                        unreadable.record_failure(payloads[index].1.locations[0], error.clone());
                    }
                    _ => {}
                }
                results[index] = value;
            }
            runs.extend(suspects.chunks(suspects.len().div_ceil(2).max(1)).map(Vec::from));
        }
        results
    }
}
