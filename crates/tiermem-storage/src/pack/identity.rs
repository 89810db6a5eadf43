//! Confirms that requests reach the archive of this cluster, and all of it.
//!
//! A service on an unmounted volume, a wrong endpoint and an incomplete list of services all answer
//! correctly. But their uploads are lost later, their deletions erase nothing, and their `NotFound`
//! proves no loss. So such a result counts only between two successful checks of these invariants:
//! - Once a cluster has published a claim, the archive has that one, a later one, or one of a copy.
//! - The archive has had the sequence markers that the node knows; see `sequence`.
//! - The node lists all registered services; see `registration`.
//!
//! A service gets its own marker only after such a check. While every recorded marker belongs to a listed
//! service, that marker alone therefore identifies it. The callers of a node share each check.

use std::time::Duration;

use futures::future::try_join_all;
use tiermem_admission::{Stage, begin_stage};
use tiermem_proto::{BootId, PackId};

use super::services::Service;
use super::shared_check::{CheckError, CheckResult, NEW_CHECK, SharedCheck};
use super::{ArchiveOperation, Claim, PackStore};
use crate::{Result, StorageError};

/// A request needs no check before it if one has succeeded this recently.
pub(super) const MAX_CHECK_AGE: Duration = Duration::from_secs(1);
/// For this long after a check of the whole archive, the checks of batched uploads cover only markers.
const MAX_BATCHED_CHECK_AGE: Duration = Duration::from_secs(60);
/// While a service lacks its marker, a node looks for it on the others once in this time.
const FALLBACK_INTERVAL: Duration = Duration::from_secs(10);

/// What the cluster map has recorded about the archive.
#[derive(Default)]
pub struct ExpectedArchive {
    /// The ID of the published claim.
    pub claim: Option<u64>,
    /// The IDs of its predecessors.
    pub outdated_claims: Vec<u64>,
    /// Orders the values of `markers`.
    pub sequence: u64,
    /// The markers that the archive has had.
    pub markers: super::SequenceMarkers,
}

/// What a node expects of its archive.
pub(super) struct ArchiveIdentity {
    get_expected: Box<dyn Fn() -> ExpectedArchive + Send + Sync>,
    /// Separates the registrations of nodes that list the services in different orders.
    pub boot_id: BootId,
    service_count: usize,
}

/// The checks that concern all services.
#[derive(Default)]
pub(super) struct ArchiveChecks {
    whole: SharedCheck,
    pub sequence: SharedCheck,
    pub registration: SharedCheck,
    pub survey: SharedCheck,
}

impl PackStore {
    /// Enables the checks. `service_count` is the length of `--archive`, or 0 without that option.
    pub fn with_identity(
        mut self,
        service_count: usize,
        boot_id: BootId,
        get_expected: impl Fn() -> ExpectedArchive + Send + Sync + 'static,
    ) -> Self {
        let get_expected = Box::new(get_expected);
        self.identity = Some(ArchiveIdentity { get_expected, boot_id, service_count });
        self
    }

    pub(super) fn get_expected_archive(&self) -> ExpectedArchive {
        self.identity.as_ref().map(|identity| (identity.get_expected)()).unwrap_or_default()
    }

    pub(super) fn get_service_count(&self) -> usize {
        self.identity.as_ref().map_or(0, |identity| identity.service_count)
    }

    pub(super) fn list_services(&self) -> Vec<&Service> {
        self.services.iter().collect()
    }

    /// Runs `request`, which is part of `operation` on `services`, between two checks of those.
    pub(super) async fn run_confirmed<T>(
        &self,
        services: &[&Service],
        operation: ArchiveOperation,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.check_identity_on(services, operation, MAX_CHECK_AGE).await?;
        let output = request.await?;
        self.check_identity_on(services, operation, NEW_CHECK).await?;
        Ok(output)
    }

    /// Passes on the `result` of a read of `pack`, unless another archive has reported it as absent.
    pub(super) async fn confirm_absence<T>(&self, pack: PackId, result: Result<T>) -> Result<T> {
        if matches!(result, Err(StorageError::NotFound(_))) {
            let services = self.rank_known_services(pack);
            Box::pin(self.check_identity_on(&services, ArchiveOperation::Read, NEW_CHECK)).await?;
        }
        result
    }

    /// Fails, and reports `operation` as failing, unless the archive is that of this cluster.
    pub async fn check_identity(&self, operation: ArchiveOperation) -> Result<()> {
        Ok(self.check_identity_on(&self.list_services(), operation, NEW_CHECK).await?)
    }

    /// Fails, and reports reads as failing, if a service that can have `pack` is an outdated copy. The
    /// check starts after the call.
    pub async fn require_current_services(&self, pack: PackId) -> Result<()> {
        let result = self.check_markers_on(&self.rank_known_services(pack), NEW_CHECK).await;
        Ok(self.report_check(ArchiveOperation::Read, result)?)
    }

