//! The tasks of one client connection, which are charged to one tenant.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;

use crate::{UsageAccount, UsageKind};

tokio::task_local! {
    /// The group of the running task.
    static CURRENT: TaskGroup;
}

/// Clones refer to the same group. The simulation has no groups.
#[derive(Clone, Debug, Default)]
pub struct TaskGroup(Arc<State>);

#[derive(Debug, Default)]
struct State {
    bulk_guard_count: AtomicUsize,
    billing: Mutex<Billing>,
}

#[derive(Debug, Default)]
struct Billing {
    /// That of the tenant of the latest call.
    account: UsageAccount,
    /// Before the first call, `account` only collects the usage for the tenant of that call.
    has_tenant: bool,
}

/// Marks a group as one with bulk work.
pub(crate) struct BulkGuard(TaskGroup);

impl TaskGroup {
    /// The group of the running task, if it has one.
    pub fn get_current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    /// Whether a large step of bulk work of the group is running.
    pub fn has_bulk_work(&self) -> bool {
        self.0.bulk_guard_count.load(Relaxed) > 0
    }

    pub(crate) fn begin_bulk_work(&self) -> BulkGuard {
        self.0.bulk_guard_count.fetch_add(1, Relaxed);
        BulkGuard(self.clone())
    }

    /// Runs one `poll` of a task, and charges its duration.
    pub fn run_poll<T>(&self, poll: impl FnOnce() -> T) -> T {
        let start_time = Instant::now();
        let output = CURRENT.sync_scope(self.clone(), poll);
        self.add_usage(UsageKind::CpuNanoseconds, start_time.elapsed().as_nanos() as u64);
        output
    }

    fn add_usage(&self, kind: UsageKind, amount: u64) {
        self.0.billing.lock().account.add_usage(kind, amount);
    }
}

impl Drop for BulkGuard {
    fn drop(&mut self) {
        self.0.0.bulk_guard_count.fetch_sub(1, Relaxed);
    }
}

/// Charges the group of the running task to `account` from now on.
pub fn select_usage_account(account: UsageAccount) {
    let _ = CURRENT.try_with(|group| {
        let mut billing = group.0.billing.lock();
        if !billing.has_tenant {
            account.add_account(&billing.account);
        }
        *billing = Billing { account, has_tenant: true };
    });
}

/// Charges `amount` of `kind` to the tenant of the running task, if it has one.
pub fn record_usage(kind: UsageKind, amount: u64) {
    let _ = CURRENT.try_with(|group| group.add_usage(kind, amount));
}
