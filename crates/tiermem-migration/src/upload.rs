//! Uploads packs so that a PUT that arrives late cannot restore erased data.
//!
//! Invariants:
//! - The shard has recorded an upload before its first request is sent.
//! - The name of an upload with an unanswered request is never freed: it has the pack or a tombstone
//!   from its fence on. A fence writes no tombstone for a pack that exists or has a row.
//! - No entry refers to a pack before a sequence marker has followed its PUT, because the entry may drop
//!   other copies.

use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_proto::fault::reach_failpoint;
use tiermem_proto::{Error, FileId, PackId, Result};
use tiermem_shard::uploads::inventory::PackContents;
use tiermem_shard::uploads::{UploadStep, list_abandoned_uploads};
use tiermem_shard::{Command, Outcome, query};
use tiermem_storage::pack::{Confirmation, OpenRequests, PackBuilder, SentPack};
use tokio::time::Instant;

use crate::engine::Engine;
use crate::packs::REQUEST_CONCURRENCY;
use crate::packs::orphans::PackRegistry;

/// An upload whose PUT has succeeded. No entry may refer to it before [`Engine::finish_upload`].
pub(crate) struct PendingUpload {
    pack: PackId,
    pub sent: SentPack,
    contents: PackContents,
    open_requests: OpenRequests,
    /// The end of the PUT, which a sequence marker must follow.
    put_time: Instant,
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
        confirmation: Confirmation,
    ) -> Result<PendingUpload> {
        self.engine.migrator.ownership.authorize_marked_upload().await?;
        // During an outage this fails, so that the retries do not leave one tombstone each.
        self.fence_abandoned_uploads().await?;
        if self.propose_upload_step(UploadStep::Begin(pack)).await? != Outcome::Began(pack.epoch) {
            let message = format!("the migration attempt of epoch {} is closed", pack.epoch.0);
            return Err(Error::unavailable(message));
        }
        reach_failpoint(self.engine.member.id, "Upload.before_put").await;
        let contents = PackContents::from_groups(builder.list_groups());
        let open_requests = OpenRequests::default();
        let result =
            self.engine.store.packs.send_pack(pack, builder, confirmation, &open_requests).await;
        let put_time = Instant::now();
        if result.is_ok() {
            self.engine.last_upload.record_change();
            self.engine.migrator.ownership.record_archive_change();
        }
        if open_requests.is_empty() {
            self.propose_upload_step(UploadStep::End(pack)).await?;
        }
        let mut sent = result?;
        sent.is_only_copy = is_only_copy;
        Ok(PendingUpload { pack, sent, contents, open_requests, put_time })
    }

    /// Verifies the pack of `upload`, and records its end.
    pub(crate) async fn finish_upload(&self, upload: PendingUpload) -> Result<()> {
        let PendingUpload { pack, sent, contents, open_requests, put_time } = upload;
        let verification = async {
            let ownership = &self.engine.migrator.ownership;
            let marker_result = match sent.has_own_check {
                true => ownership.require_marker(put_time).await,
                false => ownership.check_and_require_marker(put_time).await,
            };
            if let Err(error) = marker_result {
                self.engine.store.packs.abandon_upload(sent).await;
                return Err(error);
            }
            self.engine.store.packs.verify_upload(sent, &open_requests).await
        };
        let result = verification.await;
        self.engine.upload_backoff.record_upload(result.is_ok());
        let size = result?;
        if open_requests.is_empty() {
            self.propose_upload_step(UploadStep::Complete { pack, size, contents }).await?;
        }
        Ok(())
    }

    /// Ensures that the uploads of closed attempts add no further pack to the archive.
    pub(crate) async fn fence_abandoned_uploads(&self) -> Result<()> {
        let packs = self
            .engine
            .member
            .check_index(list_abandoned_uploads(&self.engine.shard.take_snapshot().rows))?;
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
        self.engine.shard.propose(&Command::Upload(step)).await
    }
}
