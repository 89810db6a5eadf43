//! Abort markers: one empty object for each aborted accepted loss that a participant may have missed.
//!
//! Only the presence of a marker proves anything, so an emptied or outdated archive does no harm.

use object_store::{ObjectStoreExt, PutPayload, path::Path};

use super::{ArchiveOperation, PackStore};
use crate::Result;

impl PackStore {
    fn format_abort_path(&self, identity: u64, request_id: u64) -> Path {
        format!("{}/aborts/{identity:016x}/{request_id:016x}", self.cluster_id).into()
    }

    /// Records that the cluster with `identity` never commits the loss `request_id`.
    pub async fn write_abort_marker(&self, identity: u64, request_id: u64) -> Result<()> {
        let path = self.format_abort_path(identity, request_id);
        let put = || self.client.store.put(&path, PutPayload::new());
        self.send_claim_request(ArchiveOperation::Write, &path, put).await.map(drop)
    }

    /// Succeeds if the archive has the abort marker of `request_id`.
    pub async fn read_abort_marker(&self, identity: u64, request_id: u64) -> Result<()> {
        let path = self.format_abort_path(identity, request_id);
        let get = || self.client.store.get(&path);
        self.send_claim_request(ArchiveOperation::Read, &path, get).await.map(drop)
    }
}
