//! Channels that carry the credentials of a client: TLS below them, and the token in each request.
//! Without TLS, each call has checksums.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::{FutureExt, TryFutureExt};
use http_body_util::BodyExt;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::client::legacy::connect::dns::Name;
use hyper_util::rt::TokioIo;
use tiermem_proto::{CLUSTER_IDENTITY_METADATA_KEY, DEFAULT_TENANT, TENANT_METADATA_KEY};
use tiermem_security::{ClientCredentials, Resolver, SERVER_NAME, TrustStore, is_loopback_host};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::Service;
use tonic::codegen::http::header::AUTHORIZATION;
use tonic::codegen::http::{HeaderValue, Request, Response};
use tonic::transport::{self, ClientTlsConfig, Endpoint};

use crate::checksum::{CallChecksum, create_mismatch_status};
use crate::locks::Mutex;
use crate::progress_body::{ProgressBody, RecordProgress};
use crate::receive_window::enlarge_receive_window;
use crate::socket_monitor::SocketMonitor;
use crate::{Error, Result};

/// When a peer last showed that its connection works.
pub(crate) type ActivityTime = Arc<Mutex<Option<Instant>>>;

/// Opens the channels of one client.
#[derive(Clone)]
pub(crate) struct ChannelFactory {
    trust_store: Option<TrustStore>,
    pub resolver: Resolver,
    authorization: Option<HeaderValue>,
    /// The tenant of the token, or the default one.
    pub tenant: Arc<str>,
    /// Whether the client is that of a node.
    pub is_forwarding: bool,
    /// The identity of the cluster that all calls expect, or 0 before the router has selected one.
    pub cluster_identity: Arc<AtomicU64>,
}

impl ChannelFactory {
    pub fn new(credentials: &ClientCredentials) -> Self {
        let token = credentials.token.as_ref();
        let authorization = token.map(|token| {
            let value = HeaderValue::try_from(format!("Bearer {}", token.expose()));
            let mut value = value.expect("a token is printable ASCII");
            value.set_sensitive(true);
            value
        });
        let tenant = token.and_then(|token| token.get_parts().tenant).unwrap_or(DEFAULT_TENANT);
        Self {
            trust_store: credentials.ca_certificate.clone(),
            resolver: Resolver::default(),
            authorization,
            tenant: tenant.into(),
            is_forwarding: false,
            cluster_identity: Arc::default(),
        }
    }

    /// Validates `address`, and selects TLS if there is a CA certificate.
    pub fn create_endpoint(&self, address: &str) -> Result<Endpoint> {
        let scheme = if self.trust_store.is_some() { "https://" } else { "http://" };
        let authority = address.strip_prefix("http://").or(address.strip_prefix("https://"));
        let endpoint = Endpoint::from_shared(format!("{scheme}{}", authority.unwrap_or(address)))
            .ok()
            .filter(|endpoint| {
                let uri = endpoint.uri();
                uri.port().is_some() && uri.path() == "/" && uri.host() != Some("")
            })
            .ok_or_else(|| {
                Error::invalid_argument(format!("endpoint {address:?} is not HOST:PORT"))
            })?;
        let is_remote = !endpoint.uri().host().is_some_and(is_loopback_host);
        match &self.trust_store {
            None if address.starts_with("https://")
                || is_remote && self.authorization.is_some() =>
            {
                Err(Error::invalid_argument(format!(
                    "endpoint {address:?} requires TLS, but there is no CA certificate; set \
                     TIERMEM_CA_CERTIFICATE"
                )))
            }
            _ => Ok(endpoint),
        }
    }

