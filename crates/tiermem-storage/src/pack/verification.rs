//! Verifies a new or stored pack as a whole.

use bytes::Bytes;
use std::time::Duration;
use tiermem_proto::PackId;

use super::format::{FOOTER_BYTES, Footer};
use super::identity::MAX_CHECK_AGE;
use super::shared_check::{CheckError, CheckResult, NEW_CHECK};
use super::{ArchiveOperation, OpenRequests, PackStore, format_pack_path};
use crate::scheduler::Priority;
use crate::{Result, StorageError};

/// A pack has failed its verification after this many attempts at which its service has passed its own check.
const MAX_INCONCLUSIVE_COUNT: u32 = 8;

/// How the archive is checked for an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Confirmation {
    /// With checks that start beside its requests.
    Immediate,
    /// As one upload of a wave, which share their checks for a second and mostly check only markers.
    Batched,
}

/// A *stored* pack: the archive has accepted it, but it is not verified yet, and counts as no copy.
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
    /// Its service has passed a check beside or after its PUT.
    pub(super) is_on_checked_service: bool,
    /// [`PackStore::check_unmarked_upload`] has run.
    pub(super) has_unmarked_check: bool,
    /// The verifications that were unavailable although its service has passed its check.
    pub(super) inconclusive_count: u32,
    /// A payload in it keeps no other copy, so it is read back even after a proof of its checksum.
    pub is_only_copy: bool,
}

impl PackStore {
    /// Downloads the `length` bytes of `pack` with one GET, and verifies its directory and payloads.
    /// `Corrupt` is no proof of damage: the transfer may have failed, or `length` may be wrong.
    pub async fn verify_in_one_request(&self, pack: PackId, length: u64) -> Result<()> {
        self.fetch_verified_pack(pack, length, Priority::Scrub).await.map(drop)
    }

    /// Runs the `put` of `pack` beside a check of its service, or after it if the previous one has failed.
    /// Returns the output, and whether the check has succeeded. An unavailable check keeps the pack.
    pub(super) async fn run_checked_put<T>(
        &self,
        pack: PackId,
        confirmation: Confirmation,
        put: impl Future<Output = Result<T>>,
    ) -> Result<(T, bool)> {
        let max_age = if confirmation == Confirmation::Batched { MAX_CHECK_AGE } else { NEW_CHECK };
        let check = self.check_upload_service(pack, confirmation, max_age);
        if *self.get_upload_service(pack).markers.has_failed_check.lock() {
            check.await?;
            return Ok((put.await?, true));
        }
        match futures::join!(put, check) {
            (Ok(_), Err(CheckError::Failed(error))) => {
                self.delete_stray_pack(pack).await.and(Err(error))
            }
            (output, check_result) => Ok((output?, check_result.is_ok())),
        }
    }

    async fn check_upload_service(
        &self,
        pack: PackId,
        confirmation: Confirmation,
        max_age: Duration,
    ) -> CheckResult {
        let service = self.get_upload_service(pack);
        match confirmation {
            Confirmation::Batched => self.recheck_identity(service, max_age).await,
            Confirmation::Immediate => {
                self.check_identity_on(&[service], ArchiveOperation::Write, max_age).await
            }
        }
    }

    /// No erasure would find `pack` in another archive. No cluster refers to it yet, so this deletion
    /// needs no validation.
    async fn delete_stray_pack(&self, pack: PackId) -> Result<()> {
        self.get_upload_service(pack).client.delete(&format_pack_path(self.cluster_id, pack)).await
    }

    /// Fails, and deletes the pack, if a batched upload whose marker has failed has reached another archive.
    /// The check beside its PUT may be older than that PUT. It checks each pack at most once.
    pub async fn check_unmarked_upload(&self, sent: &mut SentPack) -> Result<(), CheckError> {
        if sent.confirmation != Confirmation::Batched
            || std::mem::replace(&mut sent.has_unmarked_check, true)
        {
            return Ok(());
        }
        let result = self.check_upload_service(sent.pack, sent.confirmation, NEW_CHECK).await;
        if matches!(result, Err(CheckError::Failed(_))) {
            self.delete_stray_pack(sent.pack).await.unwrap_or(());
            return result;
        }
        Ok(())
    }

