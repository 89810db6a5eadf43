//! The ordered key of a group, and the key ranges that shards own.

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::boundary::{compare_with_key, resolve_in_namespace};

/// The tenant of a request that has no tenant token and selects no tenant.
pub const DEFAULT_TENANT: &str = "default";

pub(crate) const HASH_LENGTH: usize = 4;

/// `hash(tenant, namespace), tenant, namespace, group`, encoded so that byte order equals name
/// order and no key is a prefix of another.
///
/// Each name is its UTF-8 bytes plus one, followed by a zero. UTF-8 never contains 0xFF.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupKey(Bytes);

impl GroupKey {
    /// The length of the namespace hash at the start of a key.
    pub const HASH_LENGTH: usize = HASH_LENGTH;

    /// Encodes the key of a group.
    pub fn new(tenant: &str, namespace: &str, group: &str) -> Self {
        let mut key = Self::encode_prefix(tenant, namespace, group);
        key.push(0);
        Self(key.into())
    }

    /// Encodes the common prefix of the keys of all groups whose name starts with `group_prefix`.
    pub fn encode_prefix(tenant: &str, namespace: &str, group_prefix: &str) -> Vec<u8> {
        let mut key = Vec::with_capacity(7 + tenant.len() + namespace.len() + group_prefix.len());
        key.extend([0; HASH_LENGTH]);
        for name in [tenant, namespace] {
            key.extend(name.bytes().map(|byte| byte + 1));
            key.push(0);
        }
        let hash = xxhash_rust::xxh3::xxh3_64(&key[HASH_LENGTH..]).to_be_bytes();
        key[..HASH_LENGTH].copy_from_slice(&hash[..HASH_LENGTH]);
        key.extend(group_prefix.bytes().map(|byte| byte + 1));
        key
    }

    /// Splits `bytes` into the key at its start and the remainder.
    pub fn split_from(bytes: &Bytes) -> Option<(Self, Bytes)> {
        let mut terminators =
            bytes.iter().enumerate().skip(HASH_LENGTH).filter(|(_, byte)| **byte == 0);
        let length = terminators.nth(2)?.0 + 1;
        Some((Self(bytes.slice(..length)), bytes.slice(length..)))
    }

    /// Returns a shard boundary that names no tenant but `tenant`, and that divides the keys of
    /// `tenant` exactly as `boundary` does.
    pub fn redact_boundary(boundary: &Bytes, tenant: &str) -> Bytes {
        let Some((hash, names)) = boundary.split_at_checked(HASH_LENGTH) else {
            return boundary.clone();
        };
        let tenant: Vec<u8> = tenant.bytes().map(|byte| byte + 1).chain([0]).collect();
        match names {
            _ if names.starts_with(&tenant) => boundary.clone(),
            _ if names < &tenant[..] => boundary.slice(..HASH_LENGTH),
            _ => [hash, &[0xFF]].concat().into(),
        }
    }

    /// The encoded key.
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    /// Decodes the tenant, namespace and group name.
    pub fn decode_names(&self) -> [String; 3] {
        let mut names = self.0.get(HASH_LENGTH..).unwrap_or_default().split(|byte| *byte == 0);
        std::array::from_fn(|_| {
            let name: Vec<u8> = names.next().unwrap_or_default().iter().map(|b| b - 1).collect();
            String::from_utf8_lossy(&name).into_owned()
        })
    }
}

impl fmt::Debug for GroupKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [tenant, namespace, group] = self.decode_names();
        write!(formatter, "{tenant:?}/{namespace:?}/{group:?}")
    }
}

/// The encoded group keys in `[start, end)`, in the order of [`crate::boundary`]. An empty `end` is unbounded.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRange {
    /// Inclusive.
    pub start: Bytes,
    /// Exclusive.
    pub end: Bytes,
}

