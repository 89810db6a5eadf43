//! Digests of the content of writes. A shard stores the digest with the result of a request ID, and
//! so tells a retry from another write with the same ID.
//!
//! A digest covers the kind of the write and every field but the request ID and the call ID. It does not depend on
//! how a stream divides or interleaves the data. It is not cryptographic: request IDs are scoped to
//! a tenant, so a caller who constructs a collision deceives only itself.

use prost::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64_with_seed};

use crate::api;

const COMMIT_SEED: u64 = 1;
const OVERRIDE_CHANGE_SEED: u64 = 2;
const NAMESPACE_DELETION_SEED: u64 = 3;

/// Identifies the content of a write. Its computation is part of the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContentDigest(pub u64);

/// The data that one put or one append has received so far.
#[derive(Default)]
pub struct ValueHasher(Xxh3Default);

impl ValueHasher {
    /// Adds the next bytes of a put, or of the current record.
    pub fn add_data(&mut self, data: &[u8]) {
        self.0.update(data);
    }

    /// Starts a record of `size` bytes.
    pub fn start_record(&mut self, size: u32) {
        self.0.update(&size.to_le_bytes());
    }
}

impl ContentDigest {
    /// `header` must have neither data nor a request ID. `values` are its puts, then its appends.
    pub fn of_commit(header: &api::CommitRequest, values: &[ValueHasher]) -> Self {
        let mut content = header.encode_to_vec();
        content.extend(values.iter().flat_map(|value| value.0.digest().to_le_bytes()));
        Self(xxh3_64_with_seed(&content, COMMIT_SEED))
    }

    /// The digest of a change of overrides.
    pub fn of_override_change(request: &api::SetOverridesRequest) -> Self {
        let content = api::SetOverridesRequest { request_id: None, call_id: 0, ..request.clone() };
        Self(xxh3_64_with_seed(&content.encode_to_vec(), OVERRIDE_CHANGE_SEED))
    }

    /// The digest of the deletion of `namespace`.
    pub fn of_namespace_deletion(namespace: &str) -> Self {
        Self(xxh3_64_with_seed(namespace.as_bytes(), NAMESPACE_DELETION_SEED))
    }
}
