//! Ends the exports of groups with deleted data, because they keep a copy of the rows of their group.

use std::sync::{Arc, OnceLock, Weak};

use tiermem_proto::{GroupKey, Result};
use tokio::time::{Instant, sleep};

use super::replicas::Deletions;
use super::{POLL_INTERVAL, wait_until_done};
use crate::store::PayloadStore;

/// Permits an export to keep rows of one group outside the index. The export must acquire it before its
/// snapshot, and drop those rows together with it.
pub struct ExportLease {
    group: GroupKey,
    expiry_time: OnceLock<Instant>,
}

impl ExportLease {
    /// Registers an export of `group` with the passes of `store`.
    pub fn acquire(store: &PayloadStore, group: GroupKey) -> Arc<Self> {
        let lease = Arc::new(Self { group, expiry_time: OnceLock::new() });
        let mut leases = store.erasure.export_leases.lock();
        leases.retain(|lease| lease.strong_count() > 0);
        leases.push(Arc::downgrade(&lease));
        lease
    }

    /// Returns once the lease has delayed the erasure of its group for an eighth of `erasure.deadline`.
    pub async fn wait_for_expiry(&self) {
        while self.expiry_time.get().is_none_or(|time| Instant::now() < *time) {
            sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns once no export that is running now has rows of `deletions`.
pub(super) async fn end_exports(store: &PayloadStore, deletions: &Deletions) -> Result<()> {
    let expiry_time = Instant::now() + store.member.policy.get_config().erasure.deadline / 8;
    let leases =
        Vec::from_iter(store.erasure.export_leases.lock().iter().filter_map(Weak::upgrade));
    let mut affected_leases = Vec::new();
    for lease in leases {
        if !deletions.select_recorded(store, [&lease.group])?.is_empty() {
            lease.expiry_time.get_or_init(|| expiry_time);
            affected_leases.push(Arc::downgrade(&lease));
        }
    }
    let describe_wait = || {
        let is_running = affected_leases.iter().any(|lease| lease.strong_count() > 0);
        Ok(is_running.then(|| "waits for the export of a group with deleted data".to_owned()))
    };
    wait_until_done(store, describe_wait).await
}
