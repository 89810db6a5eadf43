//! Has the shard leaders rewrite the payloads that trimmed records share with remaining ones. The old
//! payloads are then dead, and the other steps of a pass erase them.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result};
use tiermem_replica::SCAN_TIMEOUT;
use tiermem_shard::query;
use tiermem_shard::trimmed_payloads::{TraceAddress, list_trimmed_payloads};
use tiermem_storage::index::Keyspace;
use tiermem_transport::PeerCall;
use tokio::time::Instant;

use super::search_pages::{self, EraseRemovedRows};
use crate::store::PayloadStore;

const PAGE_LENGTH: usize = 256;
const BATCH_LENGTH: usize = 32;
/// After this many consecutive failures, the remaining batches of a tier wait for the next attempt.
const MAX_FAILURE_COUNT: usize = 3;

/// Succeeds once no live payload of these traces has a record that was trimmed before the call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RewriteTrimmedPayloads(pub Vec<TraceAddress>);

impl PeerCall for RewriteTrimmedPayloads {
    const NAME: &str = "RewriteTrimmedPayloads";
    type Reply = ();
}

/// Succeeds once no live payload has a record that is trimmed in the shard `snapshots`, or an index row of
/// an object that is deleted there. Returns whether they had such a payload.
/// It fails once its failed calls have taken `failure_budget`.
pub async fn rewrite_trimmed_payloads(
    store: &PayloadStore,
    snapshots: Vec<Keyspace>,
    mut failure_budget: Duration,
) -> Result<bool> {
    let (mut local_lists, mut cold_lists, mut page_lists) = (Vec::new(), Vec::new(), Vec::new());
    for rows in snapshots {
        let mut page_calls = Vec::new();
        let [local_traces, cold_traces] = list_traces(store, &rows, &mut page_calls).await?;
        page_lists.push(page_calls);
        local_lists.extend((!local_traces.is_empty()).then_some(local_traces));
        cold_lists.extend((!cold_traces.is_empty()).then_some(cold_traces));
    }
    let mut result = Ok(false);
    rotate_randomly(store, &mut local_lists);
    rotate_randomly(store, &mut cold_lists);
    let timeout = SCAN_TIMEOUT.min(failure_budget);
    'lists: for traces in local_lists.into_iter().chain(cold_lists) {
        let mut failure_count = 0;
        let mut batches = Vec::from_iter(traces.chunks(BATCH_LENGTH));
        rotate_randomly(store, &mut batches);
        for batch in batches {
            let key = Bytes::copy_from_slice(batch[0].0.as_bytes());
            let call = RewriteTrimmedPayloads(batch.into());
            let start_time = Instant::now();
            let reply = store.replicas.call_owner(&key, call, timeout).await;
            if reply.is_err() {
                failure_budget = failure_budget.saturating_sub(start_time.elapsed());
            }
            failure_count = if reply.is_ok() { 0 } else { failure_count + 1 };
            result = result.and(reply.map(|_| true));
            if failure_budget.is_zero() {
                break 'lists;
            }
            if failure_count == MAX_FAILURE_COUNT {
                break;
            }
        }
    }
    let had_pages = search_pages::erase_removed_rows(store, page_lists).await;
    let had_traces = result.map_err(|error| {
        Error::unavailable(format!("cannot rewrite a payload with trimmed records: {error}"))
    })?;
    Ok(had_pages? || had_traces)
}

/// With a fixed order, items that always fail would end each attempt before the later ones.
fn rotate_randomly<T>(store: &PayloadStore, items: &mut [T]) {
    if items.len() > 1 {
        items.rotate_left(store.member.draw_random() as usize % items.len());
    }
}

/// Lists the traces whose trimmed payload has a local copy, and those whose payload is cold. The same scan
/// adds the groups whose index pages need erasure to `page_calls`.
async fn list_traces(
    store: &PayloadStore,
    rows: &Keyspace,
    page_calls: &mut Vec<EraseRemovedRows>,
) -> Result<[Vec<TraceAddress>; 2]> {
    let (mut traces, mut last_group) = ([Vec::new(), Vec::new()], None);
    let pace_step = async || {
        store.segments.scheduler().acquire_cpu_step().await;
        tokio::task::yield_now().await;
    };
    loop {
        let groups = query::list_group_records(rows, last_group.as_ref(), PAGE_LENGTH);
        let mut groups = store.member.check_index(groups)?;
        last_group = groups.get(PAGE_LENGTH - 1).map(|(group, _)| group.clone());
        for group in &groups {
            page_calls.extend(search_pages::plan_call(store, rows, group)?);
        }
        groups.retain(|(_, record)| record.may_have_trimmed_payloads());
        for (group, record) in groups {
            let mut cursor = None;
            loop {
                let page = list_trimmed_payloads(rows, (&group, &record), &mut cursor, PAGE_LENGTH);
                for (trace, payload) in store.member.check_index(page)? {
                    traces[usize::from(payload.record.is_cold())].push(trace);
                }
                pace_step().await;
                if cursor.is_none() {
                    break;
                }
            }
        }
        if last_group.is_none() {
            return Ok(traces);
        }
        pace_step().await;
    }
}

/// As [`rewrite_trimmed_payloads`], for all replicas of this node.
pub(super) async fn rewrite_in_all_shards(
    store: &PayloadStore,
    failure_budget: Duration,
) -> Result<bool> {
    let shards = store.replicas.list_data_shards();
    let snapshots = shards.iter().map(|shard| shard.take_snapshot().rows).collect();
    rewrite_trimmed_payloads(store, snapshots, failure_budget).await
}
