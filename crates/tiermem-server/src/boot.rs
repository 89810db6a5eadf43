//! One boot of a node on real devices.

use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tiermem_control::NodeInfo;
use tiermem_member::{Clock, ClusterRecord, DirectoryIdentity, Environment, NodeOptions};
use tiermem_node::{NodeService, can_catch_up, check_peer_versions};
use tiermem_proto::BootId;
use tiermem_storage::disk::DirectDisk;
use tiermem_storage::index::{Index, LsmIndex};
use tiermem_storage::log::{DiskLog, LogDirectory, LogOptions};
use tiermem_storage::pack::ArchiveServices;
use tiermem_storage::{StorageError, Tasks, Workers, find_unreadable_file, names_media_error};
use tiermem_transport::{Network, PeerProtocol, Transport};
use tokio::net::TcpListener;

use crate::ServerError;
use crate::directory::DataDirectory;
use crate::directory_identity::record_member_files;
use crate::security::Security;

/// How often the peer addresses of the cluster map are compared with the stored ones.
const PEER_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// How long a node with unreadable metadata waits for peers that can replace it.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);
/// The event loops take about a third of the CPU time of a saturated node. More loops than that needs
/// would divide the messages to each peer among more socket writes.
const THREADS_PER_EVENT_LOOP: NonZero<usize> = NonZero::new(3).unwrap();

/// What all boots of a process share.
pub(crate) struct Host {
    pub options: NodeOptions,
    pub directory: Arc<DataDirectory>,
    pub directory_identity: DirectoryIdentity,
    pub peer_listener: Arc<TcpListener>,
    pub archive: ArchiveServices,
    pub archive_service_count: usize,
    pub security: Security,
    pub workers: Workers,
}

/// A running node. Dropping it stops its tasks.
pub(crate) struct Boot {
    pub service: Arc<NodeService>,
    pub tasks: Tasks,
    metadata: Arc<Metadata>,
    log: Arc<DiskLog>,
}

/// Closes both stores when it is dropped, though stopped tasks may still refer to them.
struct Metadata {
    index: Arc<LsmIndex>,
    log_directory: LogDirectory,
    tasks: Tasks,
}

impl Metadata {
    fn close(&self) {
        self.tasks.stop();
        self.log_directory.close();
        self.index.close();
    }
}

impl Drop for Metadata {
    fn drop(&mut self) {
        self.close();
    }
}

impl Boot {
    /// Stops the tasks and makes the index durable, which shortens the next start.
    pub async fn flush_index(&self) {
        self.tasks.stop();
        if let Err(error) = self.log.update_marker().await {
            tracing::warn!(%error, "cannot update the marker of the Raft log");
        }
        if let Err(error) = self.metadata.index.flush().await {
            tracing::warn!(%error, "cannot flush the index; the next start replays the Raft log");
        }
    }

    /// Stops the tasks, and waits until nothing writes to the index or the log.
    pub async fn close(&self) {
        let metadata = self.metadata.clone();
        run_blocking(move || metadata.close()).await;
    }
}

impl Host {
    /// Makes the releases before format 6 refuse the directory. It must precede any other change of its files.
    pub async fn upgrade_directory(&self) -> Result<(), ServerError> {
        let convert_error = |cause| self.directory.convert_io_error(cause);
        if self.directory.has_old_format().map_err(convert_error)? {
            self.check_peer_versions().await?;
            self.directory.forbid_rollback().map_err(convert_error)?;
        }
        Ok(())
    }

    /// Starts the node from its stored metadata, or from none if that is corrupt.
    pub async fn start_boot(&self) -> Result<Boot, ServerError> {
        if self.directory.has_partial_metadata()? {
            let cause = "only one of the index and the Raft log exists";
            // A first start may have ended between their creation.
            if self.directory.has_member_files() || !self.directory.read_peer_addresses().is_empty()
            {
                self.wait_for_peers(cause).await?;
            }
            return self.start_empty_boot(cause, false).await;
        }
        match self.open_boot().await {
            Err(error) => self.start_empty_boot(&self.confirm_damage(error).await?, false).await,
            Ok(boot) => Ok(boot),
        }
    }

