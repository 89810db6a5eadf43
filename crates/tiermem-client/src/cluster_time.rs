//! The time of the cluster, for decisions that must not depend on the clock of one client.

use std::time::{Duration, SystemTime};

use tokio::time::{Instant, timeout};

use crate::api::{GetRoutingRequest, Routing};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, Result};

/// Two clocks that differ by less than this agree, as do those of the nodes.
const TOLERANCE: Duration = Duration::from_secs(1);
/// Bounds the drift of the monotonic clock.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);
/// How long a client looks for a node with a confirmed time, after one without it has answered.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// The result of [`Client::get_cluster_time`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterTime {
    /// The time of the cluster, within a second.
    pub time: SystemTime,
    /// Whether a quorum of clocks has confirmed `time`. If not, no reachable node has a confirmed time,
    /// and `time` may be that of a wrong clock.
    pub is_confirmed: bool,
    /// Whether the nodes alone form that quorum. Otherwise it includes the local clock, which counts
    /// twice if this machine also runs a node, so nothing may be deleted by `time`.
    pub is_confirmed_by_nodes: bool,
    /// With `is_confirmed`, the earliest time that may be correct. A TTL ends by this time.
    pub min_time: SystemTime,
    /// With `is_confirmed`, the latest time that may be correct. A TTL starts at this time.
    pub max_time: SystemTime,
    /// The time by which expired data may be deleted: the earliest one in the clock samples of the answering
    /// node. It is `None` for a cached time, and without `is_confirmed_by_nodes`.
    pub deletion_time: Option<SystemTime>,
}

/// A time that a node has reported, with both local clocks at its receipt.
#[derive(Clone, Copy)]
pub(crate) struct TimeSample {
    cluster_time: SystemTime,
    local_time: SystemTime,
    receipt_time: Instant,
}

fn is_within_tolerance(left: SystemTime, right: SystemTime) -> bool {
    left.duration_since(right).unwrap_or_else(|error| error.duration()) < TOLERANCE
}

/// Whether the nodes have confirmed the time of `routing`, alone or together with the local clock.
pub(crate) fn has_confirmed_time(routing: &Routing) -> bool {
    let TimeSample { cluster_time, local_time, .. } = TimeSample::new(routing);
    !routing.is_time_unconfirmed
        || routing.is_time_verifiable && is_within_tolerance(cluster_time, local_time)
}

/// The latest time that may be correct according to `routing`.
fn compute_max_time(routing: &Routing) -> SystemTime {
    TimeSample::new(routing).cluster_time + Duration::from_micros(routing.max_time_lag_us)
}

impl TimeSample {
    fn new(routing: &Routing) -> Self {
        let cluster_time = SystemTime::UNIX_EPOCH + Duration::from_micros(routing.unix_time_us);
        Self { cluster_time, local_time: SystemTime::now(), receipt_time: Instant::now() }
    }

    fn get_current_time(&self) -> Option<SystemTime> {
        let age = self.receipt_time.elapsed();
        self.extrapolate_time(age, SystemTime::now()).filter(|_| age < MAX_SAMPLE_AGE)
    }

    /// Returns `None` if the wall clock has not advanced by the monotonic time `elapsed`. Either it
    /// has been set, or the monotonic clock has stopped while the machine was suspended.
    fn extrapolate_time(&self, elapsed: Duration, local_time: SystemTime) -> Option<SystemTime> {
        let estimate = self.cluster_time + elapsed;
        // A correct local clock is preferred, because samples of different nodes are not ordered.
        let time = if is_within_tolerance(estimate, local_time) { local_time } else { estimate };
        is_within_tolerance(self.local_time + elapsed, local_time).then_some(time)
    }
}

impl Client {
    /// Returns the time of the cluster, even if the local clock is wrong. It sends about one request
    /// a minute.
    pub async fn get_cluster_time(&self) -> Result<ClusterTime> {
        match self.get_cached_cluster_time() {
            Some(time) => Ok(ClusterTime {
                time,
                is_confirmed: true,
                is_confirmed_by_nodes: true,
                min_time: time,
                max_time: time,
                deletion_time: None,
            }),
            None => self.refresh_cluster_time(None).await,
        }
    }

