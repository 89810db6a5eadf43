//! Tests over an in-memory object store. `tiermem-archive` tests the pack store under HTTP faults.

use futures::future::try_join_all;
use object_store::ObjectStore;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStoreExt, memory::InMemory};
use tiermem_proto::{Epoch, GroupKey, PayloadId, ShardId};
use tokio::time::{Instant, sleep, timeout};

use super::format::format_shard_prefix;
use super::*;
use crate::Payload;

const CLUSTER_ID: BootId = BootId([1; 16]);
const PACK: PackId =
    PackId { shard: ShardId(1), epoch: Epoch(7), boot: BootId([2; 16]), ordinal: 0 };
const LATENCY: Duration = Duration::from_millis(100);
const HANG: Duration = Duration::from_secs(3600);

struct Fixture {
    objects: Arc<ThrottledStore<InMemory>>,
    packs: PackStore,
    entries: Vec<DirectoryEntry>,
    extents: Vec<Extent>,
    payloads: Vec<Bytes>,
}

fn build_pack(sizes: &[usize]) -> (PackBuilder, Vec<DirectoryEntry>, Vec<Bytes>) {
    let mut builder = PackBuilder::default();
    let (mut entries, mut payloads) = (Vec::new(), Vec::new());
    for (index, size) in sizes.iter().enumerate() {
        let group = GroupKey::new("tenant", "namespace", &(index / 3).to_string());
        let data: Bytes = (0..*size).map(|position| (position % 251 + index) as u8).collect();
        let id = PayloadId { boot: PACK.boot, sequence: index as u64 };
        let checksum = compute_checksum(&data);
        let offset = builder.add(&group, Payload { id, checksum, data: data.clone() }).unwrap();
        let extent = Extent { offset, size: *size as u32, checksum };
        entries.push(DirectoryEntry { group, id, extent });
        payloads.push(data);
    }
    (builder, entries, payloads)
}

