//! The start of the TTL of a commit in a shard without TTL stamps, that is, below cluster version 6.
//!
//! There, the TTL counts from a time in the commit. A leader that has kept its term during a pause of its
//! machine has no local sign of that pause. The responses to a round of heartbeats carry the time of a
//! quorum, so one precedes each commit to a group with a TTL. An entry that is not applied yet may set a
//! TTL too, so each start is also checked afterwards. A crash of the leader can prevent that check.
//!
//! Once no supported cluster version lacks stamps, delete this module, its one use in `commit`, and
//! `ClusterClock::has_recent_forward_step`.

use std::sync::Arc;
use std::time::Duration;

use tiermem_proto::codec::version::{ClusterVersion, Feature};
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, TtlTime, api};
use tiermem_replica::Shard;
use tiermem_shard::{Command, Operation, Outcome, OverrideAddress, WriteOutcome, query};
use tokio::time::Instant;

use crate::node::Node;

/// A smaller error of a TTL start is within the precision of the cluster time.
const MAX_ERROR: Duration = Duration::from_secs(1);

/// Whether the applied state has a TTL for `group` or its namespace.
fn has_ttl(node: &Node, shard: &Shard, group: &GroupKey) -> Result<bool> {
    let rows = shard.take_snapshot().rows;
    for address in [OverrideAddress::of_namespace(group), OverrideAddress::Group(group.clone())] {
        let overrides = node.member.check_index(query::get_overrides(&rows, &address))?;
        if overrides.is_some_and(|overrides| overrides.ttl.is_some()) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// The TTL start in one proposal of a commit.
pub(super) struct TtlStart<'a> {
    node: &'a Arc<Node>,
    shard: &'a Shard,
    group: GroupKey,
    request: api::RequestId,
    time: TtlTime,
    /// The monotonic time at which `time` was read.
    read_time: Instant,
    /// The group had a TTL at `read_time`.
    has_ttl: bool,
    /// The commit may be applied, and its start is unchecked. A drop then leaves the check to a task.
    needs_check: bool,
}

impl Drop for TtlStart<'_> {
    fn drop(&mut self) {
        if !self.needs_check {
            return;
        }
        let (node, shard_id, group) = (self.node.clone(), self.shard.id, self.group.clone());
        let Self { request, time, read_time, has_ttl, .. } = *self;
        self.node.member.tasks.spawn(async move {
            let Some(shard) = node.replicas.get_shard(shard_id) else { return };
            let (node, shard, needs_check) = (&node, &*shard, false);
            let start =
                TtlStart { node, shard, group, request, time, read_time, has_ttl, needs_check };
            // The responses to this round of heartbeats carry the times of a quorum.
            if shard.take_linearizable_snapshot().await.is_ok()
                && let Err(error) = start.correct_pause().await
            {
                tracing::warn!(shard = %shard_id, %error, "the TTL of a commit may end early");
            }
        });
    }
}

impl<'a> TtlStart<'a> {
    /// Sets the TTL start in the commit `command`. Returns `None` if no TTL will count from it.
    /// `version` is the cluster version of `shard`.
    pub async fn prepare_commit(
        node: &'a Arc<Node>,
        shard: &'a Shard,
        version: ClusterVersion,
        request: api::RequestId,
        command: &mut Command,
    ) -> Result<Option<Self>> {
        let Command::Commit(commit) = command else { return Ok(None) };
        // After a split, the commit follows its group to a child, whose version may be lower.
        if version.supports(Feature::TTL_STAMPS) && shard.owns(commit.group.as_bytes()) {
            return Ok(None);
        }
        // A correction would write the name of a deleted group to a log from which it may be erased.
        if let [Operation::DeleteGroup, others @ ..] = &commit.operations[..]
            && !others.iter().any(|o| matches!(o, Operation::Put { .. } | Operation::Append { .. }))
        {
            return Ok(None);
        }
        let has_ttl = has_ttl(node, shard, &commit.group)?;
        let bounds = if has_ttl {
            Box::pin(shard.take_linearizable_snapshot()).await?;
            Box::pin(node.member.clock.fetch_recent_bounds()).await?
        } else {
            node.member.clock.estimate_bounds()?
        };
        let time = node.member.get_map().convert_to_ttl_time(bounds.latest_us);
        commit.ttl_start_time = time;
        let (group, read_time) = (commit.group.clone(), Instant::now());
        Ok(Some(Self { node, shard, group, request, time, read_time, has_ttl, needs_check: false }))
    }

