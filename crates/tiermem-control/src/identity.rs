//! One number that distinguishes a cluster from its copies, clones and restores.

use xxhash_rust::xxh3::xxh3_64;

use crate::ClusterMap;

impl ClusterMap {
    /// A hash of the cluster ID, the restore ID and the history ID.
    pub fn compute_identity(&self) -> u64 {
        self.iterate_identities().next_back().expect("a map has a history")
    }

    /// The result of [`Self::compute_identity`] in each generation of the lineage, oldest first.
    pub fn iterate_identities(&self) -> impl DoubleEndedIterator<Item = u64> {
        let lineage = self.extension.ownership.iter().map(|ownership| &ownership.lineage);
        let later_ids = lineage.flat_map(|lineage| lineage.iterate_copy_ids());
        std::iter::once(0).chain(later_ids).map(|history_id| {
            let ids = [xxh3_64(&self.cluster_id.0), self.get_restore_id().unwrap_or(0), history_id];
            xxh3_64(ids.map(u64::to_le_bytes).as_flattened())
        })
    }
}