    /// As [`Self::check_identity`], for `services`. A success from within `max_age` counts.
    pub(super) async fn check_identity_on(
        &self,
        services: &[&Service],
        operation: ArchiveOperation,
        max_age: Duration,
    ) -> CheckResult {
        let _timer = (operation == ArchiveOperation::Write).then(|| begin_stage(Stage::Marker));
        let result = async {
            if services.len() < self.services.len() && self.has_own_markers(services) {
                return self.check_markers_on(services, max_age).await;
            }
            self.check_whole_archive(max_age).await?;
            match operation {
                ArchiveOperation::Write => self.ensure_registration().await,
                _ => Ok(()),
            }
        };
        let result = result.await;
        services.iter().for_each(|s| *s.markers.has_failed_check.lock() = result.is_err());
        self.report_check(operation, result)
    }

    /// As [`Self::check_identity_on`], for a batched upload to `service`. After a check of the whole
    /// archive, the recorded markers alone tell whether any service has been replaced.
    pub(super) async fn recheck_identity(
        &self,
        service: &Service,
        max_age: Duration,
    ) -> CheckResult {
        if !self.checks.whole.has_succeeded_within(MAX_BATCHED_CHECK_AGE)
            || !self.is_registered()
            || self.get_recorded_markers().1.is_empty()
        {
            return self.check_identity_on(&[service], ArchiveOperation::Write, max_age).await;
        }
        let _timer = begin_stage(Stage::Marker);
        let result = self.check_markers_on(&[service], max_age).await;
        *service.markers.has_failed_check.lock() = result.is_err();
        self.report_check(ArchiveOperation::Write, result)
    }

    pub(super) fn report_check(
        &self,
        operation: ArchiveOperation,
        result: CheckResult,
    ) -> CheckResult {
        if let Err(error) = &result {
            let _ = self.record_blocked_request::<()>(operation, error.clone().into());
        }
        result
    }

    /// Whether each of `services` has a recorded marker, and no recorded marker may be on any service.
    fn has_own_markers(&self, services: &[&Service]) -> bool {
        let markers = self.get_recorded_markers().1;
        markers.keys().all(|id| self.find_bound_service(*id).is_some())
            && services.iter().all(|s| !self.select_bound_markers(s, &markers).is_empty())
    }

    /// Fails if one of `services` is an outdated copy. A success from within `max_age` counts.
    pub(super) async fn check_markers_on(
        &self,
        services: &[&Service],
        max_age: Duration,
    ) -> CheckResult {
        match services {
            _ if self.services.len() == 1 || !self.has_own_markers(services) => {
                self.checks.sequence.run(max_age, || self.check_all_markers()).await
            }
            services => {
                let checks = services.iter().map(|&service| {
                    service.markers.check.run(max_age, move || self.check_own_marker(service))
                });
                try_join_all(Vec::from_iter(checks)).await.map(drop)
            }
        }
    }

    async fn check_own_marker(&self, service: &Service) -> CheckResult {
        let markers = self.select_bound_markers(service, &self.get_recorded_markers().1);
        if markers.is_empty() {
            return self.check_whole_archive(NEW_CHECK).await;
        }
        if self.has_bound_markers(service, &markers).await? {
            return Ok(());
        }
        // An operator may have exchanged the volumes of two services, or merged this one into another.
        let fallback = &service.markers.fallback_check;
        let result = match fallback.find_error_within(FALLBACK_INTERVAL) {
            Some(error) => Err(error),
            None => fallback.run(NEW_CHECK, || self.check_whole_archive(NEW_CHECK)).await,
        };
        result.map_err(|error| CheckError::Failed(error.into()))
    }

    pub(super) async fn check_whole_archive(&self, max_age: Duration) -> CheckResult {
        if self.identity.is_none() {
            return Ok(());
        }
        let check = || async {
            let (claim, sequence) = (self.check_claim(), self.check_all_markers());
            // Each registered service has a marker, so their checks replace the listings of the registration.
            let has_markers = self.has_own_markers(&self.list_services());
            let (services, claim, sequence) =
                futures::join!(self.check_services(has_markers), claim, sequence);
            let results = [services, claim, sequence];
            let failure =
                results.iter().find(|result| matches!(result, Err(CheckError::Failed(_))));
            failure.cloned().unwrap_or_else(|| results.into_iter().collect())
        };
        self.checks.whole.run(max_age, check).await
    }

    /// The error for an archive without any claim, after this cluster has published one.
    pub fn create_missing_claim_error(&self) -> StorageError {
        self.create_wrong_archive_error("has no claim, or only an outdated claim,")
    }

    pub(super) fn create_wrong_archive_error(&self, cause: &str) -> StorageError {
        StorageError::Unavailable(format!(
            "the archive {cause} of cluster {}, so it is not the archive with its packs; mount the \
             volume of the archive service, correct archive.endpoint or --archive, or copy all \
             objects of the archive that the cluster used last into this one. If the packs are \
             lost for good, run `tiermem archive take-ownership`",
            self.cluster_id
        ))
    }

    async fn check_claim(&self) -> CheckResult {
        let ExpectedArchive { claim: Some(id), outdated_claims, .. } = self.get_expected_archive()
        else {
            return Ok(());
        };
        let is_current = |id: &u64| !outdated_claims.contains(id);
        // A proxy may answer every GET with one page. A listing can miss a claim that is being replaced.
        if self.read_claim(id).await?.is_some_and(|claim| claim != Claim::default())
            || self.list_claims().await?.iter().any(is_current)
            || self.list_claims().await?.iter().any(is_current)
        {
            return Ok(());
        }
        Err(CheckError::Failed(self.create_missing_claim_error()))
    }
}