impl Fixture {
    async fn upload(sizes: &[usize]) -> Self {
        let config = ThrottleConfig { wait_get_per_call: LATENCY, ..ThrottleConfig::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let packs = PackStore::new(objects.clone(), CLUSTER_ID);
        packs.set_deletion_validator(|| Box::pin(async { Ok(()) }));
        let (builder, entries, payloads) = build_pack(sizes);
        packs.upload(PACK, builder).await.unwrap();
        assert_eq!(std::mem::take(&mut packs.client.traffic.lock().get_requests), 1);
        let extents = entries.iter().map(|entry| entry.extent).collect();
        Self { objects, packs, entries, extents, payloads }
    }

    async fn read_all(&self) -> Result<Vec<Bytes>> {
        self.packs.read(PACK, &self.extents, Priority::Foreground).await
    }

    fn set_get_latency(&self, latency: Duration) {
        self.objects.config_mut(|config| config.wait_get_per_call = latency);
    }

    async fn modify_pack(&self, modify: impl FnOnce(&mut Vec<u8>)) {
        let path = format_pack_path(CLUSTER_ID, PACK);
        let mut bytes = self.objects.get(&path).await.unwrap().bytes().await.unwrap().to_vec();
        modify(&mut bytes);
        self.objects.put(&path, bytes.into()).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn slow_archive_gets_a_bounded_number_of_requests() {
    let fixture = Fixture::upload(&[100]).await;
    let (client, path) = (&fixture.packs.client, &format_pack_path(CLUSTER_ID, PACK));
    let start_gets = |class| {
        let get = move |_| async move {
            client.get_range(path, GetRange::Bounded(0..1), class, &Progress::default()).await
        };
        try_join_all(Vec::from_iter((0..1000).map(get)))
    };
    let count_gets = async {
        sleep(LATENCY / 2).await;
        client.traffic.lock().get_requests
    };
    let (urgent, background, running_count) = tokio::join!(
        start_gets(RequestClass::ClientRead),
        start_gets(RequestClass::Scrub),
        count_gets
    );
    assert_eq!((urgent.unwrap().len(), background.unwrap().len()), (1000, 1000));
    // The background requests fill the initial window.
    assert!((128 + 1..=128 + 16).contains(&running_count), "running_count={running_count}");

    fixture.set_get_latency(HANG);
    let start_time = Instant::now();
    assert!(matches!(
        start_gets(RequestClass::ClientRead).await,
        Err(StorageError::Unavailable(_))
    ));
    assert_eq!(start_time.elapsed(), retry::PROGRESS_TIMEOUT);
}

#[test]
fn futures_are_send() {
    fn assert_send(_: impl Send) {}
    let packs = PackStore::new(Arc::new(InMemory::new()), CLUSTER_ID);
    assert_send(packs.upload(PACK, PackBuilder::default()));
    assert_send(packs.read(PACK, &[], Priority::Foreground));
    assert_send((packs.read_directory(PACK), packs.list_packs(PACK.shard), packs.delete(PACK)));
}

#[tokio::test(start_paused = true)]
async fn packs_round_trip_with_few_parallel_gets() {
    let cases = [
        ("empty pack", vec![], 0),
        ("small group", vec![1, 700, 40_000, 9], 1),
        ("directory longer than the prefetch", vec![3; 30_000], 1),
        ("large payloads", vec![1 << 20; 9], 3),
    ];
    for (case_name, sizes, expected_get_count) in cases {
        let mut fixture = Fixture::upload(&sizes).await;
        fixture.extents.reverse();
        fixture.payloads.reverse();
        let start_time = Instant::now();
        let payloads = fixture.read_all().await.unwrap();
        assert!(start_time.elapsed() < 2 * LATENCY, "case: {case_name}");
        assert!(payloads == fixture.payloads, "case: {case_name}");
        assert_eq!(fixture.packs.get_traffic().get_requests, expected_get_count);
        assert_eq!(fixture.packs.read_directory(PACK).await.unwrap(), fixture.entries);
    }
}

#[test]
fn builder_refuses_a_damaged_payload() {
    let mut builder = PackBuilder::default();
    let id = PayloadId { boot: PACK.boot, sequence: 0 };
    let payload = Payload { id, checksum: 1, data: Bytes::from_static(b"data") };
    let result = builder.add(&GroupKey::new("t", "n", "g"), payload);
    assert!(matches!(result, Err(StorageError::Corrupt(_))), "{result:?}");
    assert_eq!(builder.payload_bytes(), 0);
}

#[tokio::test(start_paused = true)]
async fn upload_is_idempotent_and_never_replaces_a_pack() {
    let fixture = Fixture::upload(&[10, 20]).await;
    fixture.packs.upload(PACK, build_pack(&[10, 20]).0).await.unwrap();
    let result = fixture.packs.upload(PACK, build_pack(&[20, 10]).0).await;
    assert!(matches!(result, Err(StorageError::Corrupt(_))), "{result:?}");
    assert_eq!(fixture.read_all().await.unwrap(), fixture.payloads);
}

#[tokio::test(start_paused = true)]
async fn listing_covers_one_shard_of_one_cluster() {
    let Fixture { objects, packs, .. } = &Fixture::upload(&[10]).await;
    packs.upload(PackId { shard: ShardId(10), ..PACK }, build_pack(&[1]).0).await.unwrap();
    let other_cluster = PackStore::new(objects.clone(), BootId([9; 16]));
    other_cluster.upload(PackId { ordinal: 1, ..PACK }, build_pack(&[1]).0).await.unwrap();
    let foreign_path = format!("{}/notes.pack", format_shard_prefix(CLUSTER_ID, PACK.shard));
    objects.put(&foreign_path.into(), "text".into()).await.unwrap();

    let size = objects.head(&format_pack_path(CLUSTER_ID, PACK)).await.unwrap().size;
    assert_eq!(packs.list_packs(PACK.shard).await.unwrap(), [(PACK, size)]);
    packs.delete(PACK).await.unwrap();
    packs.delete(PACK).await.unwrap();
    assert_eq!(packs.list_packs(PACK.shard).await.unwrap(), []);
    assert!(matches!(packs.read_directory(PACK).await, Err(StorageError::NotFound(_))));
}

#[tokio::test(start_paused = true)]
async fn every_bit_flip_and_truncation_is_detected() {
    let size = Fixture::upload(&[5, 6]).await.packs.get_traffic().uploaded_bytes as usize;
    for position in 0..size {
        for is_truncation in [false, true] {
            let fixture = Fixture::upload(&[5, 6]).await;
            fixture
                .modify_pack(|bytes| match is_truncation {
                    true => bytes.truncate(position),
                    false => bytes[position] ^= 1,
                })
                .await;
            let error = match position < 11 {
                true => fixture.read_all().await.unwrap_err(),
                false => fixture.packs.read_directory(PACK).await.unwrap_err(),
            };
            assert!(matches!(error, StorageError::Corrupt(_)), "position {position}: {error:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unknown_format_version_is_named() {
    let fixture = Fixture::upload(&[5]).await;
    let footer = Footer { directory_offset: 0, directory_checksum: 0, format_version: 2 };
    fixture.modify_pack(|bytes| *bytes = footer.encode()).await;
    let error = fixture.packs.read_directory(PACK).await.unwrap_err();
    assert!(matches!(&error, StorageError::Fatal(text) if text.contains("format version 2")));
}

#[tokio::test(start_paused = true)]
async fn concurrent_readers_share_a_get_that_outlives_its_initiator() {
    let fixture = Fixture::upload(&[10, 20, 30]).await;
    let read_one = |extent| fixture.packs.read(PACK, extent, Priority::Foreground);
    let (cancelled, results) = tokio::join!(
        biased;
        timeout(LATENCY / 2, fixture.read_all()),
        try_join_all(fixture.extents.chunks(1).map(read_one))
    );
    assert!(cancelled.is_err());
    assert_eq!(results.unwrap().concat(), fixture.payloads);
    assert_eq!(fixture.packs.get_traffic().get_requests, 1);
    fixture.read_all().await.unwrap();
    assert_eq!(fixture.packs.get_traffic().get_requests, 2);
}

#[tokio::test(start_paused = true)]
async fn completed_get_is_shared_until_its_payloads_are_dropped() {
    let fixture = Fixture::upload(&[10, 2000, 30]).await;
    let count_gets = || fixture.packs.get_traffic().get_requests;
    let first_payloads = fixture.read_all().await.unwrap();
    assert_eq!((fixture.read_all().await.unwrap(), count_gets()), (fixture.payloads.clone(), 1));
    fixture.packs.read(PACK, &fixture.extents, Priority::Scrub).await.unwrap();
    assert_eq!(count_gets(), 2, "a background read checks the stored bytes");
    drop(first_payloads);
    let sparse_extents = [fixture.extents[0], fixture.extents[2]];
    let sparse = fixture.packs.read(PACK, &sparse_extents, Priority::Foreground).await.unwrap();
    assert!(sparse.iter().all(Bytes::is_unique), "a sparse read must not retain its gaps");
    assert_eq!(count_gets(), 3);
}

#[tokio::test(start_paused = true)]
async fn hedges_of_a_slow_archive_stay_within_their_budget() {
    let fixture = Fixture::upload(&[10]).await;
    // Every third GET is slow, which is more than the budget covers.
    for index in 0..600 {
        fixture.set_get_latency(if index % 3 == 0 { 8 * LATENCY } else { LATENCY / 10 });
        fixture.read_all().await.unwrap();
    }
    let hedge_count = fixture.packs.get_traffic().hedge_requests;
    assert!((1..=10 + 600 / 10).contains(&hedge_count), "hedge_count={hedge_count}");
}

#[tokio::test(start_paused = true)]
async fn hung_get_is_hedged_or_retried() {
    for (priority, expected_ms) in [(Priority::Foreground, 350), (Priority::Scrub, 1100)] {
        let fixture = Fixture::upload(&[10]).await;
        fixture.set_get_latency(HANG);
        let start_time = Instant::now();
        let (result, ()) =
            tokio::join!(fixture.packs.read(PACK, &fixture.extents, priority), async {
                sleep(LATENCY).await;
                fixture.set_get_latency(LATENCY);
            });
        assert_eq!(result.unwrap(), fixture.payloads);
        assert_eq!(start_time.elapsed().as_millis(), expected_ms, "priority: {priority:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn slow_archive_answers_and_unresponsive_archive_times_out() {
    let fixture = Fixture::upload(&[10]).await;
    let upload = |ordinal| fixture.packs.upload(PackId { ordinal, ..PACK }, build_pack(&[1]).0);
    fixture.objects.config_mut(|config| config.wait_put_per_call = Duration::from_secs(30));
    fixture.set_get_latency(Duration::from_secs(3));
    assert_eq!(fixture.read_all().await.unwrap(), fixture.payloads);
    upload(1).await.unwrap();

    fixture.set_get_latency(HANG);
    let start_time = Instant::now();
    let (read_result, upload_result) = tokio::join!(fixture.read_all(), upload(2));
    assert_eq!(start_time.elapsed().as_secs(), 5);
    for error in [read_result.unwrap_err(), upload_result.unwrap_err()] {
        assert!(matches!(&error, StorageError::Unavailable(text) if text.contains("archive")));
    }
}

#[tokio::test(start_paused = true)]
async fn hedged_get_transfers_its_bytes_once() {
    let fixture = Fixture::upload(&[500]).await;
    fixture.objects.config_mut(|config| config.wait_get_per_byte = Duration::from_millis(1));
    fixture.set_get_latency(3 * LATENCY);
    // The hedge starts at 250 ms, and its response arrives while the first body is in transit.
    let start_time = Instant::now();
    let (result, ()) = tokio::join!(fixture.read_all(), async {
        sleep(2 * LATENCY).await;
        fixture.set_get_latency(2 * LATENCY);
        sleep(2 * LATENCY).await;
        fixture.objects.config_mut(|config| config.wait_get_per_byte = Duration::ZERO);
    });
    assert_eq!(result.unwrap(), fixture.payloads);
    assert_eq!(fixture.packs.get_traffic().hedge_requests, 1);
    assert_eq!(start_time.elapsed(), 8 * LATENCY, "the body of the hedge was read");
}

fn name_services(stores: &[Arc<dyn ObjectStore>]) -> ArchiveServices {
    ArchiveServices::new((0..).map(|index| format!("service-{index}")).zip(stores.to_vec()))
}

/// Returns two services with the same pack, and a store for each order of them.
async fn create_striped_stores() -> ([Fixture; 2], [PackStore; 2]) {
    let services = [Fixture::upload(&[100]).await, Fixture::upload(&[100]).await];
    let stores = [[0, 1], [1, 0]].map(|order| {
        let objects = order.map(|index| services[index].objects.clone() as Arc<dyn ObjectStore>);
        PackStore::new(name_services(&objects), CLUSTER_ID).with_identity(
            2,
            PACK.boot,
            Default::default,
        )
    });
    (services, stores)
}

#[tokio::test(start_paused = true)]
async fn paused_service_does_not_block_the_read_of_a_pack_on_another() {
    let ([holder, paused], stores) = create_striped_stores().await;
    paused.packs.delete(PACK).await.unwrap();
    paused.set_get_latency(HANG);
    for packs in &stores {
        let result = packs.read(PACK, &holder.extents, Priority::Foreground).await;
        assert_eq!(result.unwrap(), holder.payloads);
    }
    holder.packs.delete(PACK).await.unwrap();
    for packs in &stores {
        let result = packs.read(PACK, &holder.extents, Priority::Foreground).await;
        assert!(matches!(result, Err(StorageError::Unavailable(_))), "result={result:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_duplicate_does_not_hide_the_intact_pack_of_any_service() {
    for is_truncated in [false, true] {
        let ([intact, damaged], stores) = create_striped_stores().await;
        let damage_pack = |bytes: &mut Vec<u8>| match is_truncated {
            true => bytes.truncate(50),
            false => bytes[50] ^= 1,
        };
        damaged.modify_pack(damage_pack).await;
        intact.set_get_latency(Duration::from_secs(3));
        for packs in &stores {
            for priority in [Priority::Foreground, Priority::Scrub] {
                let payloads = packs.read(PACK, &intact.extents, priority).await.unwrap();
                assert_eq!(payloads, intact.payloads, "is_truncated={is_truncated}");
            }
            assert_eq!(packs.read_directory(PACK).await.unwrap(), intact.entries);
            let salvaged = packs.salvage_extents(PACK, &intact.extents, Priority::Repair).await;
            assert_eq!(salvaged.unwrap().remove(0).unwrap(), intact.payloads[0]);
        }
        intact.set_get_latency(HANG);
        for packs in &stores {
            let result = packs.read(PACK, &intact.extents, Priority::Scrub).await;
            assert!(matches!(result, Err(StorageError::Unavailable(_))), "result={result:?}");
        }
        intact.set_get_latency(LATENCY);
        intact.modify_pack(damage_pack).await;
        for packs in &stores {
            let result = packs.read(PACK, &intact.extents, Priority::Scrub).await;
            assert!(matches!(result, Err(StorageError::Corrupt(_))), "result={result:?}");
        }
    }
}

/// ARCHIVE-42
#[tokio::test(start_paused = true)]
async fn fence_of_a_stored_pack_writes_no_tombstone_to_another_service() {
    let services = [(); 2].map(|()| Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
    let packs = PackStore::new(name_services(&services), CLUSTER_ID);
    let size = packs.upload(PACK, build_pack(&[100]).0).await.unwrap();
    for (pack, expected_sizes) in [(PACK, vec![size]), (PackId { ordinal: 1, ..PACK }, vec![0, 0])]
    {
        packs.fence_upload(pack).await.unwrap();
        let (path, mut sizes) = (format_pack_path(CLUSTER_ID, pack), Vec::new());
        for service in &services {
            sizes.extend(service.head(&path).await.map(|object| object.size));
        }
        assert_eq!(sizes, expected_sizes, "pack={pack:?}");
    }
}
