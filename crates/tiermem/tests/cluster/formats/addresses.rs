//! Runs a stored cluster on free ports.
//!
//! The cluster map holds the peer addresses, and only a quorum can change them. The nodes of a
//! fixture therefore advertise [`ADVERTISED_HOST`], on which proxies forward to their real ports.

use std::path::Path;

use tiermem_launcher::{ClusterOptions, MIN_NODE_COUNT, NodeOptions};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::support::{PortRange, wait_until};

/// A loopback address that only fixtures use, so that their stored ports are free on it.
const ADVERTISED_HOST: &str = "127.84.77.1";
const PORTS_PER_NODE: u16 = 4;
const NODE_COUNT: u16 = MIN_NODE_COUNT as u16;

/// The ports of the nodes, and the proxies on their advertised addresses.
pub struct Addresses {
    /// The base port from which the advertised peer addresses derive.
    pub peer_base_port: u16,
    ports: PortRange,
    _proxies: JoinSet<()>,
}

fn list_grpc_ports(base_port: u16) -> impl Iterator<Item = u16> {
    (0..NODE_COUNT).map(move |index| base_port + PORTS_PER_NODE * index)
}

fn list_peer_ports(base_port: u16) -> impl Iterator<Item = u16> {
    list_grpc_ports(base_port + 1)
}

impl Addresses {
    /// Waits while another process runs the same fixture. A new cluster has no `peer_base_port`.
    pub async fn bind(peer_base_port: Option<u16>) -> Self {
        let ports = PortRange::reserve(NODE_COUNT);
        let peer_base_port = peer_base_port.unwrap_or(ports.base_port);
        let peer_routes = list_peer_ports(peer_base_port).zip(list_peer_ports(ports.base_port));
        let grpc_routes = list_grpc_ports(ports.base_port).map(|port| (port, port));
        let mut proxies = JoinSet::new();
        for (advertised_port, target_port) in peer_routes.chain(grpc_routes) {
            let bind = async || TcpListener::bind((ADVERTISED_HOST, advertised_port)).await;
            let condition = format!("{ADVERTISED_HOST}:{advertised_port} is free");
            let listener = wait_until(&condition, bind, Result::is_ok).await.unwrap();
            proxies.spawn(run_proxy(listener, target_port));
        }
        Self { peer_base_port, ports, _proxies: proxies }
    }

    pub fn configure(&self, options: &mut ClusterOptions) {
        options.base_port = Some(self.ports.base_port);
        let create_options = |port| NodeOptions {
            arguments: vec![format!("--advertise-host={ADVERTISED_HOST}")],
            advertise_peer_address: Some(format!("{ADVERTISED_HOST}:{port}")),
            ..NodeOptions::default()
        };
        options.nodes =
            list_peer_ports(self.peer_base_port).map(create_options).enumerate().collect();
    }

    /// Replaces the listen ports that the launcher has stored in `directory`.
    pub fn rewrite_layout(&self, directory: &Path) {
        let path = directory.join("layout.json");
        let mut layout: serde_json::Value =
            serde_json::from_slice(&std::fs::read(&path).unwrap()).unwrap();
        layout["base_port"] = self.ports.base_port.into();
        layout["node_ports"] = list_grpc_ports(self.ports.base_port).collect();
        std::fs::write(path, layout.to_string()).unwrap();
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
