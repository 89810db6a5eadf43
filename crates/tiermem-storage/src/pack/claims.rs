//! Claims: small objects beside the packs, one for each running or stopped copy of the cluster.

use std::collections::BTreeSet;

use futures::{TryFutureExt, TryStreamExt};
use object_store::{Attribute, ObjectStoreExt, PutPayload, path::Path};
use serde::{Deserialize, Serialize};
use tiermem_proto::codec;

use super::client::ArchiveClient;
use super::retry::{AttemptError, Progress, run_attempts};
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

const FORMAT_VERSION: u8 = 1;

/// The content of a claim. The name of the object alone fences deletions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claim {
    /// The writer knew that it ran on copied directories.
    pub is_copy: bool,
    /// The Unix time of the writer.
    pub write_time_us: u64,
    /// The client endpoints of the control replicas of the writer.
    pub endpoints: Vec<String>,
    /// The highest shard ID of the writer.
    pub last_shard_id: u32,
    /// The default before cluster version 5.
    pub extension: codec::Extension<ClaimExtension>,
}

impl Claim {
    /// Whether `archive hold` has written this claim for a copy that has not run yet.
    pub fn is_hold(&self) -> bool {
        self.is_copy && self.endpoints.is_empty()
    }
}

/// What the survivors of an accepted loss need to know about the cluster map of the writer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClaimExtension {
    /// Distinguishes the cluster from its copies, clones and restores.
    pub identity: Option<u64>,
    /// The term of the latest accepted loss in the control group, or 0.
    pub resume_term: u64,
    /// The nodes that are not lost.
    pub node_names: Vec<String>,
    /// Another history is about to adopt the claim. A writer that still runs replaces it.
    pub is_challenged: bool,
}

/// The form of a claim ID in object names and for operators.
pub fn format_claim_id(id: u64) -> String {
    format!("{id:016x}")
}

/// The inverse of [`format_claim_id`].
pub fn parse_claim_id(text: &str) -> Option<u64> {
    u64::from_str_radix(text, 16).ok().filter(|id| format_claim_id(*id) == text)
}

impl PackStore {
    fn format_claim_prefix(&self) -> Path {
        format!("{}/claims", self.cluster_id).into()
    }

    fn format_claim_path(&self, id: u64) -> Path {
        format!("{}/{}", self.format_claim_prefix(), format_claim_id(id)).into()
    }

    /// As [`Self::send_claim_request`], and records the result in the health of the archive.
    pub(super) async fn run_claim_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: ArchiveOperation,
        path: &Path,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let result = self.send_claim_request(operation, path, send_request).await;
        self.client.health.record(operation, result)
    }

    /// Runs `send_request` with the retries and timeouts of all archive requests.
    pub(super) async fn send_claim_request<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        operation: ArchiveOperation,
        path: &Path,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        self.send_request_to(&self.client, operation, path, send_request).await
    }

    /// As [`Self::send_claim_request`], for a `send_request` that uses `client`.
    pub(super) async fn send_request_to<T, F: Future<Output = object_store::Result<T>>>(
        &self,
        client: &ArchiveClient,
        operation: ArchiveOperation,
        path: &Path,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        self.send_request_with_progress(client, operation, path, &Progress::default(), send_request)
            .await
    }

    /// As [`Self::send_request_to`], for a `send_request` that records its `progress`.
    pub(super) async fn send_request_with_progress<
        T,
        F: Future<Output = object_store::Result<T>>,
    >(
        &self,
        client: &ArchiveClient,
        operation: ArchiveOperation,
        path: &Path,
        progress: &Progress,
        send_request: impl Fn() -> F,
    ) -> Result<T> {
        let start_attempt = |_| {
            let mut traffic = self.client.traffic.lock();
            traffic.claim_requests += 1;
            traffic.claim_write_requests +=
                u64::from(matches!(operation, ArchiveOperation::Write | ArchiveOperation::List));
            send_request().map_err(AttemptError::from)
        };
        let request_options = client.create_control_options();
        let description = || format!("{operation:?} {path}");
        run_attempts(&description, request_options, progress, start_attempt).await
    }

    /// Reports and returns the `error` of a claim request that keeps `operation` on a pack from starting.
    pub fn record_blocked_request<T>(
        &self,
        operation: ArchiveOperation,
        error: StorageError,
    ) -> Result<T> {
        self.client.health.record(operation, Err(error))
    }

    /// Lists the IDs of all claims, in ascending order.
    pub async fn list_claims(&self) -> Result<Vec<u64>> {
        let prefix = self.format_claim_prefix();
        let list = || self.client.store.list(Some(&prefix)).try_collect::<Vec<_>>();
        let objects = self.run_claim_request(ArchiveOperation::List, &prefix, list).await?;
        let ids = objects.iter().filter_map(|object| parse_claim_id(object.location.filename()?));
        Ok(BTreeSet::from_iter(ids).into_iter().collect())
    }

    /// Creates or replaces the claim `id`.
    pub async fn write_claim(&self, id: u64, claim: Claim) -> Result<()> {
        self.put_claim(id, codec::encode(&(FORMAT_VERSION, claim)).into()).await
    }

    /// Creates the claim `id` without content, which needs no capacity.
    pub async fn write_empty_claim(&self, id: u64) -> Result<()> {
        self.put_claim(id, PutPayload::new()).await
    }

    async fn put_claim(&self, id: u64, body: PutPayload) -> Result<()> {
        let path = self.format_claim_path(id);
        let put = || self.client.store.put(&path, body.clone());
        self.run_claim_request(ArchiveOperation::Write, &path, put).await.map(drop)
    }

    /// Reads the claim `id`, if it exists. Content of an unknown format yields the default value.
    pub async fn read_claim(&self, id: u64) -> Result<Option<Claim>> {
        let path = self.format_claim_path(id);
        let get = || self.client.store.get(&path).and_then(|response| response.bytes());
        let body = match self.run_claim_request(ArchiveOperation::Read, &path, get).await {
            Err(StorageError::NotFound(_)) => return Ok(None),
            result => result?,
        };
        let content = body.strip_prefix(&[FORMAT_VERSION]);
        Ok(Some(content.and_then(|content| codec::decode(content).ok()).unwrap_or_default()))
    }

    /// Whether the bundled service, which keeps one copy of each object, stores the claim `id`. It adds
    /// a metadata entry to each claim that it returns.
    pub async fn detect_bundled_service(&self, id: u64) -> Result<bool> {
        let path = self.format_claim_path(id);
        let get = || self.client.store.get(&path).map_ok(|response| response.attributes);
        let attributes = self.run_claim_request(ArchiveOperation::Read, &path, get).await?;
        Ok(attributes.get(&Attribute::Metadata("tiermem-service".into())).is_some())
    }

    /// Deletes the claim `id`. An absent claim is not an error.
    pub async fn delete_claim(&self, id: u64) -> Result<()> {
        let path = self.format_claim_path(id);
        match self
            .run_claim_request(ArchiveOperation::Delete, &path, || self.client.store.delete(&path))
            .await
        {
            Err(StorageError::NotFound(_)) => Ok(()),
            result => result,
        }
    }
}
