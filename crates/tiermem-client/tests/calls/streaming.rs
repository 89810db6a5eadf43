//! Uploads and downloads, with interruptions.

use std::io::Cursor;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tiermem_client::{Bytes, Error, ErrorKind, Put, api};

use crate::mock::{Fault, MockCluster};

fn generate_data(size: usize) -> Bytes {
    (0..size).map(|index| (index % 251) as u8).collect()
}

fn fail_over(cluster: &MockCluster) {
    cluster.proxies[0].pause();
    cluster.elect(2);
}

#[tokio::test]
async fn interrupted_commit_and_read_restart_as_a_whole() {
    let freeze = Fault::Hang(|cluster| cluster.proxies[1].freeze_connections());
    let faults = [Fault::InterruptUpload(1 << 20, fail_over), Fault::Delay(Duration::ZERO), freeze];
    let group = MockCluster::start(faults).await.connect().group("n", "g");
    let value = generate_data(9_000_001);
    let records = [0, 3, 2_000_000, 0, 700_000, 700_000, 1].map(generate_data);
    group.commit().put("a", value.clone()).append("t", records.clone()).await.unwrap();
    let snapshot = group.read().object("a").trace("t").await.unwrap();
    assert_eq!(snapshot.version, 1);
    assert!(snapshot.data("a") == Some(&value) && snapshot.records("t") == records);
}

#[tokio::test]
async fn reader_is_repeated_within_the_replay_limit() {
    let cluster = MockCluster::start([Fault::InterruptUpload(2 << 20, fail_over)]).await;
    let value = generate_data(20_000_001);
    let put = Put::from_reader(Cursor::new(value.clone()));
    cluster.connect().group("n", "g").commit().put_with("a", put).await.unwrap();
    assert!(cluster.state.lock().value == value);
}

#[tokio::test]
async fn source_beyond_the_replay_limit_fails_without_effect() {
    let cluster = MockCluster::start([Fault::InterruptUpload(65 << 20, fail_over)]).await;
    let put = Put::from_stream(stream::repeat(Ok(generate_data(1 << 20))));
    let error = cluster.connect().group("n", "g").commit().put_with("a", put).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Unavailable);
    assert_eq!(cluster.state.lock().attempted_ids, []);
}

#[tokio::test]
async fn failing_source_has_no_effect() {
    let cluster = MockCluster::start([]).await;
    let expected = Error::invalid_argument("the source failed");
    let put = Put::from_stream(stream::iter([Ok(generate_data(10)), Err(expected.clone())]));
    let result = cluster.connect().group("n", "g").commit().put_with("a", put).await;
    assert_eq!(result, Err(expected));
    assert_eq!(cluster.state.lock().attempted_ids, []);
}

#[tokio::test]
async fn streams_outlast_the_timeout_while_they_progress() {
    let faults = [Fault::Delay(Duration::ZERO), Fault::Throttle(Duration::from_millis(100))];
    let client = MockCluster::start(faults).await.connect().with_timeout(Duration::from_secs(2));
    let value = generate_data(3_000_000);
    let slow_source = stream::iter([value.clone()]).then(|chunk| async {
        tokio::time::sleep(Duration::from_millis(2500)).await;
        Ok(chunk)
    });
    let group = client.group("n", "g");
    group.commit().put_with("a", Put::from_stream(slow_source)).await.unwrap();
    assert!(group.get("a").await.unwrap() == Some(value));
}

#[tokio::test]
async fn upload_is_retried_at_a_second_failover_after_the_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let cut_connections = |cluster: &MockCluster| cluster.proxies[0].cut_connections();
    let faults = [1, 1, 1, 1, 8].map(|size| Fault::InterruptUpload(size, cut_connections));
    let cluster = MockCluster::start(faults).await;
    let source = stream::iter(0..8).then(async |_| {
        tokio::time::sleep(TIMEOUT / 5).await;
        Ok(Bytes::from("a"))
    });
    let group = cluster.connect().with_timeout(TIMEOUT).group("n", "g");
    group.commit().put_with("a", Put::from_stream(source)).await.unwrap();
    assert_eq!(cluster.state.lock().value.len(), 8);
}

#[tokio::test]
async fn download_resumes_only_at_the_same_version() {
    let hang = || [Fault::Hang(|_| {})];
    let cluster = MockCluster::start([]).await;
    let group = cluster.connect().group("n", "g");
    let value = generate_data(1_000_000);
    group.commit().put("a", value.clone()).await.unwrap();

    cluster.state.lock().faults.extend(hang());
    let download = group.download("a").await.unwrap().unwrap();
    fail_over(&cluster);
    let mut received = Vec::new();
    assert_eq!(download.write_to(&mut received).await.unwrap(), 1_000_000);
    assert!(received == value);

    cluster.state.lock().faults.extend(hang());
    let mut download = group.download("a").await.unwrap().unwrap();
    cluster.proxies[1].cut_connections();
    group.commit().put("a", value).await.unwrap();
    let error = download.by_ref().try_collect::<Vec<_>>().await.map(drop).unwrap_err();
    assert!(error.message.contains("has changed"), "message: {error}");
    download.write_to(Vec::new()).await.expect_err("the download is incomplete");
}

/// Each read ends within the timeout, but the reads need at least ten rounds of 300 ms.
#[tokio::test]
async fn timeout_covers_all_reads_of_read_many() {
    let read_count = 2560;
    let faults = (0..read_count).map(|_| Fault::Throttle(Duration::from_millis(300)));
    let client = MockCluster::start(faults).await.connect().with_timeout(Duration::from_secs(2));
    let objects = vec![api::ObjectRead { name: "a".into(), ..Default::default() }];
    let (namespace, group) = ("n".into(), "g".into());
    let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
    let result = client.read_many(vec![request; read_count]).await;
    assert_eq!(result.map(|responses| responses.len()).unwrap_err().kind(), ErrorKind::Unavailable);
}
