//! The sequence markers of the archive, which tell it from its outdated copies.
//!
//! A marker is an empty object `sequence/WRITER/NUMBER-INDEX`. A writer is one process with a random ID,
//! which numbers its markers on each service without gaps. So no other cluster can make a copy of the
//! archive current. Invariants:
//! - An archive that has had a recorded marker keeps it, or two consecutive later ones of its writer and
//!   service. One PUT that reaches an outdated copy therefore proves nothing.
//! - A recorded marker did not exist before the start of the advance that has returned it.
//! - One listing has shown a recorded marker together with the markers that it replaces.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::{join_all, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, path::Path};

use super::client::ArchiveClient;
use super::retry::Progress;
use super::services::Service;
use super::shared_check::{CheckError, CheckResult, NEW_CHECK};
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

const DELETION_CONCURRENCY: usize = 8;

/// Maps the ID of a writer to the number of its marker on each service, or 0 for none.
pub type SequenceMarkers = BTreeMap<u64, Vec<u64>>;

/// The number and the service index of a marker.
type Marker = (u64, usize);

/// The unbound markers that one process has written; see `service_markers`.
#[derive(Default)]
pub struct SequenceWriter {
    /// Its ID, and the number of its latest marker on each service.
    position: Option<(u64, Vec<u64>)>,
    /// Its IDs among the recorded markers.
    recorded_ids: BTreeSet<u64>,
}

impl SequenceWriter {
    /// Whether its next advance takes a new ID.
    pub fn is_new(&self) -> bool {
        self.position.is_none()
    }
}

/// The result of [`PackStore::advance_sequence`].
pub struct SequenceAdvance {
    /// The markers to record.
    pub markers: SequenceMarkers,
    /// The error of a service that is full. `markers` does not make the copies of that service outdated.
    pub refusal: Option<StorageError>,
}

fn parse_marker(path: &Path) -> Option<Marker> {
    let (number, index) = path.filename()?.split_once('-')?;
    Some((number.parse().ok()?, index.parse().ok()?))
}

fn parse_writer_id(path: &Path) -> Option<u64> {
    u64::from_str_radix(path.as_ref().rsplit('/').nth(1)?, 16).ok()
}

/// Whether the `listed` markers of a writer prove that each service has reached its element of `numbers`.
fn has_reached_numbers(listed: &BTreeSet<Marker>, numbers: &[u64]) -> bool {
    numbers.iter().enumerate().all(|(index, &number)| {
        let is_proof = |&(other, other_index): &Marker| {
            other_index == index && (other == number || listed.contains(&(other - 1, index)))
        };
        number == 0 || listed.range((number, 0)..).any(is_proof)
    })
}

impl PackStore {
    /// The latest recorded markers that this node knows, after their sequence number.
    pub fn get_recorded_markers(&self) -> (u64, SequenceMarkers) {
        let (expected, received) = (self.get_expected_archive(), self.received_markers.lock());
        if received.0 > expected.sequence {
            return received.clone();
        }
        (expected.sequence, expected.markers)
    }

    /// Makes the checks of this boot require `markers`, until the map has reached `sequence`.
    pub fn require_markers(&self, sequence: u64, markers: SequenceMarkers) {
        let mut received = self.received_markers.lock();
        if sequence > received.0 {
            *received = (sequence, markers);
        }
    }

    fn format_writer_prefix(&self, writer_id: u64) -> Path {
        format!("{}/sequence/{writer_id:016x}", self.cluster_id).into()
    }

    fn format_marker_path(&self, writer_id: u64, (number, index): Marker) -> Path {
        format!("{}/{number:020}-{index}", self.format_writer_prefix(writer_id)).into()
    }

