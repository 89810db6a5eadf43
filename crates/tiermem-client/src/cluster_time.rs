//! The time of the cluster, for decisions that must not depend on the clock of one client.

use std::time::{Duration, SystemTime};

use tiermem_proto::TimeBounds;
use tokio::time::{Instant, timeout};

use crate::api::{GetRoutingRequest, Routing};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, Result};

/// Two clocks that differ by less than this agree, as do those of the nodes.
const TOLERANCE: Duration = Duration::from_secs(1);
/// Bounds the effect of a jump of the local monotonic clock on the cached bounds.
const MAX_BOUNDS_AGE: Duration = TOLERANCE;
/// Bounds the drift of the monotonic clock.
const MAX_ESTIMATE_AGE: Duration = Duration::from_secs(60);
/// How long a client looks for a node with a current time, after one without it has answered.
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(2);

/// An interval that contains the correct time while at most two nodes have wrong clocks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterTime {
    /// The start of the interval. Data may be hidden or deleted if its TTL has ended by this time.
    pub min_time: SystemTime,
    /// The end of the interval. A TTL starts at this time.
    pub max_time: SystemTime,
    /// The most likely time, for timestamps on which no TTL depends.
    pub time: SystemTime,
    /// Whether the interval is at most 2 s wide. Otherwise `time` may be that of a wrong clock.
    pub is_confirmed: bool,
    /// Whether a stored time may be lowered to `max_time`. It is false if a build of cluster version 5 has
    /// answered, whose `max_time` can be in the past after a pause of two machines.
    pub can_lower_times: bool,
}

/// The times that the nodes have reported most recently.
#[derive(Default)]
pub(crate) struct TimeCache {
    bounds: Option<TimeSample>,
    /// The sample of [`Client::estimate_cluster_time`], and the age at which it expires.
    estimate: Option<(TimeSample, Duration)>,
}

/// The times in the response of a node, with both local clocks at its receipt.
#[derive(Clone, Copy)]
struct TimeSample {
    min_time: SystemTime,
    max_time: SystemTime,
    likely_time: SystemTime,
    can_lower_times: bool,
    local_time: SystemTime,
    receipt_time: Instant,
}

fn is_within_tolerance(left: SystemTime, right: SystemTime) -> bool {
    left.duration_since(right).unwrap_or_else(|error| error.duration()) < TOLERANCE
}

/// Whether the node has lately compared its clocks with those of a quorum.
pub(crate) fn has_current_time(routing: &Routing) -> bool {
    !routing.is_time_unconfirmed || routing.time_bounds.is_some()
}

/// The issue time for a request ID at the receipt of `routing`. During a dispute, the answering node may
/// be a wrong one, and an ID with its time would be refused afterwards. A plausible local clock then decides.
pub(crate) fn estimate_request_time_us(routing: &Routing) -> u64 {
    if !routing.is_time_unconfirmed {
        return routing.cluster_time_us;
    }
    let time = TimeSample::new(routing, Duration::ZERO, SystemTime::now()).likely_time;
    let time_us = time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros();
    routing.cluster_time_us.saturating_add(time_us as u64).saturating_sub(routing.unix_time_us)
}

impl TimeSample {
    /// The node has read its clocks at most `round_trip_time` before `local_time`.
    fn new(routing: &Routing, round_trip_time: Duration, local_time: SystemTime) -> Self {
        let (min_time_us, max_time_us) = match routing.time_bounds {
            Some(bounds) => (bounds.earliest_us, bounds.latest_us),
            None => (
                routing.unix_time_us.saturating_sub(routing.max_time_lead_us),
                routing.unix_time_us.saturating_add(routing.max_time_lag_us),
            ),
        };
        let [min_time, max_time, node_time] = [min_time_us, max_time_us, routing.unix_time_us]
            .map(|time_us| SystemTime::UNIX_EPOCH + Duration::from_micros(time_us));
        // A plausible local clock is preferred, because the times of different nodes are not ordered.
        let is_disputed = routing.is_time_unconfirmed && routing.time_bounds.is_some();
        let is_local_time_plausible = is_within_tolerance(node_time, local_time)
            || is_disputed
                && is_within_tolerance(local_time.max(min_time).min(max_time), local_time);
        Self {
            min_time,
            max_time: max_time + round_trip_time,
            likely_time: if is_local_time_plausible { local_time } else { node_time },
            can_lower_times: routing.time_bounds.is_some(),
            local_time,
            receipt_time: Instant::now(),
        }
    }

    /// Returns the times `age` after the receipt.
    fn extrapolate_time(&self, age: Duration) -> ClusterTime {
        ClusterTime {
            min_time: self.min_time + age,
            max_time: self.max_time + age,
            time: self.likely_time + age,
            is_confirmed: self.max_time <= self.min_time + TimeBounds::MAX_PRECISE_WIDTH,
            can_lower_times: self.can_lower_times,
        }
    }

    /// Returns `None` from `max_age` on, or if the wall clock has not advanced with the monotonic clock.
    /// Either it has been set, or the monotonic clock has stopped while the machine was suspended.
    fn get_current_time(&self, max_age: Duration) -> Option<ClusterTime> {
        let (age, local_time) = (self.receipt_time.elapsed(), SystemTime::now());
        let mut now = self.extrapolate_time(age);
        if self.likely_time == self.local_time {
            now.time = local_time;
        }
        (age < max_age && is_within_tolerance(self.local_time + age, local_time)).then_some(now)
    }
}

