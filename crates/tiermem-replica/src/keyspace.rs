//! The key prefixes that separate the rows of the state machines in the index.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tiermem_storage::index::{IndexRead, Keyspace, WriteBatch};

/// Above every key within a keyspace.
pub(crate) const KEYSPACE_END: &[u8] = &[0xFF];
pub(crate) const KEYSPACE_TAG: u8 = 1;

/// Names a keyspace. The default one never has rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyspaceId(pub u32);

impl KeyspaceId {
    /// The prefix of all keys of the keyspace.
    pub fn encode_prefix(self) -> Bytes {
        [&[KEYSPACE_TAG][..], &self.0.to_be_bytes()].concat().into()
    }

    pub(crate) fn open(self, snapshot: Arc<dyn IndexRead>) -> Keyspace {
        Keyspace::new(snapshot, self.encode_prefix())
    }

    /// Converts writes within this keyspace to writes of the whole index.
    pub fn qualify(self, mut batch: WriteBatch) -> WriteBatch {
        let prefix = self.encode_prefix();
        for (key, _) in &mut batch {
            *key = [&prefix[..], key].concat().into();
        }
        batch
    }
}
