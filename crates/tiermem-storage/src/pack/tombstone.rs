//! Tombstones: empty objects under the name of a pack. An upload never replaces an object, so a PUT
//! that is still in flight cannot create a pack that has a tombstone.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use futures::future::try_join_all;
use object_store::{
    ObjectMeta, ObjectStoreExt, PutMode, PutOptions, PutPayload, PutResult, path::Path,
};
use tiermem_proto::PackId;

use super::client::ArchiveClient;
use super::health::ArchiveOperation;
use super::retry::{AttemptError, Progress, is_definite_refusal, run_attempts};
use super::services::{MAX_LISTING_AGE, Service};
use super::{PackStore, format_pack_path};
use crate::{Result, StorageError};

/// Counts the PUT requests of one upload that may still take effect.
#[derive(Clone, Default)]
pub struct OpenRequests(Arc<AtomicU32>);

impl OpenRequests {
    /// Whether the archive has given a definite answer to every request.
    pub fn is_empty(&self) -> bool {
        self.0.load(Ordering::Relaxed) == 0
    }

    /// Counts a stored pack as an open request, so that it is fenced unless it passes its checks.
    pub(super) fn start_verification(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    pub(super) fn finish_verification(&self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

impl ArchiveClient {
    /// Sends one PUT, which the [`OpenRequests`] in `options` count until its outcome is known.
    /// Returns `None` if another object or upload has `path`.
    pub async fn send_put(
        &self,
        path: &Path,
        body: PutPayload,
        options: &PutOptions,
    ) -> Result<Option<PutResult>, AttemptError> {
        let OpenRequests(count) = options.extensions.get().cloned().unwrap_or_default();
        count.fetch_add(1, Ordering::Relaxed);
        self.traffic.lock().put_requests += 1;
        let put = self.store.put_opts(path, body, options.clone());
        let result = self.count_version_requests(put).await;
        let is_refused = result.as_ref().is_err_and(is_definite_refusal);
        let result = match result {
            Ok(reply) => Ok(Some(reply)),
            Err(object_store::Error::AlreadyExists { .. }) => Ok(None),
            Err(error) => Err(error.into()),
        };
        if is_refused || !matches!(result, Err(AttemptError::Transient(_))) {
            count.fetch_sub(1, Ordering::Relaxed);
        }
        result
    }

    /// Sends and counts one HEAD.
    pub async fn send_head(&self, path: &Path) -> object_store::Result<ObjectMeta> {
        {
            let mut traffic = self.traffic.lock();
            traffic.get_requests += 1;
            traffic.head_requests += 1;
        }
        self.store.head(path).await
    }

    pub async fn write_tombstone(&self, path: &Path, mode: PutMode) -> Result<()> {
        let options = &PutOptions::from(mode);
        let start_attempt = |_| async {
            if self.send_put(path, PutPayload::new(), options).await?.is_some() {
                return Ok(());
            }
            // S3 also reports a conflict with an upload that is running, and that may still fail.
            match self.send_head(path).await.map_err(AttemptError::from) {
                Ok(object) if object.size > 0 && options.mode == PutMode::Overwrite => {
                    Err(AttemptError::Transient("the archive reported a conflict".into()))
                }
                Err(AttemptError::Final(StorageError::NotFound(reason))) => {
                    Err(AttemptError::Transient(reason))
                }
                result => result.map(drop),
            }
        };
        let (request_options, progress) = (self.create_control_options(), Progress::default());
        let result =
            run_attempts(&|| format!("PUT {path}"), request_options, &progress, start_attempt)
                .await;
        self.health.record(ArchiveOperation::Write, result)
    }
}

impl PackStore {
    /// Writes a tombstone unless `pack` exists. No upload of `pack` takes effect afterwards, as long
    /// as each deletion of it sets [`super::PackDeletion::keeps_name`].
    pub async fn fence_upload(&self, pack: PackId) -> Result<()> {
        // The precondition protects the pack only on its own service. A tombstone on another one would
        // replace it when an operator merges the two.
        if self.fetch_size(pack).await? > 0 {
            return Ok(());
        }
        let path = format_pack_path(self.cluster_id, pack);
        let services = self.find_services(pack.get_service()).await?;
        let puts = services.iter().map(|s| s.client.write_tombstone(&path, PutMode::Create));
        let puts = try_join_all(Vec::from_iter(puts));
        self.run_confirmed(&services, ArchiveOperation::Write, puts).await.map(drop)
    }

    /// Returns the size of `pack`, which is 0 if it is absent or a tombstone.
    pub async fn fetch_size(&self, pack: PackId) -> Result<u64> {
        let path = &format_pack_path(self.cluster_id, pack);
        let read = |service| Self::fetch_size_from_service(service, path);
        match self.route_read(pack, MAX_LISTING_AGE, read).await {
            Err(StorageError::NotFound(_)) => Ok(0),
            result => result,
        }
    }

    /// A tombstone is `NotFound`, because another service may have the pack.
    async fn fetch_size_from_service(service: &Service, path: &Path) -> Result<u64> {
        let client = &service.client;
        let start_attempt = |_| async { Ok(client.send_head(path).await?.size) };
        let (request_options, progress) = (client.create_control_options(), Progress::default());
        match run_attempts(&|| format!("HEAD {path}"), request_options, &progress, start_attempt)
            .await?
        {
            0 => Err(StorageError::NotFound(format!("pack {path} has a tombstone"))),
            size => Ok(size),
        }
    }
}
