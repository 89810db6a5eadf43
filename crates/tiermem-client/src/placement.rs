//! The calls that inspect and steer placement.

use crate::api::{ExplainRequest, ExplainResponse};
use crate::client::encode_group_key;
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};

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
}
