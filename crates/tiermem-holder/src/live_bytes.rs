//! Measures the part of the local segments that rows refer to.

use tiermem_proto::Result;

use crate::store::{PayloadStore, list_references};

impl PayloadStore {
    /// The stored bytes of the copies on this node. It reads the row of each segment in each replica.
    pub fn count_live_bytes(&self) -> Result<u64> {
        let mut live_bytes = 0;
        for shard in self.replicas.list_data_shards() {
            let files = list_references(self, &shard.take_stored_snapshot())?;
            live_bytes += files.iter().map(|(_, file)| file.live_bytes).sum::<u64>();
        }
        Ok(live_bytes)
    }
}
