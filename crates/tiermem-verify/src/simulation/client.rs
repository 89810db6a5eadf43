//! A client in the simulation. Its timeouts are short, so its retries overlap earlier attempts.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::FutureExt;
use rand::Rng;
use tiermem_node::NodeService;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, Result, api};
use tokio::time::Instant;

use super::gateway::Gateway;
use super::{CallMix, Cluster};
use crate::workload::{MAX_WATCH_WAIT, Store, WatchStore};

const CALL_TIMEOUT: Duration = Duration::from_secs(20);
const FIRST_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);

/// Keeps to the machine that answered last, even if that is a deposed leader.
pub struct SimulatedClient {
    cluster: Arc<Cluster>,
    target: AtomicUsize,
    /// The adopted cluster time less the correct time, modulo 2^64.
    time_offset_us: AtomicU64,
    first_attempt_timeout: Duration,
    /// Without it, commits and reads are unary calls that may fail in any way.
    gateway: Option<Gateway>,
}

impl SimulatedClient {
    /// Creates a client that starts with the first machine.
    pub fn new(cluster: Arc<Cluster>) -> Self {
        Self {
            cluster,
            target: AtomicUsize::new(0),
            time_offset_us: AtomicU64::new(0),
            first_attempt_timeout: FIRST_ATTEMPT_TIMEOUT,
            gateway: None,
        }
    }

    /// Sends commits and reads as `call_mix` says. All of them must be valid, or else the run fails.
    pub fn with_call_mix(self, call_mix: CallMix) -> Self {
        Self { gateway: Some(Gateway { cluster: self.cluster.clone(), call_mix }), ..self }
    }

    /// Makes an attempt wait for its reply or a failed connection, as in the real client.
    pub fn without_attempt_timeout(self) -> Self {
        Self { first_attempt_timeout: CALL_TIMEOUT, ..self }
    }

    /// Changes a target or a TTL. All attempts have one request ID, so at most one takes effect.
    pub async fn set_overrides(&self, mut request: api::SetOverridesRequest) -> Result<()> {
        request.request_id = Some(self.create_request_id());
        let call = |service: Arc<NodeService>| async move {
            service.set_overrides(DEFAULT_TENANT, &request).await
        };
        self.call(call).await.0.map(drop)
    }

    /// Reads what is set for `namespace`, or for its `group`.
    pub async fn get_overrides(
        &self,
        namespace: &str,
        group: Option<&str>,
    ) -> Result<api::Overrides> {
        let (namespace, group) = (namespace.into(), group.map(String::from));
        let request = api::GetOverridesRequest { namespace, group, object: None };
        self.call(|service| async move { service.get_overrides(DEFAULT_TENANT, &request).await })
            .await
            .0
    }

    /// Explains the placement of `group`.
    pub async fn explain(&self, namespace: &str, group: &str) -> Result<api::ExplainResponse> {
        let request = api::ExplainRequest { namespace: namespace.into(), group: group.into() };
        self.call(|service| async move { service.explain(DEFAULT_TENANT, &request).await }).await.0
    }

    fn create_request_id(&self) -> api::RequestId {
        let (nonce_high, nonce_low) = self.cluster.random.lock().random();
        // As a real client does, it adopts the time of a node, and continues it while there is none.
        let service = self.cluster.get_machine(self.target.load(Ordering::Relaxed)).get_service();
        let now_us = self.cluster.get_unix_time_us();
        if let Some(time_us) = service.and_then(|service| service.get_confirmed_request_time_us()) {
            self.time_offset_us.store(time_us.wrapping_sub(now_us), Ordering::Relaxed);
        }
        let issue_time_us = now_us.wrapping_add(self.time_offset_us.load(Ordering::Relaxed));
        api::RequestId { issue_time_us, nonce_high, nonce_low }
    }

