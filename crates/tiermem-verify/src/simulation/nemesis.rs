//! Injects random faults, within the limit that the guarantees assume: at most two machines lose
//! data between two healthy states of the cluster. Any number may lose power.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use tiermem_proto::Location;

use super::copies::RestoreDrill;
use super::{ArchiveFaults, Cluster, CoveragePoint, DiskImage, Slowdown};
use crate::workload::WorkloadOptions;

const MAX_DAMAGED_COUNT: usize = 2;
const MAX_MACHINE_COUNT: usize = 9;
/// The longest time from `Cluster::fault_signal` to its fault.
const MAX_ANNOUNCEMENT_MS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    PowerLoss,
    Restart,
    ClusterPowerLoss,
    Pause,
    Partition,
    OneWayCuts,
    UnreliableNetwork,
    /// One machine gets a bandwidth of 4 KB to 2 MB a second.
    SlowLink,
    /// One machine is slow, often for long enough to give up its leaderships.
    SlowMachine,
    Wipe,
    WipeMetadata,
    Rollback,
    /// A member of the majority returns with an old disk, on the side of the minority.
    RollbackIntoMinority,
    Destroy,
    Drain,
    /// A node joins, and the balancer moves replicas to it.
    Join,
    /// A node passes its leaderships on and restarts.
    PlannedRestart,
    /// The control leader and up to two other control replicas lose power.
    ControlPowerLoss,
    BitFlip,
    FailedFsync,
    FullDisk,
    UnreliableArchive,
    ClockSkew,
    /// A copy of all disks starts beside the cluster, on the same archive.
    CloneCluster,
    /// No fault, but it overlaps the others.
    Split,
    Heal,
    /// Heals, and waits for redundancy, after which two more machines may lose data.
    Recover,
}

const FAULTS: [Fault; 26] = {
    use Fault::*;
    [
        PowerLoss,
        Restart,
        ClusterPowerLoss,
        Pause,
        Partition,
        OneWayCuts,
        UnreliableNetwork,
        SlowLink,
        SlowMachine,
        Wipe,
        WipeMetadata,
        Rollback,
        RollbackIntoMinority,
        Destroy,
        Drain,
        Join,
        PlannedRestart,
        ControlPowerLoss,
        BitFlip,
        FailedFsync,
        FullDisk,
        UnreliableArchive,
        ClockSkew,
        CloneCluster,
        Split,
        Recover,
    ]
};

pub(super) struct Nemesis {
    cluster: Arc<Cluster>,
    random: SmallRng,
    /// Each run uses a subset, so that rare combinations are frequent in some runs.
    enabled: Vec<Fault>,
    images: BTreeMap<usize, DiskImage>,
    damaged: BTreeSet<usize>,
    workload_options: WorkloadOptions,
    /// The copy that [`Fault::CloneCluster`] has started.
    pub drill: Option<RestoreDrill>,
    pub fault_count: u64,
    /// How often a [`Fault::ControlPowerLoss`] has hit the control leader.
    pub control_failure_count: u64,
}

impl Nemesis {
    pub fn new(cluster: Arc<Cluster>, workload_options: WorkloadOptions) -> Self {
        let mut random = SmallRng::seed_from_u64(cluster.draw_seed());
        let count = random.random_range(2..=FAULTS.len());
        let enabled = FAULTS.choose_multiple(&mut random, count).copied().collect();
        Self {
            cluster,
            random,
            enabled,
            images: BTreeMap::new(),
            damaged: BTreeSet::new(),
            workload_options,
            drill: None,
            fault_count: 0,
            control_failure_count: 0,
        }
    }

    /// Whether the run may give any number of machines a wrong wall clock.
    pub fn can_skew_clocks(&self) -> bool {
        self.enabled.contains(&Fault::ClockSkew)
    }

    /// Injects faults for `duration`, and at least one.
    pub async fn run(&mut self, duration: Duration) {
        if self.cluster.options.zone_count > 0 {
            self.stop_zone().await;
        }
        let end = self.cluster.get_elapsed_time() + duration;
        self.sleep(1000).await;
        self.inject(Fault::Restart).await;
        while self.cluster.get_elapsed_time() < end {
            let index = self.choose_machine();
            self.images.insert(index, self.cluster.capture_image(index));
            self.sleep(1500).await;
            // A split takes less time than the pause between two faults.
            if self.enabled.contains(&Fault::Split) && self.random.random_bool(0.2) {
                self.inject(Fault::Split).await;
                self.sleep(250).await;
            }
            let fault = *self.enabled.choose(&mut self.random).expect("some faults are enabled");
            let fault = if self.random.random_bool(0.3) { Fault::Heal } else { fault };
            self.cluster.fault_signal.notify_waiters();
            self.sleep(MAX_ANNOUNCEMENT_MS).await;
            self.inject(fault).await;
        }
    }

