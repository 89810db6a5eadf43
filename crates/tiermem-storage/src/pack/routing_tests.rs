//! Which services get the requests for a pack.

use std::sync::Arc;
use std::time::Duration;

use futures::TryStreamExt;
use futures::future::join_all;
use itertools::Itertools;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::codec::version::ClusterVersion;
use tiermem_proto::{BootId, Epoch, GroupKey, PackId, PayloadId, ShardId};

use super::{ArchiveServices, PackBuilder, PackStore, format_pack_path};
use crate::scheduler::Priority;
use crate::{Extent, Payload, Result, StorageError};

const BOOT: BootId = BootId([2; 16]);
const VALUE: &[u8] = b"value";
const HANG: Duration = Duration::from_secs(3600);

type Store = Arc<ThrottledStore<InMemory>>;

fn create_stores(count: usize) -> Vec<Store> {
    (0..count).map(|_| Arc::new(ThrottledStore::new(InMemory::new(), Default::default()))).collect()
}

fn set_latency(store: &Store, latency: Duration) {
    store.config_mut(|config| {
        *config = ThrottleConfig {
            wait_get_per_call: latency,
            wait_put_per_call: latency,
            wait_list_per_call: latency,
            wait_delete_per_call: latency,
            ..Default::default()
        }
    });
}

/// Starts a node. The names of its services begin with `prefix`.
fn start_node(prefix: &str, stores: &[Store]) -> PackStore {
    let name_store =
        |(index, store): (usize, &Store)| (format!("{prefix}{index}"), store.clone() as _);
    let packs =
        PackStore::new(ArchiveServices::new(stores.iter().enumerate().map(name_store)), BOOT);
    packs.set_deletion_validator(|| Box::pin(async { Ok(()) }));
    packs
}

fn create_id(ordinal: u32) -> PackId {
    PackId { shard: ShardId(1), epoch: Epoch(1), boot: BOOT, ordinal }
}

async fn upload_pack(packs: &PackStore, pack: PackId) -> Result<PackId> {
    let (id, checksum) = (PayloadId { boot: BOOT, sequence: 0 }, compute_checksum(VALUE));
    let (mut builder, group) = (PackBuilder::default(), GroupKey::new("tenant", "a", "b"));
    builder.add(&group, Payload { id, checksum, data: VALUE.into() })?;
    packs.upload(pack, builder).await.map(|_| pack)
}

async fn upload_packs(packs: &PackStore, count: u32, version: ClusterVersion) -> Vec<PackId> {
    let mut uploaded = Vec::new();
    for ordinal in 0..count {
        let pack = packs.assign_service(create_id(ordinal), version);
        uploaded.push(upload_pack(packs, pack).await.unwrap());
    }
    uploaded
}

async fn read_pack(packs: &PackStore, pack: PackId) -> Result<()> {
    let extent = Extent { offset: 0, size: VALUE.len() as u32, checksum: compute_checksum(VALUE) };
    packs.read(pack, &[extent], Priority::Foreground).await.map(|data| assert_eq!(data, [VALUE]))
}

async fn copy_objects(source: &Store, target: &Store, includes_empty_objects: bool) {
    for object in source.list(None).try_collect::<Vec<_>>().await.unwrap() {
        if object.size > 0 || includes_empty_objects {
            let body = source.get(&object.location).await.unwrap().bytes().await.unwrap();
            target.put(&object.location, body.into()).await.unwrap();
        }
    }
}

async fn count_copies(stores: &[Store], pack: PackId) -> usize {
    let path = format_pack_path(BOOT, pack);
    join_all(stores.iter().map(|store| store.head(&path))).await.iter().flatten().count()
}

#[tokio::test(start_paused = true)]
async fn pack_needs_only_its_own_service() {
    let stores = create_stores(16);
    let packs = start_node("a", &stores);
    let [pack, absent] =
        [0, 1].map(|ordinal| create_id(ordinal).with_service(packs.list_service_ids()[3]));
    upload_pack(&packs, pack).await.unwrap();
    packs.find_services(pack.get_service()).await.unwrap();
    (0..16).filter(|index| *index != 3).for_each(|index| set_latency(&stores[index], HANG));
    let restarted = start_node("a", &stores);
    read_pack(&restarted, pack).await.unwrap();
    assert_eq!(restarted.get_traffic().get_requests, 1);

    assert!(matches!(read_pack(&packs, absent).await, Err(StorageError::NotFound(_))));
    packs.fence_upload(absent).await.unwrap();
    packs.delete(pack).await.unwrap();
    assert_eq!(packs.fetch_size(pack).await.unwrap(), 0);
    // Another service may have a copy, as long as this boot has not listed its IDs.
    assert!(matches!(read_pack(&restarted, pack).await, Err(StorageError::Unavailable(_))));
    stores.iter().for_each(|store| set_latency(store, Duration::ZERO));
    assert_eq!([count_copies(&stores, pack).await, count_copies(&stores, absent).await], [0, 1]);
}

