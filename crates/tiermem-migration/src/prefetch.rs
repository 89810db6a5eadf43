//! Serves `Memory.Prefetch`. A prefetch is a touch, so promotion and damping treat it as a read.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{AgingTime, GroupKey, Result, api};

use crate::leadership::Leadership;

const MAX_GROUP_COUNT: usize = 1000;

/// The most recently used groups that a prefetch has seen, with their logical bytes.
#[derive(Default, Serialize, Deserialize)]
pub struct PrefetchCandidates(BTreeSet<(Reverse<AgingTime>, GroupKey, u64)>);

impl PrefetchCandidates {
    /// Adds the candidates of another key range.
    pub fn merge(&mut self, mut other: Self) {
        self.0.append(&mut other.0);
        self.truncate();
    }

    fn truncate(&mut self) {
        while self.0.len() > MAX_GROUP_COUNT {
            self.0.pop_last();
        }
    }

    /// Selects groups within `max_bytes`. Returns the time of each touch, at most `now`, too.
    pub fn select_groups(
        self,
        max_bytes: u64,
        now: AgingTime,
    ) -> (api::PrefetchResponse, Vec<(GroupKey, AgingTime)>) {
        let (mut response, mut touches) = (api::PrefetchResponse::default(), Vec::new());
        // A shard that splits during the prefetch reports the groups of its child too.
        let mut selected = BTreeSet::new();
        for (_, group, logical_bytes) in self.0 {
            if logical_bytes > max_bytes - response.logical_bytes || !selected.insert(group.clone())
            {
                continue;
            }
            let [_, _, name] = group.decode_names();
            // Distinct times keep the order of use for the next prefetch and for eviction.
            touches.push((group, now - Duration::from_micros(response.groups.len() as u64)));
            response.groups.push(name);
            response.logical_bytes += logical_bytes;
        }
        (response, touches)
    }
}

impl Leadership {
    /// Touches the most recently used groups whose key starts with `prefix`, within `max_bytes`.
    pub async fn prefetch_groups(
        &self,
        prefix: &[u8],
        max_bytes: u64,
    ) -> Result<api::PrefetchResponse> {
        let candidates = self.list_prefetch_candidates(prefix, max_bytes).await?;
        let now = self.engine.member.get_access_time();
        let (response, touches) = candidates.select_groups(max_bytes, now);
        self.touch_groups(&touches).map(|()| response)
    }

    /// Finds the candidates of up to `max_bytes` whose key starts with `prefix`.
    pub async fn list_prefetch_candidates(
        &self,
        prefix: &[u8],
        max_bytes: u64,
    ) -> Result<PrefetchCandidates> {
        let mut candidates = PrefetchCandidates::default();
        let visit = self.engine.visit_groups(prefix, |group, record| {
            if record.logical_bytes <= max_bytes
                && !record.placement.requirement.is_pinned_to_archive()
            {
                let access_time = self.get_last_access_time(&group, &record);
                candidates.0.insert((Reverse(access_time), group, record.logical_bytes));
                candidates.truncate();
            }
        });
        visit.await.map(|()| candidates)
    }

    /// Touches each group of `touches` that exists in this shard, at its time.
    pub fn touch_groups(&self, touches: &[(GroupKey, AgingTime)]) -> Result<()> {
        let (engine, rows) = (&self.engine, self.engine.shard.take_snapshot().rows);
        for (group, time) in touches.iter().filter(|(group, _)| engine.shard.owns(group.as_bytes()))
        {
            let Some(record) = engine.get_group(&rows, group)? else { continue };
            engine.store.dram.get(group, &[], Some(*time));
            self.components.touch_recorder.record_payload_touch(group, None, *time);
            self.components.touch_recorder.record_touch(group, &record, *time);
        }
        Ok(())
    }
}
