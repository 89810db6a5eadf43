//! The tasks of one client connection, which are charged to one tenant.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{FlowId, Overload, UsageAccount, UsageKind};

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
    overload_sender: Mutex<Option<oneshot::Sender<Overload>>>,
}

#[derive(Debug, Default)]
struct Billing {
    /// That of the tenant of the latest call.
    account: UsageAccount,
    /// Before the first call, `account` only collects the usage for the tenant of that call.
    flow: Option<FlowId>,
    has_several_tenants: bool,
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

    /// Waits until a call of the group is queued for an overloaded tenant. It never returns for a group
    /// that has served several tenants, such as the connection of a proxy. Only one task may call it.
    pub async fn wait_for_overload(&self) -> Overload {
        let (sender, receiver) = oneshot::channel();
        *self.0.overload_sender.lock() = Some(sender);
        receiver.await.expect("no other task replaces overload_sender")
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

/// Charges the group of the running task to the `account` of `tenant` from now on.
pub fn select_usage_account(tenant: &str, account: UsageAccount) {
    let flow = FlowId::of_tenant(tenant);
    let _ = CURRENT.try_with(|group| {
        let mut billing = group.0.billing.lock();
        if billing.flow.is_none() {
            account.add_account(&billing.account);
        }
        billing.has_several_tenants |=
            billing.flow.replace(flow).is_some_and(|previous| previous != flow);
        billing.account = account;
    });
}

/// Charges `amount` of `kind` to the tenant of the running task, if it has one.
pub fn record_usage(kind: UsageKind, amount: u64) {
    let _ = CURRENT.try_with(|group| group.add_usage(kind, amount));
}

/// Ends [`TaskGroup::wait_for_overload`] of the group of the running task.
pub(crate) fn report_overload(overload: Overload) {
    let _ = CURRENT.try_with(|group| {
        if !group.0.billing.lock().has_several_tenants
            && let Some(sender) = group.0.overload_sender.lock().take()
        {
            let _ = sender.send(overload);
        }
    });
}

#[cfg(test)]
mod tests {
    use std::task::Context;

    use super::*;

    #[test]
    fn overload_is_reported_only_to_a_group_of_one_tenant() {
        for (tenants, expected) in [(["a", "a", "a"], true), (["b", "a", "a"], false)] {
            let (group, mut context) =
                (TaskGroup::default(), Context::from_waker(std::task::Waker::noop()));
            let mut overload = std::pin::pin!(group.wait_for_overload());
            assert!(overload.as_mut().poll(&mut context).is_pending());
            group.run_poll(|| {
                tenants
                    .iter()
                    .for_each(|tenant| select_usage_account(tenant, UsageAccount::default()));
                report_overload(Overload {
                    admission: Default::default(),
                    flow: FlowId::of_tenant("a"),
                });
            });
            assert_eq!(overload.poll(&mut context).is_ready(), expected, "{tenants:?}");
        }
    }
}
