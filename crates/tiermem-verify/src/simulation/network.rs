//! A network that throttles, delays, loses, duplicates and reorders messages.

mod slow_link;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use rand::Rng;
use tiermem_node::NodeService;
use tiermem_proto::codec::measure_encoding;
use tiermem_proto::{Error, Result};
use tiermem_transport::Network;
use tiermem_transport::{CallError, PeerRequest, PeerResponse, RaftBatch};
use tokio::sync::oneshot;

use self::slow_link::SlowLink;
use super::machine::Boot;
use super::{Cluster, Slowdown};

/// The current faults of the network.
#[derive(Clone, Debug, Default)]
pub struct NetworkFaults {
    /// Messages from the first machine of a pair to the second are lost.
    pub cuts: BTreeSet<(usize, usize)>,
    /// Calls from and to these machines fail, while their Raft messages arrive.
    pub call_cuts: BTreeSet<usize>,
    /// Exempts the calls that read clocks from `call_cuts`, because no TTL ends without them.
    pub allows_clock_calls: bool,
    /// The checks of the client ports of these machines fail. Simulated clients still reach them.
    pub blocked_client_ports: BTreeSet<usize>,
    /// No connection to these machines opens, while their own messages arrive and their calls are answered.
    pub blocked_peer_ports: BTreeSet<usize>,
    /// The first lookup of each address by each machine takes this long.
    pub lookup_delay: Duration,
    /// No name server answers.
    pub fails_lookups: bool,
    /// The machines and the addresses that they have resolved under `lookup_delay`.
    resolved_addresses: BTreeSet<(usize, String)>,
    /// Machines with blocked ports reach each other, as those of one zone behind a firewall.
    pub shares_firewall: bool,
    /// The next call with this name is lost, which resets the field.
    pub lost_call_name: Option<&'static str>,
    /// The share of messages that are lost.
    pub loss_rate: f64,
    /// The share of messages that arrive twice.
    pub duplication_rate: f64,
    /// The share of messages that take up to 8 s instead of up to 2 ms.
    pub delay_rate: f64,
    /// The Raft messages of all groups since the last [`Cluster::heal`], lost ones included.
    pub raft_message_count: usize,
    /// The calls since the last [`Cluster::heal`], by the index of their target and their name.
    pub call_counts: BTreeMap<(usize, String), u64>,
    /// By machine; see [`Cluster::limit_bandwidth`].
    slow_links: BTreeMap<usize, Arc<SlowLink>>,
    /// By machine; see [`Cluster::slow_down_machine`].
    pub(super) slowdowns: BTreeMap<usize, Slowdown>,
}

/// The two ends of a message. A client is `None`; no cut affects it.
pub(super) type Route = (Option<usize>, Option<usize>);

impl Cluster {
    /// Draws the delay of each copy of a message that arrives.
    fn draw_delays(&self, route: Route) -> Vec<Duration> {
        let (faults, mut random) = (self.network.lock(), self.random.lock());
        let is_cut = route.0.zip(route.1).is_some_and(|pair| faults.cuts.contains(&pair));
        if is_cut || random.random_bool(faults.loss_rate) {
            return Vec::new();
        }
        let copy_count = 1 + usize::from(random.random_bool(faults.duplication_rate));
        let slowdown = route.0.and_then(|sender| faults.slowdowns.get(&sender));
        let get_zone = |index: Option<usize>| index?.checked_rem(self.options.zone_count);
        let zone_distance = get_zone(route.0).zip(get_zone(route.1)).map(|(a, b)| a.abs_diff(b));
        let zone_delay = self.options.zone_delay * zone_distance.unwrap_or(0) as u32;
        let mut draw = |_| {
            let max_ms = match random.random_bool(faults.delay_rate) {
                true => [50, 500, 8000][random.random_range(0..3)],
                false => 2,
            };
            let added_delay = slowdown.map(|slowdown| slowdown.draw_send_delay(&mut *random));
            Duration::from_millis(random.random_range(1..=max_ms))
                + zone_delay
                + added_delay.unwrap_or_default()
        };
        (0..copy_count).map(&mut draw).collect()
    }

    /// Runs `handler` on the node of machine `to`, once for each copy of the request that arrives.
    /// It never returns if the request or the answer is lost, and fails if no node is running.
    pub(super) async fn call_node<T, F>(
        self: &Arc<Self>,
        from: Option<usize>,
        to: usize,
        handler: impl FnOnce(Arc<NodeService>) -> F + Clone + Send + 'static,
    ) -> Option<T>
    where
        T: Send + 'static,
        F: Future<Output = T> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let mut sender = Some(sender);
        for delay in self.draw_delays((from, Some(to))) {
            let (cluster, handler, sender) = (self.clone(), handler.clone(), sender.take());
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                let result = async {
                    let boot = cluster.get_machine(to).get_boot()?;
                    let result = boot.tasks.bind(handler(boot.service.get()?.clone())).await;
                    result.filter(|_| boot.is_powered.load(Ordering::Relaxed))
                };
                let result = result.await;
                if let (Some(sender), Some(delay)) =
                    (sender, cluster.draw_delays((Some(to), from)).pop())
                {
                    tokio::time::sleep(delay).await;
                    let _ = sender.send(result);
                }
            });
        }
        drop(sender);
        match receiver.await {
            Ok(result) => result,
            Err(_) => std::future::pending().await,
        }
    }
}

