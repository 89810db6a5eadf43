//! Copies of a whole cluster, which use the archive of their original.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tiermem_control::ArchiveOwnership;
use tiermem_node::NodeService;
use tokio::task::JoinHandle;

use super::auditor::Auditor;
use super::{Cluster, Machine, SimulatedClient};
use crate::workload::{Workload, WorkloadOptions};

const OPERATOR_TIMEOUT: Duration = Duration::from_secs(60);

/// How the machines of a cluster are copied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyKind {
    /// New files, and the addresses of the original in another network.
    Files,
    /// Identical disks at new addresses, in the network of the original.
    Readdressed,
    /// As `Readdressed`, but the seeds of each node also include the nodes of the original.
    SeededWithOriginal,
    /// Identical disks, and the addresses of the original in another network.
    Identical,
}

impl CopyKind {
    pub(super) fn has_new_addresses(self) -> bool {
        matches!(self, Self::Readdressed | Self::SeededWithOriginal)
    }
}

/// The addresses that a script has assigned.
#[derive(Default)]
pub(super) struct AddressOverrides {
    /// By the index of a machine of this cluster.
    own: BTreeMap<usize, String>,
    /// The value of `--moved-from`, by the index of a machine.
    pub moved_from: BTreeMap<usize, String>,
    /// The machines of other clusters that this one reaches.
    foreign: BTreeMap<String, (Weak<Cluster>, usize)>,
}

impl Cluster {
    /// Cuts the power of the machine `index`, and gives it `address`. Unless that ends with `-INDEX`, it
    /// is only reachable after [`Self::add_routes_to`].
    pub fn set_address(&self, index: usize, address: &str) {
        self.power_off(index);
        self.address_overrides.lock().own.insert(index, address.to_owned());
    }

    /// As [`Self::set_address`], and passes the previous address to the node as `--moved-from`.
    pub fn move_machine(&self, index: usize, address: &str) {
        let previous_address = self.format_address(index);
        self.address_overrides.lock().moved_from.insert(index, previous_address);
        self.set_address(index, address);
    }

    /// Lets this cluster reach the machines of `other`, also at addresses of its own machines.
    pub fn add_routes_to(&self, other: &Arc<Self>) {
        for index in 0..other.list_machines().len() {
            let (address, route) = (other.format_address(index), (Arc::downgrade(other), index));
            self.address_overrides.lock().foreign.insert(address, route);
        }
    }

    /// Copies what all disks durably hold. [`Cluster::heal`] starts the machines of the result.
    pub fn create_copy(self: &Arc<Self>, kind: CopyKind) -> Arc<Self> {
        self.audit_step();
        let options = super::ClusterOptions { seed: self.draw_seed(), ..self.options.clone() };
        let mut copy = Arc::into_inner(Self::new(options)).expect("the cluster is not shared yet");
        (copy.archive, copy.start_time) = (self.archive.clone(), self.start_time.clone());
        copy.source = Some((Arc::downgrade(self), kind));
        *copy.auditor.get_mut() = Auditor::clone(&self.auditor.lock());
        // The copy may have older maps, and packs that only the markers of its original have followed.
        copy.auditor.get_mut().markers = None;
        let start_time = *self.start_time.get().expect("the original has started");
        for source in self.list_machines() {
            let machine = Machine::new(source.index, self.capture_image(source.index), start_time);
            *machine.boot_ids.lock() = source.boot_ids.lock().clone();
            machine.is_destroyed.store(source.is_destroyed(), Ordering::Relaxed);
            let directory_id = source.directory_id.load(Ordering::Relaxed);
            let offset = if kind == CopyKind::Files { 1 << 32 } else { 0 };
            machine.directory_id.store(directory_id + offset, Ordering::Relaxed);
            copy.machines.get_mut().push(Arc::new(machine));
        }
        Arc::new(copy)
    }

    /// The address of the machine `index`.
    pub(super) fn format_address(&self, index: usize) -> String {
        if let Some(address) = self.address_overrides.lock().own.get(&index) {
            return address.clone();
        }
        let is_readdressed = self.source.as_ref().is_some_and(|(_, kind)| kind.has_new_addresses());
        format!("{}-{index}", if is_readdressed { "copy" } else { "node" })
    }

    /// The cluster and the machine that a node of this cluster reaches at `address`.
    pub(super) fn resolve_address(self: Arc<Self>, address: &str) -> Option<(Arc<Self>, usize)> {
        if let Some((cluster, index)) = self.address_overrides.lock().foreign.get(address)
            && let Some(cluster) = cluster.upgrade()
        {
            return Some((cluster, *index));
        }
        let index = address.rsplit_once('-')?.1.parse().ok()?;
        if self.format_address(index) == address {
            return (index < self.list_machines().len()).then_some((self, index));
        }
        self.source.as_ref()?.0.upgrade()?.resolve_address(address)
    }

