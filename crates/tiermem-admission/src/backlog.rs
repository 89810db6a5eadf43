//! Finds the tenants whose small calls exceed what the node serves without queueing.
//!
//! The criterion is the demand of a tenant, not its rate: a throttled client sends only as fast as it is
//! served, but its demand stays high. A stall raises the demand of every tenant. One whose mean demand
//! is low and far below that of a backlogged tenant is therefore exempt, and each backlogged tenant keeps
//! the rate that it had before its backlog.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

use crate::FlowId;

/// A tenant is backlogged from this cost of running and waiting calls on.
const BACKLOG_COST: u64 = 64;
/// It stays backlogged until its demand has been below that cost, without waiters, for this long.
const BACKLOG_TIMEOUT: Duration = Duration::from_millis(250);
/// A tenant without a call for this long is forgotten.
const ACTIVITY_TIMEOUT: Duration = Duration::from_secs(1);
const UPDATE_INTERVAL: Duration = Duration::from_millis(50);
/// The time constant of the mean rate of a tenant.
const RATE_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// The time constant with which that rate is forgotten during a backlog, because it may be the cause.
const RATE_DECAY_TIME_CONSTANT: Duration = Duration::from_secs(10);
/// The time constant of the current rate of a tenant.
const CURRENT_RATE_TIME_CONSTANT: Duration = Duration::from_millis(250);
/// The time constant of the mean demand of a tenant.
const DEMAND_TIME_CONSTANT: Duration = Duration::from_secs(2);
/// The guaranteed rate over the earlier rate. The surplus drains the backlog of a stall.
const GUARANTEE_FACTOR: f64 = 1.5;
/// The cost each second that the backlogged tenants of a node always get together.
const MIN_GUARANTEED_RATE: f64 = 500.0;

struct Tenant {
    call_time: Instant,
    backlog_time: Option<Instant>,
    /// The cost of the arrivals since the last update.
    recent_cost: u64,
    /// The mean cost each second outside of backlogs.
    rate: f64,
    current_rate: f64,
    /// The cost of its running and waiting calls at its latest arrival.
    demand: u64,
    mean_demand: f64,
}

/// The tenants that have recently sent small calls.
#[derive(Default)]
pub(crate) struct Backlogs {
    tenants: BTreeMap<FlowId, Tenant>,
    update_time: Option<Instant>,
    /// A tenant with a lower mean demand is not backlogged.
    min_mean_demand: f64,
}

impl Backlogs {
    /// Records the arrival of a call with `cost`, beside the `used_cost` and `queued_cost` of its flow.
    /// Returns whether the result of [`Self::list_guaranteed_rates`] may have changed.
    pub fn record_arrival(
        &mut self,
        flow: FlowId,
        cost: u64,
        (used_cost, queued_cost): (u64, u64),
        now: Instant,
    ) -> bool {
        let new_tenant = Tenant {
            call_time: now,
            backlog_time: None,
            recent_cost: 0,
            rate: 0.0,
            current_rate: 0.0,
            demand: 0,
            mean_demand: 0.0,
        };
        let tenant = self.tenants.entry(flow).or_insert(new_tenant);
        let was_backlogged = tenant.backlog_time.is_some();
        (tenant.call_time, tenant.recent_cost) = (now, tenant.recent_cost + cost);
        tenant.demand = used_cost + queued_cost;
        if tenant.mean_demand >= self.min_mean_demand
            && (tenant.demand >= BACKLOG_COST || was_backlogged && queued_cost > 0)
        {
            tenant.backlog_time = Some(now);
        }
        let elapsed = now - *self.update_time.get_or_insert(now);
        let is_due = elapsed >= UPDATE_INTERVAL || was_backlogged != tenant.backlog_time.is_some();
        if is_due {
            self.update_tenants(elapsed, now);
        }
        is_due
    }

    /// Whether `flow` has caused its own backlog, by sending faster than before.
    pub fn is_overloading(&self, flow: FlowId) -> bool {
        self.tenants.get(&flow).is_some_and(|tenant| {
            tenant.backlog_time.is_some() && tenant.current_rate > tenant.rate * GUARANTEE_FACTOR
        })
    }

    pub fn count_tenants(&self) -> usize {
        self.tenants.len()
    }

    /// The backlogged tenants, with the cost each second that no throttle may take from them.
    pub fn list_guaranteed_rates(&self) -> Vec<(FlowId, f64)> {
        let tenants = self.tenants.iter().filter(|(_, tenant)| tenant.backlog_time.is_some());
        let min_rate = MIN_GUARANTEED_RATE / tenants.clone().count() as f64;
        tenants
            .map(|(flow, tenant)| (*flow, min_rate.max(tenant.rate * GUARANTEE_FACTOR)))
            .collect()
    }

    fn update_tenants(&mut self, elapsed: Duration, now: Instant) {
        self.update_time = Some(now);
        let update_mean = |rate: f64, cost: u64, time_constant: Duration| {
            (rate * time_constant.as_secs_f64() + cost as f64)
                / (time_constant + elapsed).as_secs_f64()
        };
        self.tenants.retain(|_, tenant| {
            let recent_cost = std::mem::take(&mut tenant.recent_cost);
            tenant.current_rate =
                update_mean(tenant.current_rate, recent_cost, CURRENT_RATE_TIME_CONSTANT);
            tenant.rate = match tenant.backlog_time {
                Some(_) => update_mean(tenant.rate, 0, RATE_DECAY_TIME_CONSTANT),
                None => update_mean(tenant.rate, recent_cost, RATE_TIME_CONSTANT),
            };
            let weight = elapsed.div_duration_f64(DEMAND_TIME_CONSTANT + elapsed);
            tenant.mean_demand += (tenant.demand as f64 - tenant.mean_demand) * weight;
            tenant.backlog_time.take_if(|time| now >= *time + BACKLOG_TIMEOUT);
            now < tenant.call_time + ACTIVITY_TIMEOUT
        });
        let backlogged = self.tenants.values().filter(|tenant| tenant.backlog_time.is_some());
        let max_demand = backlogged.map(|tenant| tenant.mean_demand).fold(0.0, f64::max);
        self.min_mean_demand = (max_demand / 2.0).min(BACKLOG_COST as f64);
    }
}
