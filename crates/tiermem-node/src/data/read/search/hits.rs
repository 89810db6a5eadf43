//! Fetches the full vectors of candidates, and the objects of hits.

use std::collections::BTreeMap;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::SMALL_CALL_BYTES;
use tiermem_proto::{Error, Result, api, limits};
use tiermem_search::{Document, DocumentKey, Ranked, Scan, decode_document};
use tiermem_shard::query::Slice;
use tiermem_shard::search::select_fields;

use super::super::bulk::Parts;
use super::super::permits::ReadPermits;
use super::super::{LargeData, fill_response, measure_slices};
use super::group::SearchedGroup;
use super::{CONCURRENCY, Search, run_step};

/// The limits of the hits that are planned and fetched at a time.
const BATCH_BYTES: u64 = 8 << 20;
const BATCH_LENGTH: usize = 256;

fn create_mismatch_error(key: &DocumentKey) -> Error {
    Error::internal(format!("an index page has {key:?}, but the snapshot has no such document"))
}

impl SearchedGroup {
    fn select_document(&self, key: &DocumentKey) -> Result<Slice> {
        let slice = self.reader.select_payload(&self.rows, key.slot)?;
        let fields = slice.and_then(|slice| select_fields(slice.slot, slice.payload));
        fields.ok_or_else(|| create_mismatch_error(key))
    }
}

/// Fetches `slices`, each with the index of its group, and returns their bytes in the same order.
async fn fetch_from_groups(groups: &[SearchedGroup], slices: Vec<(usize, Slice)>) -> Result<Parts> {
    let mut parts = vec![Default::default(); slices.len()];
    let mut by_group = BTreeMap::<usize, (Vec<usize>, Vec<Slice>)>::new();
    for (part_index, (group_index, slice)) in slices.into_iter().enumerate() {
        by_group.entry(group_index).or_default().extend([(part_index, slice)]);
    }
    let fetch = |(group_index, (part_indexes, slices)): (usize, (Vec<usize>, _))| async move {
        let SearchedGroup { reader, rows, record, .. } = &groups[group_index];
        Result::<_>::Ok((part_indexes, reader.fetch_slices(rows, record, slices).await?))
    };
    let mut fetches = stream::iter(by_group).map(fetch).buffered(CONCURRENCY);
    while let Some((part_indexes, fetched)) = fetches.try_next().await? {
        let Some(fetched) = fetched else { return Ok(None) };
        part_indexes.into_iter().zip(fetched).for_each(|(index, data)| parts[index] = data);
    }
    Ok(Some(parts))
}

impl Search<'_> {
    /// Runs `work` on `bytes` of fields here if that takes less time than a change of threads.
    async fn decode_fields<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        match bytes as u64 <= SMALL_CALL_BYTES / 4 {
            true => work(),
            false => run_step(self.node, self.flow, work).await,
        }
    }

    pub(super) async fn rescore_candidates(
        &self,
        groups: &[SearchedGroup],
        mut scan: Scan,
    ) -> Result<Option<Scan>> {
        let mut keys = scan.take_candidates();
        while !keys.is_empty() {
            let select = |key: &DocumentKey| {
                Ok((key.group_index, groups[key.group_index].select_document(key)?))
            };
            let slices = keys.iter().map(select).collect::<Result<_>>()?;
            let Some(parts) = fetch_from_groups(groups, slices).await? else { return Ok(None) };
            let bytes = parts.iter().map(|part| part.len()).sum();
            let rescore = move || {
                keys.into_iter().zip(parts).try_for_each(|(key, part)| scan.rescore(key, &part))?;
                Ok((scan.take_candidates(), scan))
            };
            (keys, scan) = self.decode_fields(bytes, rescore).await?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(Some(scan))
    }

    pub(super) async fn fetch_hits(
        &self,
        groups: &[SearchedGroup],
        ranked: Vec<Ranked<DocumentKey>>,
        permits: &mut ReadPermits<'_>,
    ) -> Result<Option<Vec<api::SearchHit>>> {
        let (mut hits, mut response_bytes, reserved_bytes) =
            (Vec::new(), 0, permits.get_reserved_bytes());
        let mut remaining = ranked.into_iter().peekable();
        while remaining.peek().is_some() {
            // The fields of a hit may be much larger than what it returns, so they are fetched in batches.
            let (mut plans, mut slices, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
            while let Some(ranked) =
                remaining.next_if(|_| batch_bytes < BATCH_BYTES && plans.len() < BATCH_LENGTH)
            {
                let (key, group) = (&ranked.item, &groups[ranked.item.group_index]);
                let (name, metadata_only) = (key.name.clone(), self.request.metadata_only);
                let objects = vec![api::ObjectRead { name, metadata_only, ..Default::default() }];
                let read = api::ReadRequest { objects, ..Default::default() };
                let plan =
                    group.reader.plan_read(&group.rows, &read, LargeData::Inline, permits).await?;
                let has_version =
                    |objects: &[api::Object]| objects.iter().any(|o| o.version == key.slot.version);
                let plan = plan.filter(|plan| has_version(&plan.response.objects));
                let mut plan = plan.ok_or_else(|| create_mismatch_error(key))?;
                response_bytes += measure_slices(&plan.slices)
                    + prost::Message::encoded_len(&plan.response) as u64;
                check_response_size(response_bytes)?;
                plan.slices.push(group.select_document(key)?);
                batch_bytes += measure_slices(&plan.slices);
                let ([_, _, group_name], slice_count) =
                    (group.reader.group.decode_names(), plan.slices.len());
                slices.extend(plan.slices.into_iter().map(|slice| (key.group_index, slice)));
                plans.push((ranked, group_name, plan.response, slice_count));
            }
            permits.reserve_memory(reserved_bytes + response_bytes + batch_bytes).await?;
            let Some(parts) = fetch_from_groups(groups, slices).await? else { return Ok(None) };
            let create_hits = move || {
                let mut parts = parts.into_iter();
                let create = |(ranked, group, response, slice_count)| {
                    create_hit(ranked, group, response, parts.by_ref().take(slice_count).collect())
                };
                plans.into_iter().map(create).collect::<Result<Vec<_>>>()
            };
            let batch = self.decode_fields(batch_bytes as usize, create_hits).await?;
            response_bytes += batch
                .iter()
                .map(|hit| (hit.attributes_json.len() + hit.text.len()) as u64)
                .sum::<u64>();
            check_response_size(response_bytes)?;
            hits.extend(batch);
            if remaining.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }
        Ok(Some(hits))
    }
}

fn check_response_size(bytes: u64) -> Result<()> {
    let quantity = "the hits are too large; lower limit or set metadata_only. Their size in bytes";
    limits::check_limit(quantity, bytes, limits::MAX_MESSAGE_BYTES as u64)
}

/// `parts` are the data of the one object of `response`, and then its search fields.
fn create_hit(
    Ranked { score, vector_score, text_score, .. }: Ranked<DocumentKey>,
    group: String,
    mut response: api::ReadResponse,
    mut parts: Vec<bytes::Bytes>,
) -> Result<api::SearchHit> {
    let Document { attributes_json, text, write_time_us, .. } =
        decode_document(&parts.pop().unwrap_or_default())?;
    fill_response(&mut response, parts.into());
    let (group_version, object) = (response.version, response.objects.pop());
    Ok(api::SearchHit {
        group,
        group_version,
        object,
        score,
        vector_score,
        text_score,
        attributes_json,
        text,
        write_time_us,
    })
}
