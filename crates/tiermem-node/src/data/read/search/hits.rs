//! Fetches the full vectors of candidates, and the objects of hits.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::stream::{self, StreamExt, TryStreamExt};
use tiermem_admission::SMALL_CALL_BYTES;
use tiermem_proto::limits::{MAX_READ_PLAN_BYTES, check_limit};
use tiermem_proto::{Error, Result, api};
use tiermem_search::{Document, DocumentKey, Ranked, Scan, check_response_size, decode_document};
use tiermem_shard::query::{ReadPlan, Slice};
use tiermem_shard::search::select_fields;
use tiermem_transport::split_by_size;

use super::super::bulk::Parts;
use super::super::permits::ReadPermits;
use super::super::{LargeData, fill_response, measure_payloads, measure_slices};
use super::group::SearchedGroup;
use super::memory::SearchMemory;
use super::{CONCURRENCY, Search, run_step};

/// The limits of the hits that are planned and fetched at a time. The bytes are those of their first payloads.
pub(super) const BATCH_BYTES: u64 = 16 << 20;
const BATCH_LENGTH: usize = 256;
/// The memory of one metadata entry of a hit, without its key and its value.
const METADATA_ENTRY_BYTES: u64 = 128;

fn create_mismatch_error(key: &DocumentKey) -> Error {
    Error::internal(format!("an index page has {key:?}, but the snapshot has no such document"))
}

impl SearchedGroup {
    fn select_document(&self, key: &DocumentKey) -> Result<Slice> {
        let slice = self.reader.select_payload(&self.rows, key.slot)?;
        let fields = slice.and_then(|slice| select_fields(slice.slot, slice.payload));
        fields.ok_or_else(|| create_mismatch_error(key))
    }

    /// The response of the plan has exactly the objects of `keys`, in their order.
    async fn plan_objects(
        &self,
        keys: &[&DocumentKey],
        metadata_only: bool,
        permits: &mut ReadPermits<'_>,
    ) -> Result<ReadPlan> {
        let mut read = api::ReadRequest::default();
        for DocumentKey { name, .. } in keys {
            let name = name.clone();
            read.objects.push(api::ObjectRead { name, metadata_only, ..Default::default() });
        }
        let plan = self.reader.plan_read(&self.rows, &read, LargeData::Inline, permits).await?;
        let plan = plan.expect("an inline read is never omitted");
        for (index, key) in keys.iter().enumerate() {
            let object = plan.response.objects.get(index);
            if object.is_none_or(|o| o.name != key.name || o.version != key.slot.version) {
                return Err(create_mismatch_error(key));
            }
        }
        Ok(plan)
    }
}

/// Selects the search fields of `keys`, in batches for which `measure` sums to at most `batch_bytes`.
pub(super) fn select_candidates(
    groups: &[Arc<SearchedGroup>],
    keys: Vec<DocumentKey>,
    batch_bytes: u64,
    measure: fn(&Slice) -> u32,
) -> Result<Vec<Vec<(Slice, DocumentKey)>>> {
    let select = |key: DocumentKey| Ok((groups[key.group_index].select_document(&key)?, key));
    let candidates = keys.into_iter().map(select).collect::<Result<_>>()?;
    Ok(split_by_size(candidates, batch_bytes, |(slice, _)| measure(slice)))
}

/// The objects of the hits of one group.
struct GroupResponse {
    name: String,
    response: api::ReadResponse,
    /// The number of the slices with their data.
    slice_count: usize,
}