    /// As [`Self::get_cluster_time`], but it always sends a request. The start of a TTL needs that, because
    /// a pause of this machine can stop both its clocks.
    ///
    /// A node on this machine may not have noticed that pause either. The leader of `read_group`, the namespace
    /// and name of a group that the caller has just read, has: that read has brought it the times of a quorum.
    pub async fn refresh_cluster_time(
        &self,
        read_group: Option<(&str, &str)>,
    ) -> Result<ClusterTime> {
        let key = read_group
            .map(|(namespace, name)| self.encode_group_key(namespace, name))
            .transpose()?;
        let target = key.as_ref().map_or(Target::AnyNode, |key| Target::Key(key.as_bytes()));
        let first = self.fetch_time(target).await?;
        let leader_time = key.is_some().then(|| compute_max_time(&first));
        let mut routing = self.replace_unconfirmed_time(first).await;
        let (mut sample, mut is_confirmed) =
            (TimeSample::new(&routing), has_confirmed_time(&routing));
        let expected_time = self.get_cached_cluster_time().unwrap_or(sample.local_time);
        let is_contradicted = !is_within_tolerance(sample.cluster_time, expected_time)
            || leader_time > Some(compute_max_time(&routing) + TOLERANCE);
        // Either the other clock is wrong, or the node has not noticed a pause of its machine yet.
        if is_confirmed && is_contradicted {
            let request = GetRoutingRequest { verify_time: true, ..Default::default() };
            match self.fetch_confirmed_time(request).await {
                Ok(verified) => (sample, routing) = (TimeSample::new(&verified), verified),
                Err(_) => is_confirmed = false,
            }
        }
        let is_confirmed_by_nodes = is_confirmed && !routing.is_time_unconfirmed;
        *self.time_sample.lock() = is_confirmed_by_nodes.then_some(sample);
        let time =
            sample.get_current_time().filter(|_| is_confirmed).unwrap_or(sample.cluster_time);
        let min_peer_time =
            (time - Duration::from_micros(routing.max_time_lead_us)).max(SystemTime::UNIX_EPOCH);
        let min_time = if is_confirmed_by_nodes { time } else { min_peer_time };
        // Two wrong clocks confirm their time if they reach only one other node.
        let deletion_time = is_confirmed_by_nodes.then_some(min_peer_time);
        let max_time = time + Duration::from_micros(routing.max_time_lag_us);
        Ok(ClusterTime {
            time,
            is_confirmed,
            is_confirmed_by_nodes,
            min_time,
            max_time,
            deletion_time,
        })
    }

    /// Fetches the routing of a node with a confirmed time, or of another node if there is none.
    pub(crate) async fn fetch_best_time(&self) -> Result<Routing> {
        let first = self.fetch_time(Target::AnyNode).await?;
        Ok(self.replace_unconfirmed_time(first).await)
    }

    async fn fetch_time(&self, target: Target<'_>) -> Result<Routing> {
        // A sample implies an earlier complete routing, which the selection of an identity needs.
        let has_sample = self.get_cached_cluster_time().is_some();
        let known_map_version = if has_sample { self.router.get_known_map_version() } else { 0 };
        self.fetch_routing(target, known_map_version).await
    }

    /// Returns `first`, unless its time is unconfirmed and that of another node is confirmed.
    async fn replace_unconfirmed_time(&self, first: Routing) -> Routing {
        if has_confirmed_time(&first) {
            return first;
        }
        let confirmed = self.fetch_confirmed_time(GetRoutingRequest::default());
        let result = timeout(CONFIRMATION_TIMEOUT, confirmed).await;
        result.ok().and_then(Result::ok).unwrap_or(first)
    }

    /// Sends `request` to one node after another, until one has a confirmed time.
    async fn fetch_confirmed_time(&self, request: GetRoutingRequest) -> Result<Routing> {
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(Target::AnyNode, state, |attempt| async move {
            let response = attempt.create_memory_stub().get_routing(request).await?;
            self.router.merge_routing(&attempt.route.connection.peer, response.get_ref());
            match has_confirmed_time(response.get_ref()) {
                true => Ok(response),
                false => Err(Error::unavailable("the cluster time is unconfirmed").into()),
            }
        })
        .await
    }

    /// Returns the confirmed time of the cluster, if that needs no request.
    pub fn get_cached_cluster_time(&self) -> Option<SystemTime> {
        (*self.time_sample.lock())?.get_current_time()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn local_clock_is_used_only_if_it_agrees() {
        let create_time = |ms| SystemTime::UNIX_EPOCH + Duration::from_millis(ms);
        let cases = [
            ("correct", 50_300, 60_300, Some(60_300)),
            ("ahead", 900_000, 910_000, Some(60_000)),
            ("behind", 0, 10_000, Some(60_000)),
            ("set or suspended", 50_000, 900_000, None),
        ];
        for (case_name, receipt_ms, now_ms, expected_ms) in cases {
            let (cluster_time, local_time) = (create_time(50_000), create_time(receipt_ms));
            let sample = TimeSample { cluster_time, local_time, receipt_time: Instant::now() };
            let time = sample.extrapolate_time(Duration::from_secs(10), create_time(now_ms));
            assert_eq!(time, expected_ms.map(create_time), "case: {case_name}");
        }
    }
}
