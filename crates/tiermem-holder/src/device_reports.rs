//! Asks other members for the free space of their devices, before a compaction of small payloads
//! writes to their index and their log.
//!
//! Heartbeats do not suffice: two followers exchange none, and they do not tell a full device from
//! a tier that has reached its capacity.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tiermem_proto::NodeId;
use tiermem_storage::segment::DeviceSpace;
use tiermem_transport::{CALL_TIMEOUT, PeerCall};
use tokio::time::Instant;

use crate::store::PayloadStore;

const REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// A member that does not answer delays a round by `CALL_TIMEOUT`, so it is asked less often.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);
/// A report outlasts one failed call, but not a member that is down.
const REPORT_TTL: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct GetDeviceSpace;

impl PeerCall for GetDeviceSpace {
    const NAME: &str = "GetDeviceSpace";
    type Reply = DeviceSpace;
}

pub(crate) fn register_calls(store: &Arc<PayloadStore>) {
    store.member.calls.register(store, |store, GetDeviceSpace| async move {
        Ok(store.segments.get_device_space())
    });
}

#[derive(Default)]
pub(crate) struct DeviceReports {
    /// The latest answer of each member, and its time.
    reports: BTreeMap<NodeId, (DeviceSpace, Instant)>,
    /// No member is asked again before its time.
    next_call_times: BTreeMap<NodeId, Instant>,
}

impl DeviceReports {
    /// Asks those of `members` that have not been asked lately.
    pub async fn refresh_reports(&mut self, store: &PayloadStore, members: &BTreeSet<NodeId>) {
        self.next_call_times.retain(|_, time| Instant::now() < *time);
        let due_members = members.iter().filter(|id| !self.next_call_times.contains_key(id));
        let calls = due_members
            .map(async |id| (*id, store.member.call(*id, GetDeviceSpace, CALL_TIMEOUT).await));
        for (id, result) in join_all(calls).await {
            let interval = if result.is_ok() { REFRESH_INTERVAL } else { RETRY_INTERVAL };
            self.next_call_times.insert(id, Instant::now() + interval);
            self.reports.extend(result.map(|space| (id, (space, Instant::now()))));
        }
        self.reports.retain(|_, (_, time)| time.elapsed() < REPORT_TTL);
    }

    /// Whether a holder with the device `own` leaves the index and the log of one of `members` alone.
    pub fn has_member_to_wait_for(
        &self,
        members: &BTreeSet<NodeId>,
        own: DeviceSpace,
        is_tier_full: bool,
    ) -> bool {
        let mut reports = members.iter().filter_map(|id| self.reports.get(id));
        reports.any(|(other, _)| should_wait_for_device(*other, own, is_tier_full))
    }
}

/// Only the node with the least free space compacts inside its headroom, so two nodes never wait
/// for each other. A holder with a full tier does not let one device block the commits of the
/// cluster: it waits only if its own device is short of space too, and the other is not exhausted.
fn should_wait_for_device(other: DeviceSpace, own: DeviceSpace, is_tier_full: bool) -> bool {
    other.is_inside_headroom()
        && other.free_bytes < own.free_bytes
        && (!is_tier_full || own.is_inside_headroom() && !other.is_exhausted())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn holder_waits_for_a_fuller_device_inside_its_headroom() {
        // (name, free MiB of the other device and of its own, is_tier_full, expected)
        let cases = [
            ("other has its headroom", [100, 900], false, false),
            ("other is inside its headroom", [50, 900], false, true),
            ("other is exhausted", [10, 900], false, true),
            ("both are inside their headroom", [50, 90], true, true),
            ("own device is the fullest", [90, 50], true, false),
            ("equal devices", [50, 50], true, false),
            ("full tier, other is exhausted", [10, 90], true, false),
            ("full tier on an ample device", [50, 900], true, false),
        ];
        for (case_name, free_mib, is_tier_full, expected) in cases {
            let [other, own] = free_mib
                .map(|mib: u64| DeviceSpace { free_bytes: mib << 20, headroom_bytes: 100 << 20 });
            let actual = should_wait_for_device(other, own, is_tier_full);
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
