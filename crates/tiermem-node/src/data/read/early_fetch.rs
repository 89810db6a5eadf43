//! Fetches the payloads of a small read while the leadership is being confirmed.
//!
//! Invariant: the result is used only if the confirmed snapshot has the same state of the group, or if
//! it is from a later state that still owns the group.

use std::task::Poll;

use bytes::Bytes;
use tiermem_proto::fault::{Bug, is_planted, reach_failpoint};
use tiermem_proto::{Result, api};
use tiermem_replica::ShardSnapshot;
use tiermem_shard::query::{self, ReadPlan, ReadPlanner};
use tiermem_storage::catch_violation;

use super::inline_source::InlineSource;
use super::permits::ReadPermits;
use super::{Reader, SMALL_READ_BYTES, is_only_in_archive, measure_payloads};

/// A read of a snapshot that was not confirmed when it was taken.
pub(super) struct EarlyFetch {
    pub plan: ReadPlan,
    /// The result of [`Reader::fetch`].
    pub parts: Result<Option<Vec<Bytes>>>,
    applied_index: u64,
}

/// Lets the event loop send the heartbeats of a read before its planning. Unlike `yield_now`, it does not
/// poll the sockets, which would cost a system call.
async fn yield_to_woken_tasks() {
    let mut has_yielded = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

impl Reader {
    /// Returns a confirmed snapshot that owns the group, and the read of it if that has been done.
    pub(super) async fn confirm_while_fetching(
        &self,
        request: &api::ReadRequest,
        permits: &mut ReadPermits<'_>,
    ) -> Result<(ShardSnapshot, Option<EarlyFetch>)> {
        let confirmation = async {
            let snapshot = self.shard.take_linearizable_snapshot().await?;
            self.shard.check_ownership(self.group.as_bytes()).map(|()| snapshot)
        };
        let (snapshot, mut fetch) =
            futures::try_join!(confirmation, self.fetch_early(request, permits))?;
        if fetch.as_ref().is_some_and(|fetch| fetch.applied_index < snapshot.applied.index)
            && !is_planted(Bug::UncheckedEarlyFetch)
        {
            let record =
                self.node.member.check_index(query::get_group(&snapshot.rows, &self.group))?;
            fetch.take_if(|fetch| fetch.plan.group != record);
        }
        Ok((snapshot, fetch))
    }

    /// Returns `None` if the read is large, needs the archive, or is invalid in the applied state.
    async fn fetch_early(
        &self,
        request: &api::ReadRequest,
        permits: &mut ReadPermits<'_>,
    ) -> Result<Option<EarlyFetch>> {
        let Self { node, group, .. } = self;
        yield_to_woken_tasks().await;
        reach_failpoint(node.member.id, "Read.before_early_snapshot").await;
        let (inline_source, plan, applied_index) = {
            let snapshot = self.shard.take_snapshot();
            // The confirmation may be complete already, and a split may have followed it.
            if !self.shard.owns(group.as_bytes()) {
                return Ok(None);
            }
            let first_step =
                catch_violation(|| ReadPlanner::new(&snapshot.rows, group, request)?.advance());
            let Some(Ok(plan)) = node.member.check_index(first_step)? else { return Ok(None) };
            (InlineSource::new(&snapshot.rows, &plan.slices), plan, snapshot.applied.index)
        };
        let payload_bytes = measure_payloads(&plan.slices);
        let needs_archive = plan.slices.iter().any(|slice| is_only_in_archive(&slice.payload));
        if payload_bytes > SMALL_READ_BYTES || needs_archive {
            return Ok(None);
        }
        permits.charge_call(payload_bytes);
        let plan = self.finish_plan(plan).await;
        let parts = {
            let fetch = std::pin::pin!(self.fetch(plan.slices.clone(), &inline_source));
            permits.run_local_fetch(payload_bytes, fetch).await
        };
        Ok(Some(EarlyFetch { plan, parts, applied_index }))
    }
}
