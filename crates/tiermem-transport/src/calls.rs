//! Typed calls between nodes, and their dispatch to handlers.

use std::any::Any;
use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use parking_lot::RwLock;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tiermem_admission::{SMALL_CALL_BYTES, TaskGroup};
use tiermem_proto::{Error, Result, codec};

use crate::messages::{Lane, Route, SenderExtension};
use crate::tcp::encode_frame;

/// The timeout of a call that moves no payloads.
pub const CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// The arguments of a call to another node. Every call may be lost, delayed or repeated.
pub trait PeerCall: Clone + Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Identifies the call on the wire. A call whose encoding changes needs a new name.
    const NAME: &str;
    /// The result of a successful call.
    type Reply: Serialize + DeserializeOwned + Send + 'static;

    /// The lane of the call and its reply. The default suits those that are both small.
    fn select_lane(&self) -> Lane {
        Lane::Control
    }

    /// The size of the reply if the call reads bulk data, and otherwise 0.
    fn estimate_reply_bytes(&self) -> usize {
        0
    }
}

/// An encoded [`PeerCall`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerRequest {
    /// Absent in the calls through which a node finds or joins its cluster.
    pub route: Option<Route>,
    /// The result of [`PeerCall::select_lane`].
    pub lane: Lane,
    pub(crate) reply_bytes: usize,
    name: Cow<'static, str>,
    arguments: Bytes,
    /// Completes the sender in `route`.
    pub extension: SenderExtension,
}

impl PeerRequest {
    /// Encodes `call`.
    pub fn new<C: PeerCall>(route: Option<Route>, call: &C) -> Self {
        Self {
            route,
            lane: call.select_lane(),
            reply_bytes: call.estimate_reply_bytes(),
            name: C::NAME.into(),
            arguments: encode_value(call),
            extension: SenderExtension::default(),
        }
    }

    /// Returns the lane of the connection. A large call of bulk work leaves that of the small calls.
    pub(crate) fn select_connection_lane(&self) -> Lane {
        if self.route.is_none() {
            return Lane::Discovery;
        }
        let is_bulk = self.lane == Lane::Foreground
            && (self.arguments.len() + self.reply_bytes) as u64 > SMALL_CALL_BYTES
            && TaskGroup::get_current().is_some_and(|group| group.has_bulk_work());
        if is_bulk { Lane::Bulk } else { self.lane }
    }

    /// Returns the [`PeerCall::NAME`] of the call.
    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Returns the call, if it is a valid `C`.
    pub fn decode_call<C: PeerCall>(&self) -> Option<C> {
        (self.name == C::NAME).then(|| codec::decode(&self.arguments).ok()).flatten()
    }
}

/// An encoded [`PeerCall::Reply`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerResponse(pub(crate) Bytes);

impl PeerResponse {
    /// Decodes the reply to a call of type `C`.
    pub fn decode_reply<C: PeerCall>(self) -> Result<C::Reply> {
        codec::decode(&self.0).map_err(|error| {
            Error::unavailable(format!("cannot decode the reply to the call {}: {error}", C::NAME))
        })
    }
}

fn encode_value(value: &impl Serialize) -> Bytes {
    encode_frame(value, codec::measure_encoding(value))
}

fn create_unknown_call_error(name: &str) -> Error {
    Error::unavailable(format!("the build of the recipient does not know the call {name:?}"))
}

type ReplyFuture<C> = BoxFuture<'static, Result<<C as PeerCall>::Reply>>;

struct TypedHandler<C: PeerCall>(Box<dyn Fn(C) -> ReplyFuture<C> + Send + Sync>);

trait EncodedHandler: Any + Send + Sync {
    /// Returns `None` if the arguments do not decode.
    fn start_call(&self, request: &PeerRequest)
    -> Option<BoxFuture<'static, Result<PeerResponse>>>;
}

impl<C: PeerCall> EncodedHandler for TypedHandler<C> {
    fn start_call(
        &self,
        request: &PeerRequest,
    ) -> Option<BoxFuture<'static, Result<PeerResponse>>> {
        let reply = self.0(request.decode_call()?);
        Some(Box::pin(async move { Ok(PeerResponse(encode_value(&reply.await?))) }))
    }
}

/// The handlers of the calls that one node serves.
#[derive(Default)]
pub struct CallRouter(RwLock<BTreeMap<&'static str, Box<dyn EncodedHandler>>>);

impl CallRouter {
    /// Makes `handle_call` serve the calls of type `C`. The router does not keep `context` alive,
    /// because that usually owns the router.
    pub fn register<Context, C, F>(
        &self,
        context: &Arc<Context>,
        handle_call: impl Fn(Arc<Context>, C) -> F + Send + Sync + 'static,
    ) where
        Context: Send + Sync + 'static,
        C: PeerCall,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let context = Arc::downgrade(context);
        let handler = TypedHandler::<C>(Box::new(move |call| match context.upgrade() {
            Some(context) => Box::pin(handle_call(context, call)),
            None => Box::pin(async { Err(Error::unavailable("the node is stopping")) }),
        }));
        let previous = self.0.write().insert(C::NAME, Box::new(handler));
        assert!(previous.is_none(), "the call {} has two handlers", C::NAME);
    }

    /// Serves a call of this node to itself, without encoding it.
    pub async fn call_locally<C: PeerCall>(&self, call: C) -> Result<C::Reply> {
        let reply = self.0.read().get(C::NAME).and_then(|handler| {
            let handler: &TypedHandler<C> = (&**handler as &dyn Any).downcast_ref()?;
            Some(handler.0(call))
        });
        reply.ok_or_else(|| create_unknown_call_error(C::NAME))?.await
    }

    /// Serves a call of another node. One that this build lacks fails with `Unavailable`.
    pub async fn serve_request(&self, request: PeerRequest) -> Result<PeerResponse> {
        let response =
            self.0.read().get(&*request.name).and_then(|handler| handler.start_call(&request));
        let response = response.ok_or_else(|| create_unknown_call_error(&request.name))?;
        drop(request);
        response.await
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::ErrorKind;

    use super::*;

    #[derive(Clone, Serialize, Deserialize)]
    struct Add(u32);

    impl PeerCall for Add {
        const NAME: &str = "Add";
        type Reply = u32;
    }

    fn create_router(base: &Arc<u32>) -> CallRouter {
        let router = CallRouter::default();
        router.register(base, |base, Add(value)| async move { Ok(*base + value) });
        router
    }

    #[tokio::test]
    async fn local_and_remote_calls_reach_the_handler_until_its_context_is_dropped() {
        let base = Arc::new(40);
        let router = create_router(&base);
        assert_eq!(router.call_locally(Add(1)).await.unwrap(), 41);
        let response = router.serve_request(PeerRequest::new(None, &Add(2))).await.unwrap();
        assert_eq!(response.decode_reply::<Add>().unwrap(), 42);
        drop(base);
        assert_eq!(router.call_locally(Add(1)).await.unwrap_err().kind(), ErrorKind::Unavailable);
    }

    #[tokio::test]
    async fn call_of_another_build_is_unavailable() {
        let (base, valid) = (Arc::new(0), PeerRequest::new(None, &Add(2)));
        for request in [
            PeerRequest { name: "Subtract".into(), ..valid.clone() },
            PeerRequest { arguments: Bytes::new(), ..valid },
        ] {
            let error = create_router(&base).serve_request(request).await.unwrap_err();
            assert_eq!(error.kind(), ErrorKind::Unavailable);
            assert!(error.message.contains("does not know the call"), "{error}");
        }
    }
}
