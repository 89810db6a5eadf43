//! The gRPC server, and what its services share.

pub(crate) mod account;
mod client_socket;
pub(crate) mod connections;
pub(crate) mod deadline;
mod element_count;
pub(crate) mod forwarded_upload;
pub(crate) mod listener;
pub(crate) mod method;
pub(crate) mod request_body;
pub(crate) mod response_body;
mod stall;

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::RwLock;
use tiermem_client::{Client, ClientCredentials, ClientOptions, RequestId, parse_request_id};
use tiermem_node::{NodeService, convert_to_unknown_outcome, refresh_map};
use tiermem_proto::{Error, ErrorKind, REQUEST_ID_METADATA_KEY, Result};
use tonic::{Code, Request, Response, Status};

use crate::ServerError;
use crate::access::{AccessControl, Metering, Principal};
use crate::monitoring::RequestMetrics;
use crate::security::Security;

/// The result of a gRPC method.
pub(crate) type Reply<T> = Result<Response<T>, Status>;

/// Implements the services on the current boot.
pub(crate) struct Gateway {
    service: RwLock<Arc<NodeService>>,
    /// Has the admin role, so it must only be used through [`Gateway::get_forwarder`].
    forwarder: Client,
    pub access: Arc<AccessControl>,
    pub request_metrics: Arc<RequestMetrics>,
    /// For calls to the gRPC API of other nodes.
    pub client_credentials: ClientCredentials,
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
    ) -> Result<Self, ServerError> {
        let client_credentials = security.client_credentials.clone();
        let credentials = Some(client_credentials.clone());
        let options = ClientOptions { forwarding: true, credentials, ..ClientOptions::default() };
        let forwarder = Client::new(&local_endpoint.to_string(), options)
            .map_err(|error| ServerError::InvalidOptions(error.message))?;
        let access = Arc::new(AccessControl::new(security.credentials.as_ref()));
        let (service, request_metrics) = (RwLock::new(service), Arc::default());
        Ok(Self { service, forwarder, access, request_metrics, client_credentials })
    }

    /// The client that takes the requests of `tenant` to the leader of their shard.
    pub fn get_forwarder(&self, tenant: &str) -> Result<Client> {
        self.forwarder.with_tenant(tenant)
    }

    /// As [`Self::get_forwarder`], for the data calls of `principal`.
    pub fn get_principal_forwarder(&self, principal: &Principal) -> Result<Client> {
        let client = self.get_forwarder(principal.get_tenant())?;
        Ok(client
            .with_forwarded_token(principal.token_id)
            .with_forwarded_map_version(principal.map_version))
    }

    /// Admits an authenticated call. A stream admits each further request of its principal with
    /// [`AccessControl::admit`].
    pub async fn authorize<T>(
        &self,
        request: &Request<T>,
        metering: Metering,
    ) -> Result<(Arc<NodeService>, Principal)> {
        let service = self.get_service()?;
        let mut principal = get_principal(request)?.clone();
        principal.confirm_absent_tenant(&service).await?;
        // The version is read first, so the tenant existed in it or in a later one.
        let map_version = service.get_node().map_or(0, |node| node.member.get_map().version);
        principal.map_version = principal.map_version.min(map_version);
        self.access.admit(&service, &principal, metering)?;
        Ok((service, principal))
    }

    /// The current boot, if the caller is an admin.
    pub fn authorize_admin<T>(&self, request: &Request<T>) -> Result<Arc<NodeService>> {
        get_principal(request)?.require_admin()?;
        self.get_service()
    }

    /// As [`Self::authorize_admin`], with a cluster map that has every reported change.
    pub async fn confirm_admin<T>(&self, request: &Request<T>) -> Result<Arc<NodeService>> {
        let service = self.authorize_admin(request)?;
        confirm_token(&service, get_principal(request)?).await?.map(|()| service)
    }

    /// As [`Self::confirm_admin`], for a call that must work without the control group.
    pub async fn confirm_admin_token<T>(&self, request: &Request<T>) -> Result<Arc<NodeService>> {
        let service = self.authorize_admin(request)?;
        confirm_token(&service, get_principal(request)?).await.map(|_refresh| service)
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

/// The request ID of an operator call, if it has one.
pub(crate) fn extract_request_id<T>(request: &Request<T>) -> Result<Option<RequestId>> {
    let value = request.metadata().get(REQUEST_ID_METADATA_KEY);
    value.map(|value| parse_request_id(value.to_str().unwrap_or_default())).transpose()
}

pub(crate) fn get_principal<T>(request: &Request<T>) -> Result<&Principal> {
    request.extensions().get().ok_or_else(|| Error::internal("the call was not authenticated"))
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
    principal.require_valid_token(&node.member.get_map().access)?;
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

/// Converts the failure of tonic to receive a request message, which therefore had no effect.
pub(crate) fn convert_receive_error(status: &Status) -> Error {
    if let Some(error) = Error::from_status(status) {
        return error;
    }
    let cause = status.message();
    match status.code() {
        Code::OutOfRange => Error::new(
            ErrorKind::LimitExceeded,
            format!("a request message is too large; send large data with CommitStream: {cause}"),
        ),
        // Failures of the connection have a source, and failures of the decoder have none.
        Code::Internal if std::error::Error::source(status).is_none() => {
            Error::invalid_argument(format!("a request message is malformed: {cause}"))
        }
        _ => Error::unavailable(format!("the request was interrupted: {cause}")),
    }
}
