//! The groups of a trace, and the queries that cover all of them.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use futures::{Stream, StreamExt, TryStreamExt};
use tiermem_client::{Client, StatResponse};

use super::UNTIMED_CONCURRENCY;
use super::report::MoveCounts;
use super::session::Group;
use super::trace::GroupName;

/// A fixed set of groups, so that its iteration order is stable.
pub struct Groups(HashMap<GroupName, Arc<Group>>);

impl Groups {
    /// Creates an empty model for each of `names`.
    pub fn new(names: Vec<GroupName>) -> Self {
        let create_entry =
            |name: GroupName| (name.clone(), Arc::new(Group { name, model: <_>::default() }));
        Self(names.into_iter().map(create_entry).collect())
    }

    /// Looks up a group that the validation pass has seen.
    pub fn get_group(&self, name: &GroupName) -> Result<Arc<Group>> {
        self.0.get(name).cloned().context("the trace file has changed during the replay")
    }

    /// Lists all groups.
    pub fn list_groups(&self) -> impl ExactSizeIterator<Item = &Arc<Group>> {
        self.0.values()
    }

    /// Fails if the cluster holds any of the groups.
    pub async fn check_absent(&self, client: &Client) -> Result<()> {
        let check_group = async |(name, stat): (&GroupName, StatResponse)| {
            ensure!(
                stat.version == 0,
                "group {name} of the trace already exists in the cluster; nothing was written. \
                 Pass another --namespace-prefix, or delete the group"
            );
            Ok(())
        };
        self.stat_groups(client).try_for_each(check_group).await
    }

    /// Reads the move counts of all groups, in the order of [`Self::list_groups`].
    pub async fn read_move_counts(&self, client: &Client) -> Result<Vec<MoveCounts>> {
        let counts = self.stat_groups(client).map_ok(|(_, stat)| MoveCounts {
            dram_nvme: stat.dram_move_count,
            nvme_archive: stat.archive_move_count,
        });
        counts.try_collect().await
    }

    fn stat_groups(
        &self,
        client: &Client,
    ) -> impl Stream<Item = Result<(&GroupName, StatResponse)>> {
        let requests = self.0.keys().map(async |name| {
            let stat = client.group(&name.namespace, &name.group).stat().await;
            Ok((name, stat.with_context(|| format!("cannot stat group {name}"))?))
        });
        futures::stream::iter(requests).buffered(UNTIMED_CONCURRENCY)
    }
}
