//! Selects the packs that a pass must rewrite or delete.
//!
//! The index does not know where the dead payloads of a group are, but it has the hashes of the groups
//! in each pack. The leader reads the directories of the packs that match a deletion, and once in its
//! term those of the packs without hashes.

use std::collections::{BTreeMap, BTreeSet};

use futures::stream::{self, Stream, StreamExt};
use tiermem_holder::LiveBytes;
use tiermem_proto::{BootId, Epoch, FileId, GroupKey, KeyRange, PackId, Result, ShardId};
use tiermem_shard::Lineage;
use tiermem_shard::erasure::{ArchivePass, hash_group_scopes};
use tiermem_shard::uploads::inventory::{InventoryQuery, PackContents};
use tiermem_storage::{DirectoryEntry, StorageError};

use super::MAX_POLLED_COUNT;
use crate::pack_erasure::PackEraser;
use crate::packs::REQUEST_CONCURRENCY;

/// What the directories of packs without recorded contents say; `None` for a corrupt or missing one.
pub(super) type DirectoryContents = BTreeMap<PackId, Option<PackContents>>;

impl PackEraser {
    /// Returns the range of the shards that may have a row of a pack of `pass`, and the query for those packs.
    pub(super) fn select_inventory(
        &self,
        pass: &ArchivePass,
    ) -> Result<(KeyRange, InventoryQuery)> {
        let record = self.engine.get_shard_record()?;
        let Lineage { root_range, split_counter } =
            record.lineage.unwrap_or(Lineage { root_range: record.range, split_counter: 0 });
        let (last_epoch, split_counter) = (pass.counter, split_counter.min(pass.counter));
        Ok((
            root_range,
            InventoryQuery { shard: self.engine.shard.id, last_epoch, split_counter, after: None },
        ))
    }

    /// Finds the packs of `pass` that may have a dead payload of a group of the deletions with `hashes`.
    ///
    /// The first call stores its candidates in `visited_packs`. A later one only examines the packs that
    /// the sweep of unknown backups has registered since.
    pub(super) async fn find_affected_packs(
        &self,
        pass: &ArchivePass,
        hashes: &BTreeSet<u64>,
        contents: &mut DirectoryContents,
        visited_packs: &mut Option<BTreeSet<PackId>>,
    ) -> Result<Vec<PackId>> {
        self.report_activity("reads their directories".to_owned());
        self.pack_registry.complete_inventory().await?;
        let (root_range, mut query) = self.select_inventory(pass)?;
        // With a cursor, the shards do not look for their removed packs in the archive again.
        query.after = visited_packs.is_some().then(|| PackId {
            shard: ShardId::CONTROL,
            epoch: Epoch(0),
            boot: BootId::default(),
            ordinal: 0,
        });
        let mut candidates =
            self.find_candidate_packs(&root_range, query, hashes, contents).await?;
        match visited_packs {
            Some(visited) => candidates
                .retain(|pack| pack.get_backup_kind().is_some() && !visited.contains(pack)),
            None => *visited_packs = Some(candidates.clone()),
        }
        let mut packs = self.take_empty_packs(&root_range, &mut candidates).await?;
        let is_deleted =
            |group: &GroupKey| hash_group_scopes(group).iter().any(|hash| hashes.contains(hash));
        packs.extend(self.select_packs(candidates, is_deleted).await?);
        Ok(packs)
    }

    /// Removes and returns those of `packs` to which no shard in `range` refers.
    async fn take_empty_packs(
        &self,
        range: &KeyRange,
        packs: &mut BTreeSet<PackId>,
    ) -> Result<Vec<PackId>> {
        let mut empty_packs = Vec::new();
        for page in Vec::from_iter(packs.clone()).chunks(MAX_POLLED_COUNT) {
            for (pack, live_bytes) in
                page.iter().zip(self.engine.migrator.sum_pack_rows(range, page).await?)
            {
                if live_bytes.unwrap_or(0) == 0 {
                    empty_packs.extend(packs.take(pack));
                }
            }
        }
        Ok(empty_packs)
    }

