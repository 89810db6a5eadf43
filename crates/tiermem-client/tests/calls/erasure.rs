//! Erasures that a node of cluster version 6 serves.

use std::convert::Infallible;
use std::future::{Ready, ready};
use std::task::{Context, Poll};

use http_body_util::{BodyExt, Full};
use tiermem_client::{Bytes, format_boundary_warning};
use tiermem_proto::GroupKey;
use tiermem_proto::boundary::{encode_after_group, encode_before_namespace};
use tonic::body::Body;
use tonic::codegen::{Service, http};
use tonic::server::NamedService;

use crate::mock::MockCluster;

/// Answers each call with an empty message, which is the `EraseResponse` of a complete erasure.
#[derive(Clone)]
pub struct OldAdminService;

impl NamedService for OldAdminService {
    const NAME: &str = "tiermem.v1.Admin";
}

impl Service<http::Request<Body>> for OldAdminService {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = Ready<Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, _: http::Request<Body>) -> Self::Future {
        let mut trailers = http::HeaderMap::new();
        trailers.insert("grpc-status", 0.into());
        let body = Full::new(Bytes::from_static(&[0; 5])).with_trailers(ready(Some(Ok(trailers))));
        ready(Ok(http::Response::new(Body::new(body))))
    }
}

/// ERASE-56
#[tokio::test]
async fn boundary_inside_a_namespace_is_unchecked_if_the_node_has_no_check() {
    let key = GroupKey::new("default", "clinic", "patient");
    let cases = [
        ("inside a namespace", encode_after_group(&key), vec![2]),
        ("between namespaces", encode_before_namespace(key.as_bytes()), vec![]),
    ];
    for (case_name, boundary, expected) in cases {
        let cluster = MockCluster::start([]).await;
        cluster.state.lock().boundary = Some(boundary);
        let response = cluster.connect().erase(|_| {}).await.unwrap();
        assert_eq!(response.unchecked_shard_ids, expected, "{case_name}");
        assert_eq!(format_boundary_warning(&response).is_none(), expected.is_empty());
    }
}
