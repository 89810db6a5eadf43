//! Quantized vectors, the bounds of their scores, and exact scores.
//!
//! A vector is stored as its norm and its rotated direction. The rotation keeps all angles, and
//! spreads a large component over all dimensions, which both quantizations need. A change of the
//! rotation or of a stored field needs a new `PageFormat`.

use std::f64::consts::PI;

use serde::{Deserialize, Serialize};
use simsimd::SpatialSimilarity;
use tiermem_proto::api::Metric;

use crate::document::decode_floats;
use crate::kernels::{
    compare_with_centroid, compute_dot, compute_hamming_distances, compute_signs, sum_pairs,
    transform_block,
};

/// Covers the effect on a cosine of all computations in single precision.
const ROUNDING_MARGIN: f64 = 1e-5;
/// An approximate search allows for this many standard deviations of a Hamming distance.
const SIGN_DEVIATION_COUNT: f64 = 1.5;
/// The same for the rounding error of the codes.
const CODE_DEVIATION_COUNT: f64 = 2.0;
const ENTRY_BYTES: usize = 26;

/// A vector with its direction in one byte for each dimension.
pub struct QuantizedVector {
    norm: f64,
    /// Rotated, and of length 1 unless `norm` is 0.
    direction: Vec<f32>,
    codes: Vec<i8>,
    scale: f32,
    /// The distance between `direction` and `codes` times `scale`.
    error: f32,
}

impl QuantizedVector {
    /// `values` must be finite and not empty.
    pub fn new(values: &[f32]) -> Self {
        let norm = compute_dot(values, values).sqrt();
        let factor = if norm > 0.0 { norm.recip() } else { 0.0 };
        let mut direction = Vec::from_iter(values.iter().map(|v| (f64::from(*v) * factor) as f32));
        let block_length = 1 << values.len().ilog2();
        transform_block(&mut direction[..block_length], 1);
        transform_block(&mut direction[values.len() - block_length..], 1 << 20);
        let scale = direction.iter().fold(f32::EPSILON, |max, value| max.max(value.abs())) / 127.0;
        let quantize = |value: &f32| (value / scale + 0.5f32.copysign(*value)) as i8;
        let codes = Vec::from_iter(direction.iter().map(quantize));
        let error = sum_pairs(&direction, &codes, |a, b| (a - b * f64::from(scale)).powi(2));
        Self { norm, direction, codes, scale, error: error.sqrt() as f32 }
    }

    pub fn get_dimension_count(&self) -> usize {
        self.codes.len()
    }

    fn compute_distance(&self, centroid: &[f32]) -> f64 {
        sum_pairs(&self.direction, centroid, |a, b| (a - b).powi(2)).sqrt()
    }
}

/// The vectors of a page that have one dimension count, in the order of their rows.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct VectorBlock<Column> {
    /// The mean direction. The signs are relative to it, because embeddings share a large component.
    centroid: Column,
    entries: Column,
    codes: Column,
    signs: Column,
}

/// What a block stores for each vector beside its codes and signs.
pub struct Entry<'a>(&'a [u8; ENTRY_BYTES]);

impl Entry<'_> {
    pub fn get_row(&self) -> usize {
        u16::from_le_bytes([self.0[0], self.0[1]]).into()
    }

    fn get_norm(&self) -> f64 {
        f64::from_le_bytes(std::array::from_fn(|index| self.0[2 + index]))
    }

    /// The scale, the error, the distance from the centroid, and the dot product with the centroid.
    fn get_factors(&self) -> [f64; 4] {
        let (factors, _) = self.0[10..].as_chunks();
        std::array::from_fn(|index| f32::from_le_bytes(factors[index]).into())
    }
}

impl VectorBlock<Vec<u8>> {
    /// `vectors` must not be empty, and each has its row.
    pub fn build(vectors: &[(u16, &QuantizedVector)]) -> Self {
        let mut centroid = vec![0.0; vectors[0].1.get_dimension_count()];
        for (_, vector) in vectors {
            centroid.iter_mut().zip(&vector.direction).for_each(|(sum, value)| *sum += value);
        }
        centroid.iter_mut().for_each(|sum: &mut f32| *sum /= vectors.len() as f32);
        let mut block = Self::default();
        block.centroid.extend(centroid.iter().flat_map(|value| value.to_le_bytes()));
        for (row, vector) in vectors {
            block.signs.extend(compute_signs(&vector.direction, &centroid));
            let distance = vector.compute_distance(&centroid) as f32;
            let product = compute_dot(&vector.direction, &centroid) as f32;
            block.entries.extend(row.to_le_bytes().into_iter().chain(vector.norm.to_le_bytes()));
            let factors = [vector.scale, vector.error, distance, product];
            block.entries.extend(factors.into_iter().flat_map(f32::to_le_bytes));
            block.codes.extend_from_slice(bytemuck::cast_slice(&vector.codes));
        }
        block
    }
}

impl<'a> VectorBlock<&'a [u8]> {
    pub fn get_dimension_count(&self) -> usize {
        self.centroid.len() / size_of::<f32>()
    }

    pub fn list_entries(&self) -> impl Iterator<Item = Entry<'a>> {
        self.entries.as_chunks().0.iter().map(Entry)
    }

    pub fn get_vector_count(&self) -> usize {
        self.entries.len() / ENTRY_BYTES
    }

    pub fn get_entry(&self, index: usize) -> Entry<'a> {
        Entry(&self.entries.as_chunks().0[index])
    }

    fn get_codes(&self, index: usize) -> &'a [i8] {
        let dimension_count = self.get_dimension_count();
        bytemuck::cast_slice(&self.codes[index * dimension_count..][..dimension_count])
    }
}

