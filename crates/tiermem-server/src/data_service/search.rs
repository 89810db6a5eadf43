//! `Memory.Search`.

use futures::future::BoxFuture;
use tiermem_admission::{FlowId, Resource};
use tiermem_client::Client;
use tiermem_node::NodeService;
use tiermem_proto::{Error, ErrorKind, Result, api};
use tiermem_search::{check_response_size, search_shards};

use super::{CallOptions, DataService};

impl DataService {
    pub async fn search(
        &self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> Result<api::SearchResponse> {
        let namespace_request =
            (request.group.is_none() && request.shard.is_none()).then(|| request.clone());
        let response = self.search_shard(options, request).await?;
        let Some(request) = namespace_request.filter(|_| response.shard.is_some()) else {
            return Ok(response);
        };
        let send = |request| self.clone().send_to_shard(options, request);
        match Box::pin(search_shards(&request, send)).await {
            // The shards send the data of all their candidates, of which only few may be hits.
            Err(error) if error.kind() == ErrorKind::LimitExceeded && !request.metadata_only => {
                let request = api::SearchRequest { metadata_only: true, ..request };
                let mut response = Box::pin(search_shards(&request, send)).await?;
                Box::pin(self.read_hits(options, &request, &mut response)).await?;
                Ok(response)
            }
            result => result,
        }
    }

    /// Adds the data to the hits of `response`. Fails with `Unavailable` if one has changed.
    async fn read_hits(
        &self,
        options: CallOptions,
        request: &api::SearchRequest,
        response: &mut api::SearchResponse,
    ) -> Result<()> {
        let data_bytes: u64 =
            response.hits.iter().flat_map(|hit| &hit.object).map(|o| o.size).sum();
        let response_bytes = data_bytes + prost::Message::encoded_len(response) as u64;
        check_response_size(response_bytes)?;
        let flow = FlowId::of_tenant(self.principal.get_tenant());
        let admission = self.service.get_admission()?;
        let _memory = admission.admit(Resource::CallMemory, flow, response_bytes).await?;
        for api::SearchHit { group, object, .. } in &mut response.hits {
            let Some(object) = object else { continue };
            let read = api::ReadRequest {
                namespace: request.namespace.clone(),
                group: group.clone(),
                objects: vec![api::ObjectRead { name: object.name.clone(), ..Default::default() }],
                no_touch: request.no_touch,
                ..Default::default()
            };
            let mut result = self.read(CallOptions { may_forward: true, ..options }, read).await?;
            *object = (result.objects.pop_if(|current| current.version == object.version))
                .ok_or_else(|| Error::unavailable("a hit has changed; search again"))?;
        }
        Ok(())
    }

    async fn search_shard(
        &self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> Result<api::SearchResponse> {
        let forward = async |client: Client, request| client.search(request).await;
        // Each forwarding would shorten the deadline by a tenth. The nested call ends with this one.
        let (sender, nested_options) = (self.clone(), CallOptions { deadline: None, ..options });
        let send_to_shard = move |request| sender.clone().send_to_shard(nested_options, request);
        let run_locally =
            async |service: &NodeService, tenant: &str, request: &api::SearchRequest| {
                service.search_with_sender(tenant, request, &send_to_shard).await
            };
        self.dispatch_query(options, request, run_locally, forward).await
    }

    fn send_to_shard(
        self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> BoxFuture<'static, Result<api::SearchResponse>> {
        let options = CallOptions { may_forward: true, ..options };
        Box::pin(async move { self.search_shard(options, request).await })
    }
}
