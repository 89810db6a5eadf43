//! Searches, and their builder.

use std::time::SystemTime;

use futures::future::BoxFuture;
use tiermem_proto::search_limits::{encode_search_start, validate_search};

use crate::api::{Metric, SearchRequest, SearchResponse};
use crate::commit::to_microseconds;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

impl Client {
    /// Searches a group or a namespace.
    pub fn search(&self, request: SearchRequest) -> BoxFuture<'_, Result<SearchResponse>> {
        Box::pin(async move {
            validate_search(&request)?;
            let key = encode_search_start(self.get_tenant(), &request);
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(&key), state, |attempt| async move {
                attempt.create_memory_stub().search(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Starts a search of the groups of `namespace` whose names start with `group_prefix`.
    pub fn search_namespace(
        &self,
        namespace: impl Into<String>,
        group_prefix: impl Into<String>,
    ) -> SearchBuilder {
        let (namespace, group_prefix) = (namespace.into(), group_prefix.into());
        SearchBuilder::new(
            self.clone(),
            SearchRequest { namespace, group_prefix, ..Default::default() },
        )
    }
}

/// Collects the conditions of one search. Awaiting it sends the search.
#[must_use = "the search is sent when the builder is awaited"]
#[derive(Clone, Debug)]
pub struct SearchBuilder {
    client: Client,
    request: SearchRequest,
}

fn convert_time(time: SystemTime) -> u64 {
    to_microseconds(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

impl SearchBuilder {
    pub(crate) fn new(client: Client, request: SearchRequest) -> Self {
        Self { client, request }
    }

    /// Ranks by the similarity of the embeddings with `vector`.
    pub fn vector(mut self, vector: impl Into<Vec<f32>>) -> Self {
        self.request.vector = vector.into();
        self
    }

    /// Replaces the cosine similarity.
    pub fn metric(mut self, metric: Metric) -> Self {
        self.request.set_metric(metric);
        self
    }

    /// Allows a faster vector search that may miss some of the best objects.
    pub fn approximate(mut self) -> Self {
        self.request.approximate = true;
        self
    }

    /// Ranks by the BM25 score of `text`. With a vector, both rankings are fused.
    pub fn text(mut self, text: impl Into<String>) -> Self {
        self.request.text = Some(text.into());
        self
    }

    /// Selects the objects whose attributes match a JSON filter, such as a `serde_json::Value`.
    pub fn filter(mut self, json: impl ToString) -> Self {
        self.request.filter_json = json.to_string();
        self
    }

    /// Selects the objects whose names start with `prefix`.
    pub fn name_prefix(mut self, prefix: impl Into<String>) -> Self {
        self.request.name_prefix = prefix.into();
        self
    }

    /// Selects the objects that were written at or after `time`.
    pub fn written_after(mut self, time: SystemTime) -> Self {
        self.request.written_after_us = Some(convert_time(time));
        self
    }

    /// Selects the objects that were written before `time`.
    pub fn written_before(mut self, time: SystemTime) -> Self {
        self.request.written_before_us = Some(convert_time(time));
        self
    }

    /// Returns up to `hit_count` hits instead of 10.
    pub fn limit(mut self, hit_count: u32) -> Self {
        self.request.limit = hit_count;
        self
    }

    /// Skips the best `hit_count` hits.
    pub fn offset(mut self, hit_count: u32) -> Self {
        self.request.offset = hit_count;
        self
    }

    /// Returns the hits without their data.
    pub fn metadata_only(mut self) -> Self {
        self.request.metadata_only = true;
        self
    }

    /// Leaves the idle times and the placement unchanged.
    pub fn no_touch(mut self) -> Self {
        self.request.no_touch = true;
        self
    }

    /// Sends the search, as awaiting the builder does.
    pub async fn send(self) -> Result<SearchResponse> {
        self.client.search(self.request).await
    }
}

impl IntoFuture for SearchBuilder {
    type Output = Result<SearchResponse>;
    type IntoFuture = BoxFuture<'static, Self::Output>;

    fn into_future(self) -> Self::IntoFuture {
        Box::pin(self.send())
    }
}
