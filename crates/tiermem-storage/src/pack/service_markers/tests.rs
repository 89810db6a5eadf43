use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use object_store::{ObjectStore, ObjectStoreExt};
use tiermem_proto::{BootId, Epoch, ShardId};

use super::super::identity::MAX_CHECK_AGE;
use super::super::{ArchiveServices, CheckError, Confirmation, OpenRequests, PackBuilder};
use super::*;

const BOOT: BootId = BootId([3; 16]);
const HANG: Duration = Duration::from_secs(3600);

type Store = Arc<ThrottledStore<InMemory>>;

fn create_store() -> Store {
    Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()))
}

fn set_latency(store: &Store, latency: Duration) {
    store.config_mut(|config| {
        (config.wait_get_per_call, config.wait_put_per_call) = (latency, latency);
        (config.wait_list_per_call, config.wait_delete_per_call) = (latency, latency);
    });
}

async fn copy_objects(source: &Store, target: &Store) {
    for object in source.list(None).try_collect::<Vec<_>>().await.unwrap() {
        let body = source.get(&object.location).await.unwrap().bytes().await.unwrap();
        target.put(&object.location, body.into()).await.unwrap();
    }
}

async fn fork_store(source: &Store) -> Store {
    let copy = create_store();
    copy_objects(source, &copy).await;
    copy
}

async fn replace_objects(store: &Store, volume: &Store) {
    for object in store.list(None).try_collect::<Vec<_>>().await.unwrap() {
        store.delete(&object.location).await.unwrap();
    }
    copy_objects(volume, store).await;
}

/// Starts a node with named services, which knows the recorded markers of `predecessor`.
fn start_node(services: &[(&str, &Store)], predecessor: Option<&PackStore>) -> PackStore {
    let named = services.iter().map(|(name, store)| (name.to_string(), Arc::clone(store) as _));
    let packs = PackStore::new(ArchiveServices::new(named), BOOT);
    let packs = packs.with_identity(services.len(), BOOT, Default::default);
    if let Some((sequence, markers)) = predecessor.map(PackStore::get_recorded_markers) {
        packs.require_markers(sequence, markers);
    }
    packs
}

/// Advances the service with `index` as a control leader does. Returns whether that needed all services.
async fn advance_service(packs: &PackStore, index: usize) -> Result<bool> {
    static NEXT_RANDOM: AtomicU64 = AtomicU64::new(1);
    let (id, random) =
        (packs.list_marker_services()[index], NEXT_RANDOM.fetch_add(1, Ordering::Relaxed));
    let (update, needs_all) = match packs.advance_service(id, random).await? {
        Some(update) => (update, false),
        None => (packs.advance_all_services(id, random).await?, true),
    };
    let (sequence, mut markers) = packs.get_recorded_markers();
    assert!(update.apply(&mut markers));
    packs.require_markers(sequence + 1, markers);
    let (_, result) = update.results.into_iter().find(|(other, _)| *other == id).unwrap();
    result.map(|()| needs_all)
}

async fn check_service(packs: &PackStore, index: usize) -> bool {
    packs.check_markers_on(&[&packs.services[index]], NEW_CHECK).await.is_ok()
}

fn create_id(packs: &PackStore, index: usize) -> PackId {
    let pack = PackId { shard: ShardId(1), epoch: Epoch(1), boot: BOOT, ordinal: 0 };
    pack.with_service(packs.services[index].id)
}