    /// Cuts the power of a zone for longer than `cluster.failure_timeout`. The other faults then hit the
    /// rest of that outage, and the return of the zone.
    async fn stop_zone(&mut self) {
        let (cluster, zone_count) = (self.cluster.clone(), self.cluster.options.zone_count);
        self.sleep(5000).await;
        let first_index = self.random.random_range(0..zone_count);
        for index in (first_index..cluster.options.node_count).step_by(zone_count) {
            cluster.power_off(index);
        }
        self.fault_count += 1;
        tokio::time::sleep(cluster.options.config.cluster.failure_timeout).await;
        self.sleep(5000).await;
        if let Some(map) = cluster.get_control_service().and_then(|service| service.get_map().ok())
            && map.shards.values().any(|shard| map.list_reversible_moves(shard).next().is_some())
        {
            cluster.record_coverage(CoveragePoint::AwaitedZone);
        }
    }

    async fn sleep(&mut self, max_ms: u64) {
        tokio::time::sleep(Duration::from_millis(self.random.random_range(0..=max_ms))).await;
    }

    /// The machines that still exist, in random order. A leader is first half of the time.
    fn shuffle_machines(&mut self) -> Vec<usize> {
        let machines = self.cluster.list_machines().into_iter().filter(|m| !m.is_destroyed());
        let mut indexes: Vec<usize> = machines.map(|machine| machine.index).collect();
        indexes.shuffle(&mut self.random);
        let shard = self
            .random
            .random_range(0..self.cluster.list_shard_ids().len() as u32)
            .max(self.random.random_range(0..2));
        if let Some(leader) = self.cluster.find_leader(shard).filter(|_| self.random.random()) {
            indexes.sort_by_key(|index| *index != leader);
        }
        indexes
    }

    fn choose_machine(&mut self) -> usize {
        self.shuffle_machines()[0]
    }

    /// Whether `index` may lose data; if so, it counts as damaged from now on.
    fn claim_damage(&mut self, index: usize) -> bool {
        if self.damaged.len() < MAX_DAMAGED_COUNT {
            self.damaged.insert(index);
        }
        self.damaged.contains(&index)
    }

