//! The tasks of one connection, which move to the bulk threads together and are charged to one tenant.
//!
//! They share the lock of their HTTP/2 state. A task on a request thread would block that thread while a
//! preempted task of the same connection holds the lock, so a group is never split on purpose.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{FlowId, Overload, UsageAccount, UsageKind};

/// A group stays on the bulk threads for this long after its bulk work. That covers the encoding and the
/// transfer of the result.
const BULK_LINGER_DURATION: Duration = Duration::from_millis(100);

tokio::task_local! {
    /// The group of the running task, and whether that task would change its thread for bulk work.
    static CURRENT: (TaskGroup, bool);
}

/// Clones refer to the same group. The simulation has no groups.
#[derive(Clone, Debug)]
pub struct TaskGroup(Arc<State>);

#[derive(Debug)]
struct State {
    creation_time: Instant,
    bulk_guard_count: AtomicUsize,
    /// Relative to `creation_time`.
    bulk_end_time_ns: AtomicU64,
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

/// Keeps a group on the bulk threads.
#[derive(Debug)]
pub struct BulkGuard(TaskGroup);

impl Default for TaskGroup {
    fn default() -> Self {
        let (bulk_guard_count, bulk_end_time_ns, billing, overload_sender) = Default::default();
        let creation_time = Instant::now();
        Self(Arc::new(State {
            creation_time,
            bulk_guard_count,
            bulk_end_time_ns,
            billing,
            overload_sender,
        }))
    }
}

impl TaskGroup {
    /// The group of the running task, if it has one.
    pub fn get_current() -> Option<Self> {
        CURRENT.try_with(|(group, _)| group.clone()).ok()
    }

    /// Whether the tasks belong on the bulk threads at `now`.
    pub fn is_bulk(&self, now: Instant) -> bool {
        self.0.bulk_guard_count.load(Relaxed) > 0
            || self.convert_time(now) < self.0.bulk_end_time_ns.load(Relaxed)
    }

    /// Moves each task to the bulk threads before its next poll.
    pub fn begin_bulk_work(&self) -> BulkGuard {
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

    /// Runs one `poll` of a task, which has begun at `start_time`. `can_move` is false on the bulk
    /// threads, and in a process that has none.
    pub fn run_poll<T>(&self, start_time: Instant, can_move: bool, poll: impl FnOnce() -> T) -> T {
        let output = CURRENT.sync_scope((self.clone(), can_move), poll);
        self.add_usage(UsageKind::CpuNanoseconds, start_time.elapsed().as_nanos() as u64);
        output
    }

    fn add_usage(&self, kind: UsageKind, amount: u64) {
        self.0.billing.lock().account.add_usage(kind, amount);
    }

    fn extend_bulk_period(&self) {
        let end_time_ns = self.convert_time(Instant::now() + BULK_LINGER_DURATION);
        self.0.bulk_end_time_ns.store(end_time_ns, Relaxed);
    }

    fn convert_time(&self, time: Instant) -> u64 {
        (time - self.0.creation_time).as_nanos() as u64
    }
}

impl Drop for BulkGuard {
    fn drop(&mut self) {
        self.0.extend_bulk_period();
        self.0.0.bulk_guard_count.fetch_sub(1, Relaxed);
    }
}

/// Sends the group of the running task to the bulk threads for a short time, from its next polls on.
/// Returns whether the running task has yet to move.
pub fn demote_task_group() -> bool {
    let demote = |(group, can_move): &(TaskGroup, bool)| {
        group.extend_bulk_period();
        *can_move
    };
    CURRENT.try_with(demote).unwrap_or(false)
}

/// As [`demote_task_group`], and is ready once the running task has moved.
pub fn poll_bulk_thread(context: &mut Context<'_>) -> Poll<()> {
    if !demote_task_group() {
        return Poll::Ready(());
    }
    context.waker().wake_by_ref();
    Poll::Pending
}

/// Charges the group of the running task to the `account` of `tenant` from now on.
pub fn select_usage_account(tenant: &str, account: UsageAccount) {
    let flow = FlowId::of_tenant(tenant);
    let _ = CURRENT.try_with(|(group, _)| {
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
    let _ = CURRENT.try_with(|(group, _)| group.add_usage(kind, amount));
}

/// Ends [`TaskGroup::wait_for_overload`] of the group of the running task.
pub(crate) fn report_overload(overload: Overload) {
    let _ = CURRENT.try_with(|(group, _)| {
        if !group.0.billing.lock().has_several_tenants
            && let Some(sender) = group.0.overload_sender.lock().take()
        {
            let _ = sender.send(overload);
        }
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overload_is_reported_only_to_a_group_of_one_tenant() {
        for (tenants, expected) in [(["a", "a", "a"], true), (["b", "a", "a"], false)] {
            let (group, mut context) =
                (TaskGroup::default(), Context::from_waker(std::task::Waker::noop()));
            let mut overload = std::pin::pin!(group.wait_for_overload());
            assert!(overload.as_mut().poll(&mut context).is_pending());
            group.run_poll(Instant::now(), false, || {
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
