//! Lets a forwarder send the confirmations of a stream to the node that has received the stream.
//!
//! After a split, that node may no longer lead the group, but only it has the waiting commit.

use std::sync::Arc;

use tiermem_proto::GroupKey;
use tokio::time::Instant;

use crate::Client;
use crate::api::{CommitRequest, CommitResponse};
use crate::locks::Mutex;
use crate::router::Route;
use crate::shard_map::Target;

struct ForwardedStream {
    group: GroupKey,
    confirmation_id: u64,
    route: Route,
}

/// The running attempts of forwarded streams with a `confirmation_id`, the oldest first.
#[derive(Default)]
pub(crate) struct ForwardedStreams(Mutex<Vec<Arc<ForwardedStream>>>);

/// Removes its stream when it is dropped.
pub(crate) struct StreamRegistration<'a>(&'a ForwardedStreams, Arc<ForwardedStream>);

impl Drop for StreamRegistration<'_> {
    fn drop(&mut self) {
        self.0.0.lock().retain(|stream| !Arc::ptr_eq(stream, &self.1));
    }
}

impl ForwardedStreams {
    pub fn register_stream(
        &self,
        group: GroupKey,
        confirmation_id: u64,
        route: Route,
    ) -> StreamRegistration<'_> {
        let stream = Arc::new(ForwardedStream { group, confirmation_id, route });
        self.0.lock().push(stream.clone());
        StreamRegistration(self, stream)
    }
}

impl Client {
    /// For a node that forwards calls: whether it is forwarding the stream that `confirmation` names.
    pub fn is_forwarding_stream(&self, confirmation: &CommitRequest) -> bool {
        self.find_stream_route(confirmation).is_some()
    }

    fn find_stream_route(&self, confirmation: &CommitRequest) -> Option<Route> {
        let group = GroupKey::new(self.get_tenant(), &confirmation.namespace, &confirmation.group);
        let streams = self.forwarded_streams.0.lock();
        (streams.iter())
            .rfind(|stream| {
                stream.confirmation_id == confirmation.confirmation_id && stream.group == group
            })
            .map(|stream| stream.route.clone())
    }

    /// Sends `confirmation` once on the route of its stream. Returns `None` if this client does not
    /// forward that stream, or the call fails.
    pub(crate) async fn forward_confirmation(
        &self,
        confirmation: &CommitRequest,
    ) -> Option<CommitResponse> {
        let deadline = Instant::now() + self.options.timeout;
        let attempt = self.create_attempt(self.find_stream_route(confirmation)?, None, deadline);
        let send = async {
            let request = attempt.wrap_message(confirmation.clone());
            attempt.extract_message(attempt.create_memory_stub().commit(request).await)
        };
        self.supervise(Target::AnyNode, &attempt, deadline, send).await.ok()
    }
}
