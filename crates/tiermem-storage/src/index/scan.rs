//! Range scans of the LSM index.
//!
//! The scan of lsm-tree steps through every version of a key in a memtable, so a busy key slows
//! each scan that covers it. This one seeks past old versions.

use std::cmp::Ordering;
use std::iter::Peekable;
use std::ops::Bound;

use lsm_tree::{InternalValue, Memtable, SeqNo, Slice, Table, ValueType};

use super::Direction;

/// Items in scan order, with at most one version of each key. Tombstones are included.
pub(super) type Source<'a> = Box<dyn Iterator<Item = lsm_tree::Result<InternalValue>> + 'a>;

/// A non-empty key range `[start, end)` and the order in which to read it.
#[derive(Clone)]
pub(super) struct ScanRange {
    /// The inclusive lower bound. It is not empty, as no key is.
    pub start: Slice,
    /// The exclusive upper bound.
    pub end: Slice,
    /// The order.
    pub direction: Direction,
}

impl ScanRange {
    /// Reads the newest version below `sequence` of each key of `memtable`.
    pub fn scan_memtable<'a>(&self, memtable: &'a Memtable, sequence: SeqNo) -> Source<'a> {
        // The versions of a key are ordered from the newest to the oldest.
        let make_position = |key: &Slice, sequence| {
            InternalValue::from_components(
                key.clone(),
                Slice::default(),
                sequence,
                ValueType::Value,
            )
            .key
        };
        let (Self { start, end, direction }, items) = (self.clone(), &memtable.items);
        let mut cursor = match direction {
            Direction::Forward => {
                items.lower_bound(Bound::Included(&make_position(&start, SeqNo::MAX)))
            }
            Direction::Reverse => {
                items.upper_bound(Bound::Excluded(&make_position(&end, SeqNo::MAX)))
            }
        };
        Box::new(std::iter::from_fn(move || {
            loop {
                let entry = cursor.take()?;
                let key = &entry.key().user_key;
                if *key < start || *key >= end {
                    return None;
                }
                cursor = if direction == Direction::Forward { entry.next() } else { entry.prev() };
                let has_more_versions =
                    cursor.as_ref().is_some_and(|next| next.key().user_key == *key);
                if has_more_versions {
                    cursor = match direction {
                        Direction::Forward => {
                            items.lower_bound(Bound::Excluded(&make_position(key, 0)))
                        }
                        Direction::Reverse => {
                            items.upper_bound(Bound::Excluded(&make_position(key, SeqNo::MAX)))
                        }
                    };
                }
                let is_newest = direction == Direction::Forward || !has_more_versions;
                if is_newest && entry.key().seqno < sequence {
                    return Some(Ok(InternalValue::new(
                        entry.key().clone(),
                        entry.value().clone(),
                    )));
                }
                if has_more_versions && let Some(item) = memtable.get(key, sequence) {
                    return Some(Ok(item));
                }
            }
        }))
    }

    /// Reads a run of disjoint tables. Flushes and compactions write one version of each key.
    pub fn scan_run<'a>(&self, run: &'a [Table]) -> Source<'a> {
        let first = run.partition_point(|table| *table.metadata.key_range.max() < self.start);
        let end = run.partition_point(|table| *table.metadata.key_range.min() < self.end);
        let range = self.start.clone()..self.end.clone();
        let items = run[first..end].iter().flat_map(move |table| table.range(range.clone()));
        match self.direction {
            Direction::Forward => Box::new(items),
            Direction::Reverse => Box::new(items.rev()),
        }
    }
}

/// Merges `sources`, which go from the newest to the oldest. It ends after an error.
pub(super) fn merge_sources<'a>(
    sources: Vec<Source<'a>>,
    direction: Direction,
) -> impl Iterator<Item = lsm_tree::Result<InternalValue>> {
    let mut sources: Vec<Peekable<Source<'a>>> =
        sources.into_iter().map(Iterator::peekable).collect();
    let earlier = if direction == Direction::Forward { Ordering::Less } else { Ordering::Greater };
    std::iter::from_fn(move || {
        let mut selected: Option<(usize, &Slice)> = None;
        for (position, source) in sources.iter_mut().enumerate() {
            if let Some(error) = source.next_if(Result::is_err) {
                sources.clear();
                return Some(error);
            }
            if let Some(Ok(item)) = source.peek()
                && selected.is_none_or(|(_, key)| item.key.user_key.cmp(key) == earlier)
            {
                selected = Some((position, &item.key.user_key));
            }
        }
        let (position, _) = selected?;
        let newest = sources[position].next()?.ok()?;
        for source in &mut sources[position + 1..] {
            source.next_if(
                |item| matches!(item, Ok(item) if item.key.user_key == newest.key.user_key),
            );
        }
        Some(Ok(newest))
    })
}
