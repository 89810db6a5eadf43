//! Measures one kind of search on one system, and checks every answer.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use serde::Serialize;

use super::dataset::{Dataset, HIT_COUNT, Item, QUERY_COUNT, TOPIC_COUNT};
use crate::latency::{LatencyHistogram, LatencySummary};
use crate::tasks::run_concurrently;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchKind {
    Exact,
    Approximate,
    /// Selects the topic with the index of the query.
    Filter,
    Keywords,
}

pub trait SearchSystem: Send + Sync + 'static {
    const NAME: &str;

    /// Returns the indexes of the best items, after it has received their text.
    fn search(
        &self,
        kind: SearchKind,
        query: &Item,
        topic: usize,
    ) -> impl Future<Output = Result<Vec<usize>>> + Send;
}

#[derive(Serialize)]
pub struct Measurement {
    pub system: &'static str,
    pub kind: SearchKind,
    /// Of one caller.
    pub latency: LatencySummary,
    pub queries_per_second: f64,
    /// The share of the best items that a vector search has found.
    pub recall: Option<f64>,
}

#[derive(Clone)]
pub struct Load {
    pub dataset: Arc<Dataset>,
    pub concurrency: usize,
    pub duration: Duration,
}

impl Load {
    /// Returns the latency, and how many of how many nearest items were found.
    pub async fn run_query(
        &self,
        system: &impl SearchSystem,
        kind: SearchKind,
        query_index: usize,
    ) -> Result<(Duration, usize, usize)> {
        let Dataset { items, queries, nearest } = &*self.dataset;
        let (query, nearest, start_time) =
            (&queries[query_index], &nearest[query_index], Instant::now());
        let hits = system.search(kind, query, query_index).await?;
        let (latency, distinct) = (start_time.elapsed(), BTreeSet::from_iter(hits.iter().copied()));
        let (found_count, expected_count) =
            (distinct.intersection(nearest).count(), nearest.len().min(HIT_COUNT));
        let has_user = |index: &usize| items[*index].user == query.user;
        let is_correct = match kind {
            SearchKind::Exact => found_count == expected_count,
            SearchKind::Approximate => true,
            SearchKind::Filter => {
                let matches = (query_index..items.len()).step_by(TOPIC_COUNT).filter(has_user);
                matches.take(HIT_COUNT).eq(hits.iter().copied())
            }
            SearchKind::Keywords => {
                let words = split_words(&query.text);
                hits.iter().all(|index| !split_words(&items[*index].text).is_disjoint(&words))
            }
        };
        ensure!(
            is_correct && distinct.len() == hits.len() && hits.iter().all(has_user),
            "wrong answer {hits:?} to the {kind:?} query {query_index}"
        );
        Ok((latency, found_count, expected_count))
    }

    pub async fn measure_kind<S: SearchSystem>(
        &self,
        system: &Arc<S>,
        kind: SearchKind,
    ) -> Result<Measurement> {
        eprintln!("measuring {} {kind:?}", S::NAME);
        let queries_per_second = self.measure_rate(system, kind).await?;
        let (mut latencies, mut found_count, mut expected_count) =
            (LatencyHistogram::default(), 0, 0);
        for query_index in 0..QUERY_COUNT {
            let result = self.run_query(&**system, kind, query_index).await?;
            latencies.record_latency(result.0);
            (found_count, expected_count) = (found_count + result.1, expected_count + result.2);
        }
        let has_vector = matches!(kind, SearchKind::Exact | SearchKind::Approximate);
        let recall = has_vector.then_some(found_count as f64 / expected_count as f64);
        let latency = latencies.compute_summary().context("no query has run")?;
        Ok(Measurement { system: S::NAME, kind, latency, queries_per_second, recall })
    }

    /// Runs `concurrency` callers in a closed loop, and returns the queries per second.
    pub async fn measure_rate(
        &self,
        system: &Arc<impl SearchSystem>,
        kind: SearchKind,
    ) -> Result<f64> {
        let (start_time, numbers) = (Instant::now(), Arc::new(Mutex::new(0usize..)));
        let run_caller = |_| {
            let (load, system, numbers) = (self.clone(), system.clone(), numbers.clone());
            async move {
                while start_time.elapsed() < load.duration {
                    let number = numbers.lock().next().unwrap_or_default();
                    load.run_query(&*system, kind, number % QUERY_COUNT).await?;
                }
                Ok(())
            }
        };
        run_concurrently(self.concurrency, (0..self.concurrency).map(run_caller)).await?;
        Ok(numbers.lock().start as f64 / start_time.elapsed().as_secs_f64())
    }
}

/// Returns the lowercase alphanumeric words of `text`.
fn split_words(text: &str) -> BTreeSet<String> {
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(str::to_lowercase).collect()
}
