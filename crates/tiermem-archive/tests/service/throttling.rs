//! Background uploads over HTTP to one endpoint that stalls or answers 503 `SlowDown`.

use std::num::NonZeroU32;
use std::time::Duration;

use futures::future::try_join_all;
use tempfile::TempDir;
use tiermem_proto::PackId;
use tiermem_storage::pack::{
    ArchiveOperation, Confirmation, OpenRequests, PackBuilder, PackStore, RequestClass,
};

use crate::fixture::{Service, connect_bucket, wait_until};
use crate::mock_bucket::start_bucket;
use crate::other_services::{PACK, connect_packs};

async fn send_background_pack(packs: &PackStore, ordinal: u32) -> tiermem_storage::Result<()> {
    let (pack, requests) = (PackId { ordinal, ..PACK }, OpenRequests::default());
    let put = packs.send_pack(pack, PackBuilder::default(), Confirmation::Batched, &requests);
    RequestClass::Upload.run_requests(put).await.map(drop)
}

#[tokio::test]
async fn stall_neither_aborts_nor_repeats_a_put() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().put_delay = Duration::from_secs(6);
    let packs = connect_packs(&endpoint, "").unwrap();
    send_background_pack(&packs, 0).await.unwrap();
    let traffic = packs.get_traffic();
    assert_eq!((traffic.put_requests, traffic.head_requests), (1, 0));
}

#[tokio::test]
async fn put_outlasts_refusals_that_the_health_reports() {
    let (endpoint, bucket) = start_bucket().await;
    bucket.lock().select_refusal = Some(Box::new(|_| Some((503, "SlowDown"))));
    let packs = connect_packs(&endpoint, "").unwrap();
    let end_refusals = async {
        let get_failure = || packs.get_health().get_failure(ArchiveOperation::Write);
        wait_until("a failure of writes", async || get_failure().is_some()).await;
        assert!(get_failure().unwrap().to_string().contains("SlowDown"));
        bucket.lock().select_refusal = None;
    };
    tokio::join!(send_background_pack(&packs, 0), end_refusals).0.unwrap();
}

#[tokio::test]
async fn nodes_share_a_request_limit_with_few_refusals() {
    const PACK_COUNT: u32 = 400;
    let service = Service::start_in(TempDir::new().unwrap(), |config| {
        config.prefix_writes_per_second = NonZeroU32::new(100);
    })
    .await;
    let nodes = [(); 4].map(|()| PackStore::new(connect_bucket(&service.endpoint), PACK.boot));
    let puts = (0..PACK_COUNT).map(|index| send_background_pack(&nodes[index as usize % 4], index));
    try_join_all(puts).await.unwrap();
    let stats = service.get_stats().await;
    assert!(stats.throttled_requests <= u64::from(PACK_COUNT), "{stats:?}");
}
