//! The calls that inspect and steer placement.

use std::time::Duration;

use crate::api::{
    ExplainRequest, ExplainResponse, GetOverridesRequest, Overrides, PrefetchRequest,
    PrefetchResponse, SetOverridesRequest, SetOverridesResponse,
};
use crate::call::Attempt;
use crate::late_commits::TrackedWrite;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, Result, limits};
use futures::future::BoxFuture;

impl Client {
    /// Reports where a group is, why, what it costs and when it moves. It is not a touch.
    pub fn explain(&self, request: ExplainRequest) -> BoxFuture<'_, Result<ExplainResponse>> {
        Box::pin(async move {
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(key.as_bytes()), state, |attempt| async move {
                attempt.create_memory_stub().explain(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Touches one group, or the most recently used groups of a namespace, within a byte budget.
    /// It returns while their promotion runs.
    pub fn prefetch(&self, request: PrefetchRequest) -> BoxFuture<'_, Result<PrefetchResponse>> {
        Box::pin(async move {
            let key = limits::encode_scope(
                self.get_tenant(),
                &request.namespace,
                request.group.as_deref(),
            )?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(&key), state, |attempt| async move {
                attempt.create_memory_stub().prefetch(attempt.wrap_message(request.clone())).await
            })
            .await
        })
    }

    /// Changes the target or the TTL of a namespace, a group or an object.
    pub fn set_overrides(
        &self,
        request: SetOverridesRequest,
    ) -> BoxFuture<'_, Result<SetOverridesResponse>> {
        Box::pin(async move {
            let key = limits::validate_override_change(self.get_tenant(), &request)?;
            let (request, state) = (&request, self.begin_write(request.request_id));
            let address = (&*request.namespace, request.group.as_deref());
            let write = TrackedWrite::new(self, address, request.request_id, request.call_id);
            let call_id = write.call_id;
            write
                .run_call(&key, state, |attempt: Attempt| async move {
                    let request_id = attempt.request_id;
                    let request = attempt.wrap_message(SetOverridesRequest {
                        request_id,
                        call_id,
                        ..request.clone()
                    });
                    attempt
                        .extract_message(attempt.create_memory_stub().set_overrides(request).await)
                })
                .await
        })
    }

    /// Returns what is set for a namespace, a group or an object, without inherited values.
    pub fn get_overrides(&self, request: GetOverridesRequest) -> BoxFuture<'_, Result<Overrides>> {
        Box::pin(async move {
            let (group, object) = (request.group.as_deref(), request.object.as_deref());
            let key = limits::encode_override_scope(
                self.get_tenant(),
                &request.namespace,
                group,
                object,
            )?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(&key), state, |attempt| async move {
                attempt
                    .create_memory_stub()
                    .get_overrides(attempt.wrap_message(request.clone()))
                    .await
            })
            .await
        })
    }
}

/// Converts a TTL for `SetOverridesRequest::ttl_us`. `None` removes it, and `Duration::MAX` exempts
/// a group from the TTL of its namespace.
pub fn encode_ttl(ttl: Option<Duration>) -> Result<u64> {
    if ttl == Some(Duration::ZERO) {
        return Err(Error::invalid_argument("ttl is 0, but must be positive"));
    }
    Ok(ttl.map_or(0, tiermem_proto::round_up_to_microseconds))
}
