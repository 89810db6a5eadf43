//! Confirms that the archive of this cluster has the packs that a node has sent.
//!
//! The uploads of a wave share their confirmation: one check of the archive, and one listing for each
//! shard. Invariant: the requests that confirm a pack start after its caller has asked for them.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::try_join_all;
use itertools::Itertools;
use object_store::path::Path;
use tiermem_proto::PackId;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use super::format::{format_shard_prefix, parse_pack_path};
use super::{ArchiveOperation, PackStore, format_pack_path};
use crate::Result;

/// The longest wait for further uploads.
const MAX_DELAY: Duration = Duration::from_secs(6);
/// A batch is complete with this many packs of one shard.
pub const CONFIRMATION_BATCH_LENGTH: usize = 8;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// When an upload is confirmed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// At once, with its own requests.
    Immediate,
    /// Together with the other uploads that have a [`super::UploadPermit`]. Drop the permit of this
    /// one after its PUT.
    Batched,
}

/// A pack that waits for the next batch.
pub(super) struct UnconfirmedPack {
    pack: PackId,
    deadline: Instant,
    reply: oneshot::Sender<Result<u64>>,
}

impl PackStore {
    /// Whether another upload could share a confirmation that starts now.
    pub(super) fn has_other_uploads(&self) -> bool {
        self.client.upload_limiter.has_uploads() || !self.unconfirmed_packs.lock().is_empty()
    }

    /// Returns the size that the archive of this cluster lists for `pack`, or 0 if it is absent.
    pub(super) async fn confirm_in_batch(&self, pack: PackId) -> Result<u64> {
        let deadline = Instant::now() + MAX_DELAY;
        loop {
            let (reply, mut receiver) = oneshot::channel();
            self.unconfirmed_packs.lock().push(UnconfirmedPack { pack, deadline, reply });
            loop {
                if let Some(batch) = self.take_complete_batch() {
                    self.confirm_batch(batch).await;
                }
                match timeout(POLL_INTERVAL, &mut receiver).await {
                    Ok(Ok(result)) => return result,
                    // The caller that ran the batch was cancelled.
                    Ok(Err(_)) => break,
                    Err(_) => {}
                }
            }
        }
    }

    fn take_complete_batch(&self) -> Option<Vec<UnconfirmedPack>> {
        let mut packs = self.unconfirmed_packs.lock();
        packs.retain(|entry| !entry.reply.is_closed());
        let max_pack_count =
            packs.iter().counts_by(|entry| entry.pack.shard).into_values().max()?;
        let is_complete = max_pack_count >= CONFIRMATION_BATCH_LENGTH
            || packs.iter().any(|entry| entry.deadline <= Instant::now())
            || !self.client.upload_limiter.has_uploads();
        is_complete.then(|| std::mem::take(&mut *packs))
    }

    async fn confirm_batch(&self, batch: Vec<UnconfirmedPack>) {
        let packs = batch.iter().map(|entry| entry.pack).sorted_by_key(|pack| pack.epoch);
        let listings: Vec<_> =
            packs.unique_by(|pack| pack.shard).map(|pack| self.list_packs_from(pack)).collect();
        let sizes = futures::try_join!(try_join_all(listings), self.recheck_identity())
            .map(|(listings, ())| BTreeMap::from_iter(listings.concat()));
        for UnconfirmedPack { pack, reply, .. } in batch {
            let size = sizes.as_ref().map(|sizes| sizes.get(&pack).copied().unwrap_or(0));
            let _ = reply.send(size.map_err(Clone::clone));
        }
    }

    /// Lists the packs and sizes of the shard of `first`, from the epoch of `first` on.
    async fn list_packs_from(&self, first: PackId) -> Result<Vec<(PackId, u64)>> {
        let prefix = format_shard_prefix(self.cluster_id, first.shard);
        let offset = Path::from(format!("{prefix}/{:020}", first.epoch.0));
        debug_assert!(
            format_pack_path(self.cluster_id, first).as_ref().starts_with(offset.as_ref())
        );
        let list =
            || self.client.store.list_with_offset(Some(&prefix), &offset).try_collect::<Vec<_>>();
        let objects = (self.send_claim_request(ArchiveOperation::List, &prefix, list).await)
            .or_else(|error| self.record_blocked_request(ArchiveOperation::Write, error))?;
        let packs = objects.iter().filter_map(|object| {
            Some((parse_pack_path(self.cluster_id, first.shard, &object.location)?, object.size))
        });
        Ok(packs.collect())
    }
}

#[cfg(test)]
mod tests;
