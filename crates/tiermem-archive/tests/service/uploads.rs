//! The requests that uploads need, with and without a proof that the service verifies checksums.

use std::num::NonZeroU32;

use futures::future::try_join_all;
use tempfile::TempDir;
use tiermem_proto::{Epoch, PackId};
use tiermem_storage::pack::{self, Confirmation, OpenRequests, PackBuilder, PackStore};

use crate::fixture::Service;
use crate::mock_bucket::start_bucket;
use crate::other_services::{PACK, connect_packs};

fn list_pack_ids(count: u64) -> impl Iterator<Item = PackId> {
    (0..count).map(|epoch| PackId { epoch: Epoch(epoch), ..PACK })
}

#[tokio::test]
async fn bundled_service_proves_each_checksum_that_it_is_sent() {
    for (algorithm, expected_get_count) in [("crc64nvme", 0), ("sha256", 0), ("none", 1)] {
        let service = Service::start().await;
        let variables = [("AWS_CHECKSUM_ALGORITHM".into(), algorithm.into())];
        let store =
            pack::connect_with_variables("s3://tiermem", Some(&service.endpoint), variables);
        let packs = PackStore::new(store.unwrap(), PACK.boot).with_scheduler(Default::default());
        packs.upload(PACK, PackBuilder::default()).await.unwrap();
        let stats = service.get_stats().await;
        // The second object is the probe of the precondition.
        assert_eq!(
            (stats.get_requests, stats.object_count),
            (expected_get_count, 2),
            "{algorithm}"
        );
    }
}

#[tokio::test]
async fn pack_is_read_back_unless_both_parts_of_the_proof_hold() {
    let echo: fn(&str) -> &str = |checksum| checksum;
    let cases = [
        ("no checksum in the reply", None, Some((400, "BadDigest"))),
        (
            "another checksum",
            Some((|_| "AAAAAAAAAAA=") as fn(&str) -> &str),
            Some((400, "BadDigest")),
        ),
        ("the probe is accepted", Some(echo), None),
        ("the probe is refused for another reason", Some(echo), Some((400, "InvalidRequest"))),
    ];
    for (case_name, select_checksum, refusal) in cases {
        let (endpoint, bucket) = start_bucket().await;
        bucket.lock().select_checksum = select_checksum;
        bucket.lock().select_refusal = Some(Box::new(move |request| {
            refusal.filter(|_| request.uri.path().ends_with("/checksum-probe"))
        }));
        let packs = connect_packs(&endpoint, "").unwrap();
        let size = packs.upload(PACK, PackBuilder::default()).await.expect(case_name);
        assert_eq!(packs.get_traffic().downloaded_bytes, size, "case: {case_name}");
    }
}

#[tokio::test]
async fn batched_uploads_share_their_other_requests() {
    let service = Service::start().await;
    let packs = &PackStore::new(service.objects.clone(), PACK.boot).with_identity(
        1,
        PACK.boot,
        Default::default,
    );
    packs.check_identity(pack::ArchiveOperation::Write).await.unwrap();
    let upload_pack = async |pack| {
        let (permit, requests) = (packs.acquire_upload_permit().await, OpenRequests::default());
        let sent =
            packs.send_pack(pack, PackBuilder::default(), Confirmation::Batched, &requests).await?;
        drop(permit);
        packs.verify_upload(sent, &requests).await
    };
    try_join_all(list_pack_ids(48).map(upload_pack)).await.unwrap();
    let stats = service.get_stats().await;
    assert!(stats.put_requests + stats.get_requests + stats.list_requests <= 72, "{stats:?}");
    assert_eq!(packs.get_traffic().downloaded_bytes, 0);
}

#[tokio::test]
async fn uploads_above_the_request_limit_are_retried_and_leave_no_open_request() {
    let service = Service::start_in(TempDir::new().unwrap(), |config| {
        config.prefix_writes_per_second = NonZeroU32::new(2);
    })
    .await;
    let packs = &PackStore::new(service.objects.clone(), PACK.boot);
    for pack in list_pack_ids(100) {
        let open_requests = OpenRequests::default();
        packs.upload_counted(pack, PackBuilder::default(), &open_requests).await.unwrap();
        assert!(open_requests.is_empty());
        if service.get_stats().await.throttled_requests > 0 {
            return;
        }
    }
    panic!("the service has refused none of 100 uploads");
}
