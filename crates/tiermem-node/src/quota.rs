//! The quota of stored bytes: how much each tenant stores, and whether a commit may add to it.
//!
//! Only tenants with such a quota are measured. `tiermem_shard::accounting` defines what counts.
//! - Each leader counts the bytes in its shards in a paced scan, again and again. Between
//!   two scans it adds the change of each commit.
//! - The nodes exchange their counts through the control leader. Without one, they keep the latest
//!   counts of the other shards, so the data path never waits for the control group.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_control::ClusterMap;
use tiermem_proto::{Error, ErrorKind, GroupKey, Result, ShardId};
use tiermem_replica::Shard;
use tiermem_shard::{Command, accounting, query};
use tiermem_storage::index::IndexRead;
use tiermem_transport::PeerCall;
use tokio::time::sleep;

use crate::node::Node;

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// A scan pauses for `SCAN_PAUSE` after this many rows, and so reads at most 50,000 a second.
const SCAN_PAGE_ROWS: usize = 250;
const SCAN_PAUSE: Duration = Duration::from_millis(5);
/// The pause after each `CountMetadata` entry, which reads about four pages of rows.
const COUNT_PAUSE: Duration = SCAN_PAUSE.saturating_mul(4);
/// What the start of a range read costs, in rows.
const SEEK_COST_ROWS: usize = 10;

/// The name and the incarnation of a tenant, so that it inherits no count of a deleted one.
type TenantId = (Arc<str>, u64);
/// Stored bytes, by tenant.
pub(crate) type TenantBytes = BTreeMap<TenantId, u64>;
/// The counts of some shards.
pub(crate) type UsageReport = BTreeMap<ShardId, TenantBytes>;

/// What this node knows of the bytes of each tenant with a quota.
#[derive(Default)]
pub struct TenantUsage {
    state: Mutex<UsageState>,
}

#[derive(Default)]
struct UsageState {
    /// The shards that this node leads.
    local: BTreeMap<ShardId, LocalCounts>,
    /// The sum of all other shards.
    remote: TenantBytes,
    /// On the control leader, the latest report of each shard.
    reports: UsageReport,
    /// The commits on this node that have passed the check, but are not counted yet.
    reserved: TenantBytes,
}

#[derive(Default)]
struct LocalCounts {
    is_scanned: bool,
    bytes: SignedBytes,
    /// Until this node has reported the shard, `remote` includes the count of the previous leader.
    is_reported: bool,
    /// The changes until then.
    unreported_change: SignedBytes,
}

type SignedBytes = BTreeMap<TenantId, i64>;

impl LocalCounts {
    /// What the shard adds to `remote`.
    fn get_contribution(&self) -> &SignedBytes {
        if self.is_reported { &self.bytes } else { &self.unreported_change }
    }
}

impl UsageState {
    fn get_count(&mut self, shard: ShardId, tenant: &TenantId) -> &mut i64 {
        self.local.entry(shard).or_default().bytes.entry(tenant.clone()).or_default()
    }

    fn add_change(&mut self, shard: ShardId, tenant: &TenantId, change: i64) {
        *self.get_count(shard, tenant) += change;
        if let Some(counts) = self.local.get_mut(&shard).filter(|counts| !counts.is_reported) {
            *counts.unreported_change.entry(tenant.clone()).or_default() += change;
        }
    }

    fn sum_bytes(&self, tenant: &TenantId) -> u64 {
        let local = self.local.values().filter_map(|counts| counts.get_contribution().get(tenant));
        self.remote.get(tenant).copied().unwrap_or(0).saturating_add_signed(local.sum())
    }

    /// Also moves the counts of shards that this node no longer leads to `remote`.
    fn create_report(&mut self, is_led: impl Fn(ShardId) -> bool) -> UsageReport {
        for (_, counts) in self.local.extract_if(.., |id, _| !is_led(*id)) {
            for (tenant, bytes) in counts.get_contribution() {
                let total = self.remote.entry(tenant.clone()).or_default();
                *total = total.saturating_add_signed(*bytes);
            }
        }
        let convert = |(tenant, bytes): (&TenantId, &i64)| (tenant.clone(), (*bytes).max(0) as u64);
        let scanned = self.local.iter().filter(|(_, counts)| counts.is_scanned);
        scanned.map(|(id, counts)| (*id, counts.bytes.iter().map(convert).collect())).collect()
    }

