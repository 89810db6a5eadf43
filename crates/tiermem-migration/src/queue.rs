//! A queue of groups in which repeated requests merge.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use futures::stream::{self, Stream, StreamExt};
use parking_lot::Mutex;
use tiermem_proto::{AgingTime, GroupKey};
use tokio::sync::Notify;

/// Requests for further groups are dropped. Their source repeats them: a touch, a holder or the
/// due-time index.
const MAX_LENGTH: usize = 1 << 18;

/// Groups that wait for one consumer, each with a value.
#[derive(Default)]
pub(crate) struct GroupQueue<T> {
    entries: Mutex<BTreeMap<GroupKey, T>>,
    arrival: Notify,
}

impl<T: Default> GroupQueue<T> {
    /// Adds `group` if it is absent, and changes its value.
    pub fn update(&self, group: GroupKey, change: impl FnOnce(&mut T)) {
        let mut entries = self.entries.lock();
        let is_full = entries.len() >= MAX_LENGTH;
        match entries.entry(group) {
            Entry::Occupied(entry) => change(entry.into_mut()),
            Entry::Vacant(_) if is_full => {}
            Entry::Vacant(entry) => {
                change(entry.insert(T::default()));
                self.arrival.notify_one();
            }
        }
    }

    pub fn push(&self, group: GroupKey) {
        self.update(group, |_| {});
    }

    pub fn remove(&self, group: &GroupKey) {
        self.entries.lock().remove(group);
    }

    pub fn contains(&self, group: &GroupKey) -> bool {
        self.entries.lock().contains_key(group)
    }

    pub fn count_groups(&self) -> usize {
        self.entries.lock().len()
    }

    pub async fn wait_for_groups(&self) {
        while self.count_groups() == 0 {
            self.arrival.notified().await;
        }
    }

    pub fn take_all(&self) -> Vec<(GroupKey, T)> {
        let entries = std::mem::take(&mut *self.entries.lock());
        entries.into_iter().collect()
    }
}

impl GroupQueue<AgingTime> {
    /// Adds `group` if it is absent, and raises its time to `time`.
    pub fn record_time(&self, group: GroupKey, time: AgingTime) {
        self.update(group, |latest| *latest = time.max(*latest));
    }

    /// Yields the entries as they arrive, at most `page_length` at a time.
    pub fn stream_pages(
        &self,
        page_length: usize,
    ) -> impl Stream<Item = Vec<(GroupKey, AgingTime)>> + Send {
        let take_pages = move |()| async move {
            self.wait_for_groups().await;
            let pages: Vec<_> = self.take_all().chunks(page_length).map(<[_]>::to_vec).collect();
            Some((stream::iter(pages), ()))
        };
        stream::unfold((), take_pages).flatten()
    }
}
