//! Sends the read of a pack to its service, and searches the others only if that one cannot serve it.
//!
//! Several services have the same pack after an operator has copied one into another, and an interrupted
//! copy may be truncated. Invariants:
//! - A pack is `NotFound` or `Corrupt` only if every service that can have it has said so.
//! - A slow service causes no request to another one.
//! - The searches that unavailable services cause have a bounded rate.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tiermem_proto::PackId;
use tokio::time::Instant;

use super::PackStore;
use super::services::{MAX_SUSPECT_LISTING_AGE, Service};
use crate::{Result, StorageError};

/// The most packs in one generation of [`Locations`].
const GENERATION_LENGTH: usize = 1 << 15;
/// The searches for the packs of unavailable services send one request in this time, on average.
const SEARCH_REQUEST_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct LocationState {
    /// The current and the previous generation. Each maps a pack to the index of its service.
    generations: [BTreeMap<PackId, usize>; 2],
    next_search_time: Option<Instant>,
}

/// The results of the recent searches.
#[derive(Default)]
pub(super) struct Locations(Mutex<LocationState>);

impl Locations {
    fn find_index(&self, pack: PackId) -> Option<usize> {
        self.0.lock().generations.iter().find_map(|indexes| indexes.get(&pack).copied())
    }

    fn record_index(&self, pack: PackId, index: usize) {
        let [current, previous] = &mut self.0.lock().generations;
        if current.len() == GENERATION_LENGTH {
            *previous = std::mem::take(current);
        }
        current.insert(pack, index);
    }

    /// Whether `service_count` services may be searched for the pack of an unavailable one.
    fn try_start_search(&self, service_count: usize) -> bool {
        let (mut state, now) = (self.0.lock(), Instant::now());
        let is_due = state.next_search_time.is_none_or(|time| time <= now);
        if is_due {
            state.next_search_time = Some(now + SEARCH_REQUEST_INTERVAL * service_count as u32);
        }
        is_due
    }
}

/// An unavailable service may have an intact pack, and a damaged pack is not absent.
fn rank_error(error: &StorageError) -> u8 {
    match error {
        StorageError::NotFound(_) => 0,
        StorageError::Corrupt(_) => 1,
        _ => 2,
    }
}

fn is_service_failure(error: &StorageError) -> bool {
    !matches!(error, StorageError::NotFound(_) | StorageError::Corrupt(_))
}

impl PackStore {
    /// The service that a read of `pack` asks first.
    pub(super) fn get_read_service(&self, pack: PackId) -> &Service {
        match self.locations.find_index(pack) {
            Some(index) => &self.services[index],
            None => self.get_upload_service(pack),
        }
    }

    /// Runs `read` on the services that can have `pack`, until it succeeds on one. Before it reports the
    /// pack as absent or damaged, it needs listings of the service IDs of at most `max_listing_age`.
    pub(super) async fn route_read<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        pack: PackId,
        max_listing_age: Duration,
        read: impl Fn(&'a Service) -> F,
    ) -> Result<T> {
        let result = match &self.services[..] {
            [service] => read(service).await,
            _ => Box::pin(self.search_services(pack, max_listing_age, read)).await,
        };
        self.confirm_absence(pack, result).await
    }

    async fn search_services<'a, T, F: Future<Output = Result<T>>>(
        &'a self,
        pack: PackId,
        max_listing_age: Duration,
        read: impl Fn(&'a Service) -> F,
    ) -> Result<T> {
        if let Some(id) = pack.get_service() {
            self.discover_service(id).await;
        }
        let start_read = |service: &'a Service| {
            let result = read(service);
            async move { (service, result.await) }
        };
        let first = self.get_read_service(pack);
        let (mut requests, mut asked_indexes) = (FuturesUnordered::new(), vec![first.index]);
        requests.push(start_read(first));
        let mut take_other_services = |is_for_failure: bool| {
            let mut services = self.rank_known_services(pack);
            services.retain(|service| !asked_indexes.contains(&service.index));
            // After a service was appended, the pack is most likely on the next one.
            if is_for_failure
                && services.len() > 1
                && !self.locations.try_start_search(services.len())
            {
                services.truncate(1);
            }
            asked_indexes.extend(services.iter().map(|service| service.index));
            services
        };
        let is_located = self.locations.find_index(pack).is_some();
        // The read must not wait for the timeout of a service that may not even have the pack.
        let starts_with_search = first.load.is_avoided() && !is_located;
        if starts_with_search {
            requests.extend(take_other_services(true).into_iter().map(start_read));
        }
        let mut errors = Vec::new();
        while let Some((service, result)) = requests.next().await {
            let error = match result {
                Ok(value) => {
                    if starts_with_search || service.index != first.index {
                        self.locations.record_index(pack, service.index);
                    }
                    return Ok(value);
                }
                Err(error) => error,
            };
            let is_failure = is_service_failure(&error);
            errors.push(error);
            if is_failure {
                service.load.record_failure();
            }
            if service.index == first.index && !(is_failure && starts_with_search) {
                requests.extend(take_other_services(is_failure).into_iter().map(start_read));
            }
            if requests.is_empty() && !errors.iter().any(is_service_failure) {
                let id = pack.get_service();
                // The caller expects the pack to exist, and records its absence as damage.
                if max_listing_age <= MAX_SUSPECT_LISTING_AGE {
                    errors.extend(self.detect_moved_ids(id).await.err());
                }
                errors.extend(self.refresh_all_ids(id, max_listing_age).await.err());
                requests.extend(take_other_services(false).into_iter().map(start_read));
            }
        }
        Err(errors.into_iter().rev().max_by_key(rank_error).expect("each request has failed"))
    }
}