    /// Adopts the answer to a report of `reported_shards`.
    fn adopt_answer(&mut self, reported_shards: &[ShardId], remote: TenantBytes) {
        self.remote = remote;
        for (_, counts) in self.local.iter_mut().filter(|(id, _)| reported_shards.contains(id)) {
            (counts.is_reported, counts.unreported_change) = (true, SignedBytes::new());
        }
    }
}

impl TenantUsage {
    /// The stored bytes of `tenant` in the whole cluster, if `map` gives it a quota of them.
    pub fn get_stored_bytes(&self, map: &ClusterMap, tenant: &str) -> Option<u64> {
        CommitQuota::find_in_map(map, tenant)
            .map(|quota| self.state.lock().sum_bytes(&quota.tenant))
    }
}

/// The bytes of one commit in flight.
pub(crate) struct QuotaReservation {
    node: Arc<Node>,
    tenant: TenantId,
    bytes: u64,
}

impl Drop for QuotaReservation {
    fn drop(&mut self) {
        let reserved = &mut self.node.tenant_usage.state.lock().reserved;
        let remaining_bytes = reserved.remove(&self.tenant).unwrap_or(0).saturating_sub(self.bytes);
        if remaining_bytes > 0 {
            reserved.insert(self.tenant.clone(), remaining_bytes);
        }
    }
}

/// The quota that applies to one commit.
pub(crate) struct CommitQuota {
    tenant: TenantId,
    limit_bytes: u64,
}

impl CommitQuota {
    /// Returns `None` if `tenant` has no quota of stored bytes.
    pub fn find(node: &Node, tenant: &str) -> Option<Self> {
        Self::find_in_map(&node.member.get_map(), tenant)
    }

    fn find_in_map(map: &ClusterMap, tenant: &str) -> Option<Self> {
        let (name, quota) = map.access.tenants.get_key_value(tenant)?;
        let limit_bytes = quota.stored_bytes?;
        Some(Self { tenant: (name.clone(), map.get_incarnation(tenant)?), limit_bytes })
    }

    /// Refuses a write that adds `commit_bytes` if they do not fit.
    pub fn check_space(&self, node: &Node, commit_bytes: u64) -> Result<()> {
        self.check_state(&node.tenant_usage.state.lock(), commit_bytes)
    }

    /// As [`Self::check_space`]. Other writes then count `commit_bytes` until the result is dropped.
    pub fn reserve_space(&self, node: &Arc<Node>, commit_bytes: u64) -> Result<QuotaReservation> {
        let mut state = node.tenant_usage.state.lock();
        self.check_state(&state, commit_bytes)?;
        *state.reserved.entry(self.tenant.clone()).or_default() += commit_bytes;
        Ok(QuotaReservation {
            node: node.clone(),
            tenant: self.tenant.clone(),
            bytes: commit_bytes,
        })
    }

    fn check_state(&self, state: &UsageState, commit_bytes: u64) -> Result<()> {
        let Self { tenant, limit_bytes } = self;
        let stored_bytes = state.sum_bytes(tenant) + state.reserved.get(tenant).unwrap_or(&0);
        if commit_bytes == 0 || stored_bytes.saturating_add(commit_bytes) <= *limit_bytes {
            return Ok(());
        }
        let (name, _) = tenant;
        let message = format!(
            "tenant {name:?} stores {stored_bytes} bytes with names and metadata, and {commit_bytes} \
             more would exceed its quota of {limit_bytes} bytes; delete data or raise the quota"
        );
        Err(Error::new(ErrorKind::QuotaExceeded, message))
    }

