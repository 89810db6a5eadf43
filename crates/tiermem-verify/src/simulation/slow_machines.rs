//! Faults that make one machine slow without making it fail.

use std::sync::Arc;
use std::time::Duration;

use rand::Rng;

use super::Cluster;

/// The minimum retransmission timeout of TCP on Linux.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
const PAUSE_DURATION: Duration = Duration::from_millis(200);
const RUN_DURATION: Duration = Duration::from_millis(50);

/// The way in which a machine is slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Slowdown {
    /// Each message that the machine sends takes this much longer.
    Delay(Duration),
    /// This share of the messages that the machine sends arrives after a retransmission timeout.
    PacketLoss(f64),
    /// The link to the other machines carries this many bytes a second in each direction.
    Bandwidth(u64),
    /// Each disk operation and each fsync takes this much longer.
    Disk(Duration),
    /// The process is stopped for 200 ms of every 250 ms.
    Pauses,
}

impl Slowdown {
    /// Draws the time that this fault adds to one message of its machine.
    pub(super) fn draw_send_delay(self, random: &mut impl Rng) -> Duration {
        match self {
            Self::Delay(delay) => delay,
            Self::PacketLoss(rate) if random.random_bool(rate) => RETRANSMISSION_TIMEOUT,
            _ => Duration::ZERO,
        }
    }
}

impl Cluster {
    /// Makes machine `index` slow until [`Cluster::heal`].
    pub fn slow_down_machine(self: &Arc<Self>, index: usize, slowdown: Slowdown) {
        let previous = self.network.lock().slowdowns.insert(index, slowdown);
        match slowdown {
            Slowdown::Bandwidth(bytes_per_second) => self.limit_bandwidth(index, bytes_per_second),
            Slowdown::Disk(latency) => {
                self.get_machine(index).get_storage().set_added_latency(latency)
            }
            Slowdown::Pauses if previous != Some(slowdown) => {
                drop(tokio::spawn(self.clone().pause_periodically(index)))
            }
            _ => {}
        }
    }

    async fn pause_periodically(self: Arc<Self>, index: usize) {
        while self.network.lock().slowdowns.get(&index) == Some(&Slowdown::Pauses) {
            self.get_machine(index).set_paused(true);
            tokio::time::sleep(PAUSE_DURATION).await;
            self.get_machine(index).set_paused(false);
            tokio::time::sleep(RUN_DURATION).await;
        }
    }
}
