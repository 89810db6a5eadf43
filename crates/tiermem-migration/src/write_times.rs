//! Corrects the write times that documents have received during a dispute of clocks.
//!
//! Each such commit has stored the Unix times and the monotonic times of all reachable nodes. After the
//! dispute, those nodes can convert their monotonic times, so any leader can ask which time was correct.
//! A correction is final, so the plurality decides only after each of those nodes has answered, has been
//! declared lost or has been removed.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use tiermem_member::ConvertMonotonicTimes;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{DisputedTime, NodeId, Result};
use tiermem_shard::write_times::WriteTimeCorrection;
use tiermem_shard::{Command, query};
use tiermem_transport::CALL_TIMEOUT;
use tokio::time::sleep;

use crate::engine::RETRY_DELAY;
use crate::housekeeping::Housekeeper;

/// The groups that are read without yielding.
const PAGE_LENGTH: usize = 256;

impl Housekeeper {
    pub(crate) async fn correct_write_times(&self) -> Result<TaskReport> {
        while self.engine.get_shard_extension()?.disputed_time_version.is_some() {
            self.wait_for_undisputed_time().await;
            let version = self.engine.get_shard_extension()?.disputed_time_version;
            let awaited_nodes = self.correct_all_groups(version).await?;
            if awaited_nodes.is_empty() {
                break;
            }
            self.wait_for_new_evidence(&awaited_nodes, version).await?;
        }
        Ok(TaskReport::DONE)
    }

    /// Scans all groups, which have disputed times up to `version`. Returns the nodes without whose answer
    /// a range has stayed unresolved.
    async fn correct_all_groups(&self, version: Option<u64>) -> Result<BTreeSet<NodeId>> {
        let (member, shard) = (&self.engine.member, &self.engine.shard);
        let (mut cursor, mut awaited_nodes) = (None, BTreeSet::new());
        loop {
            let page = query::list_group_records(
                &shard.take_snapshot().rows,
                cursor.as_ref(),
                PAGE_LENGTH,
            );
            let page = member.check_index(page)?;
            cursor = page.get(PAGE_LENGTH - 1).map(|(group, _)| group.clone());
            let (mut ranges, mut times) = (Vec::new(), Vec::new());
            for (group, record) in &page {
                for range in &record.get_search_state().write_time_ranges {
                    let Some(time) = range.get_disputed_time() else { continue };
                    ranges.push((group.clone(), range.versions));
                    times.push(time);
                }
            }
            let corrections_us = self.fetch_corrections_us(&times, &mut awaited_nodes).await?;
            let corrections = Vec::from_iter(ranges.into_iter().zip(corrections_us).filter_map(
                |((group, versions), correction_us)| {
                    Some(WriteTimeCorrection { group, versions, correction_us: correction_us? })
                },
            ));
            let completed_version =
                version.filter(|_| cursor.is_none() && awaited_nodes.is_empty());
            if !corrections.is_empty() || completed_version.is_some() {
                shard
                    .propose(&Command::CorrectWriteTimes { corrections, completed_version })
                    .await?;
            }
            if cursor.is_none() {
                return Ok(awaited_nodes);
            }
            tokio::task::yield_now().await;
        }
    }

    async fn wait_for_undisputed_time(&self) {
        let clock = &self.engine.member.clock;
        while clock.fetch_recent_bounds().await.is_err() || !clock.is_undisputed() {
            sleep(RETRY_DELAY).await;
        }
    }

    /// Waits until one of `nodes` converts times or can no longer return, or a commit after `version` has
    /// a disputed time. A node can be down for days, so the groups are not scanned meanwhile.
    async fn wait_for_new_evidence(
        &self,
        nodes: &BTreeSet<NodeId>,
        version: Option<u64>,
    ) -> Result<()> {
        let call_node =
            |node| self.engine.member.call(node, ConvertMonotonicTimes(Vec::new()), CALL_TIMEOUT);
        loop {
            sleep(RETRY_DELAY).await;
            if self.engine.get_shard_extension()?.disputed_time_version != version
                || !nodes.iter().all(|node| self.can_node_return(*node))
                || join_all(nodes.iter().copied().map(call_node)).await.iter().any(Result::is_ok)
            {
                return Ok(());
            }
        }
    }

    fn can_node_return(&self, node: NodeId) -> bool {
        let member = &self.engine.member;
        member.get_map().nodes.contains_key(&node)
            && !member.cluster.get_lost_nodes().contains_key(&node)
    }

    /// Asks the nodes that have reported `times`, and returns the correction of each. It is `None` if it
    /// depends on nodes that have not answered, which are added to `awaited_nodes`.
    async fn fetch_corrections_us(
        &self,
        times: &[&DisputedTime],
        awaited_nodes: &mut BTreeSet<NodeId>,
    ) -> Result<Vec<Option<i64>>> {
        if times.is_empty() {
            return Ok(Vec::new());
        }
        let nodes =
            BTreeSet::from_iter(times.iter().flat_map(|time| time.monotonic_times.keys().copied()));
        let call_node = async |node| {
            let reported_times = times.iter().enumerate();
            let reported_times = BTreeMap::from_iter(
                reported_times
                    .filter_map(|(index, time)| Some((index, *time.monotonic_times.get(&node)?))),
            );
            let call = ConvertMonotonicTimes(reported_times.values().copied().collect());
            let reply = self.engine.member.call(node, call, CALL_TIMEOUT).await;
            (node, reply.map(|corrected_us| reported_times.into_keys().zip(corrected_us)))
        };
        self.wait_for_undisputed_time().await;
        let mut corrected_times_us = vec![Vec::new(); times.len()];
        let mut unresponsive_nodes = Vec::new();
        for (node, reply) in join_all(nodes.into_iter().map(call_node)).await {
            match reply {
                Ok(reply) => reply.for_each(|(index, us)| corrected_times_us[index].extend(us)),
                Err(_) if self.can_node_return(node) => unresponsive_nodes.push(node),
                Err(_) => {}
            }
        }
        let now_us = self.engine.member.clock.sample_bounds().await?.latest_us;
        let select_correction = |(time, corrected_us): (&&DisputedTime, Vec<u64>)| {
            let has_reading = |node: &&NodeId| time.monotonic_times.contains_key(node);
            let missing_nodes = Vec::from_iter(unresponsive_nodes.iter().filter(has_reading));
            if missing_nodes.is_empty() {
                return Some(time.select_correction_us(&corrected_us, now_us));
            }
            let correction_us = time.find_supported_correction_us(&corrected_us, now_us);
            if correction_us.is_none() {
                awaited_nodes.extend(missing_nodes);
            }
            correction_us
        };
        Ok(times.iter().zip(corrected_times_us).map(select_correction).collect())
    }
}
