//! Evaluates the hole rule on one state of a shard.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::codec::version::Feature;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{FileId, GroupKey, Result, SegmentId};
use tiermem_replica::ShardSnapshot;
use tiermem_shard::{Slot, query, scan_unlocated_payloads};
use tiermem_storage::index::Keyspace;
use tiermem_storage::{DirectoryEntry, Extent};

use crate::store::PayloadStore;

/// The rows that are read before other tasks run.
const PAGE_LENGTH: usize = 256;
/// The start of a scan costs as much as this many rows.
const SEEK_ROW_COUNT: usize = 8;

pub(super) enum Verdict {
    /// The offsets of the candidates that the shard will never refer to.
    Unreferenced(Vec<u64>),
    /// The shard still accepts new references to the segment.
    Unfenced,
    /// Only a later state can tell.
    Unknown,
}

/// The references of some groups to one segment.
#[derive(Default)]
pub(super) struct References {
    /// The end of each referenced payload, by its offset.
    ends: BTreeMap<u64, u64>,
    /// The references of all groups of the shard.
    live_bytes: u64,
}

impl References {
    /// Reads the rows of `groups`, including those of deleted objects that await their collection.
    pub async fn collect(
        store: &PayloadStore,
        rows: &Keyspace,
        segment: SegmentId,
        groups: BTreeSet<&GroupKey>,
    ) -> Result<Self> {
        let file = FileId::Segment(segment);
        let Some(record) = store.member.check_index(query::get_file(rows, file))? else {
            return Ok(Self::default());
        };
        let (mut ends, mut row_count) = (BTreeMap::new(), 0);
        for group in groups {
            let mut start = Some(Slot { version: record.min_version, ordinal: 0 });
            while let Some(slot) = start {
                let page = query::list_payloads_through(
                    rows,
                    group,
                    slot,
                    record.max_version,
                    PAGE_LENGTH,
                );
                let page = store.member.check_index(page)?;
                start = page
                    .get(PAGE_LENGTH - 1)
                    .map(|(last, _)| Slot { ordinal: last.ordinal + 1, ..*last });
                row_count += SEEK_ROW_COUNT + page.len();
                for (_, payload) in page {
                    let copies = payload.locations.iter().filter(|copy| copy.file == file);
                    ends.extend(
                        copies.map(|copy| (copy.offset, copy.offset + u64::from(payload.size))),
                    );
                }
                if row_count >= PAGE_LENGTH {
                    row_count = 0;
                    store.segments.scheduler().acquire_cpu_step().await;
                    tokio::task::yield_now().await;
                }
            }
        }
        Ok(Self { ends, live_bytes: record.live_bytes })
    }

    pub fn overlaps(&self, extent: &Extent) -> bool {
        let last = self.ends.range(..extent.offset + u64::from(extent.size)).next_back();
        last.is_some_and(|(_, end)| *end > extent.offset)
    }
}

/// Applies the hole rule to `candidates` in `segment`, whose other payloads of the shard have `other_bytes`.
pub(super) async fn select_unreferenced(
    store: &PayloadStore,
    ShardSnapshot { rows, applied }: &ShardSnapshot,
    segment: SegmentId,
    candidates: &[&DirectoryEntry],
    other_bytes: u64,
) -> Result<Verdict> {
    let member = &store.member;
    if !applied.membership.has_rejoined(member.id, member.boot) {
        return Ok(Verdict::Unknown);
    }
    let range = member.check_index(query::get_shard(rows))?.range;
    let owns_groups = candidates.iter().all(|entry| range.contains(entry.group.as_bytes()));
    let extension = member.check_index(query::get_shard_extension(rows))?;
    let has_holes = extension.cluster_version.supports(Feature::SEGMENT_HOLES);
    if !owns_groups && !is_planted(Bug::HoleOutsideRange)
        || !has_holes && !is_planted(Bug::HoleBeforeUpgrade)
    {
        return Ok(Verdict::Unknown);
    }
    let fence = member.check_index(query::get_fence(rows, member.id, segment.boot))?;
    if !fence.covers(segment.sequence) && !is_planted(Bug::UnfencedHole) {
        return Ok(Verdict::Unfenced);
    }
    // This boot pins the segments with its own copies of unlocated payloads.
    let mut unlocated_ids = BTreeSet::new();
    if segment.boot != member.boot
        && extension.unlocated_bytes > 0
        && !is_planted(Bug::HoleInUnlocatedPayload)
    {
        for payload in scan_unlocated_payloads(rows, Slot::default()) {
            unlocated_ids.insert(member.check_index(payload)?.record.id);
        }
    }
    let groups = BTreeSet::from_iter(candidates.iter().map(|entry| &entry.group));
    let references = References::collect(store, rows, segment, groups).await?;
    let (kept, unreferenced): (Vec<&DirectoryEntry>, Vec<_>) = (candidates.iter())
        .partition(|entry| references.overlaps(&entry.extent) || unlocated_ids.contains(&entry.id));
    // An absent row alone is no proof: the remaining payloads must also cover the count of the shard. After
    // a split, that count includes the other half until its rows have been collected.
    let kept_bytes: u64 = kept.iter().map(|entry| u64::from(entry.extent.size)).sum();
    Ok(match other_bytes + kept_bytes >= references.live_bytes {
        true => {
            Verdict::Unreferenced(unreferenced.iter().map(|entry| entry.extent.offset).collect())
        }
        false => Verdict::Unknown,
    })
}
