//! Incompressible payloads that identify the write that produced them.
//!
//! A payload is a header of two words, which is a keyed permutation of its [`WriteId`], followed
//! by a pseudorandom stream keyed by the header and the payload size. Invariants:
//! - Different writes to one object have different headers.
//! - [`PayloadCodec::identify`] checks every byte and the size, and needs no stored copy.

use bytes::Bytes;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The smallest payload: the header and 16 bytes that authenticate it.
pub const MIN_PAYLOAD_BYTES: usize = 32;
const HEADER_BYTES: usize = 16;

/// Identifies one payload among all payloads of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId {
    /// The trace line or the commit number.
    pub commit: u64,
    /// The index of the record in its append; 0 for a put.
    pub index: u64,
}

/// Generates and verifies the payloads of one object.
#[derive(Clone, Copy, Debug)]
pub struct PayloadCodec {
    key: u64,
}

impl PayloadCodec {
    /// Creates the codec of the object `name`.
    pub fn new(seed: u64, name: &str) -> Self {
        Self { key: hash_words([seed, xxh3_64(name.as_bytes())], 0) }
    }

    /// Generates the payload of `write`.
    pub fn generate(&self, write: WriteId, size: usize) -> Bytes {
        assert!(size >= MIN_PAYLOAD_BYTES, "size {size} is below {MIN_PAYLOAD_BYTES}");
        let header = self.encode_header(write);
        let mut stream = self.create_stream(header, size);
        let mut payload = vec![0; size];
        let (words, remainder) = payload.as_chunks_mut::<8>();
        words[0] = header[0].to_le_bytes();
        words[1] = header[1].to_le_bytes();
        for word in &mut words[2..] {
            *word = stream.generate_word().to_le_bytes();
        }
        remainder.copy_from_slice(&stream.generate_word().to_le_bytes()[..remainder.len()]);
        payload.into()
    }

    /// Returns the write that generated exactly `payload`, or `None` if no write to this object did.
    pub fn identify(&self, payload: &[u8]) -> Option<WriteId> {
        if payload.len() < MIN_PAYLOAD_BYTES {
            return None;
        }
        let (words, remainder) = payload.as_chunks::<8>();
        let header = [u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1])];
        let mut stream = self.create_stream(header, payload.len());
        let mut difference = 0;
        for word in &words[HEADER_BYTES / 8..] {
            difference |= u64::from_le_bytes(*word) ^ stream.generate_word();
        }
        let expected_remainder = &stream.generate_word().to_le_bytes()[..remainder.len()];
        (difference == 0 && remainder == expected_remainder).then(|| self.decode_header(header))
    }

    /// A three-round Feistel network, so that the header is as incompressible as the stream.
    fn encode_header(&self, write: WriteId) -> [u64; 2] {
        let middle = write.index ^ hash_words([write.commit, 0], self.key);
        let left = write.commit ^ hash_words([middle, 1], self.key);
        [left, middle ^ hash_words([left, 2], self.key)]
    }

    fn decode_header(&self, [left, right]: [u64; 2]) -> WriteId {
        let middle = right ^ hash_words([left, 2], self.key);
        let commit = left ^ hash_words([middle, 1], self.key);
        WriteId { commit, index: middle ^ hash_words([commit, 0], self.key) }
    }

    fn create_stream(&self, header: [u64; 2], size: usize) -> WordStream {
        WordStream { counter: hash_words([hash_words(header, self.key), size as u64], self.key) }
    }
}

fn hash_words(words: [u64; 2], key: u64) -> u64 {
    xxh3_64_with_seed(words.map(u64::to_le_bytes).as_flattened(), key)
}

/// A counter-based generator with one multiplication for each word and no dependency between
/// multiplications.
struct WordStream {
    counter: u64,
}

impl WordStream {
    #[inline(always)]
    fn generate_word(&mut self) -> u64 {
        self.counter = self.counter.wrapping_add(0xa076_1d64_78bd_642f);
        let factor = self.counter ^ 0xe703_7ed1_a0b4_28db;
        let product = u128::from(self.counter).wrapping_mul(u128::from(factor));
        (product >> 64) as u64 ^ product as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: WriteId = WriteId { commit: 12, index: 3 };

    #[test]
    fn identify_returns_the_write_for_every_size() {
        let codec = PayloadCodec::new(7, "a");
        for size in MIN_PAYLOAD_BYTES..100 {
            let payload = codec.generate(WRITE, size);
            assert_eq!(payload.len(), size);
            assert_eq!(codec.identify(&payload), Some(WRITE), "size: {size}");
        }
    }

    #[test]
    fn identify_rejects_every_bit_flip_and_truncation() {
        let codec = PayloadCodec::new(7, "a");
        let payload = codec.generate(WRITE, 77);
        for bit_index in 0..payload.len() * 8 {
            let mut corrupt = payload.to_vec();
            corrupt[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!(codec.identify(&corrupt), None, "bit_index: {bit_index}");
        }
        for size in 0..payload.len() {
            assert_eq!(codec.identify(&payload[..size]), None, "size: {size}");
        }
    }

    #[test]
    fn identify_rejects_other_objects_and_seeds() {
        let payload = PayloadCodec::new(7, "a").generate(WRITE, 64);
        assert_eq!(PayloadCodec::new(7, "b").identify(&payload), None);
        assert_eq!(PayloadCodec::new(8, "a").identify(&payload), None);
    }

    #[test]
    fn payloads_have_uniform_bytes_and_no_repeated_word() {
        let codec = PayloadCodec::new(0, "a");
        for size in [MIN_PAYLOAD_BYTES, 8192] {
            let data: Vec<u8> = (0..(1 << 20) / size as u64)
                .flat_map(|commit| codec.generate(WriteId { commit, index: 0 }, size))
                .collect();
            let mut byte_counts = [0; 256];
            data.iter().for_each(|&byte| byte_counts[usize::from(byte)] += 1);
            // The mean is 4,096 and the standard deviation is 64.
            assert!(byte_counts.iter().all(|count| (3700..4500).contains(count)), "size: {size}");
            let words: std::collections::HashSet<_> = data.chunks(8).collect();
            assert_eq!(words.len(), data.len() / 8, "size: {size}");
        }
    }
}
