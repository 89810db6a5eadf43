//! The data API, without the types of any transport.
//!
//! A transport authenticates the caller, decodes a request, calls a method of [`DataService`], and encodes
//! the result. This file has the steps that those methods share: authorization, metering, deadlines,
//! metrics, forwarding and the check after a read.

mod authorization;
mod forwarded_upload;
mod search;
mod signed_tokens;
mod streams;
mod unary;
mod watch;

use std::sync::Arc;

use futures::future::BoxFuture;
use tiermem_admission::{FlowId, Resource, run_with_deadline};
use tiermem_client::Client;
use tiermem_node::{Caller, NodeService};
use tiermem_proto::{ErrorKind, Result, api};
use tokio::time::Instant;

use self::authorization::Addressed;
use crate::access::{Metering, Principal};
use crate::gateway::{Effect, Gateway, run_until_stopped};
use crate::monitoring::{Measured, Operation, RequestTarget, RequestTrace};

/// A call of [`NodeService`].
type LocalCall<'a, T> = BoxFuture<'a, Result<T>>;

/// Serves one principal on one boot. Each call is authorized again, so a stream of calls can keep it.
#[derive(Clone)]
pub(crate) struct DataService {
    gateway: Arc<Gateway>,
    service: Arc<NodeService>,
    principal: Principal,
}

/// What a client states about a call beside its request.
#[derive(Clone, Copy)]
pub(crate) struct CallOptions {
    /// The time at which the client stops waiting.
    pub deadline: Option<Instant>,
    /// Whether a node that does not lead passes the call on, instead of failing with `NotLeader`.
    pub may_forward: bool,
}

impl CallOptions {
    fn requires_forwarding<T>(self, local_result: &Result<T>) -> bool {
        self.may_forward
            && local_result.as_ref().is_err_and(|error| error.kind() == ErrorKind::NotLeader)
    }
}

/// Gives an unknown outcome in the `result` of a write the ID with which the write can be retried.
fn attach_request_id<T>(result: Result<T>, request_id: Option<api::RequestId>) -> Result<T> {
    result.map_err(|error| match request_id {
        Some(id) if error.kind() == ErrorKind::OutcomeUnknown => error.with_request_id(id),
        _ => error,
    })
}

impl DataService {
    /// Fails if the current boot of `gateway` has stopped.
    pub fn new(gateway: Arc<Gateway>, principal: Principal) -> Result<Self> {
        Ok(Self { service: gateway.get_service()?, gateway, principal })
    }

    /// Runs the future of `serve_calls` in a task that ends with the boot. It fails instead if the
    /// principal has no access.
    pub async fn spawn_stream<Task: Future<Output = ()> + Send + 'static>(
        self,
        serve_calls: impl FnOnce(Self) -> Task,
    ) -> Result<()> {
        self.authorize("pipeline", None, Metering::Exempt).await?;
        let tasks = self.service.environment.tasks.clone();
        tasks.spawn_subtask(serve_calls(self));
        Ok(())
    }

    fn begin_trace<'a>(
        &'a self,
        operation: Operation,
        namespace: &'a str,
        group: &'a str,
    ) -> RequestTrace<'a> {
        let target = RequestTarget { tenant: self.principal.get_tenant(), namespace, group };
        let threshold = self.service.options.config.monitoring.slow_request_threshold;
        RequestTrace::begin(&self.gateway.request_metrics, operation, target, threshold)
    }

    /// Authorizes a call, runs the future of `start_call` on this node, and records its result.
    async fn run_call<'a, T: Measured, Call: Future<Output = Result<T>>>(
        &'a self,
        options: CallOptions,
        request: &impl Addressed,
        effect: Effect,
        metering: Metering,
        start_call: impl FnOnce(Caller<'a>) -> Call,
    ) -> Result<T> {
        let mut timer = self.gateway.request_metrics.start_timer(T::OPERATION);
        timer.may_forward = options.may_forward;
        let call = T::OPERATION.get_label();
        if matches!(effect, Effect::Possible) {
            timer.check(self.check_write(call, request.get_namespace()))?;
        }
        let caller = timer.check(self.authorize(call, request.get_namespace(), metering).await)?;
        let namespace = request.get_namespace().unwrap_or_default();
        let trace = self.begin_trace(T::OPERATION, namespace, request.get_group());
        let result =
            trace.stages.record_call(run_with_deadline(options.deadline, start_call(caller))).await;
        trace.finish(&result);
        let result = timer.record(result);
        if matches!(effect, Effect::None) {
            // A query that was delayed past the deletion of its tenant may have read the next one.
            // Its error can describe that data too.
            self.check_access(call, Metering::Exempt)?;
        }
        result
    }

    /// Runs `run_locally` as a call, and then `forward` if this node does not lead and `options` allow it.
    /// Both end with an error when the boot stops.
    async fn dispatch<Request: Addressed, T: Measured, Forwarded: Future<Output = Result<T>>>(
        &self,
        options: CallOptions,
        request: Request,
        effect: Effect,
        metering: Metering,
        run_locally: impl AsyncFnOnce(&NodeService, Caller<'_>, &Request) -> Result<T>,
        forward: impl FnOnce(Client, Request) -> Forwarded,
    ) -> Result<T> {
        let (service, mut authorized_caller) = (&*self.service, None);
        let start_call = |caller| {
            authorized_caller = Some(caller);
            run_until_stopped(service, effect, run_locally(service, caller, &request))
        };
        let result = self.run_call(options, &request, effect, metering, start_call).await;
        let Some(caller) = authorized_caller.filter(|_| options.requires_forwarding(&result))
        else {
            return result;
        };
        let (admission, client) =
            (service.get_admission()?, self.gateway.get_caller_forwarder(caller)?);
        let call = async {
            let permit =
                admission.admit(Resource::Forwards, FlowId::of_tenant(caller.tenant), 1).await?;
            permit
                .run_work(forward(client.with_forwarded_deadline(options.deadline), request))
                .await
        };
        // Boxed, so that the common path does not carry the state of a whole client call.
        let call = Box::pin(run_with_deadline(options.deadline, call));
        run_until_stopped(service, effect, call).await
    }

    /// [`Self::dispatch`] for a counted request that is safe to repeat after any error.
    async fn dispatch_query<
        Request: Addressed,
        T: Measured,
        Forwarded: Future<Output = Result<T>>,
    >(
        &self,
        options: CallOptions,
        request: Request,
        run_locally: impl for<'a> FnOnce(&'a NodeService, &'a str, &'a Request) -> LocalCall<'a, T>,
        forward: impl FnOnce(Client, Request) -> Forwarded,
    ) -> Result<T> {
        let run_locally = async |service: &NodeService, caller: Caller<'_>, request: &Request| {
            run_locally(service, caller.tenant, request).await
        };
        self.dispatch(options, request, Effect::None, Metering::Counted, run_locally, forward).await
    }
}
