use std::sync::Arc;

use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt, memory::InMemory};
use tiermem_proto::{BootId, Epoch, ShardId};

use super::super::{OpenRequests, PackBuilder, SentPack};
use super::*;

const BOOT: BootId = BootId([1; 16]);
const LIST_LATENCY: Duration = Duration::from_millis(500);

/// Returns an archive with one recorded marker, and a store that has checked it.
async fn create_store() -> (Arc<dyn ObjectStore>, PackStore) {
    let config = ThrottleConfig { wait_list_per_call: LIST_LATENCY, ..Default::default() };
    let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
    let packs = PackStore::new(objects.clone(), BOOT).with_identity(0, BOOT, Default::default);
    let advance = packs.advance_sequence(&mut Default::default(), 7, false).await.unwrap();
    packs.require_markers(1, advance.markers);
    packs.check_identity(ArchiveOperation::Write).await.unwrap();
    (objects, packs)
}

async fn send_pack(packs: &PackStore, epoch: u64, open_requests: &OpenRequests) -> SentPack {
    let pack = PackId { shard: ShardId(1), epoch: Epoch(epoch), boot: BOOT, ordinal: 0 };
    packs
        .send_pack(pack, PackBuilder::default(), Confirmation::Batched, open_requests)
        .await
        .unwrap()
}

#[tokio::test(start_paused = true)]
async fn batch_takes_two_requests_and_finds_the_missing_pack() {
    let (objects, packs) = create_store().await;
    let _other_upload = packs.acquire_upload_permit().await;
    let (initial_count, mut sent) = (packs.get_traffic().claim_requests, Vec::new());
    for epoch in [11, 9, 10] {
        sent.push(send_pack(&packs, epoch, &OpenRequests::default()).await);
    }
    objects.delete(&format_pack_path(BOOT, sent[2].pack)).await.unwrap();
    let sizes = try_join_all(sent.iter().map(|sent| packs.confirm_in_batch(sent.pack))).await;
    assert_eq!(sizes.unwrap(), [sent[0].size, sent[1].size, 0]);
    assert_eq!(packs.get_traffic().claim_requests - initial_count, 2);
}

#[tokio::test(start_paused = true)]
async fn wrong_archive_keeps_no_pack_of_a_batch() {
    for is_abandoned in [false, true] {
        let (objects, packs) = create_store().await;
        let _other_upload = packs.acquire_upload_permit().await;
        let list_objects = || objects.list(None).try_collect::<Vec<_>>();
        for object in list_objects().await.unwrap() {
            objects.delete(&object.location).await.unwrap();
        }
        let open_requests = OpenRequests::default();
        let sent = send_pack(&packs, 1, &open_requests).await;
        match is_abandoned {
            true => packs.abandon_upload(sent).await,
            false => drop(packs.verify_upload(sent, &open_requests).await.unwrap_err()),
        }
        assert!(!open_requests.is_empty());
        assert_eq!(list_objects().await.unwrap(), [], "is_abandoned={is_abandoned}");
    }
}

#[tokio::test(start_paused = true)]
async fn batch_is_repeated_after_the_cancellation_of_the_caller_that_runs_it() {
    let (_, packs) = create_store().await;
    let _other_upload = packs.acquire_upload_permit().await;
    let open_requests = &OpenRequests::default();
    let (first, second) =
        (send_pack(&packs, 1, open_requests).await, send_pack(&packs, 2, open_requests).await);
    let cancelled = timeout(MAX_DELAY + LIST_LATENCY / 2, packs.confirm_in_batch(first.pack));
    let (cancelled, size) = tokio::join!(cancelled, async {
        tokio::time::sleep(POLL_INTERVAL / 2).await;
        packs.confirm_in_batch(second.pack).await
    });
    assert!(cancelled.is_err());
    assert_eq!(size.unwrap(), second.size);
}