    async fn inject(&mut self, fault: Fault) {
        let cluster = self.cluster.clone();
        let machines = self.shuffle_machines();
        let (index, machine) = (machines[0], cluster.get_machine(machines[0]));
        let can_add_machine =
            cluster.list_machines().len() < MAX_MACHINE_COUNT + cluster.options.zone_count;
        tracing::info!(?fault, ?machines, "injecting");
        self.fault_count +=
            u64::from(!matches!(fault, Fault::Heal | Fault::Recover | Fault::Split));
        match fault {
            Fault::PowerLoss => cluster.power_off(index),
            Fault::Restart => {
                cluster.power_off(index);
                self.sleep(300).await;
                cluster.power_on(index);
            }
            Fault::ClusterPowerLoss => {
                machines.iter().for_each(|index| cluster.power_off(*index));
                for index in machines {
                    self.sleep(200).await;
                    cluster.power_on(index);
                }
            }
            Fault::Pause => {
                machine.set_paused(true);
                self.sleep(2000).await;
                machine.set_paused(self.random.random_bool(0.2));
            }
            Fault::Partition => cluster.partition(&machines[..self.random.random_range(1..3)]),
            Fault::OneWayCuts => {
                let pairs = machines.iter().flat_map(|from| machines.iter().map(|to| (*from, *to)));
                cluster.network.lock().cuts =
                    pairs.filter(|_| self.random.random_bool(0.25)).collect();
            }
            Fault::SlowLink => {
                cluster.limit_bandwidth(index, 4000 << self.random.random_range(0..10))
            }
            Fault::SlowMachine => {
                use Slowdown::{Delay, Disk, PacketLoss, Pauses};
                let latency = Duration::from_millis(self.random.random_range(20..200));
                let slowdowns = [Delay(latency), Disk(latency), PacketLoss(0.1), Pauses];
                cluster.slow_down_machine(index, slowdowns[self.random.random_range(0..4)]);
                self.sleep(4000).await;
            }
            Fault::UnreliableNetwork => {
                let mut network = cluster.network.lock();
                let [loss, duplication, delay] =
                    self.random.random::<[f64; 3]>().map(|x| x * x / 4.0);
                (network.loss_rate, network.duplication_rate, network.delay_rate) =
                    (loss, duplication, delay);
            }
            Fault::Wipe | Fault::WipeMetadata | Fault::Rollback if self.claim_damage(index) => {
                match (fault, self.images.get(&index)) {
                    (Fault::Rollback, Some(image)) => cluster.restore_image(index, image),
                    (Fault::WipeMetadata, _) => cluster.wipe_metadata(index),
                    _ => cluster.wipe(index),
                }
                cluster.power_on(index);
            }
            Fault::RollbackIntoMinority if self.claim_damage(index) => {
                let minority = &machines[machines.len() - 2..];
                cluster.partition(minority);
                let image = cluster.capture_image(index);
                self.sleep(2000).await;
                cluster.restore_image(index, &image);
                cluster.partition(&[minority, &[index]].concat());
                cluster.power_on(index);
                self.sleep(3000).await;
            }
            Fault::Destroy if can_add_machine && self.claim_damage(index) => {
                cluster.destroy(index);
                cluster.add_machine();
            }
            Fault::Drain if can_add_machine => {
                let successor = cluster.add_machine();
                self.sleep(2000).await;
                if let Some(service) = successor.get_service() {
                    let _ = service.drain(&machine.name()).await;
                }
                // A destroyed machine must not leave the cluster short of five.
                cluster.add_machine();
            }
            Fault::Join if can_add_machine => drop(cluster.add_machine()),
            Fault::PlannedRestart => {
                if let Some(service) = machine.get_service() {
                    service.transfer_leaderships().await;
                }
                cluster.power_off(index);
                cluster.power_on(index);
            }
            Fault::ControlPowerLoss => {
                let mut members = machines;
                members.retain(|index| {
                    let service = cluster.get_machine(*index).get_service();
                    let replicas = service.map(|service| service.get_node_status().replicas);
                    replicas.is_some_and(|replicas| replicas.iter().any(|r| r.shard_id == 0))
                });
                let leader = cluster.find_leader(0);
                self.control_failure_count += u64::from(leader.is_some());
                members.sort_by_key(|index| Some(*index) != leader);
                let count = self.random.random_range(1..=3);
                members.into_iter().take(count).for_each(|index| cluster.power_off(index));
            }
            Fault::BitFlip => self.flip_bit(),
            Fault::FailedFsync => machine.get_storage().disk.fail_next_sync(),
            Fault::FullDisk => machine.get_storage().set_full(true),
            Fault::UnreliableArchive => cluster.archive.set_faults(ArchiveFaults {
                error_rate: [0.0, 0.3, 1.0][self.random.random_range(0..3)],
                hang_rate: [0.0, 0.3][self.random.random_range(0..2)],
                is_full: self.random.random_bool(0.3),
            }),
            Fault::ClockSkew => {
                machine.set_clock_skew(self.random.random_range(-300..300) * 1_000_000)
            }
            Fault::CloneCluster if self.drill.is_none() => {
                self.drill = Some(RestoreDrill::start(&cluster, self.workload_options.clone()));
            }
            Fault::Split => cluster.start_random_split(index, &mut self.random),
            Fault::Heal => cluster.heal(),
            Fault::Recover => {
                cluster.heal();
                if cluster.wait_until_healthy(Duration::from_secs(8)).await.is_ok() {
                    self.damaged.clear();
                }
            }
            _ => self.fault_count -= 1,
        }
    }

    fn flip_bit(&mut self) {
        let payloads = self.cluster.list_live_payloads();
        let Some((_, payload)) = payloads.choose(&mut self.random) else { return };
        let Some(&Location { file, offset }) = payload.locations.choose(&mut self.random) else {
            return;
        };
        let location = Location {
            file,
            offset: offset + self.random.random_range(0..u64::from(payload.size)),
        };
        if let Some(machine) = location.holder().and_then(|node| self.cluster.find_machine(node))
            && self.claim_damage(machine.index)
        {
            self.cluster.flip_bit(machine.index, location);
        }
    }
}
