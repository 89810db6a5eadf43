//! The loops over the dimensions of vectors. Each selects its instructions at run time, and has the
//! same result on all CPUs.

use multiversion::multiversion;

/// The separate sums let the compiler use SIMD instructions.
const LANE_COUNT: usize = 16;

pub fn compute_dot<A: Copy + Into<f64>, B: Copy + Into<f64>>(left: &[A], right: &[B]) -> f64 {
    sum_pairs(left, right, |a, b| a * b)
}

#[multiversion(targets("x86_64+avx2"))]
pub fn sum_pairs<A: Copy + Into<f64>, B: Copy + Into<f64>, Combine: Fn(f64, f64) -> f64>(
    left: &[A],
    right: &[B],
    combine: Combine,
) -> f64 {
    let (left, left_rest) = left.as_chunks::<LANE_COUNT>();
    let (right, right_rest) = right.as_chunks::<LANE_COUNT>();
    let mut sums = [0.0; LANE_COUNT];
    for (a, b) in left.iter().zip(right) {
        for lane in 0..LANE_COUNT {
            sums[lane] += combine(a[lane].into(), b[lane].into());
        }
    }
    let rest = left_rest.iter().zip(right_rest).map(|(a, b)| combine((*a).into(), (*b).into()));
    sums.into_iter().chain(rest).sum()
}

/// Returns the dot products of `values - centroid` with itself and with `centroid`.
#[multiversion(targets("x86_64+avx2"))]
pub fn compare_with_centroid(values: &[f32], centroid: &[f32]) -> [f32; 2] {
    let (values, value_rest) = values.as_chunks::<LANE_COUNT>();
    let (centroid, centroid_rest) = centroid.as_chunks::<LANE_COUNT>();
    let (mut squares, mut products) = ([0.0; LANE_COUNT], [0.0; LANE_COUNT]);
    for (a, b) in values.iter().zip(centroid) {
        for lane in 0..LANE_COUNT {
            squares[lane] += (a[lane] - b[lane]).powi(2);
            products[lane] += (a[lane] - b[lane]) * b[lane];
        }
    }
    let sums = [squares, products].map(|sums| sums.into_iter().sum());
    let rest = value_rest.iter().zip(centroid_rest);
    rest.fold(sums, |[square, product], (a, b)| [square + (a - b).powi(2), product + (a - b) * b])
}

/// Applies fixed pseudorandom signs and the Walsh-Hadamard transform to a power of two of `values`.
#[multiversion(targets("x86_64+avx2"))]
pub fn transform_block(values: &mut [f32], seed: u32) {
    let scale = (values.len() as f32).sqrt().recip();
    for (value, index) in values.iter_mut().zip(seed..) {
        let hash = index.wrapping_mul(0x9E37_79B9);
        let sign_bit = (hash ^ (hash >> 15)).wrapping_mul(0x85EB_CA6B) & (1 << 31);
        *value = f32::from_bits((*value * scale).to_bits() ^ sign_bit);
    }
    for half in (0..values.len().ilog2()).map(|exponent| 1 << exponent) {
        for pair in values.chunks_exact_mut(2 * half) {
            let (low, high) = pair.split_at_mut(half);
            low.iter_mut().zip(high).for_each(|(a, b)| (*a, *b) = (*a + *b, *a - *b));
        }
    }
}

/// Returns one bit for each of `values`, which is set if the value exceeds its mean.
#[multiversion(targets("x86_64+avx2"))]
pub fn compute_signs(values: &[f32], means: &[f32]) -> Vec<u8> {
    let mut flags = vec![0; values.len().next_multiple_of(8)];
    for ((flag, value), mean) in flags.iter_mut().zip(values).zip(means) {
        *flag = u8::from(value > mean);
    }
    // The product has the lowest bit of each of the eight bytes in its highest byte.
    let pack = |flags| (u64::from_le_bytes(flags).wrapping_mul(0x8040_2010_0804_0201) >> 56) as u8;
    flags.as_chunks().0.iter().copied().map(pack).collect()
}

/// Returns the Hamming distance between `query` and each part of `signs` with its length.
#[multiversion(targets("x86_64+avx512f+avx512vpopcntdq+popcnt", "x86_64+popcnt"))]
pub fn compute_hamming_distances(query: &[u8], signs: &[u8]) -> Vec<u16> {
    let (query_blocks, query_rest) = query.as_chunks::<64>();
    let (query_words, query_bytes) = query_rest.as_chunks::<8>();
    let count_bits = |a, b| u64::from((u64::from_le_bytes(a) ^ u64::from_le_bytes(b)).count_ones());
    let mut distances = vec![0; signs.len() / query.len()];
    for (distance, vector) in distances.iter_mut().zip(signs.chunks_exact(query.len())) {
        let (blocks, rest) = vector.as_chunks::<64>();
        let (words, bytes) = rest.as_chunks::<8>();
        let mut sum = 0;
        for (a, b) in query_blocks.iter().zip(blocks) {
            for lane in 0..8 {
                sum += count_bits(a.as_chunks().0[lane], b.as_chunks().0[lane]);
            }
        }
        for (a, b) in query_words.iter().zip(words) {
            sum += count_bits(*a, *b);
        }
        for (a, b) in query_bytes.iter().zip(bytes) {
            sum += u64::from((a ^ b).count_ones());
        }
        *distance = sum as u16;
    }
    distances
}

/// Returns the indexes of the `scores` that are at least `min_score`. It is fastest if they are few.
#[multiversion(targets("x86_64+avx2"))]
pub fn find_scores_from(scores: &[f64], min_score: f64) -> Vec<usize> {
    let mut indexes = Vec::new();
    for (chunk, start) in scores.chunks(LANE_COUNT).zip((0..).step_by(LANE_COUNT)) {
        let has_match = |chunk: &[f64; LANE_COUNT]| {
            chunk.iter().fold(false, |has_match, score| has_match | (*score >= min_score))
        };
        if chunk.first_chunk().is_none_or(has_match) {
            indexes
                .extend((start..start + chunk.len()).filter(|index| scores[*index] >= min_score));
        }
    }
    indexes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hamming_distance_counts_the_different_signs() {
        for length in [1, 7, 8, 9, 64, 100, 512, 1536, 1999] {
            let create_vector =
                |period: usize| Vec::from_iter((0..length).map(|index| (index % period) as f32));
            let (query, means) = (create_vector(3), vec![0.5; length]);
            let vectors = [1, 2, 3, 5].map(create_vector);
            let signs = Vec::from_iter(vectors.iter().flat_map(|v| compute_signs(v, &means)));
            let expected = vectors.map(|vector| {
                vector.iter().zip(&query).filter(|(a, b)| (**a > 0.5) != (**b > 0.5)).count() as u16
            });
            assert_eq!(compute_hamming_distances(&compute_signs(&query, &means), &signs), expected);
        }
    }
}
