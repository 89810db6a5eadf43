//! The sequence number of the archive, which tells it from its outdated copies.
//!
//! A number is stored as one marker `sequence/NUMBER-COUNT-INDEX` on each of COUNT services. The archive
//! is at the highest number that is complete together with its predecessor, so a PUT that reaches an
//! outdated copy does not make it current. Invariant: the number of an archive never decreases, whichever
//! copies or restores of the cluster advance it.
//!
//! The owner advances to the next multiple of `OWNER_STEP`, and a copy or clone of the cluster by 1. So a
//! drill on a copy of the archive does not reach the next number of the owner.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, PutOptions, path::Path};

use super::retry::Progress;
use super::striped::ServiceIndex;
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

/// A copy of the cluster needs more than two years for this many advances.
const OWNER_STEP: u64 = 1 << 24;
/// Exceeds the difference between the numbers that two nodes of a cluster know.
const ADOPTION_STEP: u64 = OWNER_STEP << 20;
const DELETION_CONCURRENCY: usize = 8;

/// Returns the number and the service count of a marker.
fn parse_marker(path: &Path) -> Option<(u64, usize)> {
    let mut fields = path.filename()?.split('-');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

/// The largest increase of the sequence number by one advance.
pub fn get_sequence_step(is_copy: bool) -> u64 {
    if is_copy { 1 } else { OWNER_STEP }
}

fn is_copy_sequence(sequence: u64) -> bool {
    !sequence.is_multiple_of(OWNER_STEP)
}

/// The lowest number from which one advance reaches `sequence`.
fn compute_min_predecessor(sequence: u64) -> u64 {
    sequence.saturating_sub(get_sequence_step(is_copy_sequence(sequence)))
}

fn find_complete_numbers(markers: &BTreeSet<Path>) -> BTreeSet<u64> {
    let mut counts = BTreeMap::new();
    for marker in markers.iter().filter_map(parse_marker) {
        *counts.entry(marker).or_insert(0) += 1;
    }
    let complete = counts.into_iter().filter(|((_, expected), actual)| actual == expected);
    BTreeSet::from_iter(complete.map(|((number, _), _)| number).chain([0]))
}

fn compute_sequence(markers: &BTreeSet<Path>) -> u64 {
    let numbers = find_complete_numbers(markers);
    let has_predecessor =
        |&number: &u64| numbers.range(compute_min_predecessor(number)..number).next().is_some();
    numbers.iter().copied().rfind(has_predecessor).unwrap_or(0)
}

impl PackStore {
    /// The highest sequence number that this node knows the archive to have reached.
    pub fn get_min_sequence(&self) -> u64 {
        self.min_sequence.load(Ordering::Relaxed).max(self.get_expected_archive().sequence)
    }

    /// Makes all later checks of this boot refuse an archive below `sequence`.
    pub fn raise_min_sequence(&self, sequence: u64) {
        self.min_sequence.fetch_max(sequence, Ordering::Relaxed);
    }

    fn format_marker_paths(&self, sequence: u64) -> Vec<Path> {
        let (cluster_id, count) = (self.cluster_id, self.get_service_count().max(1));
        let format_path = |index| format!("{cluster_id}/sequence/{sequence:020}-{count}-{index}");
        (0..count).map(|index| format_path(index).into()).collect()
    }

    /// Lists the markers from the predecessors of `sequence` on, until `is_sufficient` accepts them.
    async fn list_markers(
        &self,
        sequence: u64,
        is_sufficient: impl Fn(&BTreeSet<Path>) -> bool,
    ) -> Result<BTreeSet<Path>> {
        let prefix = Path::from(format!("{}/sequence", self.cluster_id));
        let offset = Path::from(format!("{prefix}/{:020}", compute_min_predecessor(sequence)));
        let progress = Progress::default();
        let list = || async {
            let mut markers = BTreeSet::new();
            let mut listing = self.client.store.list_with_offset(Some(&prefix), &offset);
            while let Some(object) = listing.try_next().await? {
                progress.record();
                markers.insert(object.location);
                // The checks must not take quadratic time.
                if markers.len().is_power_of_two() && is_sufficient(&markers) {
                    break;
                }
            }
            Ok(markers)
        };
        self.send_request_with_progress(ArchiveOperation::List, &prefix, &progress, list).await
    }

    async fn write_markers(&self, sequence: u64) -> Result<()> {
        let write_marker = |(index, path): (usize, Path)| async move {
            let mut options = PutOptions::default();
            options.extensions.insert(ServiceIndex(index));
            // Only tombstones are empty.
            let put = || self.client.store.put_opts(&path, "\n".into(), options.clone());
            self.send_claim_request(ArchiveOperation::Write, &path, put).await
        };
        let paths = self.format_marker_paths(sequence).into_iter().enumerate();
        try_join_all(Vec::from_iter(paths.map(write_marker))).await.map(drop)
    }

    async fn has_sequence(&self, sequence: u64) -> Result<bool> {
        if sequence == 0 {
            return Ok(true);
        }
        if let [path] = &self.format_marker_paths(sequence)[..] {
            let get = || async { self.client.store.get(path).await?.bytes().await };
            match self.send_claim_request(ArchiveOperation::Read, path, get).await {
                Err(StorageError::NotFound(_)) => {}
                result => return result.map(|_| true),
            }
        }
        let is_sufficient = |markers: &BTreeSet<Path>| compute_sequence(markers) >= sequence;
        // A listing can miss the markers that are being replaced.
        Ok(is_sufficient(&self.list_markers(sequence, is_sufficient).await?)
            || is_sufficient(&self.list_markers(sequence, is_sufficient).await?))
    }

    /// Fails, and reports reads as failing, if the archive is an outdated copy.
    pub async fn require_sequence(&self) -> Result<()> {
        let result = self.check_sequence().await;
        result.or_else(|error| self.record_blocked_request(ArchiveOperation::Read, error))
    }

    /// Fails if the archive is below [`Self::get_min_sequence`].
    pub(super) async fn check_sequence(&self) -> Result<()> {
        let sequence = self.get_min_sequence();
        if self.has_sequence(sequence).await? {
            return Ok(());
        }
        Err(self.create_wrong_archive_error(&format!(
            "is empty or an outdated copy, without sequence number {sequence}"
        )))
    }

    /// Makes all earlier copies of the archive outdated. `is_copy` is the role of this cluster.
    pub async fn advance_sequence(&self, is_copy: bool) -> Result<()> {
        // Another leader or another copy of the cluster may have advanced the number.
        match compute_sequence(&self.list_markers(self.get_min_sequence(), |_| false).await?) {
            listed if listed >= self.get_min_sequence() => self.raise_min_sequence(listed),
            _ => self.check_sequence().await?,
        }
        let sequence = (self.get_min_sequence() + 1).next_multiple_of(get_sequence_step(is_copy));
        self.write_markers(sequence).await?;
        // Another archive may have taken the address since the first check.
        self.check_sequence().await?;
        self.raise_min_sequence(sequence);
        Ok(())
    }

    /// Makes the archive current, whatever it lacks.
    pub async fn adopt_sequence(&self) -> Result<()> {
        if self.get_min_sequence() > 0 {
            let sequence = self.get_min_sequence() + ADOPTION_STEP;
            futures::try_join!(self.write_markers(sequence - 1), self.write_markers(sequence))?;
            self.raise_min_sequence(sequence);
        }
        Ok(())
    }

    /// Deletes the markers that neither `sequence` nor a later number needs. With `is_copy`, it keeps
    /// those of the owner.
    pub async fn delete_markers_before(&self, sequence: u64, is_copy: bool) -> Result<()> {
        let mut markers = self.list_markers(0, |_| false).await?;
        let sequence = sequence.min(compute_sequence(&markers));
        let predecessor =
            *find_complete_numbers(&markers).range(..sequence).next_back().unwrap_or(&0);
        markers.retain(|path| {
            parse_marker(path).is_some_and(|(number, _)| {
                number < predecessor && (!is_copy || is_copy_sequence(number))
            })
        });
        let delete_marker = |path: Path| async move {
            let delete = || self.client.store.delete(&path);
            match self.send_claim_request(ArchiveOperation::Delete, &path, delete).await {
                Err(StorageError::NotFound(_)) => Ok(()),
                result => result,
            }
        };
        let deletions = stream::iter(markers).map(delete_marker);
        deletions.buffer_unordered(DELETION_CONCURRENCY).try_collect().await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::{ObjectStore, memory::InMemory};
    use tiermem_proto::BootId;

    use super::super::stripe_stores;
    use super::*;

    fn create_store(services: &[&Arc<InMemory>], min_sequence: u64) -> PackStore {
        let store = stripe_stores(services.iter().map(|store| Arc::clone(store) as _).collect());
        let id = BootId::default();
        let packs = PackStore::new(store, id).with_identity(services.len(), id, Default::default);
        packs.raise_min_sequence(min_sequence);
        packs
    }

    #[tokio::test(start_paused = true)]
    async fn outdated_copy_of_any_service_is_refused() {
        let [first, second, appended] = [(); 3].map(|()| Arc::new(InMemory::new()));
        let packs = create_store(&[&first, &second], 0);
        packs.advance_sequence(false).await.unwrap();
        let [old_first, old_second] = [&first, &second].map(|store| Arc::new(store.fork()));
        packs.advance_sequence(false).await.unwrap();
        let cases: [(&[_], _); 4] = [
            (&[&second, &first], true),
            (&[&first, &second, &appended], true),
            (&[&old_first, &second], false),
            (&[&first, &old_second], false),
        ];
        for (index, (services, expected)) in cases.into_iter().enumerate() {
            let result = create_store(services, 2 * OWNER_STEP).check_sequence().await;
            assert_eq!(result.is_ok(), expected, "index={index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn service_that_was_copied_into_another_is_needed_after_a_later_change() {
        let [first, second, empty] = [(); 3].map(|()| Arc::new(InMemory::new()));
        let packs = create_store(&[&first, &second], 0);
        packs.check_identity(ArchiveOperation::Write).await.unwrap();
        packs.advance_sequence(false).await.unwrap();
        for object in first.list(None).try_collect::<Vec<_>>().await.unwrap() {
            let body = first.get(&object.location).await.unwrap().bytes().await.unwrap();
            second.put(&object.location, body.into()).await.unwrap();
        }
        packs.advance_sequence(false).await.unwrap();
        let restarted = create_store(&[&empty, &second], packs.get_min_sequence());
        restarted.check_identity(ArchiveOperation::Write).await.unwrap_err();
        assert_eq!(empty.list(None).count().await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn misdirected_marker_does_not_make_a_copy_current() {
        for is_copy in [false, true] {
            let (service, step) = (Arc::new(InMemory::new()), get_sequence_step(is_copy));
            let packs = create_store(&[&service], 2 * step);
            packs.write_markers(step).await.unwrap();
            packs.write_markers(3 * step).await.unwrap();
            packs.advance_sequence(is_copy).await.unwrap_err();
            packs.adopt_sequence().await.unwrap();
            create_store(&[&service], 10 * step).check_sequence().await.unwrap();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn owner_and_copy_accept_their_archive_after_any_order_of_advances() {
        for schedule in 0..64 {
            let [first, second] = [(); 2].map(|()| Arc::new(InMemory::new()));
            let stores = [(); 2].map(|()| create_store(&[&first, &second], 0));
            for is_copy in (0..6).map(|index| (schedule >> index) & 1 == 1) {
                let packs = &stores[usize::from(is_copy)];
                packs.advance_sequence(is_copy).await.unwrap();
                packs.delete_markers_before(packs.get_min_sequence(), is_copy).await.unwrap();
                for packs in &stores {
                    packs.check_sequence().await.unwrap();
                }
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn lagging_cluster_continues_after_the_deletion_of_its_markers() {
        let service = Arc::new(InMemory::new());
        let [original, copy] = [(); 2].map(|()| create_store(&[&service], 0));
        copy.advance_sequence(false).await.unwrap();
        for _ in 0..4 {
            original.advance_sequence(false).await.unwrap();
        }
        original.delete_markers_before(5 * OWNER_STEP, false).await.unwrap();
        assert_eq!(original.list_markers(0, |_| false).await.unwrap().len(), 2);
        copy.check_sequence().await.unwrap();
        copy.advance_sequence(false).await.unwrap();
        assert_eq!(copy.get_min_sequence(), 6 * OWNER_STEP);
    }
}
