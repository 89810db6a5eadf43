//! Searches a namespace that spans shards.
//!
//! BM25 needs the statistics of exactly the snapshots that are ranked. In a search with text, each shard
//! therefore keeps its snapshot, adds its statistics to those in the request, and calls the next shard.
//! The response has the totals and the rankings of all later shards.

use std::collections::VecDeque;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tiermem_proto::api::{SearchHit, SearchRequest, SearchResponse, ShardSearch};
use tiermem_proto::{Error, Result};

use crate::query::Query;
use crate::ranking::{Ranked, TopList};

/// The shards that one search calls at a time.
const CONCURRENT_SHARD_COUNT: usize = 8;

/// Merges the rankings of all shards. `send` passes a request to the shard that its `shard` field selects.
/// A search by vector starts at once at the first shard and at `known_cursors`, which are ascending starts
/// of later ones. Each response names the start of the next shard, so a concurrent split skips and repeats
/// no group. `keys_only` is passed in [`ShardSearch`]. `reserve_bytes` gets the size of the hits that are
/// kept while other shards run.
pub async fn search_shards<Call: Future<Output = Result<SearchResponse>>>(
    request: &SearchRequest,
    known_cursors: &[String],
    keys_only: bool,
    send: impl Fn(SearchRequest) -> Call,
    mut reserve_bytes: impl FnMut(u64) -> Result<()>,
) -> Result<SearchResponse> {
    let query = Query::compile_ranking(request)?;
    // A search in name order ends at its limit, and one with text passes through the shards itself.
    let cursors = if query.ranks_by_name() || query.has_text() { &[] } else { known_cursors };
    // Each call is for a part of the groups up to the cursor `end`; all further groups if that is empty.
    let start_call = |shard: ShardSearch, end: String| {
        let shard = Some(ShardSearch { keys_only, ..shard });
        send(SearchRequest { shard, ..request.clone() }).map(|result| (result, end))
    };
    let bounds = [&[String::new()], cursors, &[String::new()]].concat();
    let mut pending = VecDeque::from(bounds);
    let (mut calls, mut items, mut partial_groups) =
        (FuturesUnordered::new(), Vec::new(), Vec::new());
    loop {
        while calls.len() < CONCURRENT_SHARD_COUNT
            && let Some(cursor) = pending.pop_front()
            && let Some(end) = pending.front()
        {
            calls.push(start_call(ShardSearch { cursor, ..Default::default() }, end.clone()));
        }
        let Some((response, end)) = calls.next().await else { break };
        let SearchResponse { hits, partial_groups: groups, shard, .. } = response?;
        partial_groups.extend(groups);
        items.extend(hits);
        items.sort_by(|left, right| left.group.cmp(&right.group));
        query.truncate_rankings(&mut items);
        let next = shard.unwrap_or_default();
        if !end.is_empty() && (next.cursor.is_empty() || next.cursor > end) {
            return Err(Error::unavailable(
                "the shards of the namespace differ from the cluster map",
            ));
        }
        if next.cursor != end && !(query.ranks_by_name() && items.len() >= query.get_depth()) {
            calls.push(start_call(next, end));
        }
        if !calls.is_empty() || pending.len() > 1 {
            reserve_bytes(items.iter().map(|hit| prost::Message::encoded_len(hit) as u64).sum())?;
        }
    }
    partial_groups.sort_unstable();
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
    use std::cell::RefCell;
    use std::task::{Context, Poll, Waker};

    use tiermem_proto::ErrorKind;

    use super::*;

    fn run_to_completion<T>(future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            if let Poll::Ready(output) =
                future.as_mut().poll(&mut Context::from_waker(Waker::noop()))
            {
                return output;
            }
        }
    }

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
        let response = run_to_completion(search_shards(&request, &[], false, send, reserve_bytes));
        assert_eq!(
            Vec::from_iter(response.unwrap().hits.iter().map(|hit| hit.score)),
            [Some(12.0)]
        );
    }

    /// Searches the shards that start after "", "b", "d" and "f", each with one hit of the same score.
    /// Returns the groups of the hits, and the cursors of the calls in the order of their starts.
    fn search_four_shards(vector: Vec<f32>, known_cursors: &[&str]) -> Result<[String; 2]> {
        let request =
            SearchRequest { namespace: "n".into(), vector, limit: 3, ..Default::default() };
        let started = RefCell::new(Vec::new());
        let send = |request: SearchRequest| {
            let start = request.shard.unwrap().cursor;
            started.borrow_mut().push(start.clone());
            let next = ["b", "d", "f"].into_iter().find(|cursor| **cursor > *start);
            let shard =
                next.map(|cursor| ShardSearch { cursor: cursor.into(), ..Default::default() });
            let vector_score = request.vector.first().map(|_| 1.0);
            // The first shard answers last.
            let mut poll_count = if start.is_empty() { 5 } else { 0 };
            let hit = SearchHit { group: start + "a", vector_score, ..Default::default() };
            let response = SearchResponse { hits: vec![hit], shard, ..Default::default() };
            std::future::poll_fn(move |context| {
                poll_count -= 1;
                context.waker().wake_by_ref();
                if poll_count < 0 { Poll::Ready(Ok(response.clone())) } else { Poll::Pending }
            })
        };
        let cursors = Vec::from_iter(known_cursors.iter().map(|cursor| cursor.to_string()));
        let hits =
            run_to_completion(search_shards(&request, &cursors, false, send, |_| Ok(())))?.hits;
        Ok([
            Vec::from_iter(hits.into_iter().map(|hit| hit.group)).join(","),
            started.take().join(","),
        ])
    }

    #[test]
    fn known_shards_run_at_once_and_a_search_by_name_ends_at_its_limit() {
        let cases = [
            ("all known", vec![1.0], &["b", "d", "f"][..], ",b,d,f"),
            ("two recent splits", vec![1.0], &["d"], ",d,f,b"),
            ("name order", vec![], &["b", "d", "f"], ",b,d"),
        ];
        for (case_name, vector, known_cursors, expected_calls) in cases {
            let result = search_four_shards(vector, known_cursors).unwrap();
            assert_eq!(result, ["a,ba,da", expected_calls], "case: {case_name}");
        }
        for absent_boundary in ["c", "g"] {
            let error = search_four_shards(vec![1.0], &[absent_boundary]).unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Unavailable);
        }
    }
}
