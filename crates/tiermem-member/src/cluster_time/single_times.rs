//! Single times for the callers that do not take [`tiermem_proto::TimeBounds`] yet.

use tiermem_proto::Result;

use super::ClusterClock;

impl ClusterClock {
    /// The estimate, if [`Self::is_confirmed`].
    pub fn get_confirmed_time_us(&self) -> Option<u64> {
        self.is_confirmed().then(|| self.estimate_time_us())
    }

    /// The estimate, if [`Self::is_undisputed`].
    pub fn get_verified_time_us(&self) -> Option<u64> {
        self.is_undisputed().then(|| self.estimate_time_us())
    }

    /// The estimate, if [`Self::is_stable`].
    pub fn get_stable_time_us(&self) -> Option<u64> {
        self.is_stable().then(|| self.estimate_time_us())
    }

    /// The estimate, or the time of a message that is ahead of it.
    pub fn get_event_time_us(&self) -> u64 {
        let offset_us = self.state.read().message_offset_us;
        offset_us.map_or_else(|| self.estimate_time_us(), |us| self.convert_to_time(us))
    }

    /// The start of [`Self::estimate_bounds`], if the time is confirmed and its round is not overdue.
    pub fn get_deletion_time_us(&self) -> Option<u64> {
        let time_us = self.get_lower_bound_us().ok().filter(|_| self.is_confirmed())?;
        let age = self.measure_age(self.state.read().round.start_time);
        (age <= super::MAX_ROUND_AGE).then_some(time_us)
    }

    /// The start of [`Self::fetch_recent_bounds`].
    pub async fn wait_for_expiry_time_us(&self) -> Result<u64> {
        Ok(self.fetch_recent_bounds().await?.earliest_us)
    }

    /// The end of [`Self::estimate_bounds`].
    pub fn get_upper_bound_us(&self) -> Result<u64> {
        Ok(self.estimate_bounds()?.latest_us)
    }

    /// The start of [`Self::estimate_bounds`].
    pub fn get_lower_bound_us(&self) -> Result<u64> {
        Ok(self.estimate_bounds()?.earliest_us)
    }

    /// As [`Self::resolve_upper_bound_us`], after a check for a step of the wall clock.
    pub async fn wait_for_upper_bound_us(&self) -> Result<u64> {
        self.detect_wall_clock_step();
        self.resolve_upper_bound_us().await
    }

    /// The end of [`Self::estimate_bounds`], or that of a new round after a sign of a pause or jump.
    pub async fn resolve_upper_bound_us(&self) -> Result<u64> {
        let (time_us, state) = (self.get_upper_bound_us()?, *self.state.read());
        let age = self.measure_age(state.round.start_time);
        if state.has_valid_round() && age <= super::MAX_ROUND_AGE {
            return Ok(time_us);
        }
        Ok(Box::pin(self.sample_bounds()).await?.latest_us)
    }
}

impl crate::Member {
    /// The time to store for an event, such as a backup, for which neither bound is safe. It is the median
    /// of a recent round. Without one it is the latest time, so that no retention ends early.
    pub async fn fetch_event_time_us(&self) -> u64 {
        match (self.clock.fetch_recent_bounds().await, self.clock.estimate_bounds()) {
            (Err(_), Ok(bounds)) => bounds.latest_us,
            _ => self.clock.get_median_time_us(),
        }
    }
}
