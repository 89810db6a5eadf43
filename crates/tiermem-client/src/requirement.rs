//! Keeps a request from a node that would ignore one of its fields.
//!
//! Protobuf drops unknown fields without an error, also in a node that forwards the request. Each field
//! that changes the meaning of a call therefore has a [`Requirement`], which every attempt checks.

use futures::future::BoxFuture;
use tiermem_proto::ANY_MAP_VERSION;
use tiermem_proto::codec::version::{ClusterVersion, Feature};

use crate::api::{CommitRequest, GetRoutingRequest, ReadRequest, Routing};
use crate::call::Attempt;
use crate::retry::{Failure, RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, Result};

/// The version that one field of a request needs.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Requirement {
    feature: Feature,
    /// The subject of the error message, in the plural.
    field_description: &'static str,
    /// Otherwise it suffices that the build of the receiving node implements `feature`.
    needs_activation: bool,
}

impl Requirement {
    pub const WATCHES: Self = Self {
        feature: Feature::WATCHES,
        field_description: "follows, waits and conditional reads",
        needs_activation: false,
    };
    pub const SIGNED_TOKENS: Self = Self {
        feature: Feature::SIGNED_TOKENS,
        field_description: "signed tokens",
        needs_activation: true,
    };

    /// Of the requirements of several fields, the one with the newest version must be returned.
    pub fn find_for_commit(request: &CommitRequest) -> Option<Self> {
        if crate::limits::has_object_ttls(request) {
            return Some(Self {
                feature: Feature::OBJECT_TTLS,
                field_description: "the TTLs of objects",
                needs_activation: true,
            });
        }
        request.puts.iter().any(|put| put.search.is_some()).then_some(Self {
            feature: Feature::SEARCH,
            field_description: "the search fields of a put",
            needs_activation: true,
        })
    }

    pub fn find_for_read(request: &ReadRequest) -> Option<Self> {
        if request.if_changed_since.is_some() {
            return Some(Self::WATCHES);
        }
        request.objects.iter().any(|object| object.search_fields).then_some(Self {
            feature: Feature::SEARCH,
            field_description: "reads of search fields",
            needs_activation: false,
        })
    }
}

/// Fetches a partial routing from the node of `attempt`.
async fn fetch_node_routing(attempt: &Attempt, verify_time: bool) -> Result<Routing, Failure> {
    let request =
        GetRoutingRequest { known_map_version: ANY_MAP_VERSION, verify_time, base_map_version: 0 };
    attempt.extract_message(attempt.create_memory_stub().get_routing(request).await)
}

impl Client {
    /// Whether the active cluster version has `feature`, which must be of version 7 or later. It asks a
    /// node unless the client already knows that it does.
    pub fn supports_feature(&self, feature: Feature) -> BoxFuture<'_, Result<bool>> {
        Box::pin(async move {
            if self.router.get_cluster_version().supports(feature) {
                return Ok(true);
            }
            let state = RetryState::new(Semantics::Read, None);
            self.call(Target::AnyNode, state, |attempt| async move {
                let routing = fetch_node_routing(&attempt, false).await?;
                self.router.merge_routing(&attempt.route.connection.peer, &routing);
                Ok(self.router.get_cluster_version().supports(feature))
            })
            .await
        })
    }

    /// Fails unless the node of `attempt` may receive a request with `requirement`.
    pub(crate) async fn check_requirement(
        &self,
        attempt: &Attempt,
        Requirement { feature, field_description, needs_activation }: Requirement,
    ) -> Result<(), Failure> {
        if self.router.get_cluster_version().supports(feature) {
            return Ok(());
        }
        // The cached version may precede an activation, and the node may have been rolled back.
        attempt.progress.lock().is_incomplete = true;
        let peer = &attempt.route.connection.peer;
        let routing = fetch_node_routing(attempt, false).await?;
        self.router.merge_routing(peer, &routing);
        let is_supported = match routing.cluster_version {
            _ if self.router.get_cluster_version().supports(feature) => true,
            // Of the builds that report no version, exactly those that implement version 6 report
            // `time_bounds`. They check the activation themselves.
            0 => {
                ClusterVersion::V6.supports(feature)
                    && (routing.time_bounds.is_some()
                        || fetch_node_routing(attempt, true).await?.time_bounds.is_some())
            }
            _ => !needs_activation && ClusterVersion(routing.max_cluster_version).supports(feature),
        };
        attempt.progress.lock().is_incomplete = false;
        if is_supported {
            return Ok(());
        }
        Err(Failure::Aborted(Error::invalid_argument(format!(
            "{field_description} need cluster version {}, which the node at {} does not use; \
             upgrade all nodes, and run `tiermem upgrade finalize`",
            feature.get_first_version(),
            peer.address
        ))))
    }
}