/// Fetches `slices`, each with the index of its group, and returns their bytes in the same order.
async fn fetch_from_groups(
    groups: &[Arc<SearchedGroup>],
    slices: Vec<(usize, Slice)>,
    memory: &SearchMemory<'_>,
) -> Result<Parts> {
    memory.prepare_fetch(Vec::from_iter(slices.iter().map(|(_, slice)| slice))).await?;
    let mut parts = vec![Default::default(); slices.len()];
    let mut by_group = BTreeMap::<usize, (Vec<usize>, Vec<Slice>)>::new();
    for (part_index, (group_index, mut slice)) in slices.into_iter().enumerate() {
        groups[group_index].attached_copies.add_location(&mut slice.payload);
        by_group.entry(group_index).or_default().extend([(part_index, slice)]);
    }
    let fetch = |(group_index, (part_indexes, slices)): (usize, (Vec<usize>, _))| async move {
        let SearchedGroup { reader, rows, record, .. } = &*groups[group_index];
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
        match bytes as u64 <= SMALL_CALL_BYTES / 2 {
            true => work(),
            false => run_step(self.node, self.flow, work).await,
        }
    }

    /// Returns `None` if a document of `batch` has been collected.
    pub(super) async fn rescore_batch(
        &self,
        groups: &[Arc<SearchedGroup>],
        mut scan: Scan,
        batch: Vec<(Slice, DocumentKey)>,
    ) -> Result<Option<Scan>> {
        let (slices, keys): (_, Vec<_>) =
            batch.into_iter().map(|(slice, key)| ((key.group_index, slice), key)).unzip();
        let Some(parts) = fetch_from_groups(groups, slices, &self.memory).await? else {
            return Ok(None);
        };
        let bytes = parts.iter().map(|part| part.len()).sum();
        let rescore = move || {
            keys.into_iter().zip(parts).try_for_each(|(key, part)| scan.rescore(key, &part))?;
            Ok(Some(scan))
        };
        self.decode_fields(bytes, rescore).await
    }

    pub(super) async fn rescore_candidates(
        &self,
        groups: &[Arc<SearchedGroup>],
        mut scan: Scan,
    ) -> Result<Option<Scan>> {
        let mut keys = scan.take_candidates();
        while !keys.is_empty() {
            let measure = |slice: &Slice| slice.payload.get_logical_size();
            for batch in select_candidates(groups, keys, BATCH_BYTES, measure)? {
                self.memory
                    .reserve_buffer(measure_payloads(batch.iter().map(|(slice, _)| slice)))
                    .await?;
                let Some(next) = self.rescore_batch(groups, scan, batch).await? else {
                    return Ok(None);
                };
                scan = next;
            }
            let candidate_bytes = scan.get_candidate_count() * size_of::<DocumentKey>();
            (keys, scan) = self
                .decode_fields(candidate_bytes, move || Ok((scan.take_candidates(), scan)))
                .await?;
            tokio::task::coop::consume_budget().await;
        }
        self.memory.reserve_buffer(0).await?;
        Ok(Some(scan))
    }

    pub(super) async fn fetch_hits(
        &self,
        groups: &[Arc<SearchedGroup>],
        ranked: Vec<Ranked<DocumentKey>>,
    ) -> Result<Option<Vec<api::SearchHit>>> {
        if self.is_keys_only() {
            let hits =
                Vec::from_iter(ranked.into_iter().map(|ranked| create_key_hit(groups, ranked)));
            check_response_size(
                hits.iter().map(|hit| prost::Message::encoded_len(hit) as u64).sum(),
            )?;
            return Ok(Some(hits));
        }
        let (mut hits, mut response_bytes, mut metadata_bytes) = (Vec::new(), 0, 0);
        let mut remaining = ranked.into_iter().peekable();
        while remaining.peek().is_some() {
            // The fields of a hit may be much larger than what it returns, so they are fetched in batches.
            let (mut batch, mut slices, mut payload_bytes, mut field_bytes) =
                (Vec::new(), Vec::new(), 0, 0);
            while let Some(ranked) =
                remaining.next_if(|_| payload_bytes < BATCH_BYTES && batch.len() < BATCH_LENGTH)
            {
                let group_index = ranked.item.group_index;
                let fields = groups[group_index].select_document(&ranked.item)?;
                field_bytes += fields.range.len() as u64;
                payload_bytes += measure_payloads([&fields]);
                slices.push((group_index, fields));
                batch.push(ranked);
            }
            let mut keys_by_group = BTreeMap::<_, Vec<_>>::new();
            for Ranked { item: key, .. } in &batch {
                keys_by_group.entry(key.group_index).or_default().push(key);
            }
            let (mut responses, mut batch_bytes) = (BTreeMap::new(), field_bytes);
            for (group_index, keys) in keys_by_group {
                let group = &groups[group_index];
                let mut reservations = self.memory.lock_reservations().await;
                let plan = group
                    .plan_objects(&keys, self.request.metadata_only, &mut reservations.permits)
                    .await?;
                drop(reservations);
                let data_bytes = measure_slices(&plan.slices);
                let encoded_bytes = prost::Message::encoded_len(&plan.response) as u64;
                let entry_count: usize =
                    plan.response.objects.iter().map(|o| o.metadata.len()).sum();
                let entry_bytes = entry_count as u64 * METADATA_ENTRY_BYTES;
                batch_bytes += data_bytes;
                response_bytes += data_bytes + encoded_bytes;
                metadata_bytes += entry_bytes;
                check_response_size(response_bytes)?;
                let quantity =
                    "the hits have too many metadata keys; lower limit. Their memory in bytes";
                check_limit(quantity, response_bytes + metadata_bytes, MAX_READ_PLAN_BYTES)?;
                self.memory.retain_bytes(data_bytes + encoded_bytes + entry_bytes).await?;
                let [_, _, name] = group.reader.group.decode_names();
                let (response, slice_count) = (plan.response, plan.slices.len());
                responses.insert(group_index, GroupResponse { name, response, slice_count });
                slices.extend(plan.slices.into_iter().map(|slice| (group_index, slice)));
            }
            // The payloads, and the fields that are decoded from them.
            self.memory.reserve_buffer(payload_bytes + field_bytes).await?;
            let Some(parts) = fetch_from_groups(groups, slices, &self.memory).await? else {
                return Ok(None);
            };
            let corrections_us =
                Vec::from_iter(batch.iter().map(|Ranked { item: key, .. }| {
                    groups[key.group_index]
                        .record
                        .get_search_state()
                        .get_time_correction_us(key.slot.version)
                }));
            let create = move || create_hits(batch, corrections_us, responses, parts);
            let batch = self.decode_fields(batch_bytes as usize, create).await?;
            let text_bytes = batch
                .iter()
                .map(|hit| (hit.attributes_json.len() + hit.text.len()) as u64)
                .sum::<u64>();
            response_bytes += text_bytes;
            check_response_size(response_bytes)?;
            self.memory.retain_bytes(text_bytes).await?;
            hits.extend(batch);
            if remaining.peek().is_some() {
                tokio::task::yield_now().await;
            }
        }
        Ok(Some(hits))
    }
}

