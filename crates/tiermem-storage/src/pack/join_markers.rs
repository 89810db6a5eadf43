//! Join markers: one empty object for each node that has asked to join the cluster, and is not lost.
//!
//! A marker has no content, so that an archive without free capacity still accepts it.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use object_store::{ObjectStoreExt, PutPayload, path::Path};

use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

impl PackStore {
    fn format_join_prefix(&self, identity: u64) -> Path {
        format!("{}/joins/{identity:016x}", self.cluster_id).into()
    }

    fn format_join_path(&self, identity: u64, node_name: &str) -> Path {
        format!("{}/{}", self.format_join_prefix(identity), hex::encode(node_name)).into()
    }

    /// Records that `node_name` may join the cluster with `identity`. It fails unless the marker is
    /// in the archive of that cluster.
    pub async fn write_join_marker(&self, identity: u64, node_name: &str) -> Result<()> {
        let path = self.format_join_path(identity, node_name);
        let put = || self.client.store.put(&path, PutPayload::new());
        // The success of an empty PUT must not clear the health condition of a full archive.
        let request = self.send_claim_request(ArchiveOperation::Write, &path, put);
        self.run_confirmed(&self.list_services(), ArchiveOperation::Read, request).await.map(drop)
    }

    /// Deletes the join marker of `node_name`. An absent marker is not an error.
    pub async fn delete_join_marker(&self, identity: u64, node_name: &str) -> Result<()> {
        let path = self.format_join_path(identity, node_name);
        let delete = || self.client.store.delete(&path);
        match self.send_claim_request(ArchiveOperation::Delete, &path, delete).await {
            Err(StorageError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// Lists the node names in the join markers of the cluster with `identity`.
    pub async fn list_join_markers(&self, identity: u64) -> Result<BTreeSet<String>> {
        let prefix = self.format_join_prefix(identity);
        let list = || self.client.store.list(Some(&prefix)).try_collect::<Vec<_>>();
        let objects = self.run_claim_request(ArchiveOperation::List, &prefix, list).await?;
        let parse_name = |path: &Path| String::from_utf8(hex::decode(path.filename()?).ok()?).ok();
        Ok(objects.iter().filter_map(|object| parse_name(&object.location)).collect())
    }
}