#[tokio::test(start_paused = true)]
async fn slow_read_asks_no_other_service() {
    for version in [ClusterVersion::V7, ClusterVersion::V8] {
        let stores = create_stores(16);
        let pack = upload_packs(&start_node("a", &stores), 1, version).await[0];
        assert_eq!(pack.get_service().is_some(), version == ClusterVersion::V8);
        stores.iter().for_each(|store| set_latency(store, Duration::from_millis(900)));
        let packs = start_node("a", &stores);
        read_pack(&packs, pack).await.unwrap();
        let traffic = packs.get_traffic();
        assert_eq!(traffic.get_requests - traffic.hedge_requests, 1, "version={version:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn packs_are_read_and_deleted_after_each_change_of_the_services() {
    // (the prefix of the new names, the indexes of the stores, whether store 0 is copied into store 1)
    let cases: [(&str, &[usize], bool); 6] = [
        ("a", &[0, 1, 2, 3], false),
        ("a", &[2, 0, 1], false),
        ("moved", &[0, 1, 2], false),
        ("a", &[0, 1, 2], true),
        ("a", &[1, 2], true),
        ("moved", &[3, 2, 1], true),
    ];
    for version in [ClusterVersion::V7, ClusterVersion::V8] {
        for (prefix, indexes, is_copied) in cases {
            let stores = create_stores(4);
            let uploaded = upload_packs(&start_node("a", &stores[..3]), 20, version).await;
            if is_copied {
                copy_objects(&stores[0], &stores[1], true).await;
            }
            let listed = Vec::from_iter(indexes.iter().map(|index| stores[*index].clone()));
            let (reader, deleter) = (start_node(prefix, &listed), start_node(prefix, &listed));
            for pack in uploaded {
                read_pack(&reader, pack).await.unwrap();
                deleter.delete(pack).await.unwrap();
                assert_eq!(count_copies(&listed, pack).await, 0, "{prefix} {indexes:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn duplicate_of_an_interrupted_copy_is_deleted_after_a_listing() {
    let stores = create_stores(3);
    let packs = start_node("a", &stores);
    let uploaded = upload_packs(&packs, 10, ClusterVersion::V8).await;
    copy_objects(&stores[0], &stores[1], false).await;
    assert!(packs.list_packs(ShardId(1)).await.unwrap().len() > uploaded.len());
    for pack in uploaded {
        packs.delete(pack).await.unwrap();
        assert_eq!(count_copies(&stores, pack).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn failed_reads_of_old_packs_cause_a_bounded_search() {
    let stores = create_stores(16);
    let uploaded = upload_packs(&start_node("a", &stores), 320, ClusterVersion::V7).await;
    let packs = start_node("a", &stores);
    let is_affected = |pack: &PackId| packs.get_upload_service(*pack).index == 0;
    let affected = Vec::from_iter(uploaded.into_iter().filter(is_affected));
    set_latency(&stores[0], HANG);
    for result in join_all(affected.iter().map(|pack| read_pack(&packs, *pack))).await {
        assert!(matches!(result, Err(StorageError::Unavailable(_))), "result={result:?}");
    }
    let traffic = packs.get_traffic();
    assert!(traffic.get_requests - traffic.hedge_requests <= 2 * affected.len() as u64 + 16);
}

#[tokio::test(start_paused = true)]
async fn new_packs_avoid_a_slow_or_unreachable_service_until_it_recovers() {
    for latency in [Duration::from_secs(2), HANG] {
        let stores = create_stores(4);
        let packs = start_node("a", &stores);
        let ids = packs.list_service_ids();
        let count_selections = || {
            let assigned = (0..400).map(|n| packs.assign_service(create_id(n), ClusterVersion::V8));
            let counts = assigned.counts_by(|pack| pack.get_service().unwrap());
            Vec::from_iter(ids.iter().map(|id| counts.get(id).copied().unwrap_or(0)))
        };
        upload_packs(&packs, 8, ClusterVersion::V8).await;
        set_latency(&stores[0], latency);
        let (_, during) =
            tokio::join!(upload_pack(&packs, create_id(1000).with_service(ids[0])), async {
                count_selections()
            });
        for counts in [during, count_selections()] {
            assert!(counts[0] == 0 && counts[1..].iter().all(|count| *count > 100), "{counts:?}");
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
        assert!(count_selections().iter().all(|count| *count > 70));
    }
}
