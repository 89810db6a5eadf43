//! The layer in front of all gRPC services.
//!
//! A call is authenticated before its message is read, so a caller without a token costs no
//! buffer. Every service but those for data requires the admin role, whatever its methods do.
//! The messages of a data call are counted against the share of its tenant.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::{BoxFuture, Either, Ready, ok};
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use tiermem_admission::FlowId;
use tiermem_node::NodeService;
use tiermem_proto::Result;
use tiermem_security::{CallGuard, ConnectionHandle};
use tonic::Status;
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tower::Service;

use crate::access::{AuthenticationError, Principal, check_no_origin};
use crate::account::StreamAccount;
use crate::audit::AuditedCall;
use crate::data_service::DataService;
use crate::flow_control::connections::{
    StreamPermit, admit_stream, admit_watch, begin_data_call, get_connection,
};
use crate::flow_control::response_body::ResponseBody;
use crate::gateway::Gateway;
use crate::grpc::method::DataMethod;
use crate::grpc::request_body::RequestBody;

/// Adds the [`Principal`] to the extensions of a request, or refuses it.
#[derive(Clone)]
pub(crate) struct Authentication<Inner> {
    pub gateway: Arc<Gateway>,
    pub inner: Inner,
}

/// What a call holds until its response has been sent.
struct AcceptedCall {
    guard: Option<CallGuard>,
    stream_permit: StreamPermit,
    /// `None` for an operator call.
    accounting: Option<(DataMethod, Arc<StreamAccount>)>,
    audited_call: Option<Arc<AuditedCall>>,
    /// Present if the token can be revoked.
    data_service: Option<DataService>,
}

fn identify_caller(
    gateway: &Gateway,
    request: &Request<Body>,
    call: &str,
    client_address: SocketAddr,
) -> std::result::Result<(Arc<NodeService>, Principal), AuthenticationError> {
    check_no_origin(request.headers())?;
    let service = gateway.get_service()?;
    // A caller learns the identity from these two calls.
    if !matches!(call, "GetRouting" | "GetNodeStatus") {
        gateway.check_cluster_identity(request.headers())?;
    }
    let principal = gateway.access.authenticate(&service, request.headers(), client_address)?;
    Ok((service, principal))
}

fn accept_call(gateway: &Arc<Gateway>, request: &mut Request<Body>) -> Result<AcceptedCall> {
    let connection = get_connection(request.extensions())?.clone();
    let (audit_log, client_address) = (&gateway.audit_log, connection.get_client_address());
    let call = request.uri().path().rsplit('/').next().unwrap_or_default();
    let (service, principal) = identify_caller(gateway, request, call, client_address)
        .map_err(|failure| audit_log.log_failure(call, client_address, failure))?;
    let (method, mut audited_call) = (DataMethod::parse_path(request.uri().path()), None);
    if method.is_none() {
        principal.require_admin().inspect_err(|error| {
            audit_log.log_denial(call, client_address, Some(&principal), error);
        })?;
        audited_call = audit_log.begin_call(call, &principal);
    }
    if let Some(audited_call) = &audited_call {
        request.extensions_mut().insert(Arc::downgrade(audited_call));
    }
    let stream_permit = match method {
        // It has a resource of its own.
        Some(DataMethod::Pipeline) => StreamPermit::default(),
        Some(DataMethod::Watch) => {
            admit_watch(&service, FlowId::of_tenant(principal.get_tenant()))?
        }
        Some(_) => {
            admit_stream(&service, request.extensions(), FlowId::of_tenant(principal.get_tenant()))?
        }
        None => admit_stream(&service, request.extensions(), FlowId::NODE)?,
    };
    let guard = begin_call(&connection, method)?;
    let accounting = method.map(|method| {
        let account = StreamAccount::open(&service, principal.get_tenant(), connection);
        let body = RequestBody::new(std::mem::take(request.body_mut()), method, account.clone());
        *request.body_mut() = Body::new(body);
        request.extensions_mut().insert(account.clone());
        (method, account)
    });
    let data_service = principal
        .token_id
        .map(|_| DataService::new(gateway.clone(), principal.clone()))
        .transpose()?;
    request.extensions_mut().insert::<Principal>(principal);
    Ok(AcceptedCall { guard, stream_permit, accounting, audited_call, data_service })
}

/// Protects the connection from eviction during the call. Operator calls, and the request for the
/// routing that precedes them, are admitted at any number of connections.
fn begin_call(
    connection: &ConnectionHandle,
    method: Option<DataMethod>,
) -> Result<Option<CallGuard>> {
    match method {
        // The stream stays open while it is idle, so each call of a pipeline has a guard instead. A watch
        // continues on a new connection.
        Some(DataMethod::Pipeline | DataMethod::Watch) => {
            drop(connection.begin_call());
            Ok(None)
        }
        None | Some(DataMethod::GetRouting) => Ok(Some(connection.begin_call())),
        Some(_) => begin_data_call(connection).map(Some),
    }
}

impl AcceptedCall {
    fn complete_call(self, response: Response<Body>) -> Response<Body> {
        if let Some(audited_call) = &self.audited_call {
            audited_call.record_outcome(response.extensions().get());
        }
        response.map(|body| self.wrap_response_body(body))
    }

    fn wrap_response_body(self, mut body: Body) -> Body {
        let Self { guard, stream_permit, accounting, data_service, .. } = self;
        if let Some((method, account)) = accounting {
            let mut charged_body = ResponseBody::new(body, account);
            data_service.into_iter().for_each(|service| charged_body.require_access(service));
            // The other writes have empty responses, which are never refused.
            if matches!(method, DataMethod::Read | DataMethod::Watch | DataMethod::Other) {
                charged_body.allow_refusal();
            }
            body = Body::new(charged_body);
        }
        Body::new(body.map_err(move |status| {
            let _held_until_the_body_ends = (&guard, &stream_permit);
            status
        }))
    }
}

impl<Inner> Service<Request<Body>> for Authentication<Inner>
where
    Inner: Service<Request<Body>, Response = Response<Body>, Future: Send + 'static>,
{
    type Response = Response<Body>;
    type Error = Inner::Error;
    type Future = Either<
        BoxFuture<'static, Result<Response<Body>, Inner::Error>>,
        Ready<Result<Response<Body>, Inner::Error>>,
    >;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        match accept_call(&self.gateway, &mut request) {
            Ok(call) => {
                let response = self.inner.call(request);
                Either::Left(response.map_ok(|response| call.complete_call(response)).boxed())
            }
            Err(error) => Either::Right(ok(Status::from(error).into_http())),
        }
    }
}
