//! The client handle and its unary calls.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use tiermem_proto::{GroupKey, TokenId};
use tokio::time::Instant;
use tonic::codegen::http::HeaderValue;

use crate::api::{
    DeleteNamespaceRequest, DeleteNamespaceResponse, GetRoutingRequest, MoveRequest, MoveResponse,
    Routing, StatRequest, StatResponse,
};
use crate::call::Attempt;
use crate::call::MAX_FORWARDED_DURATION;
use crate::channel::ChannelFactory;
use crate::cluster_time::TimeCache;
use crate::forwarded_streams::ForwardedStreams;
use crate::late_commits::{TrackedWrite, WriteHistory};
use crate::locks::Mutex;
use crate::request_id::generate_request_id;
use crate::retry::{RetryState, Semantics};
use crate::router::Router;
use crate::shard_map::Target;
use crate::{ClientCredentials, Error, Group, RequestId, Result, Tier, limits};

/// Longer timeouts are clamped, so that deadlines cannot overflow.
const MAX_TIMEOUT: Duration = Duration::from_secs(365 * 24 * 3600);

/// The settings of a [`Client`].
#[derive(Clone, Debug)]
pub struct ClientOptions {
    /// The limit for one call, retries included. For a stream of data it is the limit for a period
    /// without progress. The default is 10 seconds.
    pub timeout: Duration,
    /// Only for a node that forwards the requests of other clients; such a node must set it.
    /// Requests are then never forwarded a second time, [`Client::read`] keeps the size limit of
    /// `Read`, and a supplied request ID does not imply an earlier attempt.
    pub forwarding: bool,
    /// The token and the CA certificate. The default, `None`, takes them from the environment; see
    /// [`ClientCredentials::resolve`].
    pub credentials: Option<ClientCredentials>,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { timeout: Duration::from_secs(10), forwarding: false, credentials: None }
    }
}

/// A handle to a cluster. Clones share connections and the shard map.
#[derive(Clone)]
pub struct Client {
    pub(crate) router: Arc<Router>,
    /// Without the credentials, which the router holds.
    pub(crate) options: ClientOptions,
    /// Set by [`Client::with_tenant`]. Each call of this handle must send it.
    pub(crate) selected_tenant: Option<HeaderValue>,
    /// Set by [`Client::with_forwarded_token`].
    pub(crate) forwarded_token_id: Option<TokenId>,
    /// Set by [`Client::with_forwarded_map_version`].
    pub(crate) forwarded_map_version: Option<u64>,
    /// Set by [`Client::with_forwarded_deadline`].
    pub(crate) forwarded_deadline: Option<Instant>,
    pub(crate) time_cache: Arc<Mutex<TimeCache>>,
    pub(crate) write_history: Arc<Mutex<WriteHistory>>,
    pub(crate) forwarded_streams: Arc<ForwardedStreams>,
}

impl fmt::Debug for Client {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let endpoints = self.router.format_seeds();
        let mut fields = formatter.debug_struct("Client");
        fields.field("endpoints", &endpoints).field("options", &self.options).finish()
    }
}

impl Client {
    /// Creates a client for `endpoints`, a comma-separated list of `HOST:PORT` of any nodes. It
    /// connects at the first call and learns the other nodes.
    pub fn new(endpoints: &str, mut options: ClientOptions) -> Result<Self> {
        if options.timeout.is_zero() {
            return Err(Error::invalid_argument("timeout is 0, but must be positive"));
        }
        let credentials = match options.credentials.take() {
            Some(credentials) => credentials,
            None => ClientCredentials::resolve(None, None)?,
        };
        let mut channels = ChannelFactory::new(&credentials);
        channels.is_forwarding = options.forwarding;
        let router = Router::new(endpoints, !options.forwarding, channels)?;
        options.timeout = options.timeout.min(MAX_TIMEOUT);
        Ok(Self {
            router: Arc::new(router),
            options,
            selected_tenant: None,
            forwarded_token_id: None,
            forwarded_map_version: None,
            forwarded_deadline: None,
            time_cache: Arc::default(),
            write_history: Arc::default(),
            forwarded_streams: Arc::default(),
        })
    }