    /// Describes the damage of the closed index or log that has caused `error`. It fails if there is
    /// no proof of any.
    pub async fn confirm_damage(&self, error: StorageError) -> Result<String, ServerError> {
        match error {
            StorageError::Corrupt(cause) => Ok(cause),
            StorageError::Fatal(ref message) if names_media_error(message) => {
                let paths = [self.directory.get_log_path(), self.directory.get_index_path()];
                let find_file = move || paths.iter().find_map(|path| find_unreadable_file(path));
                let cause = run_blocking(find_file).await.ok_or(error)?;
                self.wait_for_peers(&cause).await?;
                Ok(cause)
            }
            error => Err(error.into()),
        }
    }

    /// Fails unless peers can replace the metadata. Its `cause` may be temporary, and may have hit
    /// all nodes.
    async fn wait_for_peers(&self, cause: &str) -> Result<(), StorageError> {
        let (name, tasks) = (&self.options.info.name, Tasks::default());
        let network = self.create_network(&tasks);
        let addresses =
            [self.directory.read_peer_addresses(), self.options.seed_addresses.clone()].concat();
        let poll_peers = async {
            while !can_catch_up(&network, name, &addresses).await {
                tokio::time::sleep(PEER_REFRESH_INTERVAL).await;
            }
        };
        let result = tokio::time::timeout(PEER_TIMEOUT, poll_peers).await;
        tasks.stop();
        result.map_err(|_| {
            StorageError::Fatal(format!(
                "{cause}, and too few peers with the shards of this node answer, so no file was \
                 changed. Repair the cause, or start the other nodes first. To start without this \
                 metadata, move `index` and `log` out of the data directory"
            ))
        })
    }

    /// Fails if this node, whose data needs a conversion, has peers that still serve such data.
    async fn check_peer_versions(&self) -> Result<(), StorageError> {
        let mut addresses = [&self.list_stored_peers()[..], &self.options.seed_addresses].concat();
        addresses.retain(|address| *address != self.options.info.peer_address);
        let tasks = Tasks::default();
        let result = check_peer_versions(&self.create_network(&tasks), &addresses).await;
        tasks.stop();
        result.map_err(StorageError::Fatal)
    }

    /// At a new address, this node may be a copy, which has no relation to the peers of its original.
    fn list_stored_peers(&self) -> Vec<String> {
        let addresses = self.directory.read_peer_addresses();
        if addresses.contains(&self.options.info.peer_address) { addresses } else { Vec::new() }
    }

    fn create_network(&self, tasks: &Tasks) -> Arc<dyn Network> {
        self.create_transport(tasks)
    }

    fn create_transport(&self, tasks: &Tasks) -> Arc<Transport<PeerProtocol>> {
        let (name, connector) = (&self.options.info.name, self.security.peer_connector.clone());
        Arc::new(Transport::new(name, connector, tasks))
    }

    /// Sets the closed index and log aside because of `cause`, and starts the node without them.
    /// `has_caught_up` says that they supersede those that were set aside earlier.
    pub async fn start_empty_boot(
        &self,
        cause: &str,
        has_caught_up: bool,
    ) -> Result<Boot, ServerError> {
        let directory = self.directory.clone();
        let quarantine = run_blocking(move || directory.quarantine_metadata(has_caught_up)).await?;
        let quarantine = quarantine.display();
        tracing::error!(cause, %quarantine, "set corrupt metadata aside; catching up from peers");
        Ok(self.open_boot().await?)
    }