    /// Lists the markers of `writer_id` from `min_number` on, until `is_sufficient` accepts them.
    async fn list_markers(
        &self,
        client: &ArchiveClient,
        writer_id: u64,
        min_number: u64,
        is_sufficient: impl Fn(&BTreeSet<Marker>) -> bool,
    ) -> Result<BTreeSet<Marker>> {
        let prefix = self.format_writer_prefix(writer_id);
        let offset = Path::from(format!("{prefix}/{min_number:020}"));
        let progress = Progress::default();
        let list = || async {
            let mut markers = BTreeSet::new();
            let mut listing = client.store.list_with_offset(Some(&prefix), &offset);
            while let Some(object) = listing.try_next().await? {
                progress.record();
                markers.extend(parse_marker(&object.location));
                // The checks must not take quadratic time.
                if markers.len().is_power_of_two() && is_sufficient(&markers) {
                    break;
                }
            }
            Ok(markers)
        };
        self.send_request_with_progress(client, ArchiveOperation::List, &prefix, &progress, list)
            .await
    }

    pub(super) async fn write_marker(
        &self,
        service: &Service,
        writer_id: u64,
        marker: Marker,
    ) -> Result<()> {
        let path = self.format_marker_path(writer_id, marker);
        let put = || service.client.store.put(&path, Default::default());
        self.send_request_to(&service.client, ArchiveOperation::Write, &path, put).await.map(drop)
    }