    /// Returns a client with the same connections and another timeout.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        let mut client = self.clone();
        client.options.timeout = timeout.min(MAX_TIMEOUT);
        client
    }

    /// For a client that replaces `previous`: its writes first cancel the abandoned writes of `previous`.
    pub fn with_write_history(self, previous: &Self) -> Self {
        Self { write_history: previous.write_history.clone(), ..self }
    }

    /// Returns a client with the same connections that addresses the data of `tenant`. Any tenant
    /// but that of the token requires the admin role.
    pub fn with_tenant(&self, tenant: &str) -> Result<Self> {
        limits::validate_tenant(tenant)?;
        let selected_tenant = Some(tenant.parse().expect("a tenant name is printable ASCII"));
        Ok(Self { selected_tenant, ..self.clone() })
    }

    /// For a node that forwards calls: the leader refuses them if `token_id` has been revoked.
    pub fn with_forwarded_token(self, token_id: Option<TokenId>) -> Self {
        Self { forwarded_token_id: token_id, ..self }
    }

    /// For a node that forwards calls: the leader refuses a write if its tenant was deleted after
    /// `map_version`.
    pub fn with_forwarded_map_version(self, map_version: u64) -> Self {
        Self { forwarded_map_version: Some(map_version), ..self }
    }

    /// For a node that forwards calls: the leader queues them until `admission_deadline`, and no attempt
    /// starts later. The timeout then limits only the retries. An attempt lasts while its node answers
    /// probes and leads, as it would if the caller had called that node.
    pub fn with_forwarded_deadline(self, admission_deadline: Option<Instant>) -> Self {
        let deadline = admission_deadline.unwrap_or(Instant::now() + MAX_FORWARDED_DURATION);
        Self { forwarded_deadline: Some(deadline), ..self }
    }

    /// The tenant whose data this client addresses.
    pub fn get_tenant(&self) -> &str {
        let selected = self.selected_tenant.as_ref().and_then(|tenant| tenant.to_str().ok());
        selected.unwrap_or(&self.router.channels.tenant)
    }

    /// Validates the address of a group and encodes its key.
    pub(crate) fn encode_group_key(&self, namespace: &str, group: &str) -> Result<GroupKey> {
        limits::validate_group(namespace, group)?;
        Ok(GroupKey::new(self.get_tenant(), namespace, group))
    }

    /// Returns a handle to a sibling group, which need not exist.
    pub fn group(&self, namespace: impl Into<String>, name: impl Into<String>) -> Group {
        Group::new(self.clone(), namespace.into(), name.into())
    }

    /// Issues a request ID in advance, so that a commit can be retried after the caller crashes.
    pub fn create_request_id(&self) -> BoxFuture<'_, Result<RequestId>> {
        Box::pin(async move {
            let issue_time_us = match self.router.get_confirmed_time_us() {
                Some(time_us) => time_us,
                None => {
                    crate::cluster_time::estimate_request_time_us(&self.fetch_best_time().await?)
                }
            };
            Ok(generate_request_id(issue_time_us))
        })
    }

    /// Fetches the shard map and the cluster time from any node.
    pub fn get_routing(&self) -> BoxFuture<'_, Result<Routing>> {
        Box::pin(async move {
            let state = RetryState::new(Semantics::Read, None);
            self.call_unary(Target::AnyNode, state, |attempt| async move {
                let request = GetRoutingRequest::default();
                let response = attempt.create_memory_stub().get_routing(request).await?;
                self.router.merge_routing(&attempt.route.connection.peer, response.get_ref());
                Ok(response)
            })
            .await
        })
    }

    /// Describes a group. It is not a touch.
    pub fn stat(&self, request: StatRequest) -> BoxFuture<'_, Result<StatResponse>> {
        Box::pin(async move {
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(key.as_bytes()), state, |attempt| async move {
                attempt.create_memory_stub().stat(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Migrates a group and returns after the cutover. After a timeout the error is
    /// `OutcomeUnknown`, and the call can be repeated.
    pub fn move_group(&self, request: MoveRequest) -> BoxFuture<'_, Result<MoveResponse>> {
        Box::pin(async move {
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            if request.tier() == Tier::Unspecified {
                let message =
                    format!("tier is {}, but must be DRAM, NVMe or archive", request.tier);
                return Err(Error::invalid_argument(message));
            }
            let (request, state) = (&request, RetryState::new(Semantics::Idempotent, None));
            self.call_unary(Target::Key(key.as_bytes()), state, |attempt| async move {
                attempt.create_memory_stub().r#move(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Deletes all groups of a namespace. It takes the name or a [`DeleteNamespaceRequest`].
    pub fn delete_namespace(
        &self,
        request: impl Into<DeleteNamespaceRequest>,
    ) -> BoxFuture<'_, Result<DeleteNamespaceResponse>> {
        let DeleteNamespaceRequest { namespace, request_id, call_id } = request.into();
        Box::pin(async move {
            limits::validate_name("namespace", &namespace)?;
            let key = GroupKey::encode_prefix(self.get_tenant(), &namespace, "");
            let write = TrackedWrite::new(self, (&namespace, None), request_id, call_id);
            let (namespace, call_id) = (&namespace, write.call_id);
            write
                .run_call(&key, self.begin_write(request_id), |attempt: Attempt| async move {
                    let request_id = attempt.request_id;
                    let request = DeleteNamespaceRequest {
                        namespace: namespace.clone(),
                        request_id,
                        call_id,
                    };
                    let request = attempt.wrap_message(request);
                    attempt.extract_message(
                        attempt.create_memory_stub().delete_namespace(request).await,
                    )
                })
                .await
        })
    }
}
