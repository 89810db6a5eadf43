//! The fuzz test of split keys.

use tiermem_proto::GroupKey;

use crate::split::{decode_key_after, encode_key_after};

#[test]
fn fuzz_split_key() {
    tiermem_fuzz::fuzz_bytes(&[encode_key_after(&GroupKey::new("t", "n", "g"))], |input| {
        let Some(group) = decode_key_after(input) else { return false };
        assert!(group.as_bytes() < input);
        true
    });
}
