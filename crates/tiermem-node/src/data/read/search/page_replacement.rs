//! Replaces stored pages: those with many removed rows, those with rows that must be erased, and archived
//! ones of an earlier format.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_holder::EraseRemovedRows;
use tiermem_proto::limits::MAX_PAYLOAD_BYTES;
use tiermem_proto::{Error, Result};
use tiermem_search::{PageBuilder, is_sparse, plan_replacement};
use tiermem_shard::query::{self, Slice};
use tiermem_shard::search::{StoredPage, list_stored_pages};
use tiermem_shard::{Command, GroupRecord, Slot};
use tiermem_storage::index::Keyspace;

use super::super::Reader;
use super::page_writer::{BuiltPage, ENTRY_PAGE_COUNT, PageSource, is_entry_full};
use super::run_step;
use crate::node::Node;
use crate::quota::CommitQuota;

/// The pages of one group whose documents are read from the archive at a time.
const CONCURRENT_REBUILD_COUNT: usize = 4;
/// The pages that one entry drops.
const DROPPED_PAGE_COUNT: usize = 256;
/// An erasure drops pages rather than wait longer for a migration or for other replacements. It is well
/// below the timeout of the call.
const ERASURE_QUEUE_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) fn register_calls(node: &Arc<Node>) {
    node.replicas.register_owner_call(node, |node, shard, call: EraseRemovedRows| async move {
        Box::pin(Reader::create_for_pages(&node, shard, &call.group).erase_removed_rows(call)).await
    });
}

fn has_many_removed_rows(page: &StoredPage) -> bool {
    is_sparse(page.document_count.into(), page.removals.count.into())
}

impl Reader {
    fn list_pages(&self, rows: &Keyspace, record: &GroupRecord) -> Result<Vec<StoredPage>> {
        self.node.member.check_index(list_stored_pages(rows, &self.group, record))
    }

    /// Replaces the pages with many removed rows, each at most once.
    pub(super) async fn replace_sparse_pages(&self) -> Result<()> {
        let mut cursor = Slot::default();
        while let Some((rows, PageSource { record, .. })) = self.read_current_state()? {
            let is_pending =
                |page: &StoredPage| page.slots.start >= cursor && has_many_removed_rows(page);
            if record.get_search_state().removed_row_count == 0
                || !self.list_pages(&rows, &record)?.iter().any(is_pending)
            {
                break;
            }
            drop(rows);
            let _entry = self.begin_entry().await?;
            let Some(end) = self.replace_pages(cursor, has_many_removed_rows).await? else { break };
            cursor = end;
        }
        Ok(())
    }

    /// Serves `call`.
    async fn erase_removed_rows(&self, call: EraseRemovedRows) -> Result<bool> {
        let Self { node, shard, group, .. } = self;
        let list_pending_pages = async || {
            let rows = shard.take_owning_snapshot(group.as_bytes()).await?.rows;
            let record = node.member.check_index(query::get_group(&rows, group))?;
            let mut pages = record.map_or(Ok(Vec::new()), |r| self.list_pages(&rows, &r))?;
            pages.retain(|page| page.has_removal_among(call.removal_count));
            Result::<_>::Ok(pages)
        };
        let mut replaced_end = None;
        if call.may_rebuild && !list_pending_pages().await?.is_empty() {
            replaced_end = (self.replace_erasable_pages(call.removal_count).await)
                .inspect_err(
                    |error| tracing::debug!(kind = ?error.kind(), "cannot replace index pages"),
                )
                .ok()
                .flatten();
        }
        // A page that has not been replaced in spite of an attempt is dropped, so each call makes progress.
        let pages = list_pending_pages().await?;
        let dropped = pages.iter().take(DROPPED_PAGE_COUNT);
        let dropped = dropped.filter(|page| replaced_end.is_none_or(|end| page.slots.start < end));
        let slots = Vec::from_iter(dropped.map(|page| page.slot));
        if slots.is_empty() {
            return Ok(pages.is_empty());
        }
        shard.propose(&Command::DropSearchPages { group: group.clone(), slots }).await?;
        node.page_writer.record_commit(node, shard, group);
        Ok(list_pending_pages().await?.is_empty())
    }

    /// As [`Self::replace_pages`], for the pages with a removal among the first `removal_count`.
    async fn replace_erasable_pages(&self, removal_count: u64) -> Result<Option<Slot>> {
        let wait = async {
            let permit = self.node.page_writer.erasing.acquire().await;
            self.wait_for_migration().await.map(|()| permit)
        };
        let _permit = (tokio::time::timeout(ERASURE_QUEUE_TIMEOUT, wait).await)
            .map_err(|_| Error::unavailable("the page writer of the group is busy"))??;
        let _attempt =
            self.node.migrator.get_leadership(&self.shard)?.begin_payload_write().await?;
        self.replace_pages(Slot::default(), |page| page.has_removal_among(removal_count)).await
    }

