//! Tells light tenants from busy ones by the rate at which their calls arrive.
//!
//! The calls in flight would not do: a light tenant that is being delayed has many of them too.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::FlowId;

const HALF_LIFE: Duration = Duration::from_millis(250);

/// The decaying sum of the cost that each flow has requested.
#[derive(Default)]
pub(crate) struct ArrivalRates {
    costs: BTreeMap<FlowId, u64>,
    total_cost: u64,
    decay_time: Option<Instant>,
}

impl ArrivalRates {
    /// Records a call, and returns whether `flow` is light: below 80% of the mean rate of all flows.
    /// The margin is small, because a throttled client sends its calls only as fast as they are served.
    pub fn record_arrival(&mut self, flow: FlowId, cost: u64, now: Instant) -> bool {
        let age = now - *self.decay_time.get_or_insert(now);
        if age >= HALF_LIFE {
            let shift = (age.as_millis() / HALF_LIFE.as_millis()).min(63);
            self.costs.values_mut().for_each(|cost| *cost >>= shift);
            self.costs.retain(|_, cost| *cost > 0);
            (self.total_cost, self.decay_time) = (self.costs.values().sum(), Some(now));
        }
        self.total_cost += cost;
        let flow_cost = *self.costs.entry(flow).and_modify(|sum| *sum += cost).or_insert(cost);
        5 * flow_cost * (self.costs.len() as u64) < 4 * self.total_cost
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tenant_is_light_only_beside_a_busier_one() {
        let (mut rates, mut now) = (ArrivalRates::default(), Instant::now());
        let [first, second] = ["first", "second"].map(FlowId::of_tenant);
        for (costs, expected) in
            [([1, 2], [true, false]), ([5, 6], [false; 2]), ([8, 1], [false, true])]
        {
            let mut are_light = [false; 2];
            for _ in 0..200 {
                now += Duration::from_millis(10);
                are_light = [(first, costs[0]), (second, costs[1])]
                    .map(|(flow, cost)| rates.record_arrival(flow, cost, now));
            }
            assert_eq!(are_light, expected, "costs: {costs:?}");
        }
        assert!(!rates.record_arrival(second, 1, now + 100 * HALF_LIFE));
        assert_eq!(rates.costs.len(), 1);
    }
}
