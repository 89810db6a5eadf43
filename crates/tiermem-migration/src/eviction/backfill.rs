//! Detects a backfill: fresh payloads that go to the archive without a warm copy.

use tiermem_placement::Context;
use tiermem_placement::eviction::plan_direct_demotion;
use tiermem_shard::query;
use tiermem_storage::{Result, index::IndexRead};

/// The groups that are checked. Imports of old data have the earliest due times.
const SAMPLE_GROUP_COUNT: usize = 16;

/// Whether half of the sampled groups, or an eighth of the `fresh_bytes` of a shard, await such a
/// demotion. A trickle of commits with a pin to the archive thus does not count.
pub(super) fn detect_backfill(
    rows: &dyn IndexRead,
    fresh_bytes: u64,
    context: &Context<'_>,
) -> Result<bool> {
    let (mut group_count, mut demoted_bytes) = (0, 0);
    for (_, group) in query::list_due_groups(rows, None, context.now, SAMPLE_GROUP_COUNT)? {
        if let Some(record) = query::get_group(rows, &group)?
            && let Some(job) = plan_direct_demotion(rows, &group, &record, context)?
        {
            group_count += 1;
            demoted_bytes += job.estimated_bytes.min(record.usage.fresh_bytes);
        }
    }
    Ok(group_count >= SAMPLE_GROUP_COUNT / 2 || demoted_bytes > fresh_bytes / 8)
}
