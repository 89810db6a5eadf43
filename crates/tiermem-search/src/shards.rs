//! Searches a namespace that spans shards.

use tiermem_proto::Result;
use tiermem_proto::api::{SearchRequest, SearchResponse, ShardSearch};

use crate::query::Query;
use crate::ranking::Ranked;

/// Collects the text statistics of all shards, and then merges their rankings. `send` passes a request
/// to the shard that its `shard` field selects.
pub async fn search_shards<Call: Future<Output = Result<SearchResponse>>>(
    request: &SearchRequest,
    send: impl Fn(SearchRequest) -> Call,
) -> Result<SearchResponse> {
    let query = Query::compile(request)?;
    let mut statistics = query.create_statistics();
    if query.has_text() {
        let responses = visit_shards(request, ShardSearch::default(), &send).await?;
        for part in responses.into_iter().filter_map(|response| response.shard?.statistics) {
            statistics.object_count += part.object_count;
            statistics.token_count += part.token_count;
            let counts = statistics.term_object_counts.iter_mut().zip(part.term_object_counts);
            counts.for_each(|(sum, count)| *sum += count);
        }
    }
    let shard = ShardSearch { statistics: Some(statistics), ..Default::default() };
    let responses = visit_shards(request, shard, &send).await?;
    let partial_groups = responses.iter().flat_map(|r| r.partial_groups.clone()).collect();
    let items = responses.into_iter().flat_map(|response| response.hits).map(|item| Ranked {
        vector_score: item.vector_score,
        text_score: item.text_score,
        score: None,
        item,
    });
    let hits =
        query.select_hits(items.collect()).into_iter().map(|Ranked { mut item, score, .. }| {
            item.score = score;
            item
        });
    Ok(SearchResponse { hits: hits.collect(), partial_groups, ..Default::default() })
}

/// Each response names the start of the next shard, so a concurrent split skips and repeats no group.
async fn visit_shards<Call: Future<Output = Result<SearchResponse>>>(
    request: &SearchRequest,
    mut shard: ShardSearch,
    send: &impl Fn(SearchRequest) -> Call,
) -> Result<Vec<SearchResponse>> {
    let mut responses = Vec::new();
    loop {
        let response =
            send(SearchRequest { shard: Some(shard.clone()), ..request.clone() }).await?;
        shard.cursor = response.shard.as_ref().map(|next| next.cursor.clone()).unwrap_or_default();
        responses.push(response);
        if shard.cursor.is_empty() {
            return Ok(responses);
        }
    }
}
