//! Refuses uploads to a service until it has shown that it evaluates `If-None-Match: *`.
//!
//! On a service that ignores the header, a late PUT replaces the tombstone of an erased pack. The probe
//! creates one empty object twice. Only a conflict proves that the header is evaluated, and only two
//! successes that it is ignored. Any other reply leaves the previous proof, and permits nothing without one.

use std::time::Duration;

use futures::future::join_all;
use object_store::{PutMode, PutPayload, path::Path};
use tiermem_proto::PackId;
use tokio::time::Instant;

use super::client::ArchiveClient;
use super::retry::{Progress, run_attempts};
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

const PROOF_TTL: Duration = Duration::from_secs(600);
/// The time until the next probe, after one that has not renewed a proof.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// The state of the probes of one service.
#[derive(Default)]
pub(super) struct PreconditionProbe {
    /// Callers that arrive before this time share the latest result. It is locked during a probe.
    next_probe_time: tokio::sync::Mutex<Option<Instant>>,
    /// Whether the service evaluates the header, or why no probe has shown that.
    result: parking_lot::Mutex<Option<Result<bool>>>,
}

impl ArchiveClient {
    /// Returns whether the service evaluates the header. All callers share one probe.
    async fn check_preconditions(&self, path: &Path) -> Result<bool> {
        let (PreconditionProbe { next_probe_time, result }, call_time) =
            (&self.precondition_probe, Instant::now());
        let mut next_probe_time = next_probe_time.lock().await;
        if next_probe_time.is_none_or(|time| time <= call_time) {
            let new_result = self.probe_preconditions(path).await;
            let has_proof = matches!(*result.lock(), Some(Ok(_)));
            let delay = match new_result {
                Ok(true) => PROOF_TTL,
                Err(_) if !has_proof => Duration::ZERO,
                _ => RETRY_INTERVAL,
            };
            if new_result.is_ok() || !has_proof {
                *result.lock() = Some(new_result);
            }
            *next_probe_time = Some(Instant::now() + delay);
        }
        result.lock().clone().expect("a probe has ended")
    }

    async fn probe_preconditions(&self, path: &Path) -> Result<bool> {
        let start_attempt = |_| async {
            {
                let mut traffic = self.traffic.lock();
                traffic.claim_requests += 1;
                traffic.claim_write_requests += 1;
            }
            match self.store.put_opts(path, PutPayload::new(), PutMode::Create.into()).await {
                Ok(_) => Ok(false),
                Err(object_store::Error::AlreadyExists { .. }) => Ok(true),
                Err(error) => Err(error.into()),
            }
        };
        let description = || format!("the probe of `If-None-Match: *` with PUT {path}");
        for _ in 0..2 {
            let (options, progress) = (self.create_control_options(), Progress::default());
            if run_attempts(&description, options, &progress, start_attempt).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl PackStore {
    fn format_probe_path(&self) -> Path {
        format!("{}/precondition-probe", self.cluster_id).into()
    }

    /// As [`Self::require_preconditions`], without a request unless the service has failed its probe.
    pub(super) async fn check_earlier_precondition_probe(&self, pack: PackId) -> Result<()> {
        let probe = &self.get_upload_service(pack).client.precondition_probe;
        let has_failed = matches!(*probe.result.lock(), Some(Ok(false) | Err(_)));
        if has_failed { self.require_preconditions(pack).await } else { Ok(()) }
    }

    /// Fails, and reports writes as failing, without a proof that the service of `pack` evaluates the header.
    pub(super) async fn require_preconditions(&self, pack: PackId) -> Result<()> {
        let client = &self.get_upload_service(pack).client;
        let error = match client.check_preconditions(&self.format_probe_path()).await {
            Ok(true) => return Ok(()),
            Ok(false) => StorageError::Unavailable(
                "an archive service has replaced an object in spite of `If-None-Match: *`, so a late \
                 upload could restore erased data; upgrade or configure the service, and any gateway \
                 before it, to support conditional writes"
                    .to_owned(),
            ),
            Err(error) => error,
        };
        self.record_blocked_request(ArchiveOperation::Write, error)
    }

    /// Whether a probe proves that a service ignores the header.
    pub async fn ignores_preconditions(&self) -> bool {
        let path = self.format_probe_path();
        let checks = self.services.iter().map(|service| service.client.check_preconditions(&path));
        join_all(Vec::from_iter(checks)).await.iter().any(|result| matches!(result, Ok(false)))
    }
}
