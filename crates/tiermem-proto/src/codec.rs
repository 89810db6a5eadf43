//! The binary encoding of stored records and peer messages, and the payload checksum.
//!
//! The encoding is positional: any change to an encoded type, other than a new last enum variant
//! or a new field of an [`Extension`], makes its stored values unreadable.

mod extension;
mod feature;
pub mod version;

pub use extension::{Extension, is_default};
use serde::{Serialize, de::DeserializeOwned};

/// The bytes are not an encoding of the expected type.
pub type DecodeError = postcard::Error;

/// Encodes `value`.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(128);
    append_encoding(value, &mut buffer);
    buffer
}

/// Appends the result of [`encode`] to `buffer`.
pub fn append_encoding<T: Serialize + ?Sized>(value: &T, buffer: &mut Vec<u8>) {
    postcard::to_io(value, buffer).expect("encoding into a Vec cannot fail");
}

/// Computes the length of the result of [`encode`].
pub fn measure_encoding<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::experimental::serialized_size(value).expect("measuring cannot fail")
}

/// As [`encode`], with one allocation. It is faster if `value` holds payloads.
pub fn encode_large<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut buffer = Vec::with_capacity(measure_encoding(value));
    append_encoding(value, &mut buffer);
    buffer
}

/// Decodes the result of [`encode`].
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DecodeError> {
    postcard::from_bytes(bytes)
}

/// Decodes the value at the start of `bytes`, and returns the bytes that follow it.
pub fn decode_prefix<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), DecodeError> {
    postcard::take_from_bytes(bytes)
}

/// Computes the CRC-32C of `bytes`.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}
