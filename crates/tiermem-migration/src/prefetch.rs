//! Serves `Memory.Prefetch`. A prefetch is a touch, so promotion and damping treat it as a read.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use tiermem_proto::{Result, api};

use crate::leadership::Leadership;

const MAX_GROUP_COUNT: usize = 1000;

impl Leadership {
    /// Touches the most recently used groups whose key starts with `prefix`, within `max_bytes`.
    pub async fn prefetch_groups(
        &self,
        prefix: &[u8],
        max_bytes: u64,
    ) -> Result<api::PrefetchResponse> {
        let mut candidates = BTreeMap::new();
        let visit = self.engine.visit_groups(prefix, |group, record| {
            if record.logical_bytes <= max_bytes
                && !record.placement.requirement.is_pinned_to_archive()
            {
                let access_time = self.get_last_access_time(&group, &record);
                candidates.insert((Reverse(access_time), group), record);
            }
            if candidates.len() > MAX_GROUP_COUNT {
                candidates.pop_last();
            }
        });
        visit.await?;
        let migrator = &self.engine.migrator;
        let (now, mut response) =
            (migrator.member.get_access_time(), api::PrefetchResponse::default());
        for ((_, group), record) in candidates {
            if record.logical_bytes > max_bytes - response.logical_bytes {
                continue;
            }
            // Distinct times keep the order of use for the next prefetch and for eviction.
            let time = now - Duration::from_micros(response.groups.len() as u64);
            migrator.store.dram.get(&group, &[], Some(time));
            self.engine.record_payload_touch(&group, None, time);
            self.engine.record_touch(&group, &record, time);
            let [_, _, name] = group.decode_names();
            response.groups.push(name);
            response.logical_bytes += record.logical_bytes;
        }
        Ok(response)
    }
}
