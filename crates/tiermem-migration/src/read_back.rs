//! Reads archive copies back before their payloads lose their last local copy.
//!
//! A pack that was uploaded without a marker may exist only in an archive that is now outdated, and the
//! endpoint may change at any time. So the GETs for a pack count only with these steps:
//! 1. A marker of its service has followed the latest PUT of the shard.
//! 2. A check of that service has started beside the GETs, and has succeeded.
//! 3. So has one that has started after them.
//!
//! The packs of a node share those checks, so each service gets at most one at a time.

use tiermem_admission::{FlowId, Resource, Stage, UsageKind, begin_stage, record_usage};
use tiermem_placement::Purpose;
use tiermem_proto::{FileId, PackId, Result};
use tiermem_shard::Command;
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Extent, StorageError};

use crate::attempt::AttemptRunner;

/// The least cost of a pack in [`Resource::ReadBacks`], which bounds the requests for small payloads.
const MIN_PACK_COST: u64 = 2 << 20;

impl AttemptRunner {
    /// Returns whether the archive has returned all `extents` of `pack` intact. It fails if a marker or a
    /// check of the service has failed.
    pub(crate) async fn read_back_pack(
        &self,
        pack: PackId,
        extents: &[Extent],
        purpose: Purpose,
        priority: Priority,
    ) -> Result<bool> {
        self.uploader.require_markers(pack, purpose).await?;
        let (store, packs) = (&self.engine.store, &self.engine.store.packs);
        let bytes = extents.iter().map(|extent| u64::from(extent.size)).sum();
        record_usage(UsageKind::ArchiveReadBytes, bytes);
        let only_saves_cost = priority >= Priority::Demotion;
        let permit = match only_saves_cost {
            true => {
                let cost = MIN_PACK_COST.max(bytes);
                Some(store.admission.admit_step(Resource::ReadBacks, FlowId::NODE, cost).await)
            }
            false => None,
        };
        let verification = async {
            let (_permit, _timer) = (permit, begin_stage(Stage::Archive));
            let scheduler = only_saves_cost.then(|| &**store.segments.scheduler());
            Ok(packs.verify_extents(pack, extents, priority, scheduler).await)
        };
        // A service that fails its check gets no further GET.
        let (result, ()) = futures::try_join!(verification, packs.require_current_services(pack))?;
        packs.require_current_services(pack).await?;
        if let Err(error @ (StorageError::Corrupt(_) | StorageError::NotFound(_))) = &result {
            tracing::debug!(?pack, %error, "cannot read a pack back");
            self.engine.shard.propose(&Command::MarkDamaged(vec![FileId::Pack(pack)])).await?;
        }
        Ok(result.is_ok())
    }
}