    /// A channel that connects at its first call. The TLS configuration is built here, because a
    /// client has an endpoint for every node and connects to few of them.
    pub fn connect_lazily(&self, endpoint: &Endpoint, activity_time: ActivityTime) -> Channel {
        let mut endpoint = endpoint.clone();
        if let Some(trust_store) = self.trust_store.clone() {
            let tls = ClientTlsConfig::new().domain_name(SERVER_NAME);
            let result = endpoint.tls_config_with_verifier(tls, Arc::new(trust_store));
            endpoint = result.expect("`tls` has nothing but a valid name");
        }
        let resolver = self.resolver.clone();
        let resolve_host = tower::service_fn(move |name: Name| {
            let resolver = resolver.clone();
            async move { resolver.resolve_host(name.as_str()).await.map(Vec::into_iter) }
        });
        let mut connector = HttpConnector::new_with_resolver(resolve_host);
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(endpoint.get_connect_timeout());
        let socket = SocketMonitor::default();
        let monitor = socket.clone();
        let connector = tower::ServiceExt::map_result(connector, move |result| {
            let stream = TokioIo::into_inner(result?);
            enlarge_receive_window(&stream)?;
            Ok::<_, tower::BoxError>(TokioIo::new(monitor.register_socket(stream)))
        });
        let authorization = self.authorization.clone();
        Channel {
            socket,
            inner: endpoint.connect_with_connector_lazy(connector),
            checksum_mismatch: self.trust_store.is_none().then(CancellationToken::new),
            authorization,
            tenant: None,
            record_progress: None,
            activity_time,
            cluster_identity: self.cluster_identity.clone(),
        }
    }

    /// What to check if a connection fails after it was opened.
    pub fn get_handshake_advice(&self) -> &'static str {
        match self.trust_store {
            Some(_) => "the client uses TLS, which needs a node with the same credentials",
            None => "if the node has credentials, set TIERMEM_CA_CERTIFICATE and TIERMEM_TOKEN",
        }
    }
}

/// A gRPC channel that adds the token, and the tenant that an admin has selected, to each request.
#[derive(Clone)]
pub(crate) struct Channel {
    inner: transport::Channel,
    pub socket: SocketMonitor,
    /// `None` with TLS. After a changed response, all calls fail, so that a probe replaces the channel:
    /// its table of headers may have changed too.
    checksum_mismatch: Option<CancellationToken>,
    authorization: Option<HeaderValue>,
    tenant: Option<HeaderValue>,
    /// It is called while the bytes of a large request or response move.
    pub record_progress: Option<RecordProgress>,
    /// Each received frame sets it, because a whole message may take seconds on a slow link.
    activity_time: ActivityTime,
    cluster_identity: Arc<AtomicU64>,
}

impl Channel {
    /// The same connection, for calls on behalf of `tenant`.
    pub fn with_tenant(&self, tenant: Option<&HeaderValue>) -> Self {
        Self { tenant: tenant.cloned(), ..self.clone() }
    }
}

impl Service<Request<Body>> for Channel {
    type Response = Response<Body>;
    type Error = transport::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.inner.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        if self.checksum_mismatch.as_ref().is_some_and(CancellationToken::is_cancelled) {
            return futures::future::ok(create_mismatch_status().into_http()).boxed();
        }
        if let Some(authorization) = &self.authorization {
            request.headers_mut().insert(AUTHORIZATION, authorization.clone());
        }
        if let Some(tenant) = &self.tenant {
            request.headers_mut().insert(TENANT_METADATA_KEY, tenant.clone());
        }
        let identity = self.cluster_identity.load(Ordering::Relaxed);
        request.headers_mut().insert(CLUSTER_IDENTITY_METADATA_KEY, identity.into());
        let activity_time = self.activity_time.clone();
        let record_frame = move |frame| {
            *activity_time.lock() = Some(Instant::now());
            frame
        };
        let record_progress = self.record_progress.clone();
        let call = self.socket.responses.begin_call(request.uri().path());
        let observe_body = |body: Body| {
            let body = call.wrap_response(body).map_frame(record_frame);
            ProgressBody::wrap_response(Body::new(body), record_progress)
        };
        let observe_request = |body| ProgressBody::wrap_request(body, self.record_progress.clone());
        let Some(mismatch) = self.checksum_mismatch.clone() else {
            return self
                .inner
                .call(request.map(observe_request))
                .map_ok(|response| response.map(observe_body))
                .boxed();
        };
        let checksum = CallChecksum::generate_seed();
        checksum.add_to_metadata(request.headers_mut());
        let response =
            self.inner.call(request.map(|body| observe_request(checksum.add_to_messages(body))));
        response
            .map_ok(move |response| checksum.verify_response(response.map(observe_body), mismatch))
            .boxed()
    }
}
