//! The calls that inspect and steer placement.

use crate::api::{ExplainRequest, ExplainResponse, PrefetchRequest, PrefetchResponse};
use crate::client::encode_group_key;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result, limits};

impl Client {
    /// Reports where a group is, why, what it costs and when it moves. It is not a touch.
    pub async fn explain(&self, request: ExplainRequest) -> Result<ExplainResponse> {
        let key = encode_group_key(&request.namespace, &request.group)?;
        let (request, state) = (&request, RetryState::new(Semantics::Read, None));
        self.call_unary(Target::Key(key.as_bytes()), state, |attempt| async move {
            attempt.create_memory_stub().explain(attempt.wrap_message(request.clone())).await
        })
        .await
    }

    /// Touches one group, or the most recently used groups of a namespace, within a byte budget.
    /// It returns while their promotion runs.
    pub async fn prefetch(&self, request: PrefetchRequest) -> Result<PrefetchResponse> {
        let key = limits::encode_scope(&request.namespace, request.group.as_deref())?;
        let (request, state) = (&request, RetryState::new(Semantics::Read, None));
        self.call_unary(Target::Key(&key), state, |attempt| async move {
            attempt.create_memory_stub().prefetch(attempt.wrap_message(request.clone())).await
        })
        .await
    }
}
