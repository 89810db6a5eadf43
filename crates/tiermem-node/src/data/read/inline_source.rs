//! Reads the inline payloads of a plan.
//!
//! An overwrite deletes the row of an inline payload at once, and no pin of a file can keep it. A
//! read therefore keeps the snapshot of its plan, so that a writer cannot make it restart or fail.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tiermem_proto::Result;
use tiermem_proto::fault::{Bug, is_planted};
use tiermem_shard::query::Slice;
use tiermem_shard::{Slot, get_inline_data};
use tiermem_storage::index::Keyspace;

use super::Reader;

/// Where a read finds the inline payloads of its plan.
pub(super) enum InlineSource {
    /// The index keeps the old versions of all rows for it, so erasure waits.
    Snapshot(Keyspace),
    Copies(BTreeMap<Slot, Bytes>),
}

impl InlineSource {
    /// `slices` must have been planned in `rows`.
    pub fn new(rows: &Keyspace, slices: &[Slice]) -> Self {
        match slices.iter().any(|slice| slice.payload.is_unlocated()) {
            true => Self::Snapshot(rows.clone()),
            false => Self::Copies(BTreeMap::new()),
        }
    }

    /// Replaces the snapshot by the payloads of `slices`, for a stream whose client sets its duration.
    pub fn release_snapshot(&mut self, slices: &[Slice]) -> tiermem_storage::Result<()> {
        *self = Self::Copies(self.copy_payloads(slices)?);
        Ok(())
    }

    /// Reads the payloads of those of `slices` that are inline.
    pub fn copy_payloads(
        &self,
        slices: &[Slice],
    ) -> tiermem_storage::Result<BTreeMap<Slot, Bytes>> {
        let inline = slices.iter().filter(|slice| slice.payload.is_unlocated());
        let mut copies = BTreeMap::new();
        for slot in BTreeSet::from_iter(inline.map(|slice| slice.slot)) {
            copies.extend(self.read_payload(slot)?.map(|data| (slot, data)));
        }
        Ok(copies)
    }

    fn read_payload(&self, slot: Slot) -> tiermem_storage::Result<Option<Bytes>> {
        Ok(match self {
            Self::Snapshot(rows) => get_inline_data(rows, slot)?,
            Self::Copies(copies) => copies.get(&slot).cloned(),
        })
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
        let current = is_planted(Bug::UnpinnedInlineRead)
            .then(|| InlineSource::Snapshot(self.shard.take_snapshot().rows));
        let source = current.as_ref().unwrap_or(source);
        for (slice, value) in slices.iter().zip(values) {
            if value.is_none() && slice.payload.is_unlocated() {
                *value = self.node.member.check_index(source.read_payload(slice.slot))?;
            }
        }
        Ok(())
    }
}
