//! Reads the inline payloads of a plan.
//!
//! An overwrite deletes the row of an inline payload at once, and no pin of a file can keep it. A
//! read therefore keeps the snapshot of its plan, so that a writer cannot make it restart or fail.

use bytes::Bytes;
use tiermem_proto::Result;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_shard::get_inline_payload;
use tiermem_shard::query::Slice;
use tiermem_storage::index::Keyspace;

use super::Reader;

/// The snapshot of a plan. It is absent without inline payloads, because the index keeps the old
/// versions of all rows for it.
pub(super) struct InlineSource(Option<Keyspace>);

impl InlineSource {
    /// `slices` must have been planned in `rows`.
    pub fn new(rows: &Keyspace, slices: &[Slice]) -> Self {
        Self(slices.iter().any(|slice| slice.payload.is_inline()).then(|| rows.clone()))
    }
}

impl Reader {
    /// Sets each absent element of `values` whose slice is inline to the whole payload.
    pub(super) fn read_inline_payloads(
        &self,
        source: &InlineSource,
        slices: &[Slice],
        values: &mut [Option<Bytes>],
    ) -> Result<()> {
        let current = is_planted(Bug::UnpinnedInlineRead).then(|| self.shard.take_snapshot().rows);
        let Some(rows) = current.as_ref().or(source.0.as_ref()) else { return Ok(()) };
        for (slice, value) in slices.iter().zip(values) {
            if value.is_none() && slice.payload.is_inline() {
                let payload = self.node.member.check_index(get_inline_payload(rows, slice.slot))?;
                *value = payload.map(|payload| payload.data);
            }
        }
        Ok(())
    }
}