/// The network as one boot sees it.
pub(super) struct SimulatedNetwork {
    pub cluster: Weak<Cluster>,
    pub boot: Weak<Boot>,
    pub index: usize,
}

impl SimulatedNetwork {
    fn connect(&self, address: &str) -> Option<(Arc<Cluster>, usize)> {
        self.boot.upgrade().filter(|boot| boot.is_powered.load(Ordering::Relaxed))?;
        let target = self.cluster.upgrade()?.resolve_address(address);
        target.filter(|(cluster, to)| {
            let faults = cluster.network.lock();
            !self.is_blocked(&faults, &faults.blocked_peer_ports, *to)
        })
    }

    fn is_blocked(&self, faults: &NetworkFaults, machines: &BTreeSet<usize>, to: usize) -> bool {
        machines.contains(&to) && !(faults.shares_firewall && machines.contains(&self.index))
    }
}

#[async_trait]
impl Network for SimulatedNetwork {
    fn send_raft(&self, address: &str, batch: RaftBatch) {
        let Some((cluster, to)) = self.connect(address) else { return };
        cluster.network.lock().raft_message_count += batch.messages.len();
        let delays = cluster.draw_delays((Some(self.index), Some(to)));
        for (batch, delay) in std::iter::repeat_n(batch, delays.len()).zip(delays) {
            for batch in batch.split_into_frames() {
                let lane = batch.select_lane();
                let (cluster, id) = (cluster.clone(), (self.index, to, lane));
                tokio::spawn(async move {
                    cluster.transfer_raft_frame(id, || measure_encoding(&batch)).await;
                    tokio::time::sleep(delay).await;
                    if let Some(boot) = cluster.get_machine(to).get_boot()
                        && let Some(service) = boot.service.get()
                    {
                        // A paused node must not answer heartbeats.
                        boot.tasks.bind(async { service.receive_raft(batch) }).await;
                    }
                });
            }
        }
    }

    async fn call(&self, address: &str, request: PeerRequest) -> Result<PeerResponse, CallError> {
        self.wait_for_lookup(address).await?;
        let refused = || Error::unavailable(format!("the connection to {address} failed"));
        let (cluster, to) = self.connect(address).ok_or_else(refused)?;
        *cluster.network.lock().call_counts.entry((to, request.get_name().into())).or_default() +=
            1;
        let is_exempt = cluster.network.lock().allows_clock_calls
            && request.decode_call::<tiermem_member::ReadClocks>().is_some();
        let is_cut = |index| cluster.network.lock().call_cuts.contains(&index);
        if !is_exempt && (is_cut(self.index) || is_cut(to)) {
            return Err(refused().into());
        }
        if cluster.network.lock().lost_call_name.take_if(|n| *n == request.get_name()).is_some() {
            return std::future::pending().await;
        }
        let lane = request.lane;
        cluster.transfer_frame((self.index, to, lane), || measure_encoding(&request)).await;
        let handler =
            |service: Arc<NodeService>| async move { service.handle_peer_request(request).await };
        let response =
            cluster.call_node(Some(self.index), to, handler).await.ok_or_else(refused)?;
        cluster.transfer_frame((to, self.index, lane), || measure_encoding(&response)).await;
        Ok(response?)
    }

    /// The lookup faults of a cluster affect only the addresses of other clusters.
    async fn wait_for_lookup(&self, address: &str) -> Result<()> {
        let Some(cluster) = self.cluster.upgrade() else { return Ok(()) };
        let (delay, is_failing) = {
            let faults = cluster.network.lock();
            (faults.lookup_delay, faults.fails_lookups)
        };
        if delay.is_zero() && !is_failing
            || cluster
                .clone()
                .resolve_address(address)
                .is_some_and(|(owner, _)| Arc::ptr_eq(&owner, &cluster))
        {
            return Ok(());
        }
        if is_failing {
            return Err(Error::unavailable(format!("cannot resolve {address}")));
        }
        let key = (self.index, address.to_owned());
        if !cluster.network.lock().resolved_addresses.contains(&key) {
            tokio::time::sleep(delay).await;
            cluster.network.lock().resolved_addresses.insert(key);
        }
        Ok(())
    }

    async fn is_port_unreachable(&self, endpoint: &str, _timeout: Duration) -> bool {
        self.connect(endpoint).is_some_and(|(cluster, to)| {
            let faults = cluster.network.lock();
            self.is_blocked(&faults, &faults.blocked_client_ports, to)
        })
    }
}