    /// The addresses that an operator has passed to `--join`.
    pub(super) fn list_seed_addresses(&self) -> Vec<String> {
        let indexes = 0..self.options.node_count.max(self.list_machines().len());
        let mut addresses: Vec<_> = indexes.map(|index| self.format_address(index)).collect();
        if matches!(self.source, Some((_, CopyKind::SeededWithOriginal))) {
            addresses.splice(..0, ["node-0".to_owned(), "node-1".to_owned()]);
        }
        addresses
    }

    /// The stored addresses that are not also seeds: in a copy, those of the original.
    pub(super) fn list_stored_addresses(&self) -> Vec<String> {
        let (seeds, machines) = (self.list_seed_addresses(), self.list_machines());
        machines.iter().map(|machine| machine.name()).filter(|name| !seeds.contains(name)).collect()
    }

    /// Cuts the power of all machines.
    pub fn power_off_all(&self) {
        (0..self.list_machines().len()).for_each(|index| self.power_off(index));
    }

    /// Cuts the power of the machine `index`, and gives it the disk that it has in `copy`. Unlike a
    /// restore, that keeps the identity of the directory.
    pub fn take_disk(&self, index: usize, copy: &Self) {
        self.restore_image(index, &copy.capture_image(index));
        let directory_id = copy.get_machine(index).directory_id.load(Ordering::Relaxed);
        self.get_machine(index).directory_id.store(directory_id, Ordering::Relaxed);
    }

    /// Makes the audit skip the replicas on the disk of one machine, or of none.
    pub fn set_foreign_machine(&self, index: Option<usize>) {
        self.auditor.lock().foreign_machine = index;
    }

    /// Limits the audit of this copy to the packs that it uploads itself.
    pub fn excuse_packs_of(&self, original: &Self) {
        self.accept_payload_loss();
        self.auditor.lock().excuse_packs_of(&original.list_machines());
    }

    /// Fails if a live payload of this copy lacks one of its copies, or if a node has failed.
    pub fn audit_copy(&self) -> Result<()> {
        self.auditor.lock().invalidate();
        self.audit_step();
        self.get_failure().map_or(Ok(()), |failure| bail!("in the copy: {failure}"))
    }

    /// The node of the control leader.
    pub fn get_control_service(&self) -> Option<Arc<NodeService>> {
        self.get_machine(self.find_leader(0)?).get_service()
    }

    /// What the control leader knows of the claims on the archive.
    pub fn get_ownership(&self) -> Option<ArchiveOwnership> {
        self.get_control_service()?.get_map().ok()?.extension.ownership.as_deref().cloned()
    }

    /// As an operator would, forgets the claims of all copies. It fails if faults have made this
    /// cluster take itself for a copy, or if it finds more than `max_claim_count` other claims.
    pub async fn forget_copies(&self, max_claim_count: usize) -> Result<()> {
        let forget_claims = async {
            loop {
                if let Some(service) = self.get_control_service()
                    && let Ok(claims) = service.list_archive_claims().await
                {
                    let (own, others): (Vec<_>, Vec<_>) = claims.iter().partition(|c| c.is_own);
                    ensure!(
                        own.iter().all(|claim| !claim.is_copy) && others.len() <= max_claim_count,
                        "unexpected claims: {claims:?}"
                    );
                    let Some(claim) = others.first() else { return Ok(()) };
                    let _ = service.forget_archive_claim(&claim.id).await;
                }
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::time::timeout(OPERATOR_TIMEOUT, forget_claims).await?
    }
}

/// A copy that runs beside its original, under a workload that overwrites, moves and deletes the
/// same groups.
pub(super) struct RestoreDrill {
    copy: Arc<Cluster>,
    clients: JoinHandle<((), ())>,
}

impl RestoreDrill {
    pub fn start(original: &Arc<Cluster>, options: WorkloadOptions) -> Self {
        let kind = [CopyKind::Files, CopyKind::Readdressed][original.draw_seed() as usize % 2];
        let copy = original.create_copy(kind);
        // The original may delete its packs until the copy has written a claim. The audit of the
        // copy thus covers the packs that the copy uploads.
        copy.excuse_packs_of(original);
        (0..copy.list_machines().len()).for_each(|index| copy.power_on(index));
        let (client, seed) = (SimulatedClient::new(copy.clone()), copy.draw_seed());
        let clients = tokio::spawn(async move {
            let workload = Workload::new(options);
            let mover = workload.run_mover(&client, seed);
            futures::future::join(mover, workload.run_client(&client, !seed)).await
        });
        Self { copy, clients }
    }

    /// Stops and audits the copy.
    pub fn finish(self) -> Result<()> {
        self.clients.abort();
        self.copy.power_off_all();
        self.copy.audit_copy()
    }
}