    /// Runs the `proposal` of the commit, and raises its TTL start after a pause or a delay.
    pub async fn run_proposal(
        mut self,
        proposal: impl Future<Output = Result<WriteOutcome>>,
    ) -> Result<WriteOutcome> {
        self.needs_check = true;
        let outcome = proposal.await;
        self.needs_check = match &outcome {
            Ok(outcome) => matches!(outcome, WriteOutcome::Applied { .. }),
            Err(error) => error.kind() == ErrorKind::OutcomeUnknown,
        };
        match outcome {
            Ok(WriteOutcome::Applied { .. }) => {
                self.correct_start(self.has_ttl && self.read_time.elapsed() > MAX_ERROR).await?;
                self.needs_check = false;
            }
            Ok(WriteOutcome::Duplicate(_)) => self.correct_duplicate().await?,
            _ => {}
        }
        outcome
    }

    /// Raises the TTL start of the group only if `self.time` was in the past when it was read.
    async fn correct_pause(&self) -> Result<()> {
        self.correct_start(false).await
    }

    async fn correct_start(&self, is_delayed: bool) -> Result<()> {
        let (clock, map) = (&self.node.member.clock, self.node.member.get_map());
        let now = map.convert_to_ttl_time(clock.estimate_bounds()?.latest_us);
        if is_delayed || now > self.time + self.read_time.elapsed() + MAX_ERROR {
            // The estimate may stem from the message of one wrong peer, which new samples refute.
            let bounds = clock.sample_bounds().await;
            let time = bounds.map_or(now, |bounds| map.convert_to_ttl_time(bounds.latest_us));
            self.raise_start(time).await?;
        }
        Ok(())
    }

    /// As [`Self::correct_pause`], for a retry. The attempt that applied the commit may have ended before
    /// its correction, in which case the stored start precedes the issue time of the request ID.
    async fn correct_duplicate(&self) -> Result<()> {
        self.correct_pause().await?;
        let now_us = self.node.member.clock.estimate_bounds()?.latest_us;
        let (member, map) = (&self.node.member, self.node.member.get_map());
        let age_us = map.convert_to_request_time(now_us).checked_sub(self.request.issue_time_us);
        let record = query::get_group(&self.shard.take_snapshot().rows, &self.group);
        if let Some((record, age_us)) = member.check_index(record)?.zip(age_us) {
            let issue_time = map.convert_to_ttl_time(now_us.saturating_sub(age_us));
            if issue_time > record.ttl_start_time + MAX_ERROR {
                self.raise_start(issue_time).await?;
            }
        }
        Ok(())
    }

    /// The commit has had its effect, so each error is `OutcomeUnknown`.
    async fn raise_start(&self, time: TtlTime) -> Result<()> {
        self.propose_start(time).await.map_err(|error| {
            let message = format!("cannot raise the TTL start of the commit: {error}");
            Error::new(ErrorKind::OutcomeUnknown, message).with_request_id(self.request)
        })
    }

    async fn propose_start(&self, time: TtlTime) -> Result<()> {
        let version = self.node.member.check_index(self.shard.get_cluster_version())?;
        if !version.supports(Feature::TTL_START_CORRECTIONS) {
            return Ok(());
        }
        let command = Command::RaiseTtlStart { group: self.group.clone(), time };
        match self
            .node
            .propose_following_split(self.shard, version, &command, Default::default(), None)
            .await?
        {
            Outcome::Write(WriteOutcome::Refused(error)) => Err(error),
            _ => Ok(()),
        }
    }
}
