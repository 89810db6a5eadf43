//! Fuzz tests of group keys and errors.

use bytes::Bytes;
use tiermem_fuzz::fuzz_bytes;

use crate::{Error, GroupKey, NodeId, boundary, codec};

#[test]
fn fuzz_group_key() {
    let key = GroupKey::new("tenant", "namespace\0", "é");
    fuzz_bytes(&[[key.as_bytes(), b"suffix"].concat()], |input| {
        let input = Bytes::copy_from_slice(input);
        assert!(GroupKey::redact_boundary(&input, "tenant").len() <= input.len() + 1);
        boundary::decode_group_name(&input);
        assert!(boundary::compare_with_key(&input, &input).is_eq());
        let Some((key, suffix)) = GroupKey::split_from(&input) else { return false };
        assert_eq!([key.as_bytes(), &suffix].concat(), input);
        let [tenant, namespace, group] = key.decode_names();
        let names = GroupKey::new(&tenant, &namespace, &group).decode_names();
        assert_eq!(names, [tenant, namespace, group]);
        true
    });
}

#[test]
fn fuzz_error() {
    let errors = [Error::not_leader(Some(NodeId(3))), Error::internal("message")];
    fuzz_bytes(&errors.map(|error| codec::encode(&error)), |input| {
        let Ok(error) = codec::decode::<Error>(input) else { return false };
        let received = Error::from_status(&error.clone().into()).unwrap();
        assert_eq!((received.kind(), received.leader()), (error.kind(), error.leader()));
        true
    });
}
