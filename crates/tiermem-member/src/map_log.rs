//! The deltas that follow the stored [`ClusterRecord`](crate::ClusterRecord), so that a new version of
//! a large map costs a small row.
//!
//! Invariants:
//! - The rows have the indexes 0, 1, ..., and together are smaller than the record.
//! - The write that replaces the record also deletes them.

use tiermem_control::{ClusterMap, MapDelta};
use tiermem_proto::codec;
use tiermem_storage::index::{IndexRead, WriteBatch};
use tiermem_storage::{Result, StorageError};

use crate::node_rows::CLUSTER_KEY;

#[derive(Clone, Debug, Default)]
pub(crate) struct MapLog {
    row_count: u32,
    /// The size of the stored record, less that of the rows.
    remaining_bytes: usize,
}

fn encode_key(row_index: u32) -> Vec<u8> {
    [CLUSTER_KEY, &row_index.to_be_bytes()].concat()
}

impl MapLog {
    /// Starts an empty log after a record of `record_bytes`. Returns the deletions of the earlier rows.
    pub fn reset(&mut self, record_bytes: usize) -> WriteBatch {
        let previous =
            std::mem::replace(self, Self { row_count: 0, remaining_bytes: record_bytes });
        (0..previous.row_count).map(|row_index| (encode_key(row_index).into(), None)).collect()
    }

    /// Applies the next stored row to `map`, if there is one.
    pub fn load_next_map(
        &mut self,
        index: &dyn IndexRead,
        map: &ClusterMap,
    ) -> Result<Option<ClusterMap>> {
        let Some(row) = index.get(&encode_key(self.row_count))? else { return Ok(None) };
        let next_map = map.apply_delta(codec::decode::<MapDelta>(&row)?).ok_or_else(|| {
            let (row_index, version) = (self.row_count, map.version);
            StorageError::undecodable(format!(
                "map delta {row_index} does not apply to map version {version}"
            ))
        })?;
        self.row_count += 1;
        self.remaining_bytes = self.remaining_bytes.saturating_sub(row.len());
        Ok(Some(next_map))
    }

    /// Returns the row that leads from the stored `previous` map to `map`, or `None` if the caller must
    /// replace the record.
    pub fn append_map(&mut self, previous: &ClusterMap, map: &ClusterMap) -> Option<WriteBatch> {
        // No earlier row may keep the name of a deleted tenant.
        if previous.access != map.access
            || previous.extension.tenant_deletions != map.extension.tenant_deletions
        {
            return None;
        }
        let delta = map.extract_delta(previous.version)?;
        let row = codec::encode(&delta);
        // A delta omits the shards that only a local split has created.
        if row.len() > self.remaining_bytes || previous.apply_delta(delta)? != *map {
            return None;
        }
        self.remaining_bytes -= row.len();
        self.row_count += 1;
        Some(vec![(encode_key(self.row_count - 1).into(), Some(row.into()))])
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tiermem_control::{Command, Founder, NodeInfo};
    use tiermem_proto::{BootId, CommitFloor, CommitFloors, NodeId, ShardId};
    use tiermem_storage::index::{Index, MemoryIndex};

    use tiermem_proto::codec::version::ClusterVersion;

    use super::*;
    use crate::{ClusterRecord, ClusterView, DirectoryHistory};

    /// Adopts 200 versions of a map with 1,000 shards, each in a new boot. Returns how many of them
    /// have replaced the record.
    fn count_checkpoints() -> usize {
        let founders = Vec::from_iter((1..=5).map(|number| Founder {
            info: NodeInfo { name: number.to_string(), ..NodeInfo::default() },
            boot: BootId::default(),
        }));
        let mut map = ClusterMap::create(BootId::default(), &founders, 1000, 0, 1.0).unwrap();
        map.extension.cluster_version = ClusterVersion::MIN_SERVED;
        let (index, mut record) =
            (Arc::new(MemoryIndex::default()), ClusterRecord::new(NodeId(1), map.clone()));
        index.write(vec![record.to_row()]);
        let mut checkpoint_count = 0;
        for shard_id in (1..=200).map(ShardId) {
            let floor = CommitFloor { position: (2, 9).into(), ..CommitFloor::default() };
            let floors = CommitFloors([(shard_id, floor)].into_iter().collect());
            map.apply(Command::RaiseFloors(floors.into())).unwrap();
            let history =
                DirectoryHistory::load(&*index.snapshot(), &record, &Default::default(), "");
            ClusterView::new(record, history.unwrap(), index.clone()).adopt_map(map.clone());
            record = ClusterRecord::load(&*index.snapshot()).unwrap().unwrap();
            assert_eq!(record.to_row(), ClusterRecord::new(NodeId(1), map.clone()).to_row());
            checkpoint_count +=
                usize::from(index.snapshot().get(&encode_key(0)).unwrap().is_none());
        }
        checkpoint_count
    }

    #[test]
    fn few_versions_of_a_large_map_replace_the_record() {
        let checkpoint_count = count_checkpoints();
        assert!((1..=3).contains(&checkpoint_count), "checkpoint_count={checkpoint_count}");
    }
}
