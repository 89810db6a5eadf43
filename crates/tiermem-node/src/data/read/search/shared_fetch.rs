//! Fetches payloads of several groups with one request to each holder and each pack.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use tiermem_admission::{Resource, Stage, begin_stage};
use tiermem_holder::is_only_in_archive;
use tiermem_proto::{Error, FileId, GroupKey, Result};
use tiermem_shard::PayloadRecord;
use tiermem_shard::query::{self, Slice};
use tiermem_storage::scheduler::Priority;

use super::super::Reader;
use super::super::archive_fetch::MIN_FETCH_COST;
use super::super::bulk::{Parts, compute_cost};
use super::group::SearchedGroup;

/// Slices of the snapshot of a group.
type Request = (Arc<SearchedGroup>, Vec<Slice>);

/// Returns the result of [`Reader::fetch_slices`] for each of `requests`, which are of one search, and are
/// together no larger than one step. No payload enters DRAM.
pub(super) async fn fetch_together(requests: Vec<Request>) -> Result<Vec<Result<Parts>>> {
    let mut results = match requests.len() {
        0 | 1 => requests.iter().map(|_| None).collect(),
        _ => Box::pin(fetch_located_payloads(&requests)).await?,
    };
    let remaining = requests.into_iter().zip(&mut results).filter(|(_, result)| result.is_none());
    let fetches =
        remaining.map(|((group, slices), result): (Request, &mut Option<_>)| async move {
            let reader = Reader { touch_time: None, ..group.reader.clone() };
            *result = Some(reader.fetch_slices(&group.rows, &group.record, slices).await);
        });
    join_all(Vec::from_iter(fetches)).await;
    Ok(results.into_iter().flatten().collect())
}

/// Returns `None` for each request with a payload that has no location yet, or has moved since.
async fn fetch_located_payloads(requests: &[Request]) -> Result<Vec<Option<Result<Parts>>>> {
    let reader = &requests[0].0.reader;
    let (store, mut cached_values, mut missing) = (&reader.node.store, Vec::new(), Vec::new());
    for (group, slices) in requests {
        let ids = Vec::from_iter(slices.iter().map(|slice| slice.payload.id));
        let values = store.dram.get(&group.reader.group, &ids, None);
        let absent = slices.iter().zip(&values).filter(|(_, value)| value.is_none());
        let is_located = absent.clone().all(|(slice, _)| !slice.payload.is_unlocated());
        if is_located {
            missing.extend(absent.map(|(slice, _)| (&group.reader.group, slice)));
        }
        cached_values.push(is_located.then_some(values));
    }
    let mut fetched = read_payloads(reader, &missing).await?.into_iter();

    let (mut outcomes, mut all_slices, mut all_values) = (Vec::new(), Vec::new(), Vec::new());
    for ((group, slices), values) in requests.iter().zip(cached_values) {
        let Some(values) = values else {
            outcomes.push(None);
            continue;
        };
        let values =
            values.into_iter().filter_map(|value| value.map(Ok).or_else(|| fetched.next()));
        let values = Vec::from_iter(values);
        let failure = slices.iter().zip(&values).find_map(|(s, v)| Some((s, v.as_ref().err()?)));
        outcomes.push(match failure {
            None => Some(Ok(slices.len())),
            Some((slice, _)) if has_changed(&group.reader, slice)? => None,
            Some((_, error)) => Some(Err(Error::unavailable(format!(
                "no copy of the data of {:?} is readable: {error}",
                group.reader.group
            )))),
        });
        if failure.is_none() {
            all_slices.extend_from_slice(slices);
            all_values.extend(values.into_iter().flatten());
        }
    }
    let mut parts = store.extract_slices(all_slices, all_values.into_iter()).await?.into_iter();
    let mut take_parts = |count: usize| Some(Vec::from_iter(parts.by_ref().take(count)));
    Ok(outcomes
        .into_iter()
        .map(|outcome| outcome.map(|count| count.map(&mut take_parts)))
        .collect())
}

/// Whether the payload of `slice` has been moved or collected since its snapshot.
fn has_changed(Reader { node, shard, group, .. }: &Reader, slice: &Slice) -> Result<bool> {
    let current = query::get_payload(&shard.take_snapshot().rows, group, slice.slot);
    Ok(node.member.check_index(current)?.as_ref() != Some(&slice.payload))
}

/// Reads the payloads of `slices` under the admission of their slowest tier.
async fn read_payloads(
    reader: &Reader,
    slices: &[(&GroupKey, &Slice)],
) -> Result<Vec<tiermem_storage::Result<Bytes>>> {
    let (store, mut bytes_by_pack) = (&reader.node.store, BTreeMap::<Option<FileId>, u64>::new());
    let payloads: Vec<(&GroupKey, &PayloadRecord)> =
        slices.iter().map(|(group, slice)| (*group, &slice.payload)).collect();
    for (_, payload) in payloads.iter().filter(|(_, payload)| is_only_in_archive(payload)) {
        let pack = payload.locations.first().map(|copy| copy.file);
        *bytes_by_pack.entry(pack).or_default() += u64::from(payload.get_logical_size());
    }
    let fetch = store.fetch_payloads(&payloads, Priority::Foreground);
    if payloads.is_empty() {
        Ok(Vec::new())
    } else if bytes_by_pack.is_empty() {
        let cost = slices.iter().map(|(_, slice)| compute_cost(std::slice::from_ref(slice))).sum();
        Ok(reader.admit_step(cost).await.run_work(fetch).await)
    } else {
        let _timer = begin_stage(Stage::Archive);
        let cost = bytes_by_pack.values().map(|bytes| MIN_FETCH_COST.max(*bytes)).sum();
        let _permit = store.admission.admit(Resource::ArchiveReads, reader.flow, cost).await?;
        Ok(fetch.await)
    }
}
