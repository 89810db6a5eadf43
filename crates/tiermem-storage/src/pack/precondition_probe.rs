//! Refuses uploads to a service that accepts `If-None-Match: *` without evaluating it.
//!
//! On such a service, a late PUT replaces the tombstone of an erased pack. The probe creates one empty
//! object twice. Only two successes prove that the header is ignored, and only a conflict that it is
//! evaluated. Any other reply leaves the previous result.

use std::time::Duration;

use futures::future::join_all;
use object_store::{PutMode, PutOptions, PutPayload, path::Path};
use tokio::time::{Instant, timeout};

use super::retry::PROGRESS_TIMEOUT;
use super::striped::ServiceIndex;
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

const PROOF_TTL: Duration = Duration::from_secs(600);
/// The time until the next probe, unless every service has reported a conflict.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The state of the probes of one node.
#[derive(Default)]
pub(super) struct PreconditionProbe {
    /// It is locked during a probe.
    next_probe_time: tokio::sync::Mutex<Option<Instant>>,
    is_ignored: parking_lot::Mutex<bool>,
}

impl PackStore {
    /// As [`Self::require_preconditions`], without a request unless a service has failed its probe.
    pub(super) async fn check_earlier_precondition_probe(&self) -> Result<()> {
        let is_ignored = *self.precondition_probe.is_ignored.lock();
        if is_ignored { self.require_preconditions().await } else { Ok(()) }
    }

    /// Fails, and reports writes as failing, if a service ignores the header. All callers share one probe.
    pub async fn require_preconditions(&self) -> Result<()> {
        let PreconditionProbe { next_probe_time, is_ignored } = &self.precondition_probe;
        let mut next_probe_time = next_probe_time.lock().await;
        if next_probe_time.is_none_or(|time| time <= Instant::now()) {
            let indexes = 0..self.get_service_count().max(1);
            let results = join_all(indexes.map(|index| self.probe_precondition(index))).await;
            let is_proved = results.iter().all(|result| *result == Some(true));
            if is_proved || results.contains(&Some(false)) {
                *is_ignored.lock() = !is_proved;
            }
            let delay = if is_proved { PROOF_TTL } else { RETRY_INTERVAL };
            *next_probe_time = Some(Instant::now() + delay);
        }
        if !*is_ignored.lock() {
            return Ok(());
        }
        let message = "an archive service has replaced an object in spite of `If-None-Match: *`, so \
                       a late upload could restore erased data; upgrade or configure the service, \
                       and any gateway before it, to support conditional writes";
        let error = StorageError::Unavailable(message.to_owned());
        self.record_blocked_request(ArchiveOperation::Write, error)
    }

    /// Returns whether the service evaluates the header, or `None` if a request has failed.
    async fn probe_precondition(&self, service_index: usize) -> Option<bool> {
        let path = Path::from(format!("{}/precondition-probe", self.cluster_id));
        let mut options = PutOptions::from(PutMode::Create);
        options.extensions.insert(ServiceIndex(service_index));
        for _ in 0..2 {
            {
                let mut traffic = self.client.traffic.lock();
                traffic.claim_requests += 1;
                traffic.claim_write_requests += 1;
            }
            let put = self.client.store.put_opts(&path, PutPayload::new(), options.clone());
            match timeout(PROGRESS_TIMEOUT, put).await.ok()? {
                Ok(_) => {}
                Err(object_store::Error::AlreadyExists { .. }) => return Some(true),
                Err(_) => return None,
            }
        }
        Some(false)
    }
}
