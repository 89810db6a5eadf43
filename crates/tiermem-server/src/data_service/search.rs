//! `Memory.Search`.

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
        let options = CallOptions { may_forward: true, ..options };
        Box::pin(search_shards(&request, |request| self.search_shard(options, request))).await
    }

    async fn search_shard(
        &self,
        options: CallOptions,
        request: api::SearchRequest,
    ) -> Result<api::SearchResponse> {
        let forward = async |client: Client, request| client.search(request).await;
        self.dispatch_query(options, request, NodeService::search, forward).await
    }
}
