//! Keeps the best documents, and fuses two rankings. Equal scores are ordered by group and name.

use std::cmp::Ordering;
use std::collections::BinaryHeap;

use tiermem_shard::Slot;

use crate::query::Query;

/// The constant of reciprocal rank fusion.
const FUSION_RANK_OFFSET: f64 = 60.0;
/// A hybrid search adds the ranks up to this one. A document without such a rank has only its better one.
/// The score of a hit thus depends on no rank beyond its own position, so all pages follow one order.
pub const FUSION_DEPTH: usize = 100;

/// Identifies a document within one search.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DocumentKey {
    /// [`crate::GroupScope::index`] of its group.
    pub group_index: usize,
    /// The name of its object.
    pub name: String,
    /// The payload that begins with its search fields.
    pub slot: Slot,
}

/// A score whose ascending order is from the best to the worst.
#[derive(Clone, Copy)]
pub struct Descending(pub f64);

impl Ord for Descending {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.total_cmp(&self.0)
    }
}

impl PartialOrd for Descending {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Descending {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Descending {}

/// The best `capacity` items so far.
pub struct TopList<T> {
    items: BinaryHeap<(Descending, T)>,
    capacity: usize,
}

impl<T: Ord> TopList<T> {
    pub fn new(capacity: usize) -> Self {
        Self { items: BinaryHeap::new(), capacity }
    }

    /// The item that the next better one replaces, once the list is full.
    pub fn get_worst(&self) -> Option<&(Descending, T)> {
        self.items.peek().filter(|_| self.items.len() == self.capacity)
    }

    /// An item with a lower score cannot enter the list.
    pub fn get_min_score(&self) -> f64 {
        self.get_worst().map_or(f64::NEG_INFINITY, |(score, _)| score.0)
    }

    pub fn insert(&mut self, score: f64, item: T) {
        self.items.push((Descending(score), item));
        if self.items.len() > self.capacity {
            self.items.pop();
        }
    }

    pub fn into_items(self) -> impl Iterator<Item = (f64, T)> {
        self.items.into_iter().map(|(score, item)| (score.0, item))
    }
}

/// An item with its score in each ranking that has it.
#[derive(Clone, Debug, PartialEq)]
pub struct Ranked<T> {
    /// The item.
    pub item: T,
    /// Its similarity with the vector.
    pub vector_score: Option<f64>,
    /// Its BM25 score.
    pub text_score: Option<f64>,
    /// The score of a hit, unless the query has neither a vector nor text.
    pub score: Option<f64>,
}

impl Query {
    /// Selects and orders the hits. `items` are in the order of their groups and names, and include
    /// the best [`Self::get_depth`] of each ranking.
    pub fn select_hits<T>(&self, mut items: Vec<Ranked<T>>) -> Vec<Ranked<T>> {
        let is_hybrid = self.vector.is_some() && self.has_text();
        let compute_fusion_score = |rank: usize| (FUSION_RANK_OFFSET + rank as f64).recip();
        let min_fused_score = compute_fusion_score(FUSION_DEPTH);
        for get_score in [|item: &Ranked<T>| item.vector_score, |item: &Ranked<T>| item.text_score]
        {
            let scores = items.iter().map(get_score).enumerate();
            let mut ranking =
                Vec::from_iter(scores.filter_map(|(index, s)| Some((Descending(s?), index))));
            ranking.sort_unstable();
            for ((score, index), rank) in ranking.into_iter().zip(1..=self.get_depth()) {
                let score = if is_hybrid { compute_fusion_score(rank) } else { score.0 };
                let total = &mut items[index].score;
                *total = Some(match *total {
                    Some(first) if rank <= FUSION_DEPTH && first >= min_fused_score => {
                        first + score
                    }
                    first => first.map_or(score, |first| first.max(score)),
                });
            }
        }
        items.retain(|item| item.score.is_some() || self.includes_unranked);
        items.sort_by_key(|item| Descending(item.score.unwrap_or(f64::NEG_INFINITY)));
        items.into_iter().take(self.hit_indexes.end).skip(self.hit_indexes.start).collect()
    }
}
