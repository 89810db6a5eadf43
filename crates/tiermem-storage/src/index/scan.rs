//! Range scans of the LSM index.

use std::cmp::Ordering;
use std::iter::Peekable;

use lsm_tree::{InternalValue, Slice, Table, ValueType};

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

/// Merges `sources`, which go from the newest to the oldest. A weak tombstone hides no older item.
/// The result ends after an error.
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
        let mut newest = sources[position].next()?.ok()?;
        for source in &mut sources[position + 1..] {
            let older = source.next_if(
                |item| matches!(item, Ok(item) if item.key.user_key == newest.key.user_key),
            );
            if let (Some(Ok(older)), ValueType::WeakTombstone) = (older, newest.key.value_type) {
                newest = older;
            }
        }
        Some(Ok(newest))
    })
}
