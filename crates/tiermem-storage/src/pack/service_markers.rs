//! Gives each service its own sequence marker, so that no pack waits for a write to another service.
//!
//! A writer is *bound* to the service whose ID is in the low 32 bits of its own ID, and has one number.
//! In an archive of one service, all writers are bound to it. The writers of cluster version 7, of an
//! adoption and of a renamed or merged service are unbound. The invariants of `sequence` hold, and:
//! - An advance of one service replaces only bound markers that one listing of that service has shown.
//! - Any other marker is replaced only by an advance of all services, because any may have its packs.

use std::collections::VecDeque;
use std::sync::atomic::AtomicBool;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tiermem_proto::{PackId, ServiceId};

use super::services::Service;
use super::shared_check::{NEW_CHECK, SharedCheck};
use super::{PackStore, SequenceMarkers};
use crate::{Result, StorageError};

/// Stands for the service of an archive that has only one, under any name.
const ONLY_SERVICE: ServiceId = ServiceId(0);
/// Further markers of failed advances stay in the archive.
const MAX_ABANDONED_COUNT: usize = 256;

/// The ID of a bound writer, and the number of a marker.
type BoundMarker = (u64, u64);

/// What a node knows about the markers of one service.
#[derive(Default)]
pub(super) struct MarkerState {
    pub check: SharedCheck,
    /// The check of the whole archive that follows if the service lacks its marker.
    pub fallback_check: SharedCheck,
    /// Whether the latest survey has timed out here.
    pub has_missed_survey: AtomicBool,
    /// Whether the latest check of the identity, in any scope, has not succeeded.
    pub has_failed_check: Mutex<bool>,
    /// The latest marker of this process, unless it has tried to write the next one.
    last_written: Mutex<Option<BoundMarker>>,
    /// The markers whose PUT has got no answer. They are never recorded.
    abandoned: Mutex<VecDeque<BoundMarker>>,
}

/// The change of the recorded markers that an advance has prepared.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkerUpdate {
    /// The markers that are no longer required.
    pub replaced: SequenceMarkers,
    /// The new markers.
    pub added: SequenceMarkers,
    /// For each service of the advance, whether `added` makes its earlier copies outdated.
    pub results: Vec<(ServiceId, Result<()>)>,
}

impl MarkerUpdate {
    /// Applies the update, unless `markers` has changed in a way that the advance has not checked.
    pub fn apply(&self, markers: &mut SequenceMarkers) -> bool {
        let is_current = self.replaced.iter().all(|(id, numbers)| markers.get(id) == Some(numbers));
        if is_current {
            markers.retain(|id, _| !self.replaced.contains_key(id));
            markers.extend(self.added.clone());
        }
        is_current
    }
}

impl PackStore {
    pub(super) fn get_marker_id(&self, service: &Service) -> ServiceId {
        if self.services.len() == 1 { ONLY_SERVICE } else { service.id }
    }

    /// The IDs by which markers are requested for the listed services.
    pub fn list_marker_services(&self) -> Vec<ServiceId> {
        self.services.iter().map(|service| self.get_marker_id(service)).collect()
    }

    /// The service whose marker must follow the PUT of `pack`.
    pub fn get_marker_service(&self, pack: PackId) -> ServiceId {
        self.get_marker_id(self.get_upload_service(pack))
    }

    /// The services that can have the existing `pack`.
    pub fn list_marker_services_of(&self, pack: PackId) -> Vec<ServiceId> {
        self.rank_known_services(pack).into_iter().map(|s| self.get_marker_id(s)).collect()
    }

    pub(super) fn find_bound_service(&self, writer_id: u64) -> Option<&Service> {
        match &self.services[..] {
            [service] => Some(service),
            _ => self.find_listed_service(ServiceId(writer_id as u32)),
        }
    }

    pub(super) fn select_bound_markers(
        &self,
        service: &Service,
        markers: &SequenceMarkers,
    ) -> SequenceMarkers {
        let is_bound = |id: u64| self.services.len() == 1 || id as u32 == service.id.0;
        let bound = markers.iter().filter(|(id, _)| is_bound(**id));
        bound.map(|(id, numbers)| (*id, numbers.clone())).collect()
    }

    /// Whether a recorded marker is bound to no listed service.
    pub fn has_unbound_markers(&self) -> bool {
        self.get_recorded_markers().1.keys().any(|id| self.find_bound_service(*id).is_none())
    }

