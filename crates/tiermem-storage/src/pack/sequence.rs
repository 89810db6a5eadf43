//! The sequence number of the archive, which tells it from its outdated copies.
//!
//! A number is stored as one marker `sequence/NUMBER-COUNT-INDEX` on each of COUNT services. The archive
//! is at the highest number that is complete together with its predecessor, so a PUT that reaches an
//! outdated copy does not make it current. Invariant: the number of an archive never decreases, whichever
//! copies or restores of the cluster advance it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use object_store::{ObjectStoreExt, PutOptions, path::Path};

use super::striped::ServiceIndex;
use super::{ArchiveOperation, PackStore};
use crate::{Result, StorageError};

/// Exceeds the difference between the numbers that two nodes of a cluster know.
const ADOPTION_STEP: u64 = 1 << 20;
const DELETION_CONCURRENCY: usize = 8;

/// Returns the number and the service count of a marker.
fn parse_marker(path: &Path) -> Option<(u64, usize)> {
    let mut fields = path.filename()?.split('-');
    Some((fields.next()?.parse().ok()?, fields.next()?.parse().ok()?))
}

fn compute_sequence(markers: &BTreeSet<Path>) -> u64 {
    let mut counts = BTreeMap::new();
    for marker in markers.iter().filter_map(parse_marker) {
        *counts.entry(marker).or_insert(0) += 1;
    }
    let complete = counts.into_iter().filter(|((_, expected), actual)| actual == expected);
    let numbers = BTreeSet::from_iter(complete.map(|((number, _), _)| number).chain([0]));
    numbers.range(1..).rfind(|number| numbers.contains(&(*number - 1))).copied().unwrap_or(0)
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

    async fn list_markers(&self) -> Result<BTreeSet<Path>> {
        let prefix = Path::from(format!("{}/sequence", self.cluster_id));
        let list = || self.client.store.list(Some(&prefix)).map_ok(|o| o.location).try_collect();
        self.send_claim_request(ArchiveOperation::List, &prefix, list).await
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
        // A listing can miss the markers that are being replaced.
        Ok(compute_sequence(&self.list_markers().await?) >= sequence
            || compute_sequence(&self.list_markers().await?) >= sequence)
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

    /// Makes all earlier copies of the archive outdated.
    pub async fn advance_sequence(&self) -> Result<()> {
        // Another leader or another copy of the cluster may have advanced the number.
        match compute_sequence(&self.list_markers().await?) {
            listed if listed >= self.get_min_sequence() => self.raise_min_sequence(listed),
            _ => self.check_sequence().await?,
        }
        let sequence = self.get_min_sequence() + 1;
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

    /// Deletes the markers that neither `sequence` nor a later number needs.
    pub async fn delete_markers_before(&self, sequence: u64) -> Result<()> {
        let mut markers = self.list_markers().await?;
        let sequence = sequence.min(compute_sequence(&markers));
        markers.retain(|path| {
            parse_marker(path).is_some_and(|(number, _)| number < sequence.saturating_sub(1))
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
        packs.advance_sequence().await.unwrap();
        let [old_first, old_second] = [&first, &second].map(|store| Arc::new(store.fork()));
        packs.advance_sequence().await.unwrap();
        let cases: [(&[_], _); 4] = [
            (&[&second, &first], true),
            (&[&first, &second, &appended], true),
            (&[&old_first, &second], false),
            (&[&first, &old_second], false),
        ];
        for (index, (services, expected)) in cases.into_iter().enumerate() {
            let result = create_store(services, 2).check_sequence().await;
            assert_eq!(result.is_ok(), expected, "index={index}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn service_that_was_copied_into_another_is_needed_after_a_later_change() {
        let [first, second, empty] = [(); 3].map(|()| Arc::new(InMemory::new()));
        let packs = create_store(&[&first, &second], 0);
        packs.check_identity(ArchiveOperation::Write).await.unwrap();
        packs.advance_sequence().await.unwrap();
        for object in first.list(None).try_collect::<Vec<_>>().await.unwrap() {
            let body = first.get(&object.location).await.unwrap().bytes().await.unwrap();
            second.put(&object.location, body.into()).await.unwrap();
        }
        packs.advance_sequence().await.unwrap();
        let restarted = create_store(&[&empty, &second], packs.get_min_sequence());
        restarted.check_identity(ArchiveOperation::Write).await.unwrap_err();
        assert_eq!(empty.list(None).count().await, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn misdirected_marker_does_not_make_a_copy_current() {
        let service = Arc::new(InMemory::new());
        let packs = create_store(&[&service], 2);
        packs.write_markers(1).await.unwrap();
        packs.write_markers(3).await.unwrap();
        packs.advance_sequence().await.unwrap_err();
        packs.adopt_sequence().await.unwrap();
        create_store(&[&service], 10).check_sequence().await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn lagging_cluster_continues_after_the_deletion_of_its_markers() {
        let service = Arc::new(InMemory::new());
        let [original, copy] = [(); 2].map(|()| create_store(&[&service], 0));
        copy.advance_sequence().await.unwrap();
        for _ in 0..4 {
            original.advance_sequence().await.unwrap();
        }
        original.delete_markers_before(5).await.unwrap();
        assert_eq!(original.list_markers().await.unwrap().len(), 2);
        copy.check_sequence().await.unwrap();
        copy.advance_sequence().await.unwrap();
        assert_eq!(copy.get_min_sequence(), 6);
    }
}