    /// Finds the packs of `query` to which no shard in `root_range` refers, and those that only other shards
    /// may know, and that have a dead payload in `shared_range`.
    pub(super) async fn find_unrestored_packs(
        &self,
        root_range: &KeyRange,
        query: InventoryQuery,
        shared_range: Option<&KeyRange>,
    ) -> Result<Vec<PackId>> {
        let mut packs = BTreeSet::new();
        self.engine
            .migrator
            .scan_inventories(root_range, query, |(pack, _)| packs.extend([pack]))
            .await?;
        let mut selected = self.take_empty_packs(root_range, &mut packs).await?;
        if let Some(range) = shared_range {
            // An own pack to which this shard refers has only writes that it knows.
            for pack in Vec::from_iter(
                packs.iter().copied().filter(|pack| pack.shard == self.engine.shard.id),
            ) {
                let file = tiermem_shard::query::get_file(
                    &self.engine.shard.take_snapshot().rows,
                    FileId::Pack(pack),
                );
                if self.engine.member.check_index(file)?.is_some_and(|file| file.live_bytes > 0) {
                    packs.remove(&pack);
                }
                tokio::task::coop::consume_budget().await;
            }
            selected
                .extend(self.select_packs(packs, |group| range.contains(group.as_bytes())).await?);
        }
        Ok(selected)
    }

    /// Selects the `candidates` that may have a dead payload of a group that `is_affected`.
    async fn select_packs(
        &self,
        candidates: BTreeSet<PackId>,
        is_affected: impl Fn(&GroupKey) -> bool,
    ) -> Result<Vec<PackId>> {
        let mut directories = self.read_directories(candidates);
        let (mut packs, mut live_bytes) = (Vec::new(), LiveBytes::default());
        while let Some((pack, directory)) = directories.next().await {
            if let Ok(entries) = directory {
                let groups = entries.iter().map(|entry| &entry.group);
                let groups = Vec::from_iter(groups.filter(|group| is_affected(group)));
                let file = FileId::Pack(pack);
                if !live_bytes.has_dead_payload(&self.engine.store, file, &entries, groups).await? {
                    continue;
                }
            }
            packs.push(pack);
        }
        Ok(packs)
    }

    fn read_directories(
        &self,
        packs: BTreeSet<PackId>,
    ) -> impl Stream<Item = (PackId, Result<Vec<DirectoryEntry>, StorageError>)> {
        let read =
            move |pack| async move { (pack, self.engine.store.packs.read_directory(pack).await) };
        stream::iter(packs).map(read).buffered(REQUEST_CONCURRENCY)
    }

    /// Finds the packs of `query`, among the rows of the shards in `range`, that may have a group of the
    /// deletions with `hashes`.
    async fn find_candidate_packs(
        &self,
        range: &KeyRange,
        query: InventoryQuery,
        hashes: &BTreeSet<u64>,
        contents: &mut DirectoryContents,
    ) -> Result<BTreeSet<PackId>> {
        let hashes = BTreeSet::from_iter(hashes.iter().map(|hash| *hash as u32));
        let is_affected =
            |content: &PackContents| content.0.iter().any(|hash| hashes.contains(hash));
        let (mut candidates, mut unknown_packs) = (BTreeSet::new(), BTreeSet::new());
        let visit = |(pack, content)| match content {
            Some(content) => candidates.extend(is_affected(&content).then_some(pack)),
            None => drop(unknown_packs.insert(pack)),
        };
        self.engine.migrator.scan_inventories(range, query, visit).await?;
        contents.retain(|pack, _| unknown_packs.remove(pack));
        let mut directories = self.read_directories(unknown_packs);
        while let Some((pack, directory)) = directories.next().await {
            let content = match directory {
                Ok(entries) => {
                    Some(PackContents::from_groups(entries.iter().map(|entry| &entry.group)))
                }
                Err(StorageError::NotFound(_) | StorageError::Corrupt(_)) => None,
                Err(error) => return Err(error.into()),
            };
            contents.insert(pack, content);
            self.engine.store.segments.scheduler().acquire_cpu_step().await;
        }
        let affected =
            contents.iter().filter(|(_, content)| content.as_ref().is_none_or(is_affected));
        candidates.extend(affected.map(|(pack, _)| *pack));
        Ok(candidates)
    }
}
