//! The items and queries of the benchmark, and the answers of a brute-force scan.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::{StandardNormal, Zipf};
use serde::Deserialize;

pub const HIT_COUNT: usize = 10;
pub const QUERY_COUNT: usize = 200;
/// The filter of a query selects one of this many topics.
pub const TOPIC_COUNT: usize = 1000;
/// Synthetic vectors lie near a subspace, as embeddings do. No index helps with uniform ones.
const LATENT_DIMENSION_COUNT: usize = 48;
const CLUSTER_COUNT: usize = 200;
/// Single precision cannot order scores that are closer.
const SCORE_TOLERANCE: f64 = 1e-6;

#[derive(Deserialize)]
pub struct Item {
    pub text: String,
    pub embedding: Vec<f32>,
    #[serde(skip)]
    pub user: usize,
}

pub struct Dataset {
    pub items: Vec<Item>,
    pub queries: Vec<Item>,
    /// For each query, the indexes of the best items of its user, with those that tie with the last.
    pub nearest: Vec<BTreeSet<usize>>,
}

/// Reads `count` items from the lines of `embed_sentences.py`.
pub fn read_items(path: &Path, count: usize) -> Result<Vec<Item>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {path:?}"))?;
    let items = text.lines().take(count).map(serde_json::from_str).collect::<Result<Vec<_>, _>>();
    let items = items.with_context(|| format!("cannot parse {path:?}"))?;
    ensure!(items.len() == count, "{path:?} has {} lines, expected {count}", items.len());
    Ok(items)
}

pub fn generate_items(seed: u64, count: usize, dimension_count: usize) -> Result<Vec<Item>> {
    let mut random = SmallRng::seed_from_u64(seed);
    let draw_vector = |random: &mut SmallRng, length| -> Vec<f32> {
        random.sample_iter(StandardNormal).take(length).collect()
    };
    let basis = Vec::from_iter(
        (0..LATENT_DIMENSION_COUNT).map(|_| draw_vector(&mut random, dimension_count)),
    );
    let centers = Vec::from_iter(
        (0..CLUSTER_COUNT).map(|_| draw_vector(&mut random, LATENT_DIMENSION_COUNT)),
    );
    let words = Zipf::new(20_000.0, 1.0)?;
    let generate_item = |_| {
        let mut embedding = draw_vector(&mut random, dimension_count);
        for (axis, center) in basis.iter().zip(&centers[random.random_range(0..CLUSTER_COUNT)]) {
            let weight = (center + random.sample::<f32, _>(StandardNormal)) / 4.0;
            embedding.iter_mut().zip(axis).for_each(|(value, unit)| *value += weight * unit);
        }
        let text = (0..20).map(|_| format!("w{} ", random.sample::<f64, _>(words))).collect();
        Item { text, embedding, user: 0 }
    };
    Ok((0..count).map(generate_item).collect())
}

impl Dataset {
    /// Takes the last `QUERY_COUNT` of `items` as queries. Both belong to users by a Zipf distribution.
    pub fn new(seed: u64, mut items: Vec<Item>, user_count: usize) -> Result<Self> {
        let (mut random, users) =
            (SmallRng::seed_from_u64(!seed), Zipf::new(user_count as f64, 0.9)?);
        items.iter_mut().for_each(|item| item.user = random.sample::<f64, _>(users) as usize - 1);
        let queries = items.split_off(items.len() - QUERY_COUNT);
        let nearest = std::thread::scope(|scope| {
            let items = &items;
            let start = |query| scope.spawn(move || find_nearest(items, query));
            let scans = Vec::from_iter(queries.iter().map(start));
            scans.into_iter().map(|scan| scan.join().expect("a scan does not panic")).collect()
        });
        Ok(Self { items, queries, nearest })
    }
}

fn find_nearest(items: &[Item], query: &Item) -> BTreeSet<usize> {
    let candidates = items.iter().enumerate().filter(|(_, item)| item.user == query.user);
    let mut scores = Vec::from_iter(candidates.map(|(index, item)| {
        let pairs = item.embedding.iter().zip(&query.embedding);
        let [product, left, right] = pairs.fold([0.0; 3], |sums, (a, b)| {
            let (a, b) = (f64::from(*a), f64::from(*b));
            [sums[0] + a * b, sums[1] + a * a, sums[2] + b * b]
        });
        (product / (left * right).sqrt(), index)
    }));
    scores.sort_by(|a, b| b.0.total_cmp(&a.0));
    let min_score = scores.get(HIT_COUNT - 1).map_or(-1.0, |(score, _)| *score) - SCORE_TOLERANCE;
    scores
        .into_iter()
        .take_while(|(score, _)| *score >= min_score)
        .map(|(_, index)| index)
        .collect()
}