#[tokio::test(start_paused = true)]
async fn advance_and_check_need_no_answer_of_another_service() {
    let [first, second] = [(); 2].map(|()| create_store());
    let packs = start_node(&[("a", &first), ("b", &second)], None);
    assert!(advance_service(&packs, 0).await.unwrap());
    set_latency(&second, HANG);
    // Only this advance waits for a survey.
    assert!(!advance_service(&packs, 0).await.unwrap());
    let initial_count = packs.get_traffic().claim_requests;
    assert!(!advance_service(&packs, 0).await.unwrap());
    assert!(check_service(&packs, 0).await);
    assert_eq!(packs.get_traffic().claim_requests - initial_count, 3);
    tokio::time::sleep(MAX_CHECK_AGE).await;
    let start_time = tokio::time::Instant::now();
    advance_service(&packs, 0).await.unwrap();
    assert!(start_time.elapsed() <= Duration::from_millis(500));

    advance_service(&packs, 1).await.unwrap_err();
    set_latency(&second, Duration::ZERO);
    assert!(!advance_service(&packs, 1).await.unwrap());
    assert_eq!(packs.get_recorded_markers().1.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn outdated_copy_of_a_service_is_refused_and_gets_no_marker() {
    let [first, second] = [(); 2].map(|()| create_store());
    let leader = start_node(&[("a", &first), ("b", &second)], None);
    advance_service(&leader, 0).await.unwrap();
    let outdated = fork_store(&first).await;
    advance_service(&leader, 0).await.unwrap();
    replace_objects(&first, &outdated).await;
    let node = start_node(&[("a", &first), ("b", &second)], Some(&leader));
    for packs in [&leader, &leader, &node] {
        advance_service(packs, 0).await.unwrap_err();
        assert_eq!([check_service(packs, 0).await, check_service(packs, 1).await], [false, true]);
    }
    assert_eq!(first.list(None).count().await, outdated.list(None).count().await);
}

/// ARCHIVE-51
#[tokio::test(start_paused = true)]
async fn unchanged_service_gets_no_marker_beside_an_outdated_one() {
    let [first, second] = [(); 2].map(|()| create_store());
    let leader = start_node(&[("a", &first), ("b", &second)], None);
    advance_service(&leader, 0).await.unwrap();
    let outdated = fork_store(&first).await;
    advance_service(&leader, 0).await.unwrap();
    let current = fork_store(&first).await;
    replace_objects(&first, &outdated).await;
    let node = start_node(&[("a", &first), ("b", &second)], Some(&leader));
    tokio::time::sleep(MAX_CHECK_AGE).await;
    let object_count = second.list(None).count().await;
    for packs in [&leader, &leader, &node] {
        advance_service(packs, 1).await.unwrap_err();
    }
    assert_eq!(second.list(None).count().await, object_count);

    replace_objects(&first, &current).await;
    assert!(!advance_service(&leader, 1).await.unwrap());
}

async fn exchange_objects(first: &Store, second: &Store) {
    let volume = fork_store(first).await;
    replace_objects(first, second).await;
    replace_objects(second, &volume).await;
}

#[tokio::test(start_paused = true)]
async fn pack_from_the_time_of_exchanged_addresses_is_found_afterwards() {
    let [first, second] = [(); 2].map(|()| create_store());
    let packs = start_node(&[("a", &first), ("b", &second)], None);
    let earlier_pack = create_id(&packs, 0);
    let pack = PackId { epoch: Epoch(2), ..earlier_pack };
    advance_service(&packs, 0).await.unwrap();
    for pack in [earlier_pack, pack] {
        packs.upload(pack, PackBuilder::default()).await.unwrap();
        // The first advance after an exchange fails, because it does not find its previous marker.
        assert_eq!(advance_service(&packs, 0).await.is_ok(), pack == earlier_pack);
        advance_service(&packs, 0).await.unwrap();
        exchange_objects(&first, &second).await;
    }
    let node = start_node(&[("a", &first), ("b", &second)], Some(&packs));
    node.read_directory(pack).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn pack_is_found_if_addresses_are_exchanged_right_after_a_listing() {
    let [first, second, third] = [(); 3].map(|()| create_store());
    let packs = start_node(&[("a", &first), ("b", &second), ("c", &third)], None);
    let pack = create_id(&packs, 0);
    advance_service(&packs, 0).await.unwrap();
    packs.upload(pack, PackBuilder::default()).await.unwrap();
    packs.find_services(pack.get_service()).await.unwrap();
    tokio::time::sleep(Duration::from_secs(1)).await;
    exchange_objects(&first, &second).await;
    packs.read_directory(pack).await.unwrap();
}

/// After the merge, the packs of `first` are on `second`, so a copy of that from before must be refused.
#[tokio::test(start_paused = true)]
async fn marker_of_a_merged_service_is_replaced_only_by_an_advance_of_all() {
    for replacement_name in ["a", "new"] {
        let [first, second, empty] = [(); 3].map(|()| create_store());
        let predecessor = start_node(&[("a", &first), ("b", &second)], None);
        advance_service(&predecessor, 0).await.unwrap();
        let unmerged = fork_store(&second).await;
        copy_objects(&first, &second).await;
        let leader = start_node(&[(replacement_name, &empty), ("b", &second)], Some(&predecessor));
        for has_advanced in [false, true] {
            if has_advanced {
                assert!(advance_service(&leader, 0).await.unwrap());
                assert!(!leader.has_unbound_markers());
            }
            assert!(check_service(&leader, 0).await && check_service(&leader, 1).await);
            let node = start_node(&[(replacement_name, &empty), ("b", &unmerged)], Some(&leader));
            assert!(!check_service(&node, usize::from(has_advanced)).await, "{replacement_name}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unbound_markers_stay_required_until_every_service_has_a_new_one() {
    let [first, second] = [(); 2].map(|()| create_store());
    let packs = start_node(&[("a", &first), ("b", &second)], None);
    let advance = packs.advance_sequence(&mut Default::default(), 7, false).await.unwrap();
    packs.require_markers(1, advance.markers);
    packs.check_and_register_services().await.unwrap();
    second.config_mut(|config| config.wait_put_per_call = HANG);
    assert!(advance_service(&packs, 0).await.unwrap());
    assert!(!advance_service(&packs, 0).await.unwrap());
    assert!(packs.has_unbound_markers());
    set_latency(&second, Duration::ZERO);
    assert!(advance_service(&packs, 1).await.unwrap());
    assert!(!packs.has_unbound_markers());
}

#[tokio::test(start_paused = true)]
async fn stored_pack_survives_an_unavailable_check() {
    let [first, second] = [(); 2].map(|()| create_store());
    let packs = start_node(&[("a", &first), ("b", &second)], None);
    advance_service(&packs, 0).await.unwrap();
    first.config_mut(|config| config.wait_get_per_call = HANG);
    let (pack, requests) = (create_id(&packs, 0), OpenRequests::default());
    let sent =
        packs.send_pack(pack, PackBuilder::default(), Confirmation::Batched, &requests).await;
    let mut sent = sent.unwrap();
    for _ in 0..20 {
        let result = packs.try_verify_upload(&mut sent, &requests).await;
        assert!(matches!(result, Err(CheckError::Unavailable(_))), "result={result:?}");
    }
    set_latency(&first, Duration::ZERO);
    packs.try_verify_upload(&mut sent, &requests).await.unwrap();
    assert!(requests.is_empty());
}

#[tokio::test(start_paused = true)]
async fn missing_pack_and_wrong_archive_fail_the_verification() {
    for has_wrong_archive in [false, true] {
        let store = create_store();
        let packs = start_node(&[("a", &store)], None);
        advance_service(&packs, 0).await.unwrap();
        packs.check_and_register_services().await.unwrap();
        packs.check_markers_on(&packs.list_services(), NEW_CHECK).await.unwrap();
        let (pack, requests) =
            (PackId { ordinal: 0, ..create_id(&packs, 0) }, OpenRequests::default());
        let volume = if has_wrong_archive { create_store() } else { fork_store(&store).await };
        if has_wrong_archive {
            replace_objects(&store, &volume).await;
        }
        let sent =
            packs.send_pack(pack, PackBuilder::default(), Confirmation::Batched, &requests).await;
        let mut sent = sent.unwrap();
        if !has_wrong_archive {
            replace_objects(&store, &volume).await;
        }
        let result = packs.try_verify_upload(&mut sent, &requests).await;
        assert!(matches!(result, Err(CheckError::Failed(_))), "result={result:?}");
        assert!(!requests.is_empty());
        assert!(!has_wrong_archive || store.list(None).count().await == 0);
    }
}

/// ARCHIVE-50. The PUT shares a check from before the replacement of the volume.
#[tokio::test(start_paused = true)]
async fn wrong_archive_keeps_no_batched_pack_whose_marker_has_failed() {
    for has_wrong_archive in [false, true] {
        let store = create_store();
        let packs = start_node(&[("a", &store)], None);
        advance_service(&packs, 0).await.unwrap();
        let requests = OpenRequests::default();
        let send_pack = |ordinal| {
            let pack = PackId { ordinal, ..create_id(&packs, 0) };
            packs.send_pack(pack, PackBuilder::default(), Confirmation::Batched, &requests)
        };
        // The first upload checks the whole archive, and the second only the markers.
        send_pack(0).await.unwrap();
        send_pack(1).await.unwrap();
        if has_wrong_archive {
            replace_objects(&store, &create_store()).await;
        }
        let mut sent = send_pack(2).await.unwrap();
        let object_count = store.list(None).count().await;
        let result = packs.check_unmarked_upload(&mut sent).await;
        assert_eq!(result.is_err(), has_wrong_archive, "result={result:?}");
        assert_eq!(store.list(None).count().await, object_count - usize::from(has_wrong_archive));
    }
}
