//! Uploads packs so that a PUT that arrives late cannot restore erased data.
//!
//! Invariants:
//! - The shard has recorded an upload before its first request is sent.
//! - The name of an upload with an unanswered request is never freed: it has the pack or a tombstone
//!   from its fence on. A fence writes no tombstone for a pack that exists or has a row.
//! - No entry refers to a pack before a sequence marker has followed its PUT, because the entry may drop
//!   other copies. See `stored_packs` for the time in between.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::{Stage, begin_stage};
use tiermem_ownership::{ArchiveChange, Urgency};
use tiermem_placement::Purpose;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, FileId, PackId, Result};
use tiermem_shard::uploads::inventory::PackContents;
use tiermem_shard::uploads::{UploadStep, list_abandoned_uploads};
use tiermem_shard::{Command, Outcome, query};
use tiermem_storage::StorageError;
use tiermem_storage::pack::{CheckError, Confirmation, OpenRequests, PackBuilder, SentPack};
use tokio::time::{Instant, sleep, timeout};

use crate::engine::{Engine, TICK};
use crate::packs::REQUEST_CONCURRENCY;
use crate::packs::orphans::PackRegistry;

/// An attempt has stalled if its stored pack is not verified within this time.
const STALL_TIMEOUT: Duration = Duration::from_secs(5);
/// An unavailable check is repeated after a quarter of the time since the PUT, up to this delay.
const MAX_CHECK_DELAY: Duration = Duration::from_secs(4);

/// An upload whose PUT has succeeded. No entry may refer to it before [`Uploader::finish_upload`].
pub(crate) struct PendingUpload {
    pack: PackId,
    pub sent: SentPack,
    purpose: Purpose,
    contents: PackContents,
    open_requests: OpenRequests,
    /// The end of the PUT, which a sequence marker must follow.
    change: ArchiveChange,
}

fn select_urgency(purpose: Purpose) -> Urgency {
    if purpose == Purpose::Demotion { Urgency::Background } else { Urgency::Immediate }
}

/// Uploads the packs of one led shard.
pub(crate) struct Uploader {
    engine: Arc<Engine>,
    pack_registry: Arc<PackRegistry>,
}

impl Uploader {
    pub fn new(engine: Arc<Engine>, pack_registry: Arc<PackRegistry>) -> Self {
        Self { engine, pack_registry }
    }

    /// Sends `pack` for its open attempt. With `is_only_copy`, a payload in it keeps no local copy.
    pub(crate) async fn start_upload(
        &self,
        pack: PackId,
        builder: PackBuilder,
        is_only_copy: bool,
        purpose: Purpose,
    ) -> Result<PendingUpload> {
        let (ownership, packs) = (&self.engine.migrator.ownership, &self.engine.store.packs);
        let (service, urgency) = (packs.get_marker_service(pack), select_urgency(purpose));
        ownership.authorize_marked_upload(service, urgency).await?;
        // During an outage of the service this fails, so that the retries do not leave one tombstone each.
        self.fence_selected_uploads(|other| {
            packs.list_marker_services_of(other).contains(&service)
        })
        .await?;
        if self.propose_upload_step(UploadStep::Begin(pack)).await? != Outcome::Began(pack.epoch) {
            let message = format!("the migration attempt of epoch {} is closed", pack.epoch.0);
            return Err(Error::unavailable(message));
        }
        reach_failpoint(self.engine.member.id, "Upload.before_put").await;
        let contents = PackContents::from_groups(builder.list_groups());
        let open_requests = OpenRequests::default();
        let confirmation = match urgency {
            Urgency::Immediate => Confirmation::Immediate,
            _ => Confirmation::Batched,
        };
        let result = packs.send_pack(pack, builder, confirmation, &open_requests).await;
        let change = ownership.create_change();
        // The pack waits for the marker of its own service only. The others get routine markers, so that
        // a copy of the whole archive becomes outdated on every service.
        ownership.record_archive_change();
        if result.is_ok() {
            self.engine.stored_packs.record_put(service, change);
        }
        if open_requests.is_empty() {
            self.propose_upload_step(UploadStep::End(pack)).await?;
        }
        let mut sent = result?;
        sent.is_only_copy = is_only_copy;
        Ok(PendingUpload { pack, sent, purpose, contents, open_requests, change })
    }