    /// Runs `commit`, which adds at most `commit_bytes`, and counts how it changes `group`.
    pub async fn count_commit<T>(
        &self,
        node: &Node,
        shard: &Shard,
        (group, commit_bytes): (&GroupKey, u64),
        commit: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let measure_group = || {
            let bytes = accounting::measure_group_and_namespace(&shard.take_snapshot().rows, group);
            node.member.check_index(bytes).map(|bytes| bytes as i64)
        };
        let previous_bytes = measure_group()?;
        let response = commit.await?;
        // Concurrent commits to the group can distort the change, until the next scan.
        if let Ok(bytes) = measure_group() {
            let change = (bytes - previous_bytes).min(commit_bytes as i64);
            node.tenant_usage.state.lock().add_change(shard.id, &self.tenant, change);
        }
        Ok(response)
    }
}

/// Reports usage to the control leader, which replies with that of the other shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct ExchangeUsage(UsageReport);

impl PeerCall for ExchangeUsage {
    const NAME: &str = "ExchangeUsage";
    type Reply = TenantBytes;
}

pub(crate) fn start(node: &Arc<Node>) {
    node.member.calls.register(node, |node, ExchangeUsage(report)| async move {
        answer_exchange(&node, report)
    });
    node.member.tasks.spawn(run_scans(node.clone()));
    node.member.tasks.spawn(run_exchanges(node.clone()));
}

fn list_measured_tenants(node: &Node) -> Vec<TenantId> {
    let map = node.member.get_map();
    let tenants = map.access.tenants.iter().filter(|(_, quota)| quota.stored_bytes.is_some());
    tenants.filter_map(|(name, _)| Some((name.clone(), map.get_incarnation(name)?))).collect()
}

async fn run_scans(node: Arc<Node>) {
    loop {
        node.member.activity.sleep_until_change(SCAN_INTERVAL).await;
        let tenants = list_measured_tenants(&node);
        if tenants.is_empty() {
            *node.tenant_usage.state.lock() = UsageState::default();
            continue;
        }
        for shard in node.replicas.list_shards() {
            if shard.id != ShardId::CONTROL
                && let Err(error) = scan_shard(&node, shard.id, &tenants).await
            {
                tracing::trace!(shard = %shard.id, %error, "skipped a count of stored bytes");
            }
        }
    }
}

async fn scan_shard(node: &Node, id: ShardId, tenants: &[TenantId]) -> Result<()> {
    let (usage, mut row_count) = (&node.tenant_usage.state, 0);
    for tenant in tenants {
        let shard = node.replicas.get_led_shard(id)?;
        let rows = shard.take_snapshot().rows;
        let previous_count = *usage.lock().get_count(id, tenant);
        let bytes = sum_tenant_bytes(node, &shard, &rows, &tenant.0, &mut row_count).await?;
        // The commits since the snapshot stay counted.
        *usage.lock().get_count(id, tenant) += bytes as i64 - previous_count;
    }
    if let Some(counts) = usage.lock().local.get_mut(&id) {
        counts.is_scanned = true;
        counts.bytes.retain(|tenant, bytes| *bytes != 0 && tenants.binary_search(tenant).is_ok());
    }
    Ok(())
}

/// Has the shard count the names and metadata in `groups`, which format 3 created. The next scan
/// finds the result in their rows.
async fn count_metadata(node: &Node, shard: &Shard, mut groups: Vec<GroupKey>) -> Result<()> {
    while !groups.is_empty() {
        shard.propose(&Command::CountMetadata(groups.clone())).await?;
        sleep(COUNT_PAUSE).await;
        let rows = shard.take_snapshot().rows;
        for group in std::mem::take(&mut groups) {
            let record = node.member.check_index(query::get_group(&rows, &group))?;
            groups.extend(record.filter(|record| !record.is_metadata_counted()).map(|_| group));
        }
    }
    Ok(())
}

