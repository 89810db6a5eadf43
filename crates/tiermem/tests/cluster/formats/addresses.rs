//! The addresses of a fixture.
//!
//! A stored cluster first calls the peer addresses in its map. Its nodes therefore advertise
//! [`ADVERTISED_HOST`] while it is generated, on which nothing listens when it is restored.

use std::path::Path;

use tiermem_launcher::{ClusterOptions, MIN_NODE_COUNT, NodeOptions};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::support::PortRange;

/// A loopback address that only the generation of a fixture uses.
const ADVERTISED_HOST: &str = "127.84.77.1";
const PORTS_PER_NODE: u16 = 4;
const FIXTURE_SIZE: u16 = MIN_NODE_COUNT as u16;

/// The free ports of the nodes.
pub struct Addresses {
    ports: PortRange,
    /// They forward the advertised addresses of a new fixture to those ports.
    proxies: JoinSet<()>,
}

impl Addresses {
    fn reserve_ports() -> Self {
        Self { ports: PortRange::reserve(FIXTURE_SIZE), proxies: JoinSet::new() }
    }

    /// Reserves the addresses of a new fixture.
    pub async fn bind_proxies() -> Self {
        let mut addresses = Self::reserve_ports();
        for port in addresses.list_grpc_ports().into_iter().flat_map(|port| [port, port + 1]) {
            let listener = TcpListener::bind((ADVERTISED_HOST, port)).await.unwrap();
            addresses.proxies.spawn(run_proxy(listener, port));
        }
        addresses
    }

    /// Replaces the listen ports that the launcher has stored in `directory` with free ones.
    pub fn rewrite_layout(directory: &Path) -> Self {
        let addresses = Self::reserve_ports();
        super::update_layout(directory, |layout| {
            layout["base_port"] = addresses.ports.base_port.into();
            layout["node_ports"] = addresses.list_grpc_ports().into();
        });
        addresses
    }

    pub fn configure(&self, options: &mut ClusterOptions) {
        options.base_port = Some(self.ports.base_port);
        if !self.proxies.is_empty() {
            let arguments = vec![format!("--advertise-host={ADVERTISED_HOST}")];
            let node = NodeOptions { arguments, ..NodeOptions::default() };
            options.nodes = (0..MIN_NODE_COUNT).map(|index| (index, node.clone())).collect();
        }
    }

    fn list_grpc_ports(&self) -> Vec<u16> {
        (0..FIXTURE_SIZE).map(|index| self.ports.base_port + PORTS_PER_NODE * index).collect()
    }
}

async fn run_proxy(listener: TcpListener, target_port: u16) {
    loop {
        let (mut inbound, _) = listener.accept().await.unwrap();
        tokio::spawn(async move {
            let mut outbound = TcpStream::connect(("127.0.0.1", target_port)).await?;
            inbound.set_nodelay(true)?;
            outbound.set_nodelay(true)?;
            tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await
        });
    }
}
