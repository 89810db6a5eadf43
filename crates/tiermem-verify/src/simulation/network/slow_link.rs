//! The link of a machine with a bandwidth limit, and the audit of the bytes that wait for it.
//!
//! The link drops nothing, so the audit checks the flow control of the senders.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_transport::Lane;
use tokio::time::Instant;

use crate::simulation::Cluster;

/// The Raft messages of one group that may wait for one connection.
const MAX_QUEUED_BYTES_PER_SHARD: usize = 8 << 20;

/// The bytes of a frame that pass before the other connections get their turn.
const WINDOW_BYTES: usize = 16 << 10;
const MAX_COALESCED_BYTES: usize = 1024;

/// The sending machine, the receiving machine and the lane.
pub(super) type ConnectionId = (usize, usize, Lane);

/// The connections of one machine, which share its bandwidth in each direction.
#[derive(Debug)]
pub(super) struct SlowLink {
    bytes_per_second: u64,
    /// When the link has transferred all that it has begun, inbound and outbound.
    idle_times: Mutex<[Instant; 2]>,
    connections: Mutex<BTreeMap<ConnectionId, Arc<Connection>>>,
}

#[derive(Debug, Default)]
struct Connection {
    /// Held by the frame that is being transferred. The others wait in order.
    writer: tokio::sync::Mutex<()>,
    queued_raft_bytes: AtomicUsize,
}

impl Cluster {
    /// Limits the traffic between machine `index` and the others, until [`Cluster::heal`].
    pub fn limit_bandwidth(&self, index: usize, bytes_per_second: u64) {
        let idle_times = Mutex::new([Instant::now(); 2]);
        let link = SlowLink { bytes_per_second, idle_times, connections: Mutex::default() };
        self.network.lock().slow_links.insert(index, Arc::new(link));
    }

    /// The slower link of the two ends of `id`, and whether it belongs to the sender.
    fn find_slow_link(&self, id: ConnectionId) -> Option<(Arc<SlowLink>, bool)> {
        let network = self.network.lock();
        let ends = [(id.0, true), (id.1, false)].into_iter();
        ends.filter_map(|(end, is_sender)| Some((network.slow_links.get(&end)?.clone(), is_sender)))
            .min_by_key(|(link, _)| link.bytes_per_second)
    }

    fn find_slow_connection(&self, id: ConnectionId) -> Option<Arc<Connection>> {
        Some(self.find_slow_link(id)?.0.connections.lock().entry(id).or_default().clone())
    }

    /// Waits until a frame has passed. Dropping the future removes the frame from the queue.
    pub(super) async fn transfer_frame(&self, id: ConnectionId, measure: impl FnOnce() -> usize) {
        let Some(connection) = self.find_slow_connection(id) else { return };
        let mut writer = Some(connection.writer.lock().await);
        let size = measure();
        for offset in (0..size).step_by(WINDOW_BYTES) {
            let Some((link, is_sender)) = self.find_slow_link(id) else { return };
            let bytes = WINDOW_BYTES.min(size - offset);
            let duration = Duration::from_secs_f64(bytes as f64 / link.bytes_per_second as f64);
            let end_time = {
                let idle_time = &mut link.idle_times.lock()[usize::from(is_sender)];
                *idle_time = Instant::now().max(*idle_time) + duration;
                *idle_time
            };
            // Small frames share a packet, so the next one does not wait for its own turn.
            writer.take_if(|_| size <= MAX_COALESCED_BYTES);
            // Timers have a resolution of 1 ms, which would limit the rate of small frames.
            if end_time > Instant::now() + Duration::from_millis(1) {
                tokio::time::sleep_until(end_time).await;
            }
        }
    }

    /// As [`Cluster::transfer_frame`], and fails the scenario if too many Raft messages wait.
    pub(super) async fn transfer_raft_frame(
        &self,
        id: ConnectionId,
        measure: impl FnOnce() -> usize,
    ) {
        let Some(connection) = self.find_slow_connection(id) else { return };
        let size = measure();
        let queued_bytes = connection.queued_raft_bytes.fetch_add(size, Ordering::Relaxed) + size;
        if queued_bytes > MAX_QUEUED_BYTES_PER_SHARD
            && queued_bytes > MAX_QUEUED_BYTES_PER_SHARD * self.list_shard_ids().len()
        {
            self.fail(format!("{queued_bytes} bytes of Raft messages wait for connection {id:?}"));
        }
        self.transfer_frame(id, || size).await;
        connection.queued_raft_bytes.fetch_sub(size, Ordering::Relaxed);
    }
}
