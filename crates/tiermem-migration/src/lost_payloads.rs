//! Handles the payloads without a usable copy: it drops index pages, and reports the groups of others.

use std::collections::BTreeSet;

use tiermem_placement::planner::Topology;
use tiermem_proto::{FileId, GroupKey, Location, Result};
use tiermem_shard::search::list_stored_pages;
use tiermem_shard::{Command, PayloadRecord, Slot, query};

use crate::engine::PAGE_LENGTH;
use crate::repair::Repairer;

const MAX_NAMED_GROUP_COUNT: usize = 4;
/// The other objects of a group are intact, and a retained backup may have the lost ones.
pub(crate) const LOST_PAYLOAD_REMEDY: &str = "within backup.retention, copy what a `tiermem restore \
    --clone --at TIME` can read, and then delete only the unreadable objects";

fn lacks_usable_copy(payload: &PayloadRecord, topology: &Topology) -> bool {
    payload.locations.iter().all(|copy: &Location| {
        topology.damaged.contains(&copy.file)
            || copy.holder().is_some_and(|node| topology.is_lost(node))
    })
}

/// The scrub reports the payloads whose only copy is in a damaged pack.
fn is_lost(payload: &PayloadRecord, topology: &Topology) -> bool {
    payload.locations.iter().any(|copy| copy.holder().is_some())
        && lacks_usable_copy(payload, topology)
}

impl Repairer {
    /// Drops the index pages that the repair of `groups` has left without a usable copy, since a search
    /// builds them from their documents. Returns whether it has dropped any.
    pub(crate) async fn drop_lost_pages(&self, groups: &[GroupKey]) -> Result<bool> {
        let (topology, mut has_dropped_pages) = (self.engine.take_view()?.topology, false);
        for group in groups {
            tokio::task::coop::consume_budget().await;
            let slots = self.list_lost_pages(group, &topology)?;
            if !slots.is_empty() {
                let command = Command::DropSearchPages { group: group.clone(), slots };
                self.engine.shard.propose(&command).await?;
                has_dropped_pages = true;
            }
        }
        Ok(has_dropped_pages)
    }

    fn list_lost_pages(&self, group: &GroupKey, topology: &Topology) -> Result<Vec<Slot>> {
        let (member, rows) = (&self.engine.member, self.engine.shard.take_snapshot().rows);
        let Some(record) = self.engine.get_group(&rows, group)? else { return Ok(Vec::new()) };
        let mut slots = Vec::new();
        for page in member.check_index(list_stored_pages(&rows, group, &record))? {
            let payload = member.check_index(query::get_payload(&rows, group, page.slot))?;
            slots.extend(payload.filter(|p| lacks_usable_copy(p, topology)).map(|_| page.slot));
        }
        Ok(slots)
    }

    /// Publishes which of `groups`, whose repair has just been tried, have a lost payload.
    pub(crate) async fn report_lost_payloads(&self, groups: &[GroupKey]) -> Result<()> {
        let (topology, mut lost_groups) = (self.engine.take_view()?.topology, Vec::new());
        for group in groups {
            if self.has_payload(group, |payload| is_lost(payload, &topology)).await? {
                lost_groups.push(group);
            }
        }
        let count = lost_groups.len();
        *self.loss_report.lock() = (count > 0).then(|| {
            format!(
                "{count} groups of shard {}, including {:?}, have payloads whose copies are all damaged \
                 or on failed nodes; start those nodes or restore their disks. Otherwise these payloads \
                 are lost: {LOST_PAYLOAD_REMEDY}",
                self.engine.shard.id,
                &lost_groups[..count.min(MAX_NAMED_GROUP_COUNT)]
            )
        });
        Ok(())
    }

    /// Returns the packs among `damaged_files`, unless a payload in them has a local copy. Without one, no
    /// failure of a node can affect them. `groups` must include all groups with such a payload.
    pub(crate) async fn find_packs_without_local_copies(
        &self,
        damaged_files: &BTreeSet<FileId>,
        groups: &[GroupKey],
    ) -> Result<BTreeSet<FileId>> {
        let mut packs = damaged_files.clone();
        packs.retain(|file| matches!(file, FileId::Pack(_)));
        let has_local_copy = |payload: &PayloadRecord| {
            payload.locations.iter().any(|copy| packs.contains(&copy.file))
                && payload.locations.iter().any(|copy| copy.holder().is_some())
        };
        for group in groups {
            if packs.is_empty() || self.has_payload(group, has_local_copy).await? {
                return Ok(BTreeSet::new());
            }
        }
        Ok(packs)
    }

    async fn has_payload(
        &self,
        group: &GroupKey,
        is_match: impl Fn(&PayloadRecord) -> bool,
    ) -> Result<bool> {
        let mut start = Slot::default();
        loop {
            tokio::task::coop::consume_budget().await;
            let snapshot = self.engine.shard.take_snapshot();
            let page = query::list_payloads_through(
                &snapshot.rows,
                group,
                start,
                self.engine.get_shard_record()?.counter,
                PAGE_LENGTH,
            );
            let rows = self.engine.member.check_index(page)?;
            match rows.get(PAGE_LENGTH - 1) {
                _ if rows.iter().any(|(_, payload)| is_match(payload)) => return Ok(true),
                Some((slot, _)) => start = Slot { ordinal: slot.ordinal + 1, ..*slot },
                None => return Ok(false),
            }
        }
    }
}
