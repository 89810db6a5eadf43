//! What the listeners and connections of a node process derive from its credentials.

use tiermem_security::{
    Acceptor, ClientCredentials, Connector, Credentials, Identity, SecurityError,
    check_listen_address,
};

use crate::ServerOptions;

/// Without credentials, all parts use plain TCP and no token.
#[derive(Default)]
pub(crate) struct Security {
    pub credentials: Option<Credentials>,
    pub identity: Option<Identity>,
    pub grpc_acceptor: Acceptor,
    pub http_acceptor: Acceptor,
    /// Requires the certificate of a node.
    pub peer_acceptor: Acceptor,
    pub peer_connector: Connector,
    /// For calls to the gRPC API of other nodes.
    pub client_credentials: ClientCredentials,
}

impl Security {
    /// Fails if the node would listen beyond loopback without credentials.
    pub fn new(options: &ServerOptions) -> Result<Self, SecurityError> {
        check_listen_address(options.listen_address, options.credentials.as_ref())?;
        let Some(credentials) = &options.credentials else { return Ok(Self::default()) };
        let identity = credentials
            .issue_identity(options.listen_address, options.advertise_host.as_deref())?;
        Ok(Self {
            credentials: Some(credentials.clone()),
            grpc_acceptor: identity.create_grpc_acceptor()?,
            http_acceptor: identity.create_acceptor()?,
            peer_acceptor: identity.create_mutual_acceptor()?,
            peer_connector: identity.create_connector()?,
            client_credentials: credentials.derive_node_client_credentials(),
            identity: Some(identity),
        })
    }
}
