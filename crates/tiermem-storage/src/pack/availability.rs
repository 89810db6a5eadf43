//! Probes the services in turn, so that a node reports an unreachable one before a client needs it.

use std::convert::Infallible;
use std::time::Duration;

use tiermem_proto::{Epoch, PackId, ShardId};
use tokio::time::Instant;

use super::health::MIN_FAILED_PROBE_COUNT;
use super::{ArchiveOperation, PackStore, format_pack_path};
use crate::StorageError;

/// A node sends one probe in this time, which costs $0.10 a month. Any GET replaces that of an only service.
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

impl PackStore {
    /// Sends at most one probe after each `wait_for_tick`, and stays with a service while it fails. Nodes
    /// with different values of `offset` probe different services.
    pub async fn run_availability_probes<F: Future<Output = ()>>(
        &self,
        offset: usize,
        wait_for_tick: impl Fn() -> F,
    ) -> Infallible {
        // The control group has no packs, so a working service answers `NotFound`.
        let pack =
            PackId { shard: ShardId::CONTROL, epoch: Epoch(0), boot: self.cluster_id, ordinal: 0 };
        let path = format_pack_path(self.cluster_id, pack);
        let (mut index, mut failure_count, mut success_time) = (offset, 0, None::<Instant>);
        loop {
            wait_for_tick().await;
            let is_recent = match self.services.len() {
                1 => self.get_health().has_answered_within(PROBE_INTERVAL),
                _ => success_time.is_some_and(|time| time.elapsed() < PROBE_INTERVAL),
            };
            if is_recent {
                continue;
            }
            let service = &self.services[index % self.services.len()];
            let Err(error @ StorageError::Unavailable(_)) = service.client.send_probe(&path).await
            else {
                (index, failure_count, success_time) = (index + 1, 0, Some(Instant::now()));
                continue;
            };
            service.load.record_failure();
            failure_count += 1;
            // The answers of the other services reset the count that the health keeps.
            if self.services.len() > 1 && failure_count >= MIN_FAILED_PROBE_COUNT {
                let _ = self.record_blocked_request::<()>(ArchiveOperation::Read, error);
            }
        }
    }
}