    pub(super) async fn delete_marker(
        &self,
        service: &Service,
        writer_id: u64,
        marker: Marker,
    ) -> Result<()> {
        let path = self.format_marker_path(writer_id, marker);
        let delete = || service.client.store.delete(&path);
        match self.send_request_to(&service.client, ArchiveOperation::Delete, &path, delete).await {
            Err(StorageError::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    async fn delete_markers(&self, writer_id: u64, markers: Vec<(&Service, Marker)>) -> Result<()> {
        let deletions = markers
            .into_iter()
            .map(|(service, marker)| self.delete_marker(service, writer_id, marker));
        stream::iter(Vec::from_iter(deletions))
            .buffer_unordered(DELETION_CONCURRENCY)
            .try_collect()
            .await
    }

    /// Whether `service` itself has had `markers`.
    pub(super) async fn has_bound_markers(
        &self,
        service: &Service,
        markers: &SequenceMarkers,
    ) -> Result<bool> {
        let client = &service.client;
        for (&writer_id, numbers) in markers {
            if let [number] = numbers[..] {
                let path = self.format_marker_path(writer_id, (number, 0));
                let get = || async { client.store.get(&path).await?.bytes().await };
                match self.send_request_to(client, ArchiveOperation::Read, &path, get).await {
                    // A proxy may answer every GET with one page.
                    Ok(body) if body.is_empty() => continue,
                    Ok(_) | Err(StorageError::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            if !self.has_listed_markers(client, writer_id, numbers).await? {
                return Ok(false);
            }
        }
        Ok(true)
    }

    async fn has_listed_markers(
        &self,
        client: &ArchiveClient,
        writer_id: u64,
        numbers: &[u64],
    ) -> Result<bool> {
        let min_number = numbers.iter().copied().filter(|number| *number > 0).min().unwrap_or(0);
        let is_sufficient = |listed: &BTreeSet<Marker>| has_reached_numbers(listed, numbers);
        let list = || self.list_markers(client, writer_id, min_number, is_sufficient);
        // A listing can miss the markers that are being replaced.
        Ok(is_sufficient(&list().await?) || is_sufficient(&list().await?))
    }

    /// Whether one listing proves all `required` pairs of a writer ID and its numbers. Separate requests
    /// could reach different copies of the archive.
    async fn has_markers_in_one_listing(
        &self,
        client: &ArchiveClient,
        required: &[(u64, Vec<u64>)],
    ) -> Result<bool> {
        let Some(first_id) = required.iter().map(|(id, _)| *id).min() else { return Ok(true) };
        let first_numbers = required.iter().filter(|(id, _)| *id == first_id);
        let first_numbers = first_numbers.flat_map(|(_, numbers)| numbers).copied();
        let min_number = first_numbers.filter(|number| *number > 0).min().unwrap_or(0);
        let mut prefix = self.format_writer_prefix(first_id);
        let offset = Path::from(format!("{prefix}/{min_number:020}"));
        if required.iter().any(|(id, _)| *id != first_id) {
            prefix = format!("{}/sequence", self.cluster_id).into();
        }
        let progress = Progress::default();
        let list = || async {
            let mut listed =
                BTreeMap::from_iter(required.iter().map(|(id, _)| (*id, BTreeSet::new())));
            let mut listing = client.store.list_with_offset(Some(&prefix), &offset);
            while !required.iter().all(|(id, numbers)| has_reached_numbers(&listed[id], numbers)) {
                let Some(object) = listing.try_next().await? else { return Ok(false) };
                progress.record();
                if let Some(markers) =
                    parse_writer_id(&object.location).and_then(|id| listed.get_mut(&id))
                {
                    markers.extend(parse_marker(&object.location));
                }
            }
            Ok(true)
        };
        self.send_request_with_progress(client, ArchiveOperation::List, &prefix, &progress, list)
            .await
    }

    /// Fails unless one listing through `client` shows the `written` markers and the `recorded` ones.
    pub(super) async fn confirm_markers(
        &self,
        client: &ArchiveClient,
        recorded: &SequenceMarkers,
        written: &SequenceMarkers,
    ) -> Result<()> {
        let required = Vec::from_iter(recorded.clone().into_iter().chain(written.clone()));
        // A listing can miss the markers that are being replaced.
        if self.has_markers_in_one_listing(client, &required).await?
            || self.has_markers_in_one_listing(client, &required).await?
        {
            return Ok(());
        }
        for (writer_id, numbers) in recorded {
            if !self.has_listed_markers(client, *writer_id, numbers).await? {
                return Err(self.create_outdated_archive_error(*writer_id, numbers));
            }
        }
        Err(StorageError::Unavailable(format!(
            "the archive does not list the new markers {written:x?}; its endpoint may lead to \
             several copies"
        )))
    }

    fn create_outdated_archive_error(&self, writer_id: u64, numbers: &[u64]) -> StorageError {
        self.create_wrong_archive_error(&format!(
            "is empty or an outdated copy, without the markers {numbers:?} below \
             sequence/{writer_id:016x}"
        ))
    }

    /// Fails, and reports reads as failing, if the archive is an outdated copy.
    pub async fn require_sequence(&self) -> Result<()> {
        let result = self.check_sequence().await;
        result.or_else(|error| self.record_blocked_request(ArchiveOperation::Read, error))
    }

    /// Fails unless the archive has had the result of [`Self::get_recorded_markers`].
    pub async fn check_sequence(&self) -> Result<()> {
        Ok(self.checks.sequence.run(NEW_CHECK, || self.check_all_markers()).await?)
    }

    /// As [`Self::check_sequence`], with requests that no other caller shares.
    pub(super) async fn check_all_markers(&self) -> CheckResult {
        let check_writer = |(writer_id, numbers): (u64, Vec<u64>)| async move {
            let markers = SequenceMarkers::from([(writer_id, numbers.clone())]);
            if let Some(service) = self.find_bound_service(writer_id)
                && self.has_bound_markers(service, &markers).await?
            {
                return Ok(());
            }
            if self.services.len() > 1
                && self.has_listed_markers(&self.client, writer_id, &numbers).await?
            {
                return Ok(());
            }
            Err(CheckError::Failed(self.create_outdated_archive_error(writer_id, &numbers)))
        };
        let checks = self.get_recorded_markers().1.into_iter().map(check_writer);
        try_join_all(Vec::from_iter(checks)).await.map(drop)
    }

    /// Writes an unbound marker to each service that is not full, and returns the markers that make all
    /// earlier copies outdated. Only cluster version 7 and adoptions need it. With `is_adoption`, the archive may lack the recorded markers.
    ///
    /// `writer` gets the random `new_id` at first, and after a failed or cancelled advance, whose markers
    /// may exist in any archive.
    pub async fn advance_sequence(
        &self,
        writer: &mut SequenceWriter,
        new_id: u64,
        is_adoption: bool,
    ) -> Result<SequenceAdvance> {
        let service_count = self.services.len();
        // An adopted archive may lack the earlier markers of `writer`.
        let position = writer.position.take().filter(|_| !is_adoption);
        let (id, mut numbers) = position.unwrap_or((new_id, vec![0; service_count]));
        let puts = self.services.iter().map(|service| {
            self.write_marker(service, id, (numbers[service.index] + 1, service.index))
        });
        let (mut written, mut refusal, mut result) = (BTreeSet::new(), None, Ok(()));
        for (index, put_result) in join_all(Vec::from_iter(puts)).await.into_iter().enumerate() {
            match put_result {
                Ok(()) => {
                    numbers[index] += 1;
                    written.insert((numbers[index], index));
                }
                Err(error @ StorageError::Full(_)) => refusal = Some(error),
                Err(error) => result = Err(error),
            }
        }
        if result.is_ok() {
            let mut written_numbers = vec![0; service_count];
            written.iter().for_each(|(number, index)| written_numbers[*index] = *number);
            let recorded = if is_adoption { [].into() } else { self.get_recorded_markers().1 };
            result = self
                .confirm_markers(&self.client, &recorded, &[(id, written_numbers)].into())
                .await;
        }
        if let Err(error) = result {
            // A remaining marker is only garbage.
            let markers = written.into_iter().map(|marker| (&self.services[marker.1], marker));
            let _ = self.delete_markers(id, markers.collect()).await;
            return Err(error);
        }
        // A full service keeps the marker that it has. That of another process has an unknown index.
        let mut markers = match written.len() == service_count || is_adoption {
            true => SequenceMarkers::new(),
            false => self.get_recorded_markers().1,
        };
        for (_, numbers) in markers.iter_mut().filter(|(id, _)| writer.recorded_ids.contains(id)) {
            written.iter().for_each(|(_, index)| numbers[*index] = 0);
        }
        if !written.is_empty() {
            markers.insert(id, numbers.clone());
        }
        markers.retain(|_, numbers| numbers.iter().any(|number| *number > 0));
        writer.recorded_ids.insert(id);
        writer.recorded_ids.retain(|id| markers.contains_key(id));
        writer.position = Some((id, numbers));
        Ok(SequenceAdvance { markers, refusal })
    }

    /// Deletes the markers of `writer_id` that its recorded `numbers` have made obsolete.
    pub async fn delete_markers_before(&self, writer_id: u64, numbers: &[u64]) -> Result<()> {
        let services = match self.find_bound_service(writer_id) {
            Some(service) => std::slice::from_ref(service),
            None => &self.services,
        };
        let listings =
            services.iter().map(|s| self.list_markers(&s.client, writer_id, 0, |_| false));
        let listings = try_join_all(Vec::from_iter(listings)).await?;
        // An outdated copy may be the archive of another cluster.
        if !has_reached_numbers(&listings.iter().flatten().copied().collect(), numbers) {
            return Ok(());
        }
        let is_obsolete = |(number, index): &Marker| {
            numbers.get(*index).is_some_and(|recorded| *number < recorded.saturating_sub(1))
        };
        let mut obsolete = Vec::new();
        for (service, markers) in services.iter().zip(listings) {
            obsolete
                .extend(markers.into_iter().filter(is_obsolete).map(|marker| (service, marker)));
        }
        self.delete_markers(writer_id, obsolete).await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};
    use std::time::Duration;

    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use object_store::{ObjectStore, memory::InMemory};
    use tiermem_proto::BootId;

    use super::super::ArchiveServices;
    use super::*;

    fn name_services(stores: Vec<Arc<dyn ObjectStore>>) -> ArchiveServices {
        ArchiveServices::new((0..).map(|index: u32| index.to_string()).zip(stores))
    }

    /// A control leader that records each advance.
    struct Leader {
        packs: PackStore,
        writer: SequenceWriter,
    }

    impl Leader {
        /// It knows the recorded markers of `predecessor`.
        fn new(services: &[&Arc<InMemory>], predecessor: Option<&Self>) -> Self {
            let store =
                name_services(services.iter().map(|store| Arc::clone(store) as _).collect());
            let id = BootId::default();
            let packs =
                PackStore::new(store, id).with_identity(services.len(), id, Default::default);
            if let Some((sequence, markers)) = predecessor.map(|p| p.packs.get_recorded_markers()) {
                packs.require_markers(sequence, markers);
            }
            Self { packs, writer: SequenceWriter::default() }
        }

        async fn advance_sequence(&mut self, is_adoption: bool) -> Result<()> {
            static NEXT_ID: AtomicU64 = AtomicU64::new(0);
            let (packs, new_id) = (&self.packs, NEXT_ID.fetch_add(1, Ordering::Relaxed));
            let markers =
                packs.advance_sequence(&mut self.writer, new_id, is_adoption).await?.markers;
            for (id, numbers) in &markers {
                packs.delete_markers_before(*id, numbers).await?;
            }
            packs.require_markers(packs.get_recorded_markers().0 + 1, markers);
            Ok(())
        }
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_copy_of_any_service_is_refused() {
        let [first, second, appended] = [(); 3].map(|()| Arc::new(InMemory::new()));
        let mut leader = Leader::new(&[&first, &second], None);
        leader.advance_sequence(false).await.unwrap();
        let [old_first, old_second] = [&first, &second].map(|store| Arc::new(store.fork()));
        leader.advance_sequence(false).await.unwrap();
        let cases: [(&[_], _); 4] = [
            (&[&second, &first], true),
            (&[&first, &second, &appended], true),
            (&[&old_first, &second], false),
            (&[&first, &old_second], false),
        ];
        for (index, (services, expected)) in cases.into_iter().enumerate() {
            let result = Leader::new(services, Some(&leader)).packs.check_sequence().await;
            assert_eq!(result.is_ok(), expected, "index={index}");
        }
    }

    /// ARCHIVE-40
    #[tokio::test(start_paused = true)]
    async fn new_check_notices_a_loss_of_markers_right_after_the_previous_check() {
        let service = Arc::new(InMemory::new());
        let mut leader = Leader::new(&[&service], None);
        leader.advance_sequence(false).await.unwrap();
        leader.packs.check_sequence().await.unwrap();
        for object in service.list(None).try_collect::<Vec<_>>().await.unwrap() {
            service.delete(&object.location).await.unwrap();
        }
        leader.packs.check_sequence().await.unwrap_err();
    }

    #[tokio::test(start_paused = true)]
    async fn service_that_was_copied_into_another_is_needed_after_a_later_change() {
        let [first, second, empty] = [(); 3].map(|()| Arc::new(InMemory::new()));
        let mut leader = Leader::new(&[&first, &second], None);
        leader.packs.check_identity(ArchiveOperation::Write).await.unwrap();
        leader.advance_sequence(false).await.unwrap();
        for object in first.list(None).try_collect::<Vec<_>>().await.unwrap() {
            let body = first.get(&object.location).await.unwrap().bytes().await.unwrap();
            second.put(&object.location, body.into()).await.unwrap();
        }
        leader.advance_sequence(false).await.unwrap();
        let restarted = Leader::new(&[&empty, &second], Some(&leader));
        restarted.packs.check_identity(ArchiveOperation::Write).await.unwrap_err();
        assert_eq!(empty.list(None).count().await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn misdirected_marker_does_not_make_a_copy_current() {
        let service = Arc::new(InMemory::new());
        let mut leader = Leader::new(&[&service], None);
        leader.advance_sequence(false).await.unwrap();
        let copy = Arc::new(service.fork());
        leader.advance_sequence(false).await.unwrap();
        let mut misdirected = Leader::new(&[&copy], Some(&leader));
        misdirected
            .packs
            .write_marker(
                &misdirected.packs.services[0],
                leader.writer.position.as_ref().unwrap().0,
                (3, 0),
            )
            .await
            .unwrap();
        misdirected.packs.check_sequence().await.unwrap_err();
        misdirected.writer = leader.writer;
        for _ in 0..3 {
            misdirected.advance_sequence(false).await.unwrap_err();
        }
        assert_eq!(copy.list(None).count().await, 1);
        misdirected.advance_sequence(true).await.unwrap();
        misdirected.packs.check_sequence().await.unwrap();
        Leader::new(&[&service], Some(&misdirected)).packs.check_sequence().await.unwrap_err();
    }

    /// ARCHIVE-46. The first service confirms a PUT, but then lacks the marker, as if a copy had received it.
    #[tokio::test(start_paused = true)]
    async fn marker_that_the_current_archive_lacks_is_not_recorded() {
        for (is_new_writer, is_adoption) in [(false, false), (true, false), (true, true)] {
            let (first, delay) = (Arc::new(InMemory::new()), Duration::from_millis(2));
            let config = ThrottleConfig { wait_put_per_call: delay, ..Default::default() };
            let second = Arc::new(ThrottledStore::new(InMemory::new(), config));
            let (store, id) = (name_services(vec![first.clone(), second]), BootId::default());
            let packs = PackStore::new(store, id).with_identity(2, id, Default::default);
            let mut leader = Leader { packs, writer: SequenceWriter::default() };
            leader.advance_sequence(false).await.unwrap();
            if is_new_writer {
                leader.writer = SequenceWriter::default();
            }
            let previous = first.fork();
            let remove_new_marker = async {
                tokio::time::sleep(delay / 2).await;
                for object in first.list(None).try_collect::<Vec<_>>().await.unwrap() {
                    if previous.head(&object.location).await.is_err() {
                        first.delete(&object.location).await.unwrap();
                    }
                }
            };
            tokio::join!(leader.advance_sequence(is_adoption), remove_new_marker).0.unwrap_err();
            leader.packs.check_sequence().await.unwrap();
            leader.advance_sequence(false).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lagging_node_accepts_an_adopted_archive_once_it_knows_the_adoption() {
        let [lost, adopted] = [(); 2].map(|()| Arc::new(InMemory::new()));
        let mut predecessor = Leader::new(&[&lost], None);
        for _ in 0..10 {
            predecessor.advance_sequence(false).await.unwrap();
        }
        let [mut leader, lagging] = [(); 2].map(|()| Leader::new(&[&adopted], Some(&predecessor)));
        leader.advance_sequence(true).await.unwrap();
        lagging.packs.check_sequence().await.unwrap_err();
        let (sequence, markers) = leader.packs.get_recorded_markers();
        lagging.packs.require_markers(sequence, markers);
        for _ in 0..4 {
            lagging.packs.check_sequence().await.unwrap();
            leader.advance_sequence(false).await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_clusters_accept_two_shared_services_after_any_order_of_advances() {
        for schedule in 0..64 {
            let [first, second] = [(); 2].map(|()| Arc::new(InMemory::new()));
            let mut leaders = [(); 2].map(|()| Leader::new(&[&first, &second], None));
            for step in 0..6 {
                leaders[(schedule >> step) & 1].advance_sequence(false).await.unwrap();
                try_join_all(leaders.iter().map(|leader| leader.packs.check_sequence()))
                    .await
                    .unwrap();
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn two_clusters_accept_a_shared_archive_and_refuse_the_fork_of_the_other() {
        for (schedule, is_shared) in (1..63).flat_map(|bits| [(bits, false), (bits, true)]) {
            let service = Arc::new(InMemory::new());
            let mut original = Leader::new(&[&service], None);
            original.advance_sequence(false).await.unwrap();
            let other_service = if is_shared { service.clone() } else { Arc::new(service.fork()) };
            let mut leaders = [Leader::new(&[&other_service], Some(&original)), original];
            for step in 0..6 {
                leaders[(schedule >> step) & 1].advance_sequence(false).await.unwrap();
                for leader in &leaders {
                    leader.packs.check_sequence().await.unwrap();
                }
            }
            for (leader, service) in leaders.iter().zip([&service, &other_service]) {
                let result = Leader::new(&[service], Some(leader)).packs.check_sequence().await;
                assert_eq!(result.is_ok(), is_shared, "schedule={schedule}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lagging_cluster_continues_after_the_deletion_of_its_markers() {
        let [first, second] = [(); 2].map(|()| Arc::new(InMemory::new()));
        let mut original = Leader::new(&[&first, &second], None);
        original.advance_sequence(false).await.unwrap();
        let mut copy = Leader::new(&[&second, &first], Some(&original));
        for _ in 0..4 {
            original.advance_sequence(false).await.unwrap();
        }
        assert_eq!(first.list(None).count().await, 2);
        copy.advance_sequence(false).await.unwrap();
        original.packs.check_sequence().await.unwrap();
    }
}