/// The vector of a search.
pub struct VectorQuery {
    values: Vec<f32>,
    quantized: QuantizedVector,
    metric: Metric,
    /// The share of a rounding error that is assumed to change a cosine; 1 in an exact search.
    error_factor: f64,
    /// The highest probable cosine for each `bit_step` bits of a Hamming distance. It is empty in an
    /// exact search.
    max_cosines: Vec<f64>,
    /// A power of two.
    bit_step: usize,
}

impl VectorQuery {
    pub fn new(values: &[f32], metric: Metric, is_approximate: bool) -> Self {
        let (count, bit_step) = (values.len() as f64, (values.len() / 384).next_power_of_two());
        let compute_max_cosine = |distance: usize| {
            let share = distance as f64 / count;
            let deviation = (share * (1.0 - share) / count).sqrt().max(1.0 / count);
            (PI * (share - SIGN_DEVIATION_COUNT * deviation).max(0.0)).cos()
        };
        let (error_factor, max_cosines) = match is_approximate {
            true => (
                (CODE_DEVIATION_COUNT / count.sqrt()).min(1.0),
                (0..=values.len()).step_by(bit_step).map(compute_max_cosine).collect(),
            ),
            false => (1.0, Vec::new()),
        };
        let quantized = QuantizedVector::new(values);
        Self { values: values.to_vec(), quantized, metric, error_factor, max_cosines, bit_step }
    }

    pub fn get_dimension_count(&self) -> usize {
        self.values.len()
    }

    pub fn compute_score(&self, values: &[f32]) -> f64 {
        // Adding 0 turns -0 into 0, so that equal scores have one position in the order.
        0.0 + match self.metric {
            Metric::Dot => compute_dot(&self.values, values),
            Metric::L2 => -sum_pairs(&self.values, values, |a, b| (a - b).powi(2)).sqrt(),
            Metric::Cosine => match self.quantized.norm * compute_dot(values, values).sqrt() {
                0.0 => 0.0,
                norms => (compute_dot(&self.values, values) / norms).clamp(-1.0, 1.0),
            },
        }
    }

    /// Converts a bound of the cosine. `sign` is 1 for an upper bound and -1 for a lower one.
    fn convert_bound(&self, cosine: f64, norm: f64, sign: f64) -> f64 {
        let product = cosine * norm * self.quantized.norm;
        match self.metric {
            Metric::Cosine => cosine,
            Metric::Dot => product,
            Metric::L2 => {
                // If one norm is far below the other, the margin of `cosine` covers no rounding.
                let squares = (norm.powi(2) + self.quantized.norm.powi(2)) * (1.0 - sign * 1e-10);
                -(squares - 2.0 * product).max(0.0).sqrt()
            }
        }
    }

    /// For each vector of `block`, a score that it probably does not exceed. Returns `None` in an
    /// exact search.
    pub fn estimate_max_scores(&self, block: &VectorBlock<&[u8]>) -> Option<Vec<f64>> {
        self.max_cosines.first()?;
        let (centroid, direction) = (decode_floats(block.centroid), &self.quantized.direction);
        let [square, product] = compare_with_centroid(direction, &centroid).map(f64::from);
        let (query_distance, base) = (square.sqrt(), product + ROUNDING_MARGIN);
        let bit_counts =
            compute_hamming_distances(&compute_signs(direction, &centroid), block.signs);
        let step_exponent = self.bit_step.ilog2();
        let estimate = |(entry, bit_count): (Entry, u16)| {
            let [_, _, distance, product] = entry.get_factors();
            let max_cosine = self.max_cosines[usize::from(bit_count) >> step_exponent];
            let cosine = max_cosine * distance * query_distance + product + base;
            self.convert_bound(cosine, entry.get_norm(), 1.0)
        };
        Some(block.list_entries().zip(bit_counts).map(estimate).collect())
    }

    /// The lower and the upper bound of the score of a vector; `None` if it is below `min_score`.
    pub fn compute_bounds(
        &self,
        block: &VectorBlock<&[u8]>,
        index: usize,
        min_score: f64,
    ) -> Option<[f64; 2]> {
        let (entry, codes) = (block.get_entry(index), block.get_codes(index));
        let (query, norm, [scale, error, ..]) =
            (&self.quantized, entry.get_norm(), entry.get_factors());
        let compute_margin = |error: f64| error * self.error_factor + ROUNDING_MARGIN;
        let product = i8::dot(&query.codes, codes).expect("the lengths are equal");
        let margin = compute_margin(error + f64::from(query.error) * (1.0 + error));
        let max_cosine = product * scale * f64::from(query.scale) + margin;
        let max_score = self.convert_bound(max_cosine, norm, 1.0);
        if max_score < min_score {
            return None;
        }
        // The unquantized query halves the margin, so fewer full vectors are fetched.
        let (cosine, margin) =
            (compute_dot(&query.direction, codes) * scale, compute_margin(error));
        let bounds = [-1.0, 1.0].map(|sign| self.convert_bound(cosine + sign * margin, norm, sign));
        // Approximate bounds can contradict each other, but a vector must pass at its own lower bound.
        (bounds[1] >= min_score).then_some([bounds[0].min(max_score), bounds[1]])
    }
}
