//! The options of a node process, and the addresses that follow from them.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::PathBuf;

use tiermem_config::Config;
use tiermem_control::NodeInfo;
use tiermem_member::NodeOptions;
use tiermem_proto::BootId;
use tiermem_security::Resolver;
use tiermem_security::{Credentials, SERVER_NAME};
use tiermem_storage::pack::{self, ArchiveServices, PrivateService, ServiceHost};

use crate::ServerError;

const MAX_NODE_NAME_BYTES: usize = 255;
const PEER_PORT_OFFSET: u16 = 1;
const HTTP_PORT_OFFSET: u16 = 2;

/// The options of [`NodeServer::bind`](crate::NodeServer::bind).
#[derive(Clone, Debug)]
pub struct ServerOptions {
    /// Unique in the cluster.
    pub name: String,
    /// The failure domain; it may be empty. White space around it is ignored.
    pub zone: String,
    /// Holds all state of the node. It is created if it is absent.
    pub data_directory: PathBuf,
    /// The address of the gRPC API. The next port accepts connections from other nodes, and the
    /// one after it serves the dashboard, the metrics and the health checks.
    pub listen_address: SocketAddr,
    /// The host at which others reach this node. The default is that of `listen_address`.
    pub advertise_host: Option<String>,
    /// The `HOST:PORT` at which other nodes reach the peer port, such as that of a proxy.
    pub advertise_peer_address: Option<String>,
    /// The gRPC endpoints through which a node without state finds its cluster.
    pub seed_endpoints: Vec<String>,
    /// The previous endpoint of this node. It lets a copied directory replace the node there.
    pub moved_from: Option<String>,
    /// The addresses of the bundled archive services, which must have the same `credentials`.
    pub archive_addresses: Vec<SocketAddr>,
    /// The host names from which `archive_addresses` were resolved. Each connection resolves them again.
    pub archive_host_names: BTreeMap<SocketAddr, String>,
    /// The configuration. `archive.url` must be set.
    pub config: Config,
    /// The memory for calls and streams in progress; `None` if it is not limited.
    pub memory_budget_bytes: Option<u64>,
    /// They turn on TLS and token checks. A `listen_address` beyond loopback requires them.
    pub credentials: Option<Credentials>,
}

impl ServerOptions {
    /// Validates the options. Each boot replaces `boot` in the result.
    pub(crate) fn resolve(&self) -> Result<NodeOptions, ServerError> {
        self.build_node_options().map_err(ServerError::InvalidOptions)
    }

    fn build_node_options(&self) -> Result<NodeOptions, String> {
        let Self { name, listen_address, .. } = self;
        self.config.validate().map_err(|error| error.to_string())?;
        let is_separator = |character: char| character.is_control() || character.is_whitespace();
        if name.is_empty() || name.len() > MAX_NODE_NAME_BYTES || name.contains(is_separator) {
            return Err(format!(
                "node name {name:?} must have 1 to {MAX_NODE_NAME_BYTES} bytes, and no white \
                 space or control character"
            ));
        }
        // Zones that look the same would hide a majority in one of them.
        let zone = Vec::from_iter(self.zone.split_whitespace()).join(" ");
        if zone.contains(char::is_control) {
            return Err(format!("zone {zone:?} must have no control character"));
        }
        let port = listen_address.port();
        let endpoint = match &self.advertise_host {
            Some(host) if host.parse::<Ipv6Addr>().is_ok() => format!("[{host}]:{port}"),
            Some(host) => format!("{host}:{port}"),
            None if listen_address.ip().is_unspecified() => {
                return Err(format!(
                    "the listen address is {listen_address}, which others cannot connect to; set \
                     --advertise-host"
                ));
            }
            None => listen_address.to_string(),
        };
        let mut peer_address = derive_peer_address(&endpoint)?;
        derive_http_address(&endpoint)?;
        if let Some(address) = &self.advertise_peer_address {
            let (host, port) = split_address(address)?;
            peer_address = format!("{host}:{port}");
        }
        let seed_addresses = self.seed_endpoints.iter().map(|seed| derive_peer_address(seed));
        Ok(NodeOptions {
            info: NodeInfo { name: name.clone(), zone, endpoint, peer_address },
            boot: BootId::default(),
            stored_addresses: Vec::new(),
            seed_addresses: seed_addresses.collect::<Result<_, _>>()?,
            config: self.config.clone(),
            memory_budget_bytes: self.memory_budget_bytes,
        })
    }

    pub(crate) fn connect_archive(
        &self,
        resolver: &Resolver,
    ) -> Result<ArchiveServices, ServerError> {
        let archive = &self.config.archive;
        let url = archive.url.as_deref();
        let url =
            url.ok_or_else(|| ServerError::InvalidOptions("archive.url is not set".into()))?;
        let find_host = |address: SocketAddr| {
            let name = self.archive_host_names.get(&address)?.clone();
            resolver.record_address(&name, address.ip());
            Some(ServiceHost { name, resolver: resolver.clone() })
        };
        let connect = |address: Option<&SocketAddr>| match (address.copied(), &self.credentials) {
            (Some(address), Some(credentials)) => {
                let (key_id, secret) = credentials.derive_archive_keys();
                let service = PrivateService {
                    address,
                    host: find_host(address),
                    server_name: SERVER_NAME,
                    tls_config: credentials.get_trust_store().create_client_config(),
                    key_id,
                    secret_key: secret.expose(),
                };
                pack::connect_private(url, service)
            }
            (Some(address), None) => pack::connect_plain_service(url, address, find_host(address)),
            (None, _) => pack::connect(url, archive.endpoint.as_deref()),
        };
        // A host name keeps the ID of its service when its IP address changes.
        let format_name = |address: &SocketAddr| match self.archive_host_names.get(address) {
            Some(host_name) => format!("{host_name}:{}", address.port()),
            None => address.to_string(),
        };
        let services = match &self.list_archive_services()[..] {
            [] => connect(None).map(ArchiveServices::from),
            addresses => (addresses.iter())
                .map(|address| connect(Some(address)).map(|store| (format_name(address), store)))
                .collect::<Result<Vec<_>, _>>()
                .map(ArchiveServices::new),
        };
        services.map_err(|error| ServerError::InvalidOptions(error.to_string()))
    }

