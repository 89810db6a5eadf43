//! What all client-facing services of a process share, whatever their transport.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;

use hyper::HeaderMap;
use hyper::http::Extensions;
use parking_lot::RwLock;
use tiermem_admission::Resource;
use tiermem_client::{Client, ClientCredentials, ClientOptions};
use tiermem_node::{Caller, NodeService, convert_to_unknown_outcome, refresh_map};
use tiermem_proto::{CLUSTER_IDENTITY_METADATA_KEY, Error, ErrorKind, Result};
use tiermem_security::Resolver;
use tokio::sync::Semaphore;

use crate::ServerError;
use crate::access::{AccessControl, Principal};
use crate::access_service::MAX_CONCURRENT_CHANGES;
use crate::account::is_saturated;
use crate::audit::AuditLog;
use crate::flow_control::connections::get_connection;
use crate::monitoring::RequestMetrics;
use crate::security::Security;

/// Connects the services to the current boot.
pub(crate) struct Gateway {
    service: RwLock<Arc<NodeService>>,
    /// Has the admin role, so it must only be used through [`Gateway::get_forwarder`].
    forwarder: Client,
    pub access: Arc<AccessControl>,
    /// The turns of `CreateToken` and `PutTenant`.
    pub access_changes: Semaphore,
    /// The turns of `RevokeSignedTokens`. Any tenant may call it, so it must not delay those of an admin.
    pub revocations: Semaphore,
    pub audit_log: Arc<AuditLog>,
    pub request_metrics: Arc<RequestMetrics>,
    /// For calls to the gRPC API of other nodes.
    pub client_credentials: ClientCredentials,
    /// Shares its lookups with the connections to the peers.
    pub resolver: Resolver,
    pub segment_directory: PathBuf,
}

/// Whether a call that is interrupted may have changed the cluster.
#[derive(Clone, Copy)]
pub(crate) enum Effect {
    None,
    Possible,
}

impl Gateway {
    /// The forwarder learns the cluster through `local_endpoint`.
    pub fn new(
        service: Arc<NodeService>,
        local_endpoint: SocketAddr,
        security: &Security,
        segment_directory: PathBuf,
    ) -> Result<Self, ServerError> {
        let client_credentials = security.client_credentials.clone();
        let credentials = Some(client_credentials.clone());
        let options = ClientOptions { forwarding: true, credentials, ..ClientOptions::default() };
        let forwarder = Client::new(&local_endpoint.to_string(), options)
            .map_err(|error| ServerError::InvalidOptions(error.message))?;
        let access = Arc::new(AccessControl::new(security.credentials.as_ref()));
        let (service, request_metrics) = (RwLock::new(service), Arc::default());
        Ok(Self {
            service,
            forwarder,
            access,
            access_changes: Semaphore::new(MAX_CONCURRENT_CHANGES),
            revocations: Semaphore::new(MAX_CONCURRENT_CHANGES),
            audit_log: Arc::default(),
            request_metrics,
            client_credentials,
            resolver: security.peer_connector.resolver.clone(),
            segment_directory,
        })
    }

    /// The client that takes the requests of `tenant` to the leader of their shard.
    pub fn get_forwarder(&self, tenant: &str) -> Result<Client> {
        self.forwarder.with_tenant(tenant)
    }

    /// As [`Self::get_forwarder`], for a data call that this node has authorized for `caller`.
    pub fn get_caller_forwarder(&self, caller: Caller<'_>) -> Result<Client> {
        let client = self.get_forwarder(caller.tenant)?;
        Ok(client
            .with_forwarded_token(caller.token_id)
            .with_forwarded_map_version(caller.map_version))
    }

    /// The nodes to which this one has lately failed to forward calls.
    pub fn list_unreachable_node_ids(&self) -> Vec<u32> {
        self.forwarder.list_unreachable_node_ids()
    }

    /// Refuses a call whose `headers` name another cluster.
    pub fn check_cluster_identity(&self, headers: &HeaderMap) -> Result<()> {
        let Some(value) = headers.get(CLUSTER_IDENTITY_METADATA_KEY) else { return Ok(()) };
        let expected_id =
            value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
                Error::invalid_argument(format!(
                    "{CLUSTER_IDENTITY_METADATA_KEY} is not a decimal uint64"
                ))
            })?;
        self.get_service()?
            .get_node()
            .map_or(Ok(()), |node| node.member.check_identity(expected_id))
    }

    /// Logs `error` if it is a denial of the HTTP request with `extensions`, whose caller is unknown.
    pub fn log_http_denial(&self, extensions: &Extensions, error: &Error) {
        if let Ok(connection) = get_connection(extensions) {
            self.audit_log.log_denial("http", connection.get_client_address(), None, error);
        }
    }

    /// Whether unsent responses have used up their memory.
    pub fn lacks_response_memory(&self) -> bool {
        let Ok(service) = self.get_service() else { return false };
        service
            .get_admission()
            .is_ok_and(|admission| is_saturated(admission, Resource::ResponseMemory))
    }

    pub fn replace_service(&self, service: Arc<NodeService>) {
        *self.service.write() = service;
    }

    /// The current boot, unless it has stopped.
    pub fn get_service(&self) -> Result<Arc<NodeService>> {
        let service = self.service.read().clone();
        match service.environment.tasks.is_stopped() {
            true => Err(create_stop_error(&service, Effect::None)),
            false => Ok(service),
        }
    }
}

/// Awaits `call`, unless `service` stops first.
pub(crate) async fn run_until_stopped<T>(
    service: &NodeService,
    effect: Effect,
    call: impl Future<Output = Result<T>>,
) -> Result<T> {
    let result = service.environment.tasks.bind(call).await;
    result.unwrap_or_else(|| Err(create_stop_error(service, effect)))
}

/// Awaits an operator's `change`, which may be applied although a node has not answered.
pub(crate) async fn run_change<T>(
    service: &NodeService,
    change: impl Future<Output = Result<T>>,
) -> Result<T> {
    run_until_stopped(service, Effect::Possible, change).await.map_err(convert_to_unknown_outcome)
}

/// Gives this node a map with every change that has been reported as done.
pub(crate) async fn confirm_map(service: &NodeService) -> Result<()> {
    run_until_stopped(service, Effect::None, refresh_map(service.get_node()?)).await
}

/// Refreshes the map, because this node may have missed a revocation. Only a token that cannot be
/// revoked passes if that fails. The inner result is that of the refresh.
pub(crate) async fn confirm_token(
    service: &NodeService,
    principal: &Principal,
) -> Result<Result<()>> {
    let (node, refresh) = (service.get_node()?, confirm_map(service).await);
    principal.require_valid_token(&node.member.get_map())?;
    if let (Err(error), Some(id)) = (&refresh, principal.token_id) {
        return Err(Error::unavailable(format!(
            "cannot check whether token {id} has been revoked: {error}; use the admin.token of \
             the credentials directory"
        )));
    }
    Ok(refresh)
}

fn create_stop_error(service: &NodeService, effect: Effect) -> Error {
    let message = format!("node {:?} is stopping or restarting", service.options.info.name);
    match effect {
        Effect::None => Error::unavailable(message),
        Effect::Possible => Error::new(ErrorKind::OutcomeUnknown, message),
    }
}
