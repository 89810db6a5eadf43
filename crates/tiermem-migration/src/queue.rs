//! A queue of groups in which repeated requests merge.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;

use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tiermem_placement::reconciler::Task;
use tiermem_proto::{AgingTime, GroupKey};
use tokio::sync::Notify;

use crate::reconciler::TaskTrigger;

/// Requests for further groups are dropped. Their source repeats them: a touch, a holder or the
/// due-time index.
const MAX_LENGTH: usize = 1 << 18;

/// Groups that wait for one task, each with a value.
pub(crate) struct GroupQueue<T> {
    entries: Mutex<BTreeMap<GroupKey, T>>,
    /// Wakes the task while it runs.
    arrival: Notify,
    trigger: Arc<TaskTrigger>,
    task: Task,
}

impl<T: Default> GroupQueue<T> {
    /// Creates a queue that requests `task` whenever it gets its first group.
    pub fn new(trigger: &Arc<TaskTrigger>, task: Task) -> Self {
        Self { entries: Mutex::default(), arrival: Notify::new(), trigger: trigger.clone(), task }
    }

    /// Adds `group` if it is absent, and changes its value.
    pub fn update(&self, group: GroupKey, change: impl FnOnce(&mut T)) {
        let mut entries = self.entries.lock();
        let is_full = entries.len() >= MAX_LENGTH;
        match entries.entry(group) {
            Entry::Occupied(entry) => change(entry.into_mut()),
            Entry::Vacant(_) if is_full => {}
            Entry::Vacant(entry) => {
                change(entry.insert(T::default()));
                if entries.len() == 1 {
                    self.arrival.notify_one();
                    self.trigger.request_task(self.task);
                }
            }
        }
    }

    pub fn push(&self, group: GroupKey) {
        self.update(group, |_| {});
    }

    pub fn remove(&self, group: &GroupKey) -> Option<T> {
        self.entries.lock().remove(group)
    }

    pub fn contains(&self, group: &GroupKey) -> bool {
        self.entries.lock().contains_key(group)
    }

    pub fn count_groups(&self) -> usize {
        self.entries.lock().len()
    }

    pub fn take_all(&self) -> Vec<(GroupKey, T)> {
        let entries = std::mem::take(&mut *self.entries.lock());
        entries.into_iter().collect()
    }

    /// Passes the entries to up to `concurrency` calls of `process_page`, at most `page_length` to each.
    /// It takes new entries while calls are running, and returns when no entry and no call remains.
    pub async fn drain_pages<F: Future<Output = ()>>(
        &self,
        page_length: usize,
        concurrency: usize,
        process_page: impl Fn(Vec<(GroupKey, T)>) -> F,
    ) {
        // The taken entries go first, so that later ones with lower keys cannot starve them.
        let (mut taken, mut calls) = (Vec::new().into_iter(), FuturesUnordered::new());
        loop {
            while calls.len() < concurrency {
                if taken.as_slice().is_empty() {
                    taken = self.take_all().into_iter();
                }
                let page = Vec::from_iter(taken.by_ref().take(page_length));
                if page.is_empty() {
                    break;
                }
                calls.push(process_page(page));
            }
            tokio::select! {
                biased;
                completion = calls.next() => if completion.is_none() { return },
                () = self.arrival.notified() => {}
            }
        }
    }
}

impl GroupQueue<AgingTime> {
    /// Adds `group` if it is absent, and raises its time to `time`.
    pub fn record_time(&self, group: GroupKey, time: AgingTime) {
        self.update(group, |latest| *latest = time.max(*latest));
    }
}
