//! The calls that wait for changes. `watch.proto` describes the stream.
//!
//! Invariant: a wait ends when its caller loses access, and no response that was read later is sent.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use prost::Message as _;
use tiermem_admission::Resource;
use tiermem_client::{Client, Group, WatchStream};
use tiermem_node::{Caller, NodeService};
use tiermem_proto::{Error, Result, api};
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{CallOptions, DataService};
use crate::access::Metering;
use crate::account::{Charge, StreamAccount, UNCOUNTED_MESSAGE_BYTES};
use crate::gateway::{Effect, run_until_stopped};

/// A client buffers a whole stream, so a stream ends once it has this size.
const STREAM_BYTES: usize = 1 << 20;
/// The least size with which a response counts. It limits a stream to about 1,000 responses.
const MIN_RESPONSE_BYTES: usize = STREAM_BYTES / 1000;
/// Changes of tokens within this time share one check of each waiting call.
const ACCESS_CHECK_DELAY: Duration = Duration::from_millis(100);

/// A response that the connection has yet to take, with the charge for its memory.
type QueuedResponse = Result<(api::WatchResponse, Option<Charge>)>;

/// What the stream of one watch has sent.
struct Position {
    /// Selects what follows.
    request: api::WatchRequest,
    version: u64,
    sent_bytes: usize,
}

impl Position {
    fn advance(&mut self, response: &api::WatchResponse) {
        self.request.advance_cursor(response);
        self.version = response.version;
        // A record takes about 32 bytes of memory beside its data.
        let bytes = response.encoded_len() + 32 * response.records.len();
        self.sent_bytes += bytes.max(MIN_RESPONSE_BYTES);
    }
}

impl DataService {
    pub async fn watch(
        &self,
        options: CallOptions,
        account: Arc<StreamAccount>,
        request: api::WatchRequest,
    ) -> Result<WatchStream> {
        let read =
            async |service: &NodeService, caller: Caller<'_>, request: &api::WatchRequest| {
                Ok((service.read_changes(caller.tenant, request).await?, None))
            };
        let forward = async |client: Client, request| {
            let (first, others) = client.open_watch(request).await?;
            Ok((first, Some(others)))
        };
        let mut position = Position { request: request.clone(), version: 0, sent_bytes: 0 };
        let (first, mut forwarded) =
            self.dispatch(options, request, Effect::None, Metering::Counted, read, forward).await?;
        position.advance(&first);
        // The responses are read by a task. The connection would suspend a read that holds permits.
        let (service, (sender, mut receiver)) = (self.clone(), mpsc::channel(1));
        self.service.environment.tasks.spawn_subtask(async move {
            let queue_responses = async {
                while let Ok(slot) = sender.reserve().await {
                    let response = match &mut forwarded {
                        Some(responses) => responses.try_next().await?,
                        None => service.wait_for_response(&mut position).await?,
                    };
                    let Some(response) = response else { break };
                    service.check_stream_access()?;
                    slot.send(charge_response(&account, response));
                }
                Ok(())
            };
            tokio::select! {
                biased;
                () = sender.closed() => {}
                result = service.run_while_authorized(queue_responses) => if let Err(error) = result {
                    let _ = sender.send(Err(error)).await;
                },
            }
        });
        let others = stream::poll_fn(move |context| receiver.poll_recv(context));
        Ok(stream::iter([Ok(first)]).chain(others.map_ok(|(response, _charge)| response)).boxed())
    }

    /// Returns the next response of this leader, or `None` at the end of the stream.
    async fn wait_for_response(
        &self,
        position: &mut Position,
    ) -> Result<Option<api::WatchResponse>> {
        let (service, tenant) = (&*self.service, self.principal.get_tenant());
        if position.sent_bytes >= STREAM_BYTES {
            return Ok(None);
        }
        let request = &position.request;
        service.wait_for_changes(tenant, request, position.version).await?;
        let options = CallOptions { deadline: None, may_forward: false };
        let read = |_| async { Ok((service.read_later_changes(tenant, request).await?, None)) };
        let call = self.run_call(options, request, Effect::None, Metering::Exempt, read);
        // Boxed, so that a waiting stream does not carry the state of a read.
        let (response, _): (_, Option<WatchStream>) = Box::pin(call).await?;
        position.advance(&response);
        Ok(Some(response))
    }

    /// Admits one waiting call of the HTTP API. It runs on the returned handle, within
    /// [`Self::run_while_authorized`].
    pub async fn open_watched_group(&self, namespace: String, group: String) -> Result<Group> {
        let caller = self.authorize("watch", Some(&namespace), Metering::Counted).await?;
        Ok(self.gateway.get_caller_forwarder(caller)?.group(namespace, group))
    }

    /// Awaits `call`, unless the caller loses its access or the boot stops first.
    pub async fn run_while_authorized<T>(
        &self,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let call = pin!(run_until_stopped(&self.service, Effect::None, call));
        tokio::select! {
            biased;
            result = call => self.check_stream_access().and(result),
            Err(error) = self.watch_access() => Err(error),
        }
    }

    /// Fails once the token has been revoked or has expired, or its tenant has been deleted.
    async fn watch_access(&self) -> Result<std::convert::Infallible, Error> {
        let member = &self.service.get_node()?.member;
        loop {
            let access_change = member.cluster.access_change_signal.notified();
            self.check_stream_access()?;
            let remaining_us = match self.principal.limits.expiry_time_us {
                Some(time_us) => time_us.saturating_sub(member.clock.estimate_bounds()?.latest_us),
                None => u64::MAX,
            };
            let lifetime = Duration::from_micros(remaining_us);
            let has_expired = tokio::time::timeout(lifetime, access_change).await.is_err();
            sleep(ACCESS_CHECK_DELAY).await;
            if has_expired {
                Box::pin(self.confirm_lifetime("watch")).await?;
            }
        }
    }
}

fn charge_response(account: &StreamAccount, response: api::WatchResponse) -> QueuedResponse {
    let bytes = response.encoded_len();
    let charge = (bytes > UNCOUNTED_MESSAGE_BYTES)
        .then(|| account.try_charge(Resource::ResponseMemory, bytes));
    Ok((response, charge.transpose()?))
}
