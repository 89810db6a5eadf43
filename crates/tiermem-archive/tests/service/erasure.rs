//! Tombstones against conflicts and stalled uploads.

use std::sync::atomic::{AtomicBool, Ordering};

use object_store::ObjectStoreExt;
use tiermem_storage::pack::PackBuilder;
use tokio::io::AsyncWriteExt;

use crate::fixture::{Service, wait_until};
use crate::mock_bucket::start_bucket;
use crate::other_services::{PACK, connect_packs};

#[tokio::test]
async fn tombstone_is_repeated_after_a_conflict() {
    let (endpoint, bucket) = start_bucket().await;
    let (packs, is_refused) = (connect_packs(&endpoint, "").unwrap(), AtomicBool::new(true));
    packs.upload(PACK, PackBuilder::default()).await.unwrap();
    bucket.lock().select_refusal = Some(Box::new(move |_| {
        is_refused.swap(false, Ordering::Relaxed).then_some((409, "OperationAborted"))
    }));
    packs.replace_with_tombstone(PACK).await.unwrap();
    assert_eq!(bucket.lock().list_sizes(), [Some(0)]);
}

#[tokio::test]
async fn tombstone_removes_the_staged_data_of_a_stalled_upload() {
    let service = Service::start().await;
    let count_staged_files =
        || service.directory.path().join("data/staging").read_dir().unwrap().count();
    let address = service.endpoint.strip_prefix("http://").unwrap();
    let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let request = b"PUT /tiermem/a HTTP/1.1\r\nif-none-match: *\r\ncontent-length: 10\r\n\r\nhalf";
    socket.write_all(request).await.unwrap();
    wait_until("the upload is staged", async || count_staged_files() == 1).await;
    service.objects.put(&"a".into(), "".into()).await.unwrap();
    wait_until("the upload is removed", async || count_staged_files() == 0).await;
}

/// ERASE-43
#[tokio::test]
async fn pack_behind_a_delete_marker_is_told_from_a_lost_one() {
    let (endpoint, bucket) = start_bucket().await;
    let packs = connect_packs(&endpoint, "").unwrap();
    assert!(!packs.is_behind_delete_marker(PACK).await.unwrap());
    bucket.lock().versions = vec![(1, Some(100)), (2, None)];
    assert!(packs.is_behind_delete_marker(PACK).await.unwrap());
}
