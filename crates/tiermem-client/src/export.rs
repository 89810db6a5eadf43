//! Receives a whole group as a stream.

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tonic::Streaming;

use crate::api::export_part::Part;
use crate::api::{ExportGroupRequest, ExportPart};
use crate::call::Attempt;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Result};
use futures::future::BoxFuture;

async fn receive_part(
    attempt: &Attempt,
    parts: &mut Streaming<ExportPart>,
) -> Result<Option<Part>, Failure> {
    let message = parts.message().await.map_err(|status| attempt.classify_status(status))?;
    attempt.record_progress();
    Ok(message.and_then(|message| message.part))
}

impl Client {
    /// Streams one version of a whole group in bounded memory. It is not a touch. An absent group
    /// is `NotFound`. After an `Unavailable` item, discard the parts and call again.
    pub fn export_group(
        &self,
        request: ExportGroupRequest,
    ) -> BoxFuture<'_, Result<BoxStream<'static, Result<Part>>>> {
        Box::pin(async move {
            let key = self.encode_group_key(&request.namespace, &request.group)?;
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            let open_stream = |attempt: Attempt| async move {
                let mut stub = attempt.create_memory_stub();
                let response = stub.export_group(attempt.wrap_message(request.clone())).await;
                let parts = attempt.extract_message(response)?;
                Ok((attempt, parts))
            };
            let (attempt, parts) =
                self.call(Target::Key(key.as_bytes()), state, open_stream).await?;
            let state = (self.clone(), attempt, parts);
            let parts = stream::try_unfold(state, |(client, attempt, mut parts)| async {
                let part =
                    client.continue_stream(&attempt, receive_part(&attempt, &mut parts)).await?;
                Ok(part.map(|part| (part, (client, attempt, parts))))
            });
            Ok(parts.boxed())
        })
    }
}
