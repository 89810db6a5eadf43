//! Searches a namespace that spans shards.
//!
//! BM25 needs the statistics of exactly the snapshots that are ranked. In a search with text, each shard
//! therefore keeps its snapshot, adds its statistics to those in the request, and calls the next shard.
//! The response has the totals and the rankings of all later shards.

use tiermem_proto::Result;
use tiermem_proto::api::{SearchHit, SearchRequest, SearchResponse, ShardSearch};

use crate::query::Query;
use crate::ranking::{Ranked, TopList};

/// Merges the rankings of all shards. `send` passes a request to the shard that its `shard` field selects.
/// Each response names the start of the next shard, so a concurrent split skips and repeats no group.
/// `keys_only` is passed in [`ShardSearch`]. `reserve_bytes` gets the size of the hits that are kept
/// while the next shard runs.
pub async fn search_shards<Call: Future<Output = Result<SearchResponse>>>(
    request: &SearchRequest,
    keys_only: bool,
    send: impl Fn(SearchRequest) -> Call,
    mut reserve_bytes: impl FnMut(u64) -> Result<()>,
) -> Result<SearchResponse> {
    let query = Query::compile_ranking(request)?;
    let (mut shard, mut items, mut partial_groups) =
        (Some(ShardSearch::default()), Vec::new(), Vec::new());
    while let Some(next) = shard {
        let next = Some(ShardSearch { keys_only, ..next });
        let response = send(SearchRequest { shard: next, ..request.clone() }).await?;
        shard = response.shard.filter(|next| !next.cursor.is_empty());
        partial_groups.extend(response.partial_groups);
        items.extend(response.hits);
        query.truncate_rankings(&mut items);
        if shard.is_some() {
            reserve_bytes(items.iter().map(|hit| prost::Message::encoded_len(hit) as u64).sum())?;
        }
    }
    let items = items.into_iter().map(|item| Ranked {
        vector_score: item.vector_score,
        text_score: item.text_score,
        score: None,
        item,
    });
    let hits = query.select_hits(items.collect()).into_iter();
    let hits = hits.map(|Ranked { item, score, .. }| SearchHit { score, ..item });
    Ok(SearchResponse { hits: hits.collect(), partial_groups, ..Default::default() })
}

impl Query {
    /// Keeps those `hits` that are within the depth of a ranking. They are in the order of groups and names.
    pub fn truncate_rankings(&self, hits: &mut Vec<SearchHit>) {
        let depth = self.get_depth();
        let mut is_kept =
            Vec::from_iter((0..hits.len()).map(|index| self.includes_unranked && index < depth));
        for get_score in [|hit: &SearchHit| hit.vector_score, |hit: &SearchHit| hit.text_score] {
            let mut best = TopList::new(depth);
            for (index, hit) in hits.iter().enumerate() {
                if let Some(score) = get_score(hit) {
                    best.insert(score, index);
                }
            }
            best.into_items().for_each(|(_, index)| is_kept[index] = true);
        }
        let mut is_kept = is_kept.into_iter();
        hits.retain(|_| is_kept.next() == Some(true));
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Poll, Waker};

    use super::*;

    #[test]
    fn only_the_best_hits_are_kept_between_shards() {
        let request = SearchRequest {
            namespace: "n".into(),
            vector: vec![1.0],
            limit: 1,
            ..Default::default()
        };
        let send = async |request: SearchRequest| {
            let cursor = request.shard.unwrap().cursor + "a";
            let vector_score = Some(cursor.len() as f64);
            let hit = SearchHit { vector_score, text: "a".repeat(1000), ..Default::default() };
            let shard = (cursor.len() < 12).then(|| ShardSearch { cursor, ..Default::default() });
            Ok(SearchResponse { hits: vec![hit], shard, ..Default::default() })
        };
        let reserve_bytes = |bytes| {
            assert!((1000..2000).contains(&bytes), "bytes={bytes}");
            Ok(())
        };
        let search = std::pin::pin!(search_shards(&request, false, send, reserve_bytes));
        let Poll::Ready(response) = search.poll(&mut Context::from_waker(Waker::noop())) else {
            panic!("no call waits");
        };
        assert_eq!(
            Vec::from_iter(response.unwrap().hits.iter().map(|hit| hit.score)),
            [Some(12.0)]
        );
    }
}
