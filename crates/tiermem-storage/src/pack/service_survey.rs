//! Refuses new markers on all services while one of them answers as an outdated copy.
//!
//! The copy of a service without a later change is current, even if it is part of an outdated copy of the
//! whole archive. Only another service can show that. Invariants:
//! - A marker is recorded only after a *survey* in which no service that has answered in time lacks its
//!   recorded marker. As before any other request, one from within `MAX_CHECK_AGE` counts.
//! - A service that does not answer delays an advance by a bounded time, and never fails it.
//! - The advances of a node share each survey, which sends one GET to each service.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;

use super::PackStore;
use super::identity::MAX_CHECK_AGE;
use super::services::Service;
use super::shared_check::{CheckResult, NEW_CHECK};

/// The timeout for a service that has answered the previous survey.
const RESPONSIVE_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout for any other. It covers the three requests that show an outdated copy on a usual archive.
const UNRESPONSIVE_TIMEOUT: Duration = Duration::from_millis(500);

impl PackStore {
    /// Fails if a service answers as an outdated copy.
    pub(super) async fn survey_services(&self) -> CheckResult {
        if self.services.len() == 1 {
            return Ok(());
        }
        let survey = || async {
            let checks = self.services.iter().map(|service| self.survey_service(service));
            join_all(Vec::from_iter(checks)).await.into_iter().collect()
        };
        self.checks.survey.run(MAX_CHECK_AGE, survey).await
    }

    async fn survey_service(&self, service: &Service) -> CheckResult {
        let is_unresponsive = &service.markers.has_missed_survey;
        let max_delay = match is_unresponsive.load(Ordering::Relaxed) {
            true => UNRESPONSIVE_TIMEOUT,
            false => RESPONSIVE_TIMEOUT,
        };
        let markers = self.select_bound_markers(service, &self.get_recorded_markers().1);
        let answer = timeout(max_delay, self.has_bound_markers(service, &markers)).await;
        is_unresponsive.store(answer.is_err(), Ordering::Relaxed);
        match answer {
            // This check accepts services whose volumes an operator has exchanged or merged.
            Ok(Ok(false)) => self.check_markers_on(&[service], NEW_CHECK).await,
            _ => Ok(()),
        }
    }
}