    async fn open_boot(&self) -> Result<Boot, StorageError> {
        let tasks = Tasks::with_background_thread(self.workers.clone())?;
        let (directory, index_tasks) = (self.directory.clone(), tasks.clone());
        let (metadata, disk) = run_blocking(move || {
            let index = Arc::new(LsmIndex::open(directory.get_index_path(), &index_tasks)?);
            let log_directory = LogDirectory::open(&directory.get_log_path())?;
            let metadata = Arc::new(Metadata { index, log_directory, tasks: index_tasks });
            DirectDisk::open(&directory.get_segments_path()).map(|disk| (metadata, disk))
        })
        .await
        .inspect_err(|_| tasks.stop())?;
        // The file `identity` is the same from cluster version 6 on.
        if ClusterRecord::load(&*metadata.index.snapshot())?
            .is_some_and(|record| record.map.check_conversion().is_err())
        {
            self.check_peer_versions().await?;
        }
        let log = metadata.log_directory.recover_log(LogOptions::new(rand::random()));
        let log = Arc::new(log.await?);

        let (boot, stored_addresses) = (BootId(rand::random()), self.list_stored_peers());
        let options = NodeOptions { boot, stored_addresses, ..self.options.clone() };
        let transport = self.create_transport(&tasks);
        let environment = Environment {
            clock: Arc::new(SystemClock),
            network: transport.clone(),
            disk: Arc::new(disk),
            index: metadata.index.clone(),
            log: log.clone(),
            archive: self.archive.clone(),
            archive_service_count: self.archive_service_count,
            directory_identity: self.directory_identity.clone(),
            max_initial_version: tiermem_proto::codec::version::get_supported_versions().max,
            has_earlier_files: self.directory.has_member_files(),
            quarantine_path: Some(self.directory.get_quarantine_path()),
            event_loop_count: self.workers.get_thread_count().div_ceil(THREADS_PER_EVENT_LOOP),
            tasks: tasks.clone(),
        };
        let service = NodeService::start(options, environment).await?;
        let acceptor = self.security.peer_acceptor.clone();
        transport.serve_peers(self.peer_listener.clone(), acceptor, service.clone());
        tasks.spawn(store_peer_addresses(
            service.clone(),
            Arc::downgrade(&self.directory),
            self.options.info.clone(),
        ));
        Ok(Boot { service, tasks, metadata, log })
    }
}

/// Keeps the peer addresses outside the index, so that a node without seeds finds its cluster
/// after it has lost its metadata. They also mark the directory of a member, which counts as a copy at
/// an unregistered address, so the first write waits until the map has the address in `info`.
async fn store_peer_addresses(
    service: Arc<NodeService>,
    directory: std::sync::Weak<DataDirectory>,
    info: NodeInfo,
) {
    let mut stored_addresses = Vec::new();
    loop {
        if let (Ok(map), Some(directory)) = (service.get_map(), directory.upgrade()) {
            let is_registered = map.nodes.values().any(|node| node.info == info);
            let has_address = (map.find_node(&info.name))
                .is_some_and(|id| map.nodes[&id].info.peer_address == info.peer_address);
            let nodes = map.nodes.into_values();
            let addresses: Vec<_> = nodes.map(|node| node.info.peer_address).collect();
            if addresses != stored_addresses {
                let written = addresses.clone();
                let store = move || {
                    if !has_address && directory.read_peer_addresses().is_empty() {
                        return Ok(());
                    }
                    if is_registered {
                        record_member_files(&directory)?;
                    }
                    directory.write_peer_addresses(&written)
                };
                match run_blocking(store).await {
                    Ok(()) => stored_addresses = addresses,
                    Err(error) => tracing::debug!(%error, "cannot store the peer addresses"),
                }
            }
        }
        tokio::time::sleep(PEER_REFRESH_INTERVAL).await;
    }
}

async fn run_blocking<T: Send + 'static>(operation: impl FnOnce() -> T + Send + 'static) -> T {
    match tokio::task::spawn_blocking(operation).await {
        Ok(output) => output,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this future.
        Err(_) => std::future::pending().await,
    }
}

struct SystemClock;

impl Clock for SystemClock {
    fn get_unix_time_us(&self) -> u64 {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
    }
}
