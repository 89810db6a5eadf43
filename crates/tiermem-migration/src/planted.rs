//! The planted bug that takes more than a condition. Its call is guarded by `is_planted`, so a
//! release build contains none of this code.

use std::collections::BTreeMap;

use tiermem_proto::FileId;
use tiermem_replica::Shard;
use tiermem_shard::{Relocate, query};

use crate::migrator::Migrator;

/// `Bug::EarlyRelease`: the leader deletes those of its segments that `entry` is going to leave
/// without a reference.
pub(crate) async fn delete_vacated_segments(migrator: &Migrator, shard: &Shard, entry: &Relocate) {
    let rows = shard.take_snapshot().rows;
    let mut vacated_bytes = BTreeMap::new();
    for relocation in &entry.groups {
        for change in &relocation.changes {
            let payload = query::get_payload(&rows, &relocation.group, change.slot);
            let Ok(Some(payload)) = payload else { continue };
            let is_own =
                |copy: &&tiermem_proto::Location| copy.holder() == Some(migrator.member.id);
            if change.removed.iter().chain(&change.added).any(|copy| is_own(&copy))
                && let Some(segment) =
                    payload.locations.iter().find(is_own).and_then(|c| c.segment())
            {
                *vacated_bytes.entry(segment).or_insert(0) += u64::from(payload.size);
            }
        }
    }
    for (segment, bytes) in vacated_bytes {
        let file = query::get_file(&rows, FileId::Segment(segment));
        if matches!(file, Ok(Some(file)) if file.live_bytes == bytes) {
            let _ = migrator.store.segments.delete(segment).await;
        }
    }
}