impl KeyRange {
    /// Whether the range contains the encoded `key`.
    pub fn contains(&self, key: &[u8]) -> bool {
        compare_with_key(&self.start, key).is_le()
            && (self.end.is_empty() || compare_with_key(&self.end, key).is_gt())
    }

    /// Whether a key is in both ranges.
    pub fn overlaps(&self, other: &Self) -> bool {
        self.contains(&other.start) || other.contains(&self.start)
    }

    /// Whether the range contains a key that starts with `prefix`, which names a namespace.
    pub fn overlaps_prefix(&self, prefix: &[u8]) -> bool {
        self.contains(prefix)
            || resolve_in_namespace(&self.start, prefix).is_some_and(|key| key.starts_with(prefix))
    }

    /// Whether the range has keys both below `key` and from `key` on.
    pub fn can_split_at(&self, key: &[u8]) -> bool {
        self.contains(key) && key != self.start
    }

    /// The number of namespace hashes from the start to the end.
    pub fn count_hashes(&self) -> u64 {
        let end = if self.end.is_empty() { 1 << 32 } else { decode_hash(&self.end) };
        end - decode_hash(&self.start)
    }

    /// The key that halves the hashes of the range, if it has more than one.
    pub fn find_hash_midpoint(&self) -> Option<Bytes> {
        let half_count = Some(self.count_hashes() / 2).filter(|count| *count > 0)?;
        let hash = (decode_hash(&self.start) + half_count) as u32;
        Some(Bytes::copy_from_slice(&hash.to_be_bytes()))
    }

    /// Divides the key space into `count` ranges of equal hash width.
    pub fn split_evenly(count: u32) -> Vec<Self> {
        let encode_boundary = |index: u32| match index {
            0 => Bytes::new(),
            _ if index == count => Bytes::new(),
            _ => {
                let hash = ((u64::from(index) << 32) / u64::from(count)) as u32;
                Bytes::copy_from_slice(&hash.to_be_bytes())
            }
        };
        (0..count)
            .map(|index| Self { start: encode_boundary(index), end: encode_boundary(index + 1) })
            .collect()
    }
}

fn decode_hash(key: &[u8]) -> u64 {
    (0..HASH_LENGTH).fold(0, |hash, index| hash << 8 | u64::from(*key.get(index).unwrap_or(&0)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_keep_name_order_and_round_trip() {
        let names = ["\0", "\0\0", "a", "a\0", "a/b", "ab", "é", "\u{10FFFF}"];
        let keys = names.map(|name| GroupKey::new("t", "n\0", name));
        assert!(keys.is_sorted());
        for (name, key) in names.iter().zip(&keys) {
            assert_eq!(key.decode_names(), ["t", "n\0", name]);
            let extended = Bytes::from([key.as_bytes(), b"\0rest"].concat());
            let expected = (key.clone(), Bytes::from_static(b"\0rest"));
            assert_eq!(GroupKey::split_from(&extended), Some(expected));
        }
    }

    #[test]
    fn redacted_boundary_divides_the_keys_of_the_tenant_alike() {
        // One hash for all, so that the names decide the order.
        let encode = |tenant, group| {
            Bytes::from(
                [&[7; HASH_LENGTH], &GroupKey::new(tenant, "n", group).0[HASH_LENGTH..]].concat(),
            )
        };
        for owner in ["a", "b", "bb", "c"] {
            let boundary = encode(owner, "m");
            let redacted = GroupKey::redact_boundary(&boundary, "b");
            assert!(owner == "b" || redacted.len() <= HASH_LENGTH + 1);
            for key in [encode("b", "a"), encode("b", "z")] {
                assert_eq!(key < redacted, key < boundary, "{owner}");
            }
        }
    }

    #[test]
    fn exactly_one_range_contains_each_key() {
        let ranges = KeyRange::split_evenly(7);
        for index in 0..200 {
            let key = GroupKey::new("t", &index.to_string(), "g");
            assert_eq!(ranges.iter().filter(|range| range.contains(key.as_bytes())).count(), 1);
        }
    }
}