    /// Verifies the pack of `upload`, and records its end.
    pub(crate) async fn finish_upload(&self, mut upload: PendingUpload) -> Result<()> {
        // A client, a repair or an erasure needs an answer, and erasure at version 7 cannot end a stall.
        let version = self.engine.member.get_map().extension.cluster_version;
        let result = match upload.purpose {
            Purpose::Demotion | Purpose::Eviction if version.supports(Feature::SERVICE_MARKERS) => {
                self.verify_until_conclusive(&mut upload).await
            }
            _ => self.verify_stored_pack(&mut upload).await,
        };
        self.engine.upload_backoff.record_upload(result.is_ok());
        let PendingUpload { pack, sent, contents, open_requests, .. } = upload;
        let size = sent.size;
        if let Err(error) = result {
            self.engine.store.packs.abandon_upload(sent).await;
            return Err(StorageError::from(error).into());
        }
        if open_requests.is_empty() {
            self.propose_upload_step(UploadStep::Complete { pack, size, contents }).await?;
        }
        Ok(())
    }

    /// Waits for a marker after the PUT of `upload`, and then verifies its pack.
    async fn verify_stored_pack(&self, upload: &mut PendingUpload) -> Result<(), CheckError> {
        let (ownership, packs) = (&self.engine.migrator.ownership, &self.engine.store.packs);
        let (service, urgency) =
            (packs.get_marker_service(upload.pack), select_urgency(upload.purpose));
        if let Err(error) = ownership.require_marker(service, upload.change, urgency).await {
            packs.check_unmarked_upload(&mut upload.sent).await?;
            return Err(match error {
                // Only deletions make space for the marker.
                StorageError::Full(_) => CheckError::Failed(error),
                _ => CheckError::Unavailable(error),
            });
        }
        packs.try_verify_upload(&mut upload.sent, &upload.open_requests).await
    }

    /// Repeats [`Self::verify_stored_pack`] while a check is unavailable, unless an erasure waits.
    async fn verify_until_conclusive(&self, upload: &mut PendingUpload) -> Result<(), CheckError> {
        let (stored_packs, pack) = (&self.engine.stored_packs, upload.pack);
        let start_time = Instant::now();
        let mut verification = std::pin::pin!(async {
            loop {
                match self.verify_stored_pack(upload).await {
                    Err(CheckError::Unavailable(_))
                        if !stored_packs.is_awaited_by_erasure(pack.epoch) => {}
                    result => return result,
                }
                stored_packs.record_stall(pack.epoch);
                let _timer = begin_stage(Stage::Marker);
                sleep((start_time.elapsed() / 4).clamp(TICK, MAX_CHECK_DELAY)).await;
            }
        });
        if let Ok(result) = timeout(STALL_TIMEOUT, &mut verification).await {
            return result;
        }
        stored_packs.record_stall(pack.epoch);
        verification.await
    }

    /// Must succeed before the read-back of existing packs on the service of `pack`. A pack from before
    /// cluster version 7 may have got no marker.
    pub(crate) async fn require_markers(&self, pack: PackId, purpose: Purpose) -> Result<()> {
        let Engine { migrator, store, stored_packs, .. } = &*self.engine;
        let require_marker = |service| {
            let change = stored_packs.get_last_put(service);
            migrator.ownership.require_marker(service, change, select_urgency(purpose))
        };
        let services = store.packs.list_marker_services_of(pack);
        try_join_all(Vec::from_iter(services.into_iter().map(require_marker))).await?;
        Ok(())
    }

    /// Ensures that the uploads of closed attempts add no further pack to the archive.
    pub(crate) async fn fence_abandoned_uploads(&self) -> Result<()> {
        self.fence_selected_uploads(|_| true).await
    }

    async fn fence_selected_uploads(&self, is_selected: impl Fn(PackId) -> bool) -> Result<()> {
        let mut packs = self
            .engine
            .member
            .check_index(list_abandoned_uploads(&self.engine.shard.take_snapshot().rows))?;
        packs.retain(|pack| is_selected(*pack));
        if packs.is_empty() {
            return Ok(());
        }
        // The deletion of a pack with a row writes its tombstone.
        let mut unused_packs = Vec::new();
        for &pack in &packs {
            let row = query::get_file(&self.engine.shard.take_snapshot().rows, FileId::Pack(pack));
            if self.engine.member.check_index(row)?.is_none() {
                unused_packs.push(pack);
            }
        }
        let requests =
            stream::iter(unused_packs).map(|pack| self.engine.store.packs.fence_upload(pack));
        requests.buffer_unordered(REQUEST_CONCURRENCY).try_collect::<()>().await?;
        // Some of the packs may have arrived before their fence.
        self.pack_registry
            .register_packs(self.pack_registry.measure_packs(packs.clone()).await?)
            .await?;
        self.pack_registry.record_removal(packs.clone()).await?;
        self.propose_upload_step(UploadStep::Fence(packs)).await.map(drop)
    }

    async fn propose_upload_step(&self, step: UploadStep) -> Result<Outcome> {
        let _timer = begin_stage(Stage::Replicate);
        self.engine.shard.propose(&Command::Upload(step)).await
    }
}
