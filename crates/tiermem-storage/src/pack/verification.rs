//! Verifies a whole pack with one request.

use bytes::Bytes;
use tiermem_proto::PackId;

use super::format::{FOOTER_BYTES, Footer};
use super::striped::ServiceSelection;
use super::{ArchiveOperation, OpenRequests, PackStore, format_pack_path};
use crate::scheduler::Priority;
use crate::{Result, StorageError};

/// A pack that the archive has accepted, and not returned yet.
pub struct SentPack {
    pub(super) pack: PackId,
    /// Its length in bytes.
    pub size: u64,
    pub(super) footer: Vec<u8>,
}

impl PackStore {
    /// Downloads the `length` bytes of `pack` with one GET, and verifies its directory and payloads.
    /// `Corrupt` is no proof of damage: the transfer may have failed, or `length` may be wrong.
    pub async fn verify_in_one_request(&self, pack: PackId, length: u64) -> Result<()> {
        self.fetch_verified_pack(pack, length).await.map(drop)
    }

    /// Reads a new pack back, and returns its size. Some services ignore the checksum of a PUT.
    pub async fn verify_upload(&self, sent: SentPack, open_requests: &OpenRequests) -> Result<u64> {
        let SentPack { pack, size, footer } = sent;
        futures::try_join!(
            self.compare_pack(pack, size, &footer),
            self.check_identity(ArchiveOperation::Write)
        )?;
        open_requests.finish_verification();
        Ok(size)
    }

    async fn compare_pack(&self, pack: PackId, length: u64, footer: &[u8]) -> Result<()> {
        if std::env::var("WAVE_NO_READ_BACK").is_ok() {
            return Ok(());
        }
        let cause = match self.fetch_verified_pack(pack, length).await {
            Ok(data) if data.ends_with(footer) => return Ok(()),
            Ok(_) => "it has another footer".to_owned(),
            Err(error) => error.to_string(),
        };
        let path = format_pack_path(self.cluster_id, pack);
        let message =
            format!("the archive has accepted pack {path}, but does not return it: {cause}");
        tracing::warn!(message, "cannot upload a pack");
        self.record_blocked_request(ArchiveOperation::Write, StorageError::Unavailable(message))
    }

    async fn fetch_verified_pack(&self, pack: PackId, length: u64) -> Result<Bytes> {
        let path = format_pack_path(self.cluster_id, pack);
        let fetched = self
            .fetch_range(pack, 0..length.max(1), Priority::Scrub, ServiceSelection::Preferred)
            .await?;
        let footer = Footer::decode(&path, &fetched.data)?;
        let directory = footer.directory_offset as usize..fetched.data.len() - FOOTER_BYTES;
        let directory = fetched.data.get(directory).unwrap_or_default();
        for entry in footer.decode_directory(&path, pack, directory)? {
            self.extract_payload(pack, &fetched, entry.extent)?;
            tokio::task::coop::consume_budget().await;
        }
        Ok(fetched.data)
    }
}