    /// The `archive_addresses` without repetitions, which would count as further services.
    pub(crate) fn list_archive_services(&self) -> Vec<SocketAddr> {
        let mut seen = std::collections::BTreeSet::new();
        self.archive_addresses.iter().copied().filter(|address| seen.insert(*address)).collect()
    }

    /// The address of the peer port. The options must be valid.
    pub(crate) fn get_peer_listen_address(&self) -> SocketAddr {
        SocketAddr::new(self.listen_address.ip(), self.listen_address.port() + PEER_PORT_OFFSET)
    }

    /// The address of the HTTP port, on the host that `Security::new` has checked.
    pub(crate) fn get_http_listen_address(&self) -> SocketAddr {
        SocketAddr::new(self.listen_address.ip(), self.listen_address.port() + HTTP_PORT_OFFSET)
    }

    /// The address at which this process reaches its own gRPC API.
    pub(crate) fn get_local_endpoint(&self) -> SocketAddr {
        let ip = match self.listen_address.ip() {
            IpAddr::V4(Ipv4Addr::UNSPECIFIED) => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(Ipv6Addr::UNSPECIFIED) => Ipv6Addr::LOCALHOST.into(),
            ip => ip,
        };
        SocketAddr::new(ip, self.listen_address.port())
    }
}

/// Computes the peer address of the node whose gRPC API is at `endpoint`.
pub(crate) fn derive_peer_address(endpoint: &str) -> Result<String, String> {
    offset_address(endpoint, PEER_PORT_OFFSET, "other nodes")
}

/// Computes the HTTP address of the node whose gRPC API is at `endpoint`.
pub(crate) fn derive_http_address(endpoint: &str) -> Result<String, String> {
    offset_address(endpoint, HTTP_PORT_OFFSET, "HTTP")
}

fn offset_address(endpoint: &str, offset: u16, purpose: &str) -> Result<String, String> {
    let (host, port) = split_address(endpoint)?;
    match port.checked_add(offset) {
        Some(port) => Ok(format!("{host}:{port}")),
        None => Err(format!("address {endpoint:?} leaves no next port for {purpose}")),
    }
}

fn split_address(address: &str) -> Result<(&str, u16), String> {
    let authority = address.trim().trim_start_matches("http://").trim_start_matches("https://");
    let is_host = |host: &str| match host.strip_prefix('[').and_then(|host| host.strip_suffix(']'))
    {
        Some(literal) => literal.parse::<Ipv6Addr>().is_ok(),
        None => {
            !host.is_empty()
                && host.bytes().all(|b| b.is_ascii_alphanumeric() || b"-._".contains(&b))
        }
    };
    authority
        .rsplit_once(':')
        .and_then(|(host, port)| Some((host, port.parse().ok()?)))
        .filter(|(host, port)| is_host(host) && *port != 0)
        .ok_or_else(|| format!("address {address:?} is not HOST:PORT with a port from 1 to 65535"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn zones_that_look_the_same_are_equal() {
        let cases = [
            ("rack-1 ", Some("rack-1")),
            ("\track-1\r", Some("rack-1")),
            ("rack\u{a0} 1", Some("rack 1")),
            (" ", Some("")),
            ("rack-1\u{1b}", None),
        ];
        for (zone, expected) in cases {
            let options = ServerOptions {
                name: "node-1".into(),
                zone: zone.into(),
                data_directory: PathBuf::new(),
                listen_address: ([127, 0, 0, 1], 7400).into(),
                advertise_host: None,
                advertise_peer_address: None,
                seed_endpoints: Vec::new(),
                moved_from: None,
                archive_addresses: Vec::new(),
                archive_host_names: BTreeMap::new(),
                config: Config::default(),
                memory_budget_bytes: None,
                credentials: None,
            };
            let actual = options.resolve().ok().map(|options| options.info.zone);
            assert_eq!(actual.as_deref(), expected, "zone={zone:?}");
        }
    }

    #[test]
    fn derive_peer_address_returns_the_next_port() {
        let cases = [
            ("127.0.0.1:7400", Some("127.0.0.1:7401")),
            (" http://node-1.internal:1", Some("node-1.internal:2")),
            ("[::1]:7400", Some("[::1]:7401")),
            ("host", None),
            (":7400", None),
            ("host:1:2", None),
            ("host:0", None),
            ("host:65535", None),
        ];
        for (endpoint, expected) in cases {
            assert_eq!(derive_peer_address(endpoint).ok().as_deref(), expected, "{endpoint}");
        }
    }
}
