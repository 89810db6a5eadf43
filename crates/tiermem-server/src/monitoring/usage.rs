//! The usage of each tenant on this node, and its busiest groups. Only memory has the names of groups.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_admission::{UsageAccount, UsageKind, select_usage_account};
use tiermem_proto::GroupKey;
use tiermem_proto::codec::compute_checksum;

use super::history::SAMPLE_INTERVAL_SECONDS;

/// The tenants in a report, and so in the metrics.
const REPORTED_TENANT_COUNT: usize = 20;
const REPORTED_GROUP_COUNT: usize = 10;
/// The count of a group is too low by at most one in this many requests of the node.
const GROUP_COUNTER_COUNT: usize = 512;
/// The weight of the latest sample in a rate, which so covers about 20 s.
const SAMPLE_WEIGHT: f64 = 0.25;
/// A tenant or a group is forgotten after this many samples without usage, which is five minutes.
const MAX_IDLE_SAMPLE_COUNT: u64 = 300 / SAMPLE_INTERVAL_SECONDS;

/// What a request addresses. `group` is empty for a whole namespace, and both are for a whole tenant.
#[derive(Clone, Copy)]
pub(crate) struct RequestTarget<'a> {
    pub tenant: &'a str,
    pub namespace: &'a str,
    pub group: &'a str,
}

/// An owned [`RequestTarget`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct GroupName {
    /// A hash that stands for the names in logs and metrics.
    pub group_id: u32,
    pub tenant: String,
    namespace: String,
    group: String,
}

