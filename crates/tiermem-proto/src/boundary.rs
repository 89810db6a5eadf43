//! The boundaries between shards. A boundary is permanent, so it never has the name of a namespace.
//!
//! | Boundary | Encoding |
//! |---|---|
//! | Between two namespaces | The hash of the upper one |
//! | Inside a namespace | Its hash, its tenant, an empty namespace name, and a bound of group names |
//!
//! Keys are therefore compared with boundaries without their namespace name. If two namespaces of
//! one tenant have the same hash, a boundary divides both at the same group name. Boundaries compare
//! with each other, and with the keys of all other namespaces, in byte order.

use std::cmp::Ordering;

use bytes::Bytes;

use crate::GroupKey;
use crate::key::HASH_LENGTH;

/// Splits `key` into its hash and tenant, its namespace, and the remainder. Terminators are included.
fn split_key(key: &[u8]) -> [&[u8]; 3] {
    let find_name_end = |start: usize| {
        let length = key.iter().skip(start).position(|byte| *byte == 0);
        length.map_or(key.len(), |length| start + length + 1)
    };
    let tenant_end = find_name_end(HASH_LENGTH);
    let namespace_end = find_name_end(tenant_end);
    [&key[..tenant_end], &key[tenant_end..namespace_end], &key[namespace_end..]]
}

/// Compares `boundary` with a group key, a prefix of one with a whole namespace name, or a boundary.
pub fn compare_with_key(boundary: &[u8], key: &[u8]) -> Ordering {
    if boundary.len() <= HASH_LENGTH || boundary.get(..HASH_LENGTH) != key.get(..HASH_LENGTH) {
        return boundary.cmp(key);
    }
    let get_position = |key| {
        let [scope, _, remainder] = split_key(key);
        (scope, remainder)
    };
    get_position(boundary).cmp(&get_position(key))
}

/// Encodes the boundary before the namespace of the encoded `key`.
pub fn encode_before_namespace(key: &[u8]) -> Bytes {
    key.iter().copied().take(HASH_LENGTH).collect()
}

/// Encodes the boundary directly after `group`, which need not exist. A boundary inside a namespace
/// always has this form, so that the cursor of a listing can name it.
pub fn encode_after_group(group: &GroupKey) -> Bytes {
    let [scope, _, name] = split_key(group.as_bytes());
    [scope, &[0], name.strip_suffix(&[0]).unwrap_or(name), &[1]].concat().into()
}

/// Decodes the group name in a result of [`encode_after_group`].
pub fn decode_group_name(boundary: &[u8]) -> Option<String> {
    let name = split_key(boundary)[2].strip_suffix(&[1])?;
    String::from_utf8(name.iter().map(|byte| byte.checked_sub(1)).collect::<Option<_>>()?).ok()
}

/// If `boundary` is inside the namespace of `key`, returns the bytes that divide the keys of that
/// namespace in the same way in byte order.
pub fn resolve_in_namespace(boundary: &[u8], key: &[u8]) -> Option<Vec<u8>> {
    let ([scope, _, bound], [key_scope, namespace, _]) = (split_key(boundary), split_key(key));
    (scope == key_scope && !bound.is_empty()).then(|| [scope, namespace, bound].concat())
}

/// If `boundary` is inside a namespace, returns the hash and the tenant with which its keys start.
pub fn get_divided_scope(boundary: &[u8]) -> Option<&[u8]> {
    let [scope, _, bound] = split_key(boundary);
    (!bound.is_empty()).then_some(scope)
}

/// Moves a boundary inside a namespace to the start of that namespace, so that it names no group.
pub fn hide_group_name(boundary: &Bytes) -> Bytes {
    get_divided_scope(boundary).map_or(boundary.clone(), |scope| [scope, &[0, 1]].concat().into())
}

/// Whether `boundary` is a result of [`hide_group_name`] in the namespace of `key`. Only a node can
/// then find the shard of `key`.
pub fn is_owner_hidden(boundary: &[u8], key: &[u8]) -> bool {
    split_key(boundary)[2] == [1] && resolve_in_namespace(boundary, key).is_some()
}

/// Returns bytes that are, in byte order, above all keys that are below `boundary`.
pub fn compute_scan_end(boundary: &[u8]) -> Vec<u8> {
    match split_key(boundary) {
        [_, _, []] => boundary.to_vec(),
        [scope, ..] => [scope, &[0xFF]].concat(),
    }
}

/// Returns bytes that are, in byte order, between the namespace of `key` and the next one.
pub fn compute_namespace_end(key: &[u8]) -> Vec<u8> {
    let [scope, namespace, _] = split_key(key);
    [scope, namespace, &[0xFF]].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn boundary_divides_a_namespace_without_its_name() {
        let encode = |group| GroupKey::new("t", "namespace", group);
        let boundary = encode_after_group(&encode("m"));
        assert_eq!(boundary[HASH_LENGTH..], *b"u\0\0n\x01");
        assert_eq!(decode_group_name(&boundary).unwrap(), "m");
        for group in ["", "a", "m", "m\0", "ma", "z"] {
            let key = encode(group);
            let (key, is_upper) = (key.as_bytes(), group > "m");
            assert_eq!(compare_with_key(&boundary, key).is_le(), is_upper, "{group:?}");
            assert_eq!(*resolve_in_namespace(&boundary, key).unwrap() <= *key, is_upper);
            assert!(*key < *compute_scan_end(&boundary));
            assert!(compare_with_key(&encode_before_namespace(key), key).is_lt());
        }
        let other = GroupKey::new("t", "other", "m");
        assert_eq!(resolve_in_namespace(&boundary, other.as_bytes()), None);
    }
}