/// `row_count` is the number of rows that have been read since the latest pause.
async fn sum_tenant_bytes(
    node: &Node,
    shard: &Shard,
    rows: &impl IndexRead,
    tenant: &str,
    row_count: &mut usize,
) -> Result<u64> {
    let mut pace = async |page_length: usize| {
        *row_count += SEEK_COST_ROWS + page_length;
        if *row_count >= SCAN_PAGE_ROWS {
            *row_count = 0;
            sleep(SCAN_PAUSE).await;
        }
    };
    let (mut bytes, mut cursor) = (0, String::new());
    loop {
        let page = query::list_all_namespaces(rows, tenant, "", &cursor, SCAN_PAGE_ROWS);
        let page = node.member.check_index(page)?;
        pace(page.names.len()).await;
        for namespace in &page.names {
            bytes += accounting::measure_namespace(tenant, namespace);
            let (prefix, mut after) = (GroupKey::encode_prefix(tenant, namespace, ""), None);
            loop {
                let groups =
                    query::list_groups_with_prefix(rows, &prefix, after.as_ref(), SCAN_PAGE_ROWS);
                let (mut groups, mut uncounted) = (node.member.check_index(groups)?, Vec::new());
                for (group, record) in &groups {
                    bytes += record.sum_charged_bytes(group);
                    uncounted.extend((!record.is_metadata_counted()).then(|| group.clone()));
                }
                count_metadata(node, shard, uncounted).await?;
                pace(groups.len()).await;
                if groups.len() < SCAN_PAGE_ROWS {
                    break;
                }
                after = groups.pop().map(|(group, _)| group);
            }
        }
        cursor = page.next_cursor;
        if cursor.is_empty() {
            return Ok(bytes);
        }
    }
}

async fn run_exchanges(node: Arc<Node>) {
    loop {
        node.member.activity.sleep_until_tick(EXCHANGE_INTERVAL).await;
        if list_measured_tenants(&node).is_empty() {
            continue;
        }
        let usage = &node.tenant_usage.state;
        let report = usage.lock().create_report(|id| node.replicas.get_led_shard(id).is_ok());
        let reported_shards: Vec<_> = report.keys().copied().collect();
        let request = ExchangeUsage(report);
        match node.replicas.call_leader(ShardId::CONTROL, request).await {
            Ok(remote) => usage.lock().adopt_answer(&reported_shards, remote),
            Err(error) => tracing::debug!(%error, "cannot exchange the stored bytes of tenants"),
        }
    }
}

/// On the control leader: stores `report`, and returns the sum of all other shards.
fn answer_exchange(node: &Node, report: UsageReport) -> Result<TenantBytes> {
    node.replicas.get_led_shard(ShardId::CONTROL)?;
    let (map, mut sum) = (node.member.get_map(), TenantBytes::new());
    let reports = &mut node.tenant_usage.state.lock().reports;
    reports.retain(|id, _| map.shards.contains_key(id) && !report.contains_key(id));
    for (tenant, bytes) in reports.values().flatten() {
        *sum.entry(tenant.clone()).or_default() += bytes;
    }
    reports.extend(report);
    Ok(sum)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shard_counts_once_while_its_leader_changes() {
        let (shard, tenant) = (ShardId(1), (Arc::from("a"), 0));
        let create_sum = |bytes| TenantBytes::from([(tenant.clone(), bytes)]);
        // Another node leads the shard, which has 100 bytes. All other shards have 1,000.
        let mut state = UsageState { remote: create_sum(1100), ..UsageState::default() };
        state.add_change(shard, &tenant, 5);
        assert!(state.create_report(|_| true).is_empty());
        *state.get_count(shard, &tenant) += 100;
        state.local.get_mut(&shard).unwrap().is_scanned = true;
        assert_eq!(state.sum_bytes(&tenant), 1105);

        assert_eq!(state.create_report(|_| true), [(shard, create_sum(105))].into());
        state.adopt_answer(&[shard], create_sum(1000));
        assert_eq!(state.sum_bytes(&tenant), 1105);
        assert!(state.create_report(|_| false).is_empty());
        assert_eq!(state.sum_bytes(&tenant), 1105);
    }
}
