//! Reads the intact payloads of a damaged pack for a migration.
//!
//! One corrupt payload fails the whole GET that includes it, so the payloads of a failed fetch are read again
//! and verified one by one.
//! A corrupt payload is tried again ever more rarely: repair never gives up, and each try
//! costs archive requests.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tiermem_proto::{GroupKey, Location, PackId};
use tiermem_shard::PayloadRecord;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Extent, Result, StorageError};
use tokio::time::Instant;

use crate::attempt::AttemptRunner;
use crate::engine::RETRY_DELAY;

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

impl AttemptRunner {
    /// As `Node::fetch_payloads`, for `payloads` that exist only in the archive.
    pub(crate) async fn salvage_payloads(
        &self,
        payloads: &[(&GroupKey, &PayloadRecord)],
        priority: Priority,
    ) -> Vec<Result<Bytes>> {
        let unreadable = &self.engine.migrator.unreadable_payloads;
        unreadable.remove_expired();
        let mut results: Vec<_> = (payloads.iter())
            .map(|(_, payload)| {
                unreadable.get_recent_error(payload.locations[0]).map_or(Ok(Bytes::new()), Err)
            })
            .collect();
        let indexes = Vec::from_iter((0..results.len()).filter(|i| results[*i].is_ok()));
        let selected = Vec::from_iter(indexes.iter().map(|index| payloads[*index]));
        let values = self.engine.store.fetch_payloads(&selected, priority).await;
        let mut suspects = BTreeMap::<PackId, (Vec<usize>, Vec<Extent>)>::new();
        for (index, value) in indexes.iter().copied().zip(values) {
            let PayloadRecord { size, checksum, ref locations, .. } = *payloads[index].1;
            for copy in locations {
                if let (Some(pack), Err(StorageError::Corrupt(_))) = (copy.pack(), &value)
                    && indexes.len() > 1
                {
                    let extent = Extent { offset: copy.offset, size, checksum };
                    suspects.entry(pack).or_default().extend([(index, extent)]);
                }
            }
            results[index] = value;
        }
        for (pack, (indexes, extents)) in suspects {
            let values = self.engine.store.packs.salvage_extents(pack, &extents, priority).await;
            let values = values.unwrap_or_else(|error| vec![Err(error); extents.len()]);
            for (index, value) in indexes.into_iter().zip(values) {
                if results[index].is_err() {
                    results[index] = value;
                }
            }
        }
        for index in indexes {
            if let Err(error @ (StorageError::Corrupt(_) | StorageError::NotFound(_))) =
                &results[index]
            {
                unreadable.record_failure(payloads[index].1.locations[0], error.clone());
            }
        }
        results
    }
}
