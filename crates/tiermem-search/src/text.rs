//! BM25 scores.

use tiermem_proto::api::TextStatistics;

/// The parameter k1 of BM25.
const SATURATION: f64 = 1.2;
/// The parameter b of BM25.
const LENGTH_WEIGHT: f64 = 0.75;

/// The weights of one query.
#[derive(Default)]
pub struct Bm25 {
    inverse_frequencies: Vec<f64>,
    mean_token_count: f64,
}

impl Bm25 {
    pub fn new(statistics: &TextStatistics) -> Self {
        let object_count = statistics.object_count as f64;
        let invert = |count: f64| ((object_count - count + 0.5) / (count + 0.5)).ln_1p();
        let counts = statistics.term_object_counts.iter();
        Self {
            inverse_frequencies: counts.map(|count| invert(*count as f64)).collect(),
            mean_token_count: statistics.token_count as f64 / object_count,
        }
    }

    /// The term frequency at which a text of `token_count` tokens gets half of the highest score.
    pub fn compute_half_saturation(&self, token_count: f64) -> f64 {
        SATURATION * (1.0 + LENGTH_WEIGHT * (token_count / self.mean_token_count - 1.0))
    }

    /// The score of a query term that occurs `frequency` times in a text with `half_saturation`.
    pub fn score_term(&self, term_index: usize, frequency: f64, half_saturation: f64) -> f64 {
        self.inverse_frequencies[term_index] * frequency * (SATURATION + 1.0)
            / (frequency + half_saturation)
    }
}