/// Creates a hit for `ShardSearch::keys_only`.
fn create_key_hit(groups: &[Arc<SearchedGroup>], ranked: Ranked<DocumentKey>) -> api::SearchHit {
    let Ranked { item: DocumentKey { group_index, name, slot }, score, vector_score, text_score } =
        ranked;
    let [_, _, group] = groups[group_index].reader.group.decode_names();
    api::SearchHit {
        group,
        group_version: groups[group_index].record.version,
        object: Some(api::Object { name, version: slot.version, ..Default::default() }),
        score,
        vector_score,
        text_score,
        ..Default::default()
    }
}

/// `parts` are the search fields of `batch`, and then the data of `responses`. `corrections_us` has
/// one element for each hit, which applies if its write time is disputed.
fn create_hits(
    batch: Vec<Ranked<DocumentKey>>,
    corrections_us: Vec<i64>,
    mut responses: BTreeMap<usize, GroupResponse>,
    mut parts: Vec<bytes::Bytes>,
) -> Result<Vec<api::SearchHit>> {
    let mut data = parts.split_off(batch.len()).into_iter();
    for GroupResponse { response, slice_count, .. } in responses.values_mut() {
        fill_response(response, data.by_ref().take(*slice_count).collect());
        response.objects.reverse();
    }
    let create_hit = |((ranked, fields), correction_us): ((Ranked<DocumentKey>, _), i64)| {
        let Ranked { item: key, score, vector_score, text_score } = ranked;
        let Document { attributes_json, text, write_time_us, has_disputed_time, .. } =
            decode_document(&fields)?;
        let correction_us = if has_disputed_time { correction_us } else { 0 };
        let group = responses.get_mut(&key.group_index).expect("each group of a hit is planned");
        Ok(api::SearchHit {
            group: group.name.clone(),
            group_version: group.response.version,
            object: group.response.objects.pop(),
            score,
            vector_score,
            text_score,
            attributes_json,
            text,
            write_time_us: write_time_us.saturating_add_signed(correction_us),
        })
    };
    batch.into_iter().zip(parts).zip(corrections_us).map(create_hit).collect()
}