    /// As [`Self::try_verify_upload`], for a caller that does not repeat it.
    pub async fn verify_upload(
        &self,
        mut sent: SentPack,
        open_requests: &OpenRequests,
    ) -> Result<u64> {
        let result = self.try_verify_upload(&mut sent, open_requests).await;
        if matches!(result, Err(CheckError::Unavailable(_))) && !sent.is_on_checked_service {
            self.delete_stray_pack(sent.pack).await?;
        }
        Ok(result.map(|()| sent.size)?)
    }

    /// Confirms that the archive of this cluster has a new pack intact. The pack is read back if it is an
    /// only copy, or without a proof that the archive has verified its checksum.
    ///
    /// After [`CheckError::Unavailable`], the caller repeats the call or calls [`Self::abandon_upload`].
    pub async fn try_verify_upload(
        &self,
        sent: &mut SentPack,
        open_requests: &OpenRequests,
    ) -> Result<(), CheckError> {
        let (pack, service) = (sent.pack, self.get_upload_service(sent.pack));
        let mut has_passed_check = false;
        let result = async {
            // A service that fails its checks gets no further download.
            if !sent.is_on_checked_service || *service.markers.has_failed_check.lock() {
                self.check_upload_service(pack, sent.confirmation, NEW_CHECK).await?;
            }
            let check_archive = async {
                self.check_upload_service(pack, sent.confirmation, NEW_CHECK).await?;
                has_passed_check = true;
                // The probe must leave no object in another archive.
                if sent.requires_preconditions {
                    self.require_preconditions(pack).await?;
                }
                CheckResult::Ok(())
            };
            let (pack_result, archive_result) =
                futures::join!(self.compare_pack(sent), check_archive);
            archive_result.and(pack_result)?;
            if sent.is_only_copy {
                // A retry of the read-back may have reached another archive than the check beside it.
                let result = self.check_markers_on(&[service], NEW_CHECK).await;
                self.report_check(ArchiveOperation::Write, result)?;
            }
            Ok(())
        };
        let result = result.await;
        sent.is_on_checked_service |= has_passed_check;
        sent.inconclusive_count += u32::from(has_passed_check);
        match result {
            Ok(()) => open_requests.finish_verification(),
            Err(CheckError::Failed(_)) if !has_passed_check => {
                self.delete_stray_pack(pack).await.unwrap_or(())
            }
            Err(CheckError::Unavailable(error))
                if sent.inconclusive_count >= MAX_INCONCLUSIVE_COUNT =>
            {
                return Err(CheckError::Failed(error));
            }
            Err(_) => {}
        }
        result
    }

    /// Ends an upload that will not be verified. The pack must not stay in another archive.
    pub async fn abandon_upload(&self, sent: SentPack) {
        if !sent.is_on_checked_service
            && self
                .check_upload_service(sent.pack, Confirmation::Immediate, NEW_CHECK)
                .await
                .is_err()
        {
            let _ = self.delete_stray_pack(sent.pack).await;
        }
    }

    async fn compare_pack(&self, sent: &SentPack) -> CheckResult {
        let is_intact = !sent.is_only_copy
            && sent.has_matching_checksum
            && self.verifies_checksums(sent.pack).await;
        let difference = if is_intact {
            let describe_size = |size| format!("it has {size} bytes, expected {}", sent.size);
            self.fetch_size(sent.pack)
                .await
                .map(|size| (size != sent.size).then(|| describe_size(size)))
        } else {
            let data = self.fetch_verified_pack(sent.pack, sent.size, Priority::Repair).await;
            data.map(|data| (!data.ends_with(&sent.footer)).then(|| "it has another footer".into()))
        };
        let (cause, is_conclusive) = match difference {
            Ok(None) => return Ok(()),
            Ok(Some(cause)) => (cause, true),
            Err(error @ (StorageError::NotFound(_) | StorageError::Corrupt(_))) => {
                (error.to_string(), true)
            }
            Err(error) => (error.to_string(), false),
        };
        let path = format_pack_path(self.cluster_id, sent.pack);
        let message =
            format!("the archive has accepted pack {path}, but does not return it: {cause}");
        tracing::warn!(message, "cannot verify a pack");
        let error = StorageError::Unavailable(message);
        let error = if is_conclusive { CheckError::Failed(error) } else { error.into() };
        self.report_check(ArchiveOperation::Write, Err(error))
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