    /// Proposes one entry with replacements of the first pages from `start` that are `is_selected`. Returns
    /// the end of the last page that it has tried; `None` if there is none. It needs an open attempt.
    async fn replace_pages(
        &self,
        start: Slot,
        is_selected: impl Fn(&StoredPage) -> bool,
    ) -> Result<Option<Slot>> {
        let Some((rows, source)) = self.read_current_state()? else { return Ok(None) };
        let pages = Arc::<[_]>::from(self.list_pages(&rows, &source.record)?);
        let (mut built_pages, mut end) = (Vec::new(), None);
        for _ in 0..ENTRY_PAGE_COUNT {
            let first = pages.partition_point(|page| page.slots.start < end.unwrap_or(start));
            let position = pages[first..].iter().position(&is_selected);
            let Some(position) = position.filter(|_| !is_entry_full(&built_pages)) else { break };
            let (reader, step_rows, step_pages) = (self.clone(), rows.clone(), pages.clone());
            let plan = move || {
                let plan =
                    plan_replacement(&step_rows, &reader.group, &step_pages[first..], position);
                reader.node.member.check_index(plan)
            };
            let slices = run_step(&self.node, self.flow, plan).await?;
            let last_end = slices.last().map(|slice| slice.slot.get_successor());
            end = last_end.max(Some(pages[first + position].slots.end));
            built_pages.extend(self.build_pages(&rows, &source.record, slices).await?);
        }
        drop(rows);
        self.store_pages(&source, built_pages).await.map(|_| end)
    }

    /// Builds the stored pages in `slots` again from their documents, and stores them in one entry.
    pub(super) async fn replace_archived_pages(&self, slots: Vec<Slot>) -> Result<()> {
        let Self { node, shard, group, .. } = self;
        let _permit = node.page_writer.rebuilding.acquire().await;
        let Some((rows, source)) = self.read_current_state()? else { return Ok(()) };
        let mut old_pages = self.list_pages(&rows, &source.record)?;
        old_pages.retain(|page| slots.contains(&page.slot));
        if let Some(quota) = CommitQuota::find(node, &group.decode_names()[0]) {
            quota.check_space(node, old_pages.iter().map(|page| u64::from(page.size)).sum())?;
        }
        let builds =
            old_pages.into_iter().map(|page| self.rebuild_page(&rows, &source.record, page));
        let builds = stream::iter(Vec::from_iter(builds)).buffered(CONCURRENT_REBUILD_COUNT);
        let pages = builds.try_concat().await?;
        drop(rows);
        let get_removal_position = |PageSource { record, .. }: &PageSource| {
            (record.created_version, record.get_search_state().removal_count)
        };
        loop {
            self.wait_for_migration().await?;
            // An erasure does not wait for the reads above, so no copy may follow a removal during them.
            let _attempt = node.migrator.get_leadership(shard)?.begin_payload_write().await?;
            let position = self.read_current_state()?.map(|(_, now)| get_removal_position(&now));
            if position != Some(get_removal_position(&source))
                || self.store_pages(&source, pages.clone()).await?
            {
                return Ok(());
            }
        }
    }

    async fn rebuild_page(
        &self,
        rows: &Keyspace,
        record: &GroupRecord,
        page: StoredPage,
    ) -> Result<Vec<BuiltPage>> {
        let (reader, step_rows) = (self.clone(), rows.clone());
        let list = move || reader.list_documents(&step_rows, page.slots);
        let slices = run_step(&self.node, self.flow, list).await?;
        self.build_pages(rows, record, slices).await
    }

    /// Returns pages for the documents `slices`, except for those that are too large for any.
    async fn build_pages(
        &self,
        rows: &Keyspace,
        record: &GroupRecord,
        slices: Vec<Slice>,
    ) -> Result<Vec<BuiltPage>> {
        let mut documents = self.fetch_documents(rows, record, slices).await?.unwrap_or_default();
        let format = self.select_page_format();
        let build = move || {
            let mut pages = Vec::new();
            while !documents.is_empty() {
                let (data, count) =
                    PageBuilder::new(&documents, format)?.build_prefix(MAX_PAYLOAD_BYTES);
                let slots = Vec::from_iter(documents.drain(..count.max(1)).map(|(slot, _)| slot));
                pages.extend((count > 0).then_some((data, slots)));
            }
            Ok(pages)
        };
        run_step(&self.node, self.flow, build).await
    }
}
