//! Nodes that answer, but over a slow link, without state, or with a wrong clock.

use std::time::{Duration, SystemTime};

use futures::{StreamExt, stream};
use tiermem_client::{Bytes, Put};

use crate::mock::{CLUSTER_TIME_US, MockCluster};

#[tokio::test]
async fn large_messages_pass_a_slow_link() {
    let cluster = MockCluster::start([]).await;
    cluster.proxies.iter().for_each(|proxy| proxy.limit_bandwidth());
    let value = vec![7; 900_000];
    cluster.connect().group("n", "g").commit().put("a", value.clone()).await.unwrap();
    let snapshot = cluster.connect().group("n", "g").read().object("a").await.unwrap();
    assert!(snapshot.objects["a"].data == value);
}

#[tokio::test]
async fn repeatedly_dropped_connections_are_replaced_within_the_timeout() {
    let cluster = MockCluster::start([]).await;
    let group = cluster.connect().with_timeout(Duration::from_secs(7)).group("n", "g");
    for _ in 0..6 {
        group.commit().put("a", "value").await.unwrap();
        cluster.proxies[0].freeze_connections();
    }
}

#[tokio::test]
async fn calls_leave_a_former_leader_without_state() {
    let cluster = MockCluster::start([]).await;
    let group = cluster.connect().group("n", "g");
    group.commit().put("a", "first").await.unwrap();
    cluster.state.lock().empty_node_id = 1;
    cluster.elect(2);
    assert_eq!(group.commit().put("a", "second").await.unwrap().version, 2);
}

#[tokio::test]
async fn unconfirmed_time_of_the_seed_is_not_used() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().unconfirmed_node_id = 1;
    let request_id = cluster.connect().create_request_id().await.unwrap();
    assert!(request_id.issue_time_us < 2 * CLUSTER_TIME_US, "{request_id:?}");
    let now = cluster.connect().get_cluster_time().await.unwrap();
    let limit = SystemTime::UNIX_EPOCH + Duration::from_micros(2 * CLUSTER_TIME_US);
    assert!(now.is_confirmed && now.time < limit, "{now:?}");
    assert!(cluster.connect().estimate_cluster_time().await.unwrap() < limit);
}

#[tokio::test]
async fn disputed_time_has_the_bounds_of_the_nodes() {
    const SKEW: Duration = Duration::from_secs(3600);
    for skews in [[SKEW, SKEW, Duration::ZERO], [Duration::ZERO, SKEW, SKEW]] {
        for omits_time_bounds in [false, true] {
            let cluster = MockCluster::start([]).await;
            cluster.state.lock().disputed_skews = Some(skews);
            cluster.state.lock().omits_time_bounds = omits_time_bounds;
            let start_time = SystemTime::now();
            let client = cluster.connect();
            // The second result comes from the cache.
            for _ in 0..2 {
                let now = client.get_cluster_time().await.unwrap();
                assert!(now.min_time <= SystemTime::now(), "{now:?}");
                assert!(now.max_time >= start_time + SKEW, "{now:?}");
                assert_eq!((now.is_confirmed, now.can_lower_times), (false, !omits_time_bounds));
            }
        }
    }
}

#[tokio::test]
async fn request_id_has_the_local_time_during_a_dispute() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().disputed_skews = Some([3600, 3600, 0].map(Duration::from_secs));
    let (client, start_time) = (cluster.connect(), SystemTime::now() - Duration::from_secs(1));
    // The router has a time at the second call.
    for _ in 0..2 {
        let id = client.create_request_id().await.unwrap();
        let issue_time = SystemTime::UNIX_EPOCH + Duration::from_micros(id.issue_time_us);
        assert!((start_time..=SystemTime::now()).contains(&issue_time), "{id:?}");
    }
}

#[tokio::test]
async fn time_after_a_read_includes_a_pause_of_the_client_and_its_seed() {
    const PAUSE_US: u64 = 3_600_000_000;
    for unconfirmed_node_id in [0, 2] {
        let cluster = MockCluster::start([]).await;
        cluster.elect(2);
        let client = cluster.connect();
        client.group("n", "g").commit().put("a", "value").await.unwrap();
        client.get_cluster_time().await.unwrap();
        cluster.state.lock().time_offsets_us = [0, PAUSE_US, PAUSE_US];
        cluster.state.lock().unconfirmed_node_id = unconfirmed_node_id;
        let now = client.refresh_cluster_time(Some(("n", "g"))).await.unwrap();
        let expected = SystemTime::UNIX_EPOCH + Duration::from_micros(CLUSTER_TIME_US + PAUSE_US);
        assert!(
            now.is_confirmed && now.time >= expected,
            "unconfirmed_node_id={unconfirmed_node_id}: {now:?}"
        );
    }
}

#[tokio::test]
async fn time_that_contradicts_the_local_clock_is_verified() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().has_outdated_time = true;
    let now = cluster.connect().get_cluster_time().await.unwrap();
    let expected = SystemTime::UNIX_EPOCH + Duration::from_micros(CLUSTER_TIME_US);
    assert!(now.is_confirmed && now.time >= expected, "{now:?}");
}

#[tokio::test]
async fn upload_is_retried_after_its_source_was_idle_for_the_timeout() {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let cluster = MockCluster::start([]).await;
    let proxy = cluster.proxies[0].clone();
    let late_chunk = async move {
        tokio::time::sleep(TIMEOUT + Duration::from_secs(1)).await;
        proxy.cut_connections();
        tokio::time::sleep(Duration::from_secs(1)).await;
        Ok(Bytes::from("end"))
    };
    let source = stream::iter([Ok(Bytes::from(vec![0; 2 << 20]))]).chain(stream::once(late_chunk));
    let group = cluster.connect().with_timeout(TIMEOUT).group("n", "g");
    group.commit().put_with("a", Put::from_stream(source)).await.unwrap();
    assert_eq!(cluster.state.lock().value.len(), (2 << 20) + 3);
}

/// CLIENT-35. The sockets of the node and the proxy hold megabytes of the response, which take over 20 s.
#[tokio::test]
async fn commit_does_not_wait_behind_a_cancelled_read() {
    let cluster = MockCluster::start([]).await;
    let group = cluster.connect().group("n", "g");
    group.commit().put("a", vec![7; 8_000_000]).await.unwrap();
    group.read().object("a").await.unwrap();
    cluster.proxies.iter().for_each(|proxy| proxy.limit_downloads());
    let read = async { group.read().object("a").await };
    assert!(tokio::time::timeout(Duration::from_secs(2), read).await.is_err());
    let commit = async { group.commit().put("a", "value").await };
    tokio::time::timeout(Duration::from_secs(10), commit).await.unwrap().unwrap();
}

#[tokio::test]
async fn message_that_keeps_moving_outlasts_the_timeout() {
    let cluster = MockCluster::start([]).await;
    cluster.state.lock().read_part_bytes = Some(usize::MAX);
    let value = vec![7; 4_000_000];
    cluster.connect().group("n", "g").commit().put("a", value.clone()).await.unwrap();
    cluster.proxies.iter().for_each(|proxy| proxy.limit_bandwidth());
    // The message takes over 8 s.
    let group = cluster.connect().with_timeout(Duration::from_secs(6)).group("n", "g");
    assert!(group.read().object("a").await.unwrap().objects["a"].data == value);
}
