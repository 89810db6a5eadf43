//! `Memory.Search`.

use std::collections::BTreeMap;

use futures::future::BoxFuture;
use tiermem_admission::{Admission, FlowId, Permit, Resource};
use tiermem_client::Client;
use tiermem_node::{Caller, NodeService};
use tiermem_proto::{Error, ErrorKind, Result, api};
use tiermem_search::{check_response_size, decode_document, search_shards};

use super::{CallOptions, DataService};
use crate::access::Metering;
use crate::gateway::Effect;

/// The hits of one read. Their search fields take at most 16 MB.
const READ_HIT_COUNT: usize = 16;
/// Hits up to this size are not charged, so that searches which wait for the archive block no small one.
const MAX_UNCHARGED_BYTES: u64 = 4 << 20;

/// The charge for the hits that one search across shards keeps.
struct MergeMemory {
    admission: Admission,
    flow: FlowId,
    permit: Option<Permit>,
}

impl MergeMemory {
    /// Replaces the charge by `bytes`, and returns false if the resource has reached its capacity.
    fn try_reserve_below_capacity(&mut self, bytes: u64) -> bool {
        self.permit = None;
        if bytes <= MAX_UNCHARGED_BYTES {
            return true;
        }
        self.permit = self.admission.admit_now(Resource::SearchMergeMemory, self.flow, bytes).ok();
        self.permit.is_some()
    }

    /// Raises the charge to `bytes`. It can use the room between the capacity and the hard limit.
    fn reserve_below_hard_limit(&mut self, bytes: u64) -> Result<()> {
        if bytes > MAX_UNCHARGED_BYTES {
            let create_permit =
                || self.admission.force_admit(Resource::SearchMergeMemory, self.flow, 1);
            self.permit.get_or_insert_with(create_permit).try_grow(bytes)?;
        }
        Ok(())
    }
}