impl Client {
    /// Returns the time of the cluster, even if the local clock is wrong. It reuses a result for 1 s, and
    /// fails with `Unavailable` if no node reaches two others.
    pub async fn get_cluster_time(&self) -> Result<ClusterTime> {
        match self.get_cached_time_bounds() {
            Some(time) => Ok(time),
            None => self.refresh_cluster_time(None).await,
        }
    }

    /// As [`Self::get_cluster_time`], but a node always compares the clocks again. The start of a TTL needs
    /// that, because a pause of a machine can stop both its clocks.
    ///
    /// With the namespace and name of a `group`, the request goes to its leader, and so avoids slow nodes.
    pub async fn refresh_cluster_time(&self, group: Option<(&str, &str)>) -> Result<ClusterTime> {
        let key =
            group.map(|(namespace, name)| self.encode_group_key(namespace, name)).transpose()?;
        let target = key.as_ref().map_or(Target::AnyNode, |key| Target::Key(key.as_bytes()));
        let (_, sample) = self.fetch_time(target, true, |_| true).await?;
        self.time_cache.lock().bounds = Some(sample);
        Ok(sample.extrapolate_time(Duration::ZERO))
    }

    /// Returns the result of [`Self::get_cluster_time`], if that needs no request.
    pub fn get_cached_time_bounds(&self) -> Option<ClusterTime> {
        self.time_cache.lock().bounds?.get_current_time(MAX_BOUNDS_AGE)
    }

    /// Returns the most likely time of the cluster, for timestamps on which no TTL depends. It sends about
    /// one request a minute, for which no node compares clocks.
    pub async fn estimate_cluster_time(&self) -> Result<SystemTime> {
        if let Some(time) = self.get_cached_cluster_time() {
            return Ok(time);
        }
        let routing = self.fetch_best_time().await?;
        let sample = TimeSample::new(&routing, Duration::ZERO, SystemTime::now());
        // Either the local clock is wrong, or the node has not noticed a pause of its machine yet.
        let is_doubtful = routing.is_time_unconfirmed || sample.likely_time != sample.local_time;
        let max_age = if is_doubtful { MAX_BOUNDS_AGE } else { MAX_ESTIMATE_AGE };
        self.time_cache.lock().estimate = Some((sample, max_age));
        Ok(sample.likely_time)
    }

    /// Returns the result of [`Self::estimate_cluster_time`], if that needs no request.
    pub fn get_cached_cluster_time(&self) -> Option<SystemTime> {
        let (sample, max_age) = self.time_cache.lock().estimate?;
        Some(sample.get_current_time(max_age)?.time)
    }

    /// Fetches the routing of a node with a current time, or of another node if there is none.
    pub(crate) async fn fetch_best_time(&self) -> Result<Routing> {
        let (first, _) = self.fetch_time(Target::AnyNode, false, |_| true).await?;
        if has_current_time(&first) {
            return Ok(first);
        }
        let current = self.fetch_time(Target::AnyNode, false, has_current_time);
        let result = timeout(CONFIRMATION_TIMEOUT, current).await;
        Ok(result.ok().and_then(Result::ok).map_or(first, |(routing, _)| routing))
    }

    /// Asks one node after another, until the routing of one satisfies `is_acceptable`.
    async fn fetch_time(
        &self,
        target: Target<'_>,
        verify_time: bool,
        is_acceptable: fn(&Routing) -> bool,
    ) -> Result<(Routing, TimeSample)> {
        // A sample implies an earlier complete routing, which the selection of an identity needs.
        let bounds = self.time_cache.lock().bounds;
        let has_sample = bounds.is_some_and(|b| b.get_current_time(MAX_ESTIMATE_AGE).is_some());
        let request = has_sample.then(|| self.router.create_routing_request(true));
        let request = GetRoutingRequest { verify_time, ..request.unwrap_or_default() };
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(target, state, |attempt| async move {
            let start_time = Instant::now();
            let response = attempt.create_memory_stub().get_routing(request).await?;
            let sample =
                TimeSample::new(response.get_ref(), start_time.elapsed(), SystemTime::now());
            self.router.merge_routing(&attempt.route.connection.peer, response.get_ref());
            match is_acceptable(response.get_ref()) {
                true => Ok(response.map(|routing| (routing, sample))),
                false => Err(Error::unavailable("the cluster time is unconfirmed").into()),
            }
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(seconds: u64) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(seconds)
    }

    #[test]
    fn local_clock_is_used_only_if_it_is_plausible() {
        let cases = [
            ("ahead", false, 900, 50),
            ("undisputed", false, 45, 50),
            ("within disputed bounds", true, 45, 45),
            ("behind disputed bounds", true, 30, 50),
        ];
        for (case_name, is_time_unconfirmed, local_seconds, expected_seconds) in cases {
            let bounds = TimeBounds { earliest_us: 40_000_000, latest_us: 50_000_000 };
            let (time_bounds, unix_time_us) = (Some(bounds.into()), bounds.latest_us);
            let routing =
                Routing { time_bounds, unix_time_us, is_time_unconfirmed, ..Default::default() };
            let sample = TimeSample::new(&routing, Duration::ZERO, create_time(local_seconds));
            let actual = [sample.min_time, sample.likely_time, sample.max_time];
            assert_eq!(actual, [40, expected_seconds, 50].map(create_time), "case: {case_name}");
        }
    }

    #[test]
    fn step_of_the_local_clock_invalidates_a_sample() {
        for (step_seconds, expected) in [(0, true), (900, false)] {
            let local_time = SystemTime::now() - Duration::from_secs(step_seconds);
            let sample = TimeSample::new(&Routing::default(), Duration::ZERO, local_time);
            assert_eq!(sample.get_current_time(MAX_ESTIMATE_AGE).is_some(), expected);
        }
    }
}
