//! `Memory.Search`.

use futures::future::BoxFuture;
use tiermem_client::Client;
use tiermem_node::NodeService;
use tiermem_proto::{Result, api};
use tiermem_search::search_shards;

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
        Box::pin(search_shards(&request, send)).await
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
