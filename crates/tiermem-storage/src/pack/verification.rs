//! Verifies a whole pack with one request.

use tiermem_proto::PackId;

use super::format::{FOOTER_BYTES, Footer};
use super::{PackStore, format_pack_path};
use crate::Result;
use crate::scheduler::Priority;

impl PackStore {
    /// Downloads the `length` bytes of `pack` with one GET, and verifies its directory and payloads.
    /// `Corrupt` is no proof of damage: the transfer may have failed, or `length` may be wrong.
    pub async fn verify_in_one_request(&self, pack: PackId, length: u64) -> Result<()> {
        let path = format_pack_path(self.cluster_id, pack);
        let fetched = self.fetch_range(pack, 0..length.max(1), Priority::Scrub, false).await?;
        let footer = Footer::decode(&path, &fetched.data)?;
        let directory = footer.directory_offset as usize..fetched.data.len() - FOOTER_BYTES;
        let directory = fetched.data.get(directory).unwrap_or_default();
        for entry in footer.decode_directory(&path, pack, directory)? {
            self.extract_payload(pack, &fetched, entry.extent)?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(())
    }
}