impl DataService {
    pub async fn search(
        &self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> Result<api::SearchResponse> {
        if request.shard.is_some() {
            // The cursor in the response is a shard boundary, which may be a name of a deleted tenant.
            self.require_admin("search")?;
        }
        let namespace_request =
            (request.group.is_none() && request.shard.is_none()).then(|| request.clone());
        let response = self.search_shard(options, request, Metering::Counted).await?;
        let Some(request) = namespace_request.filter(|_| response.shard.is_some()) else {
            return Ok(response);
        };
        let cursors = self.service.list_search_cursors(self.principal.get_tenant(), &request)?;
        let send = |request| self.clone().send_to_shard(options, request);
        let flow = FlowId::of_tenant(self.principal.get_tenant());
        let mut memory =
            MergeMemory { admission: self.service.get_admission()?.clone(), flow, permit: None };
        let mut is_memory_full = false;
        let reserve_bytes = |bytes| {
            check_response_size(bytes)?;
            is_memory_full = !memory.try_reserve_below_capacity(bytes);
            match is_memory_full {
                true => Err(Error::unavailable("search_merge_memory is full")),
                false => Ok(()),
            }
        };
        let result = Box::pin(search_shards(&request, &cursors, false, send, reserve_bytes)).await;
        match result {
            // The shards send the fields and the data of all their candidates, of which only few may be hits.
            Err(error) if is_memory_full || error.kind() == ErrorKind::LimitExceeded => {
                memory.permit = None;
                let reserve_bytes = |bytes| memory.reserve_below_hard_limit(bytes);
                let key_request = api::SearchRequest { metadata_only: true, ..request.clone() };
                let mut response =
                    Box::pin(search_shards(&key_request, &cursors, true, send, reserve_bytes))
                        .await?;
                Box::pin(self.read_hits(options, &request, &mut response, &mut memory)).await?;
                Ok(response)
            }
            result => result,
        }
    }

    /// Adds the objects and the search fields to the hits of `response`, which have only their keys and
    /// scores. Fails with `Unavailable` if one has changed.
    async fn read_hits(
        &self,
        options: CallOptions,
        request: &api::SearchRequest,
        response: &mut api::SearchResponse,
        memory: &mut MergeMemory,
    ) -> Result<()> {
        let mut response_bytes = prost::Message::encoded_len(response) as u64;
        memory.reserve_below_hard_limit(response_bytes)?;
        let mut hits_by_group = BTreeMap::<_, Vec<_>>::new();
        for hit in &mut response.hits {
            hits_by_group.entry(hit.group.clone()).or_default().push(hit);
        }
        for hits in hits_by_group.values_mut().flat_map(|hits| hits.chunks_mut(READ_HIT_COUNT)) {
            let selection = api::ObjectRead { search_fields: true, ..Default::default() };
            let all_fields = self.read_hit_objects(options, request, hits, selection).await?;
            let selection =
                api::ObjectRead { metadata_only: request.metadata_only, ..Default::default() };
            let objects = self.read_hit_objects(options, request, hits, selection).await?;
            for ((hit, fields), object) in hits.iter_mut().zip(all_fields).zip(objects) {
                let (document, key_bytes) =
                    (decode_document(&fields.data)?, prost::Message::encoded_len(*hit));
                (hit.text, hit.attributes_json) = (document.text, document.attributes_json);
                (hit.object, hit.write_time_us) = (
                    Some(object),
                    document.write_time_us.saturating_add_signed(fields.write_time_correction_us),
                );
                response_bytes +=
                    prost::Message::encoded_len(*hit).saturating_sub(key_bytes) as u64;
            }
            check_response_size(response_bytes)?;
            memory.reserve_below_hard_limit(response_bytes)?;
        }
        Ok(())
    }

    /// Reads `selection` of the objects of `hits`, which are in one group, at the versions that were scored.
    async fn read_hit_objects(
        &self,
        options: CallOptions,
        request: &api::SearchRequest,
        hits: &[&mut api::SearchHit],
        selection: api::ObjectRead,
    ) -> Result<Vec<api::Object>> {
        let keys = Vec::from_iter(hits.iter().flat_map(|hit| &hit.object));
        let select =
            |key: &&api::Object| api::ObjectRead { name: key.name.clone(), ..selection.clone() };
        let read = api::ReadRequest {
            namespace: request.namespace.clone(),
            group: hits[0].group.clone(),
            objects: keys.iter().map(select).collect(),
            no_touch: request.no_touch,
            ..Default::default()
        };
        let forward = async |client: Client, request| client.read(request).await;
        let run_locally =
            async |service: &NodeService, caller: Caller<'_>, request: &api::ReadRequest| {
                service.read(caller.tenant, request).await
            };
        let options = CallOptions { may_forward: true, ..options };
        let objects = self
            .dispatch(options, read, Effect::None, Metering::Exempt, run_locally, forward)
            .await?
            .objects;
        match objects.iter().map(|object| object.version).eq(keys.iter().map(|key| key.version)) {
            true => Ok(objects),
            false => Err(Error::unavailable("a hit has changed; search again")),
        }
    }

    async fn search_shard(
        &self,
        options: CallOptions,
        request: api::SearchRequest,
        metering: Metering,
    ) -> Result<api::SearchResponse> {
        let forward = async |client: Client, request| client.search(request).await;
        // Each forwarding would shorten the deadline by a tenth. The nested call ends with this one.
        let (sender, nested_options) = (self.clone(), CallOptions { deadline: None, ..options });
        let send_to_shard = move |request| sender.clone().send_to_shard(nested_options, request);
        let run_locally =
            async |service: &NodeService, caller: Caller<'_>, request: &api::SearchRequest| {
                service.search_with_sender(caller.tenant, request, &send_to_shard).await
            };
        self.dispatch(options, request, Effect::None, metering, run_locally, forward).await
    }

    fn send_to_shard(
        self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> BoxFuture<'static, Result<api::SearchResponse>> {
        let options = CallOptions { may_forward: true, ..options };
        Box::pin(async move { self.search_shard(options, request, Metering::Exempt).await })
    }
}
