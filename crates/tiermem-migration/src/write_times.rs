//! Corrects the write times that documents have received during a dispute of clocks.
//!
//! Each such commit has stored the Unix times and the monotonic times of all reachable nodes. After the
//! dispute, those nodes can convert their monotonic times, so any leader can ask which time was correct.

use std::collections::{BTreeMap, BTreeSet};

use futures::future::join_all;
use tiermem_member::ConvertMonotonicTimes;
use tiermem_placement::reconciler::TaskReport;
use tiermem_proto::{DisputedTime, Result};
use tiermem_shard::write_times::WriteTimeCorrection;
use tiermem_shard::{Command, query};
use tiermem_transport::CALL_TIMEOUT;
use tokio::time::sleep;

use crate::engine::RETRY_DELAY;
use crate::housekeeping::Housekeeper;

/// The groups that are read without yielding.
const PAGE_LENGTH: usize = 256;
/// How often nodes that do not answer are asked, if no other node can correct a time.
const MAX_ATTEMPT_COUNT: usize = 10;

impl Housekeeper {
    pub(crate) async fn correct_write_times(&self) -> Result<TaskReport> {
        let (member, shard) = (&self.engine.member, &self.engine.shard);
        if self.engine.get_shard_extension()?.disputed_time_version.is_none() {
            return Ok(TaskReport::DONE);
        }
        self.wait_for_undisputed_time().await;
        let completed_version = self.engine.get_shard_extension()?.disputed_time_version;
        let (mut cursor, mut remaining_retry_count) = (None, MAX_ATTEMPT_COUNT - 1);
        loop {
            let page = query::list_group_records(
                &shard.take_snapshot().rows,
                cursor.as_ref(),
                PAGE_LENGTH,
            );
            let page = member.check_index(page)?;
            cursor = page.get(PAGE_LENGTH - 1).map(|(group, _)| group.clone());
            let (mut corrections, mut times) = (Vec::new(), Vec::new());
            for (group, record) in &page {
                for range in &record.get_search_state().write_time_ranges {
                    let Some(time) = range.get_disputed_time() else { continue };
                    let (group, versions) = (group.clone(), range.versions);
                    corrections.push(WriteTimeCorrection { group, versions, correction_us: 0 });
                    times.push(time);
                }
            }
            if !times.is_empty() {
                let corrected_times_us =
                    self.fetch_corrected_times(&times, &mut remaining_retry_count).await;
                let now_us = member.clock.sample_bounds().await?.latest_us;
                for ((correction, time), corrected_us) in
                    corrections.iter_mut().zip(times).zip(corrected_times_us)
                {
                    correction.correction_us = time.select_correction_us(&corrected_us, now_us);
                }
            }
            let completed_version = completed_version.filter(|_| cursor.is_none());
            if !corrections.is_empty() || cursor.is_none() {
                shard
                    .propose(&Command::CorrectWriteTimes { corrections, completed_version })
                    .await?;
            }
            if cursor.is_none() {
                return Ok(TaskReport::DONE);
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

    /// Returns, for each of `times`, the correct values according to the nodes that have reported it.
    async fn fetch_corrected_times(
        &self,
        times: &[&DisputedTime],
        remaining_retry_count: &mut usize,
    ) -> Vec<Vec<u64>> {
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
            reply.map(|corrected_us| reported_times.into_keys().zip(corrected_us))
        };
        loop {
            self.wait_for_undisputed_time().await;
            let replies = join_all(nodes.iter().copied().map(call_node)).await;
            let has_all_replies = replies.iter().all(Result::is_ok);
            let mut corrected_times_us = vec![Vec::new(); times.len()];
            for (index, time_us) in replies.into_iter().flatten().flatten() {
                corrected_times_us[index].extend(time_us);
            }
            if has_all_replies
                || *remaining_retry_count == 0
                || !corrected_times_us.iter().any(Vec::is_empty)
            {
                return corrected_times_us;
            }
            *remaining_retry_count -= 1;
            sleep(RETRY_DELAY).await;
        }
    }
}
