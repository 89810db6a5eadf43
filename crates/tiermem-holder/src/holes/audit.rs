//! Finds references to freed payloads, and has their segments repaired.
//!
//! The hole rule excludes such a reference unless an accepted loss of data has dropped the entries that a
//! hole followed from. A read with an earlier state of the shard also meets holes, which are no damage.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tiermem_control::RESUME_STEP;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{FileId, GroupKey, Result, SegmentId, ShardId};
use tiermem_replica::Shard;
use tiermem_shard::{Command, query};
use tiermem_storage::scheduler::Priority;
use tiermem_storage::{Extent, StorageError};
use tiermem_transport::{Lane, PeerCall};

use super::references::References;
use crate::store::PayloadStore;

/// Has the leader of `shard` mark `segment` as damaged if `group` still refers to one of the freed `extents`.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ReportFreedCopy {
    shard: ShardId,
    group: GroupKey,
    segment: SegmentId,
    extents: Vec<Extent>,
}

impl PeerCall for ReportFreedCopy {
    const NAME: &str = "ReportFreedCopy";
    type Reply = ();

    fn select_lane(&self) -> Lane {
        Lane::Background
    }
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, call: ReportFreedCopy| async move {
        let shard = store.replicas.get_led_shard(call.shard)?;
        let rows = shard.take_owning_snapshot(call.group.as_bytes()).await?.rows;
        // Each retry of a read or a repair repeats the report, which must not add a log entry.
        let file = store.member.check_index(query::get_file(&rows, FileId::Segment(call.segment)))?;
        if file.is_some_and(|file| file.is_damaged) {
            return Ok(());
        }
        let references = References::collect(&store, &rows, call.segment, [&call.group].into()).await?;
        let is_referenced = call.extents.iter().any(|extent| references.overlaps(extent));
        if is_referenced && !is_planted(Bug::UncheckedHoleReferences) || is_planted(Bug::HoleAsDamage) {
            tracing::warn!(shard = %shard.id, segment = ?call.segment, "a freed payload is still referenced");
            shard.propose(&Command::MarkDamaged(vec![FileId::Segment(call.segment)])).await?;
        }
        Ok(())
    });
}

/// Reports that a read has found holes at the `extents` of `group` in `segment`. After a failure, the next
/// read or the scrub repeats the report.
pub(crate) fn report_freed_copy(
    store: &PayloadStore,
    group: &GroupKey,
    segment: SegmentId,
    extents: Vec<Extent>,
) {
    let (replicas, shard) =
        (store.replicas.clone(), store.member.get_map().find_shard(group.as_bytes()));
    let call = ReportFreedCopy { shard, group: group.clone(), segment, extents };
    store
        .member
        .tasks
        .spawn_background(async move { drop(replicas.call_leader(shard, call).await) });
}

/// Whether one of the local `shards` may refer to a freed payload of `segment`.
pub(crate) async fn has_referenced_hole(
    store: &PayloadStore,
    shards: &[Arc<Shard>],
    segment: SegmentId,
) -> Result<bool> {
    let has_holes =
        store.segments.find_segment(segment).is_some_and(|summary| summary.hole_bytes > 0);
    // A copy of the file may have allocated zeros in place of its holes, which only its record shows.
    let has_accepted_loss =
        shards.iter().any(|shard| shard.take_snapshot().applied.term >= RESUME_STEP);
    if !(has_holes || has_accepted_loss) || is_planted(Bug::UncheckedHoleReferences) {
        return Ok(false);
    }
    let directory = match store.segments.read_hole_directory(segment, Priority::Repair).await {
        Ok(Some(directory)) => directory,
        Err(StorageError::NotFound(_)) => return Ok(false),
        // Without its directory and its record, no copy in a segment with holes is known to exist.
        Ok(None) | Err(StorageError::Unreadable(_)) => return Ok(has_holes),
        Err(error) => return Err(error.into()),
    };
    let freed = Vec::from_iter(directory.entries.iter().filter(|e| directory.is_freed(&e.extent)));
    if freed.is_empty() {
        return Ok(false);
    }
    for shard in shards {
        // It follows the read of the record. Before its `Rejoin`, a replica may be older than a hole.
        let snapshot = shard.take_snapshot();
        if !snapshot.applied.membership.has_rejoined(store.member.id, store.member.boot) {
            continue;
        }
        let range = store.member.check_index(query::get_shard(&snapshot.rows))?.range;
        let groups = freed.iter().map(|entry| &entry.group);
        let groups = BTreeSet::from_iter(groups.filter(|group| range.contains(group.as_bytes())));
        let references = References::collect(store, &snapshot.rows, segment, groups).await?;
        if freed.iter().any(|entry| references.overlaps(&entry.extent)) {
            tracing::warn!(shard = %shard.id, ?segment, "a freed payload is still referenced");
            return Ok(true);
        }
    }
    Ok(false)
}