    /// Retries until a final answer or the timeout. Also returns whether any attempt may have had
    /// an effect without saying so.
    async fn call<T, F>(
        &self,
        handler: impl FnOnce(Arc<NodeService>) -> F + Clone + Send + Sync + 'static,
    ) -> (Result<T>, bool)
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.retry_attempts(|target| self.cluster.call_node(None, target, handler.clone())).await
    }

    /// As [`Self::call`]. `run_attempt` receives the index of a machine, and returns `None` if its
    /// connection fails.
    async fn retry_attempts<T, F: Future<Output = Option<Result<T>>>>(
        &self,
        run_attempt: impl Fn(usize) -> F,
    ) -> (Result<T>, bool) {
        let (start, mut timeout, mut is_unknown) =
            (Instant::now(), self.first_attempt_timeout, false);
        // At the timeout, it explains more than the redirection of the node that happens to be asked last.
        let mut refusal = None;
        loop {
            // The network may deliver a request twice, and the other copy may succeed.
            is_unknown |= self.cluster.network.lock().duplication_rate > 0.0;
            let target = self.target.load(Ordering::Relaxed);
            let error = match tokio::time::timeout(timeout, run_attempt(target)).await {
                Ok(Some(Ok(response))) => return (Ok(response), is_unknown),
                Ok(Some(Err(error))) => error,
                Ok(None) => Error::new(ErrorKind::OutcomeUnknown, "the connection failed"),
                Err(_) => {
                    timeout = timeout.mul_f64(1.5);
                    Error::new(ErrorKind::OutcomeUnknown, "the attempt timed out")
                }
            };
            use ErrorKind::{Internal, NotLeader, OutcomeUnknown, Unavailable};
            is_unknown |= matches!(error.kind(), OutcomeUnknown | Internal);
            let is_retryable = matches!(error.kind(), OutcomeUnknown | NotLeader | Unavailable);
            if !is_retryable || start.elapsed() > CALL_TIMEOUT {
                let refusal = refusal.filter(|_| error.kind() == NotLeader);
                return (Err(refusal.unwrap_or(error)), is_unknown);
            }
            let hinted = error.leader().and_then(|leader| self.cluster.find_machine(leader));
            if error.kind() == Unavailable {
                refusal = Some(error);
            }
            let next = hinted.map_or(target + 1, |machine| machine.index);
            self.target.store(next % self.cluster.list_machines().len(), Ordering::Relaxed);
            if next == target + 1 || next == target {
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
        }
    }
}

#[async_trait]
impl Store for SimulatedClient {
    async fn commit(&self, mut request: api::CommitRequest) -> Result<api::CommitResponse> {
        let is_retry = request.request_id.is_some();
        let id = *request.request_id.get_or_insert_with(|| self.create_request_id());
        let gateway = self.gateway.clone();
        let call = move |service: Arc<NodeService>| async move {
            match gateway {
                Some(gateway) => Box::pin(gateway.serve_commit(&service, request)).await,
                None => service.commit(DEFAULT_TENANT, &request).await,
            }
        };
        match self.call(call).await {
            (Err(error), is_unknown) if (is_unknown || is_retry) && !error.detail.recorded => {
                Err(Error::new(ErrorKind::OutcomeUnknown, error.message).with_request_id(id))
            }
            (result, _) => result,
        }
    }

    async fn read(&self, request: api::ReadRequest) -> Result<api::ReadResponse> {
        let gateway = self.gateway.clone();
        let rate = gateway.as_ref().map_or(0.0, |gateway| gateway.call_mix.term_query_rate);
        if rate > 0.0 && self.cluster.random.lock().random_bool(rate) {
            let read =
                |target| self.cluster.read_with_term_queries(target, request.clone()).map(Some);
            let response = Box::pin(self.retry_attempts(read)).await.0?;
            if !response.streamed {
                return Ok(response);
            }
        }
        let call = move |service: Arc<NodeService>| async move {
            match gateway {
                Some(gateway) => Box::pin(gateway.serve_read(&service, &request)).await,
                None => service.read(DEFAULT_TENANT, &request).await,
            }
        };
        self.call(call).await.0
    }

    async fn search(&self, request: api::SearchRequest) -> Result<api::SearchResponse> {
        let call = |service: Arc<NodeService>| async move {
            service.get_node()?.page_writer.enable_eager_writes();
            service.search(DEFAULT_TENANT, &request).await
        };
        self.call(call).await.0
    }

    async fn move_group(&self, request: api::MoveRequest) -> Result<()> {
        self.call(|service| async move { service.move_group(DEFAULT_TENANT, &request).await })
            .await
            .0
            .map(drop)
    }
}

#[async_trait]
impl WatchStore for SimulatedClient {
    async fn watch(&self, request: api::WatchRequest) -> Result<api::WatchResponse> {
        let call = |service: Arc<NodeService>| async move {
            let first = service.read_changes(DEFAULT_TENANT, &request).await?;
            if !first.records.is_empty() || request.cursor.is_empty() && first.created_version != 0
            {
                return Ok(first);
            }
            let wait = || service.wait_for_changes(DEFAULT_TENANT, &request, first.version);
            match tokio::time::timeout(MAX_WATCH_WAIT, wait()).await {
                Ok(result) => result?,
                Err(_) => assert_ne!(
                    wait().now_or_never(),
                    Some(Ok(())),
                    "a change has not woken {request:?}"
                ),
            }
            service.read_later_changes(DEFAULT_TENANT, &request).await
        };
        self.call(call).await.0
    }
}