impl From<RequestTarget<'_>> for GroupName {
    fn from(RequestTarget { tenant, namespace, group }: RequestTarget<'_>) -> Self {
        let group_id = compute_checksum(GroupKey::new(tenant, namespace, group).as_bytes());
        Self { group_id, tenant: tenant.into(), namespace: namespace.into(), group: group.into() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TenantUsage {
    pub tenant: String,
    /// By [`UsageKind`].
    pub totals: [u64; UsageKind::COUNT],
    /// Their recent increase each second.
    rates: [f64; UsageKind::COUNT],
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct GroupUsage {
    #[serde(flatten)]
    pub name: GroupName,
    pub requests_per_second: f64,
}

/// The busiest tenants and groups of a node or of the cluster, in descending order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UsageReport {
    pub tenants: Vec<TenantUsage>,
    pub groups: Vec<GroupUsage>,
}

impl UsageReport {
    /// Adds the report of another node. Call [`Self::retain_busiest`] after the last one.
    pub fn add_report(&mut self, other: Self) {
        for usage in other.tenants {
            let Some(sum) = self.tenants.iter_mut().find(|sum| sum.tenant == usage.tenant) else {
                self.tenants.push(usage);
                continue;
            };
            sum.totals = std::array::from_fn(|index| sum.totals[index] + usage.totals[index]);
            sum.rates = std::array::from_fn(|index| sum.rates[index] + usage.rates[index]);
        }
        for usage in other.groups {
            match self.groups.iter_mut().find(|sum| sum.name == usage.name) {
                Some(sum) => sum.requests_per_second += usage.requests_per_second,
                None => self.groups.push(usage),
            }
        }
    }

    pub fn retain_busiest(&mut self) {
        let get_cpu_rate = |usage: &TenantUsage| usage.rates[UsageKind::CpuNanoseconds as usize];
        self.tenants.sort_by(|left, right| get_cpu_rate(right).total_cmp(&get_cpu_rate(left)));
        self.tenants.truncate(REPORTED_TENANT_COUNT);
        self.groups
            .sort_by(|left, right| right.requests_per_second.total_cmp(&left.requests_per_second));
        self.groups.truncate(REPORTED_GROUP_COUNT);
    }
}

#[derive(Default)]
struct Tenant {
    account: UsageAccount,
    sampled_totals: [u64; UsageKind::COUNT],
    rates: [f64; UsageKind::COUNT],
    idle_sample_count: u64,
}

#[derive(Default)]
struct Groups {
    /// A Misra-Gries summary of the requests since the last sample, by the hash of the names. A group gets
    /// its name only with its second request, so that the many rare groups allocate nothing.
    counters: HashMap<u64, (u64, Option<GroupName>)>,
    /// With the number of samples since the last request.
    rates: HashMap<u64, (GroupUsage, u64)>,
}

/// The usage of one process.
#[derive(Default)]
pub(crate) struct UsageTracker {
    tenants: Mutex<HashMap<String, Tenant>>,
    groups: Mutex<Groups>,
    hasher: RandomState,
}

fn update_rate(rate: f64, increase: u64) -> f64 {
    rate + SAMPLE_WEIGHT * (increase as f64 / SAMPLE_INTERVAL_SECONDS as f64 - rate)
}

impl UsageTracker {
    /// Counts a request of the existing `tenant`, and charges the current connection to it from now on.
    pub fn begin_request(&self, tenant: &str) {
        let mut tenants = self.tenants.lock();
        let account = match tenants.get(tenant) {
            Some(tenant) => tenant.account.clone(),
            None => tenants.entry(tenant.to_owned()).or_default().account.clone(),
        };
        drop(tenants);
        account.add_usage(UsageKind::Requests, 1);
        select_usage_account(account);
    }

    /// Counts a request that this node has served as the leader of `target`.
    pub(super) fn count_group_request(&self, target: RequestTarget<'_>) {
        let hash = self.hasher.hash_one((target.tenant, target.namespace, target.group));
        let counters = &mut self.groups.lock().counters;
        if let Some((count, name)) = counters.get_mut(&hash) {
            *count += 1;
            name.get_or_insert_with(|| target.into());
        } else if counters.len() < GROUP_COUNTER_COUNT {
            counters.insert(hash, (1, None));
        } else {
            counters.values_mut().for_each(|(count, _)| *count -= 1);
            counters.retain(|_, (count, _)| *count > 0);
        }
    }

    /// Updates the rates. Call it once in each sample interval.
    pub(super) fn record_sample(&self) {
        self.tenants.lock().retain(|_, tenant| {
            let totals = tenant.account.get_totals();
            let previous = std::mem::replace(&mut tenant.sampled_totals, totals);
            tenant.rates =
                std::array::from_fn(|i| update_rate(tenant.rates[i], totals[i] - previous[i]));
            tenant.idle_sample_count =
                if totals == previous { tenant.idle_sample_count + 1 } else { 0 };
            tenant.idle_sample_count < MAX_IDLE_SAMPLE_COUNT
        });
        let Groups { counters, rates } = &mut *self.groups.lock();
        rates.retain(|hash, (usage, idle_sample_count)| {
            let count = counters.remove(hash).map_or(0, |(count, _)| count);
            usage.requests_per_second = update_rate(usage.requests_per_second, count);
            *idle_sample_count = if count == 0 { *idle_sample_count + 1 } else { 0 };
            *idle_sample_count < MAX_IDLE_SAMPLE_COUNT
        });
        let named = counters.drain().filter_map(|(hash, (count, name))| Some((hash, count, name?)));
        let mut new_groups: Vec<_> = named.collect();
        new_groups.sort_by_key(|(_, count, _)| std::cmp::Reverse(*count));
        for (hash, count, name) in new_groups.into_iter().take(REPORTED_GROUP_COUNT) {
            rates.insert(
                hash,
                (GroupUsage { name, requests_per_second: update_rate(0.0, count) }, 0),
            );
        }
    }

    pub(super) fn build_report(&self) -> UsageReport {
        let describe_tenant = |(name, tenant): (&String, &Tenant)| TenantUsage {
            tenant: name.clone(),
            totals: tenant.account.get_totals(),
            rates: tenant.rates,
        };
        let tenants = self.tenants.lock().iter().map(describe_tenant).collect();
        let groups = self.groups.lock().rates.values().map(|(usage, _)| usage.clone()).collect();
        let mut report = UsageReport { tenants, groups };
        report.retain_busiest();
        report
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn report_has_the_busiest_of_many_tenants_and_groups_until_they_are_idle() {
        let tracker = UsageTracker::default();
        for index in 0..100_000 {
            let (tenant, group) = match index % 20 {
                0 => ("tenant-7".to_owned(), "busy".to_owned()),
                _ => (format!("tenant-{}", index % 500), index.to_string()),
            };
            tracker.begin_request(&tenant);
            tracker.tenants.lock()[&tenant].account.add_usage(UsageKind::CpuNanoseconds, 1);
            tracker.count_group_request(RequestTarget {
                tenant: &tenant,
                namespace: "user",
                group: &group,
            });
            assert!(tracker.groups.lock().counters.len() <= GROUP_COUNTER_COUNT);
        }
        tracker.record_sample();
        let mut report = tracker.build_report();
        report.add_report(report.clone());
        assert_eq!(
            (report.tenants.len(), &*report.tenants[0].tenant),
            (REPORTED_TENANT_COUNT, "tenant-7")
        );
        assert_eq!(report.tenants[0].totals[UsageKind::Requests as usize], 2 * 5200);
        let GroupUsage { name, requests_per_second } = &report.groups[0];
        assert!(
            name.group == "busy" && (480.0..=500.0).contains(requests_per_second),
            "{report:?}"
        );

        (0..MAX_IDLE_SAMPLE_COUNT).for_each(|_| tracker.record_sample());
        let report = tracker.build_report();
        assert!(report.tenants.is_empty() && report.groups.is_empty(), "{report:?}");
    }
}
