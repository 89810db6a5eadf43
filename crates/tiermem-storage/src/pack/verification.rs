//! Verifies a new or stored pack as a whole.

use bytes::Bytes;
use tiermem_proto::PackId;

use super::format::{FOOTER_BYTES, Footer};
use super::{ArchiveOperation, Confirmation, OpenRequests, PackStore, format_pack_path};
use crate::scheduler::Priority;
use crate::{Result, StorageError};

/// A pack that the archive has accepted, and that is not verified yet.
pub struct SentPack {
    pub(super) pack: PackId,
    /// Its length in bytes.
    pub size: u64,
    pub(super) footer: Vec<u8>,
    pub(super) confirmation: Confirmation,
    /// The reply to its PUT had the checksum of the request.
    pub(super) has_matching_checksum: bool,
    /// Its verification fails if a service ignores `If-None-Match: *`.
    pub(super) requires_preconditions: bool,
    /// The identity of the archive was checked beside its PUT.
    pub has_own_check: bool,
    /// A payload in it keeps no other copy, so it is read back even after a proof of its checksum.
    pub is_only_copy: bool,
}

impl PackStore {
    /// Downloads the `length` bytes of `pack` with one GET, and verifies its directory and payloads.
    /// `Corrupt` is no proof of damage: the transfer may have failed, or `length` may be wrong.
    pub async fn verify_in_one_request(&self, pack: PackId, length: u64) -> Result<()> {
        self.fetch_verified_pack(pack, length, Priority::Scrub).await.map(drop)
    }

    /// Confirms that the archive of this cluster has a new pack intact, and returns its size. The pack
    /// is read back if it is an only copy, or without a proof that the archive has verified its checksum.
    pub async fn verify_upload(&self, sent: SentPack, open_requests: &OpenRequests) -> Result<u64> {
        let is_batched = sent.confirmation == Confirmation::Batched && self.has_other_uploads();
        let is_intact = !sent.is_only_copy
            && sent.has_matching_checksum
            && self.verifies_checksums(sent.pack).await;
        let check_pack = async {
            match (is_intact, is_batched) {
                (false, _) => self.compare_pack(&sent).await,
                (true, false) => self.compare_size(&sent, self.fetch_size(sent.pack).await),
                (true, true) => Ok(()),
            }
        };
        // The probe must leave no object in another archive.
        let check_archive = async {
            self.confirm_archive(&sent, is_batched).await?;
            if sent.requires_preconditions {
                self.require_preconditions(sent.pack).await
            } else {
                Ok(())
            }
        };
        let (pack_result, archive_result) = futures::join!(check_pack, check_archive);
        archive_result.and(pack_result)?;
        if sent.is_only_copy {
            // A retry of the read-back may have reached another archive than the check beside it.
            self.require_new_sequence_check().await?;
        }
        open_requests.finish_verification();
        Ok(sent.size)
    }

    /// Replaces [`Self::verify_upload`] for an upload that has failed after its PUT. The pack must not
    /// stay in another archive.
    pub async fn abandon_upload(&self, sent: SentPack) {
        if !sent.has_own_check {
            let _ = self.confirm_archive(&sent, false).await;
        }
    }

    async fn confirm_archive(&self, sent: &SentPack, is_batched: bool) -> Result<()> {
        let result = match is_batched {
            true => self.confirm_in_batch(sent.pack).await.map(Some),
            false => self.check_identity(ArchiveOperation::Write).await.map(|()| None),
        };
        if result.is_err() && !sent.has_own_check {
            // No erasure would find the pack in another archive, and no cluster refers to it yet.
            self.client.delete(&format_pack_path(self.cluster_id, sent.pack)).await?;
        }
        result?.map_or(Ok(()), |listed_size| self.compare_size(sent, Ok(listed_size)))
    }

    fn compare_size(&self, sent: &SentPack, stored_size: Result<u64>) -> Result<()> {
        let cause = match stored_size {
            Ok(size) if size == sent.size => return Ok(()),
            Ok(size) => format!("it has {size} bytes, expected {}", sent.size),
            Err(error) => error.to_string(),
        };
        self.fail_upload(sent.pack, &cause)
    }

    async fn compare_pack(&self, sent: &SentPack) -> Result<()> {
        let cause = match self.fetch_verified_pack(sent.pack, sent.size, Priority::Repair).await {
            Ok(data) if data.ends_with(&sent.footer) => return Ok(()),
            Ok(_) => "it has another footer".to_owned(),
            Err(error) => error.to_string(),
        };
        self.fail_upload(sent.pack, &cause)
    }

    fn fail_upload(&self, pack: PackId, cause: &str) -> Result<()> {
        let path = format_pack_path(self.cluster_id, pack);
        let message =
            format!("the archive has accepted pack {path}, but does not return it: {cause}");
        tracing::warn!(message, "cannot upload a pack");
        self.record_blocked_request(ArchiveOperation::Write, StorageError::Unavailable(message))
    }

    async fn fetch_verified_pack(
        &self,
        pack: PackId,
        length: u64,
        priority: Priority,
    ) -> Result<Bytes> {
        let path = format_pack_path(self.cluster_id, pack);
        let fetched = self.fetch_range(pack, 0..length.max(1), priority).await?;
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