    /// Writes a marker to the service `id`. Returns `None` without a write if the service lacks a recorded
    /// marker of its own, so that only [`Self::advance_all_services`] can give it one.
    ///
    /// A new writer gets its ID from `random`.
    pub async fn advance_service(
        &self,
        id: ServiceId,
        random: u64,
    ) -> Result<Option<MarkerUpdate>> {
        let service = self.require_marker_service(id)?;
        let replaced = self.select_bound_markers(service, &self.get_recorded_markers().1);
        if replaced.is_empty() && self.services.len() > 1 {
            return Ok(None);
        }
        let marker @ (writer_id, number) = self.take_next_marker(service, &replaced, random);
        // A wrong archive must not get a PUT every few seconds.
        if number == 1 {
            if !self.has_bound_markers(service, &replaced).await? {
                self.check_markers_on(&[service], NEW_CHECK).await?;
                return Ok(None);
            }
            self.survey_services().await?;
        }
        let added = SequenceMarkers::from([(writer_id, vec![number])]);
        let write = async {
            self.write_bound_marker(service, marker).await?;
            Result::<_>::Ok(self.confirm_markers(&service.client, &replaced, &added).await)
        };
        let survey = async { if number == 1 { Ok(()) } else { self.survey_services().await } };
        let (confirmation, survey) = futures::join!(write, survey);
        let confirmation = confirmation?.and(survey.map_err(Into::into));
        self.finish_marker(service, marker, confirmation.is_ok()).await;
        confirmation?;
        Ok(Some(MarkerUpdate { replaced, added, results: vec![(id, Ok(()))] }))
    }

    /// Writes a marker to each listed service, which must include `id`. If any refuses its marker, the
    /// recorded markers of other writers stay required.
    pub async fn advance_all_services(&self, id: ServiceId, random: u64) -> Result<MarkerUpdate> {
        self.require_marker_service(id)?;
        let recorded = self.get_recorded_markers().1;
        self.check_and_register_services().await?;
        let is_registered = self.is_registered();
        let write_marker = async |service| {
            let marker = self.take_next_marker(service, &recorded, random);
            let write = async {
                // A service with a marker takes packs, and a restore requires only the registered services.
                if !is_registered && self.select_bound_markers(service, &recorded).is_empty() {
                    let message = "a full archive service refuses the new list of services";
                    return Err(StorageError::Full(format!("{message}; add space to it")));
                }
                // The address may lead to another volume now, whose new packs this marker confirms.
                if self.services.len() > 1 {
                    self.write_id_object(service, service.id).await?;
                }
                self.write_bound_marker(service, marker).await.map(|()| marker)
            };
            (service, write.await)
        };
        let writes = join_all(Vec::from_iter(self.services.iter().map(write_marker))).await;
        let written = writes.iter().filter_map(|(s, result)| Some((*s, *result.as_ref().ok()?)));
        let written = Vec::from_iter(written);
        let added: SequenceMarkers =
            written.iter().map(|(_, (writer_id, number))| (*writer_id, vec![*number])).collect();
        let confirmation = self.confirm_markers(&self.client, &recorded, &added).await;
        let is_confirmed = confirmation.is_ok();
        let finishes =
            written.iter().map(|(s, marker)| self.finish_marker(s, *marker, is_confirmed));
        join_all(Vec::from_iter(finishes)).await;
        confirmation?;
        let mut replaced = recorded.clone();
        replaced.retain(|id, _| written.len() == self.services.len() || added.contains_key(id));
        let results =
            writes.into_iter().map(|(s, result)| (self.get_marker_id(s), result.map(drop)));
        Ok(MarkerUpdate { replaced, added, results: results.collect() })
    }

    /// The listed service with the marker ID `id`.
    fn require_marker_service(&self, id: ServiceId) -> Result<&Service> {
        self.services.iter().find(|service| self.get_marker_id(service) == id).ok_or_else(|| {
            let message = format!("--archive does not list the service {id}");
            StorageError::Unavailable(format!("{message}; give every node the same list"))
        })
    }

    /// A writer continues only after a recorded marker. Any other marker may exist in an outdated copy,
    /// where its successor would complete a proof.
    fn take_next_marker(
        &self,
        service: &Service,
        recorded: &SequenceMarkers,
        random: u64,
    ) -> BoundMarker {
        match service.markers.last_written.lock().take() {
            Some((id, number)) if recorded.get(&id) == Some(&vec![number]) => (id, number + 1),
            _ if self.services.len() == 1 => (random, 1),
            _ => (random << 32 | u64::from(service.id.0), 1),
        }
    }

    async fn write_bound_marker(&self, service: &Service, marker: BoundMarker) -> Result<()> {
        let result = self.write_marker(service, marker.0, (marker.1, 0)).await;
        let mut abandoned = service.markers.abandoned.lock();
        if matches!(result, Err(StorageError::Unavailable(_)))
            && abandoned.len() < MAX_ABANDONED_COUNT
        {
            abandoned.push_back(marker);
        }
        result
    }

    async fn finish_marker(&self, service: &Service, marker: BoundMarker, is_confirmed: bool) {
        if is_confirmed {
            *service.markers.last_written.lock() = Some(marker);
        } else {
            // A remaining marker is only garbage.
            let _ = self.delete_marker(service, marker.0, (marker.1, 0)).await;
        }
    }

    /// Deletes the markers of the failed advances of this process, on the services that have recovered.
    pub async fn delete_abandoned_markers(&self) {
        for service in self.services.iter().filter(|s| s.markers.last_written.lock().is_some()) {
            let abandoned = std::mem::take(&mut *service.markers.abandoned.lock());
            for (writer_id, number) in abandoned {
                if self.delete_marker(service, writer_id, (number, 0)).await.is_err() {
                    break;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
