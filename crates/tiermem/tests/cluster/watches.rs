//! Followers, appenders and waits, beside the events that move or remove their data.

use std::time::Duration;

use futures::FutureExt;
use tiermem_client::api::watcher_client::WatcherClient;
use tiermem_client::api::{SplitShardRequest, WatchRequest};
use tiermem_client::{Appender, Bytes, ErrorKind, Follower, Group, Put, Record, Result, Tier};
use tokio::time::timeout;

use crate::support::command::expect_success;
use crate::support::{TIMEOUT, TestCluster, assert_contains, generate_data, wait_until};

async fn receive_record(follower: &mut Follower) -> Result<Record> {
    timeout(TIMEOUT, follower.receive_record()).await.expect("the follower is woken")
}

async fn expect_conflict(follower: &mut Follower, expected_text: &str) {
    let error = receive_record(follower).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::Conflict, "{error}");
    assert_contains(&error.message, &[expected_text]);
}

/// Appends one record, and returns a follower that has received it and waits for the next one.
async fn open_waiting_follower(group: &Group) -> (Follower, Record) {
    let offset = group.commit().append("log", ["first"]).await.unwrap().first_offsets["log"];
    let mut follower = group.follow("log", None).unwrap();
    loop {
        let record = receive_record(&mut follower).await.unwrap();
        if record.offset == offset {
            return (follower, record);
        }
    }
}

/// One appender and one follower of a trace whose records are their offsets.
struct Channel {
    appender: Appender,
    follower: Follower,
    record_count: u64,
}

impl Channel {
    fn open(group: &Group) -> Self {
        let appender = group.open_appender("log", Duration::from_millis(2)).unwrap();
        Self { appender, follower: group.follow("log", None).unwrap(), record_count: 0 }
    }

    /// Appends records during `event` and after it, and checks that each arrives once and in order.
    async fn stream_during(&mut self, event: impl Future<Output = ()>) {
        let (first_offset, mut event) = (self.record_count, std::pin::pin!(event));
        let mut append_record = || {
            self.appender.append(self.record_count.to_string()).unwrap();
            self.record_count += 1;
        };
        append_record();
        while timeout(Duration::from_millis(5), &mut event).await.is_err() {
            append_record();
        }
        append_record();
        for offset in first_offset..self.record_count {
            let record = receive_record(&mut self.follower).await.unwrap();
            assert_eq!((record.offset, record.data), (offset, offset.to_string().into()));
        }
        self.appender.flush().await.unwrap();
    }
}

#[tokio::test]
async fn each_record_arrives_once_across_migrations_splits_and_failures() {
    let mut cluster = TestCluster::start_with_options(|options| options.shard_count = 1).await;
    let (client, group) = (cluster.client.clone(), cluster.client.group("bela", "m"));
    let mut channel = Channel::open(&group);
    channel.stream_during(async {}).await;
    let idle_group = client.group("bela", "n");
    let (mut idle_follower, _) = open_waiting_follower(&idle_group).await;
    channel.stream_during(async { group.move_to(Tier::Archive).await.unwrap() }).await;
    let split =
        SplitShardRequest { namespace: "bela".into(), group: "a".into(), ..Default::default() };
    channel.stream_during(async { client.split_shard(split).await.map(|_| ()).unwrap() }).await;
    let find_leader = async || {
        let get_shards = async || client.get_routing().await.unwrap().shards;
        let shards = wait_until("the child has a leader", get_shards, |shards| {
            shards.len() == 2 && shards[1].leader_id != 0
        });
        shards.await[1].leader_id as usize - 1
    };

    let index = find_leader().await;
    channel.stream_during(async { cluster.node_mut(index).kill() }).await;
    cluster.launch_healthy().await;
    let index = find_leader().await;
    channel.stream_during(async { cluster.node_mut(index).pause().unwrap() }).await;
    cluster.node_mut(index).resume().unwrap();
    channel
        .stream_during(async {
            cluster.kill_all();
            cluster.launch_healthy().await;
        })
        .await;
    channel
        .stream_during(async { drop(client.erase_within(TIMEOUT, |_| {}).await.unwrap()) })
        .await;

    idle_group.commit().append("log", ["second"]).await.unwrap();
    assert_eq!(receive_record(&mut idle_follower).await.unwrap().data, "second");
    let snapshot = group.read().trace_tail("log", 0).await.unwrap();
    assert_eq!(snapshot.traces["log"].length, channel.record_count);
}

#[tokio::test]
async fn follower_fails_when_records_after_its_cursor_are_gone() {
    let cluster = TestCluster::start().await;
    let (client, group) = (&cluster.client, cluster.client.group("bela", "chat"));
    let (mut follower, first) = open_waiting_follower(&group).await;
    group.commit().append("log", ["second"]).trim_before("log", 1).await.unwrap();
    assert_eq!(receive_record(&mut follower).await.unwrap().data, "second");
    group.commit().append("log", ["third", "fourth"]).trim_to_last("log", 1).await.unwrap();
    expect_conflict(&mut follower, "trimmed to offset 3").await;
    expect_conflict(&mut group.follow("log", Some(&first.cursor)).unwrap(), "trimmed").await;
    for (name, cursor) in [("other", &*first.cursor), ("log", "17")] {
        let error =
            receive_record(&mut group.follow(name, Some(cursor)).unwrap()).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidArgument, "{error}");
    }

    let short_ttl = Duration::from_millis(1);
    let removals = [
        group.commit().delete_group().append("log", ["a"; 9]).send().map(|r| r.map(drop)).boxed(),
        group.commit().delete("log").send().map(|r| r.map(drop)).boxed(),
        group.commit().delete_range(Default::default()).send().map(|r| r.map(drop)).boxed(),
        group.commit().set_ttl("log", Some(short_ttl)).send().map(|r| r.map(drop)).boxed(),
        group.set_ttl(Some(short_ttl)).boxed(),
        client.delete_namespace("bela").map(|r| r.map(drop)).boxed(),
        group.commit().delete_group().put("log", "value").send().map(|r| r.map(drop)).boxed(),
    ];
    for removal in removals {
        let (mut follower, _) = open_waiting_follower(&group).await;
        removal.await.unwrap();
        expect_conflict(&mut follower, "deleted or replaced").await;
    }
    let error = receive_record(&mut group.follow("log", None).unwrap()).await.unwrap_err();
    assert_contains(&error.message, &["is not a trace"]);
}

#[tokio::test]
async fn large_records_and_long_traces_arrive_from_the_archive_without_a_touch() {
    let cluster = TestCluster::start_uncached().await;
    let group = cluster.client.group("bela", "chat");
    let sizes = [16 << 20, 0, 700 << 10, 700 << 10].into_iter().chain([3; 12_000]);
    let records = Vec::from_iter((0..).zip(sizes).map(|(seed, size)| generate_data(seed, size)));
    let appender = group.open_appender("log", Appender::DEFAULT_MAX_DELAY).unwrap();
    records.iter().for_each(|record| appender.append(record.clone()).unwrap());
    let oversized = Bytes::from(vec![0; (16 << 20) + 1]);
    assert_eq!(appender.append(oversized).unwrap_err().kind(), ErrorKind::LimitExceeded);
    appender.close().await.unwrap();
    assert_eq!(appender.append("late").unwrap_err().kind(), ErrorKind::InvalidArgument);
    group.move_to(Tier::Archive).await.unwrap();

    let mut follower = group.follow("log", None).unwrap();
    for (index, expected) in records.iter().enumerate() {
        let record = receive_record(&mut follower).await.unwrap();
        assert!(record.data == expected, "record {index} differs");
        if index % 5000 == 1 {
            follower = group.follow("log", Some(&record.cursor)).unwrap();
        }
    }
    assert_eq!(group.stat().await.unwrap().tier(), Tier::Archive);
}

#[tokio::test]
async fn appender_sends_nothing_after_a_refusal_or_an_abort() {
    let cluster =
        TestCluster::start_with(|config| config.nvme.capacity = bytesize::ByteSize::mib(64)).await;
    let group = cluster.client.group("bela", "chat");
    group.commit().put("value", "not a trace").await.unwrap();
    let appender = group.open_appender("value", Duration::ZERO).unwrap();
    appender.append("first").unwrap();
    let error = appender.flush().await.unwrap_err();
    assert_contains(&error.message, &["the first 0 of 1 records"]);
    group.commit().delete("value").await.unwrap();
    assert_eq!(appender.append("second"), Err(error));

    let appender = group.open_appender("log", Duration::from_secs(60)).unwrap();
    appender.append("first").unwrap();
    appender.flush().await.unwrap();
    appender.append("second").unwrap();
    assert!(appender.abort());
    assert_eq!(appender.flush().await.unwrap_err().kind(), ErrorKind::OutcomeUnknown);
    let snapshot = group.read().trace("log").trace("value").await.unwrap();
    assert!(snapshot.records("value").is_empty());
    assert_eq!(snapshot.records("log")[0], "first");

    // The pin keeps the records from leaving the tier, which therefore fills.
    group.set_target(Some(tiermem_client::Target::from_pin(Tier::Nvme))).await.unwrap();
    let appender = group.open_appender("large", Duration::ZERO).unwrap();
    let mut follower = group.follow("large", None).unwrap();
    let error = loop {
        let count = appender.get_acknowledged_count();
        appender.append(generate_data(count, 4 << 20)).unwrap();
        match appender.flush().await {
            Ok(()) => assert!(
                receive_record(&mut follower).await.unwrap().data == generate_data(count, 4 << 20)
            ),
            Err(error) => break error,
        }
    };
    assert_eq!(error.kind(), ErrorKind::TierFull, "{error}");
    let length = group.read().trace_tail("large", 0).await.unwrap().traces["large"].length;
    assert_eq!(length, appender.get_acknowledged_count());
}

#[tokio::test]
async fn wait_and_conditional_read_report_each_kind_of_change() {
    let cluster = TestCluster::start().await;
    let (client, group) = (&cluster.client, cluster.client.group("bela", "chat"));
    assert_eq!(group.read().object("a").if_changed_since(0).await, Ok(None));
    let (created, commit) =
        tokio::join!(group.wait_for_change(0, TIMEOUT), group.commit().put("a", "1").send());
    let version = commit.unwrap().version;
    assert_eq!(created, Ok(version));
    group.move_to(Tier::Archive).await.unwrap();
    client.group("bela", "other").commit().put("a", "1").await.unwrap();
    for max_wait in [Duration::ZERO, Duration::from_millis(50)] {
        assert_eq!(group.wait_for_change(version, max_wait).await, Ok(version));
    }
    assert_eq!(group.wait_for_change(version + 1, Duration::MAX).await, Ok(version));
    let request = tiermem_client::api::ReadRequest {
        namespace: "bela".into(),
        group: "chat".into(),
        ranges: vec![Default::default()],
        if_changed_since: Some(version),
        ..Default::default()
    };
    let response = client.read(request).await.unwrap();
    assert_eq!((response.version, response.ranges), (version, vec![]));
    let snapshot = group.read().object("a").if_changed_since(version - 1).await.unwrap().unwrap();
    assert_eq!(snapshot.data("a").unwrap(), "1");

    let expiring = Put::new("2").ttl(Duration::from_millis(1));
    let version = group.commit().put_with("b", expiring).await.unwrap().version;
    let version =
        timeout(TIMEOUT, group.wait_for_change(version, Duration::MAX)).await.unwrap().unwrap();
    assert_eq!(group.get("b").await, Ok(None));
    let wait = timeout(TIMEOUT, group.wait_for_change(version, Duration::MAX));
    assert_eq!(tokio::join!(wait, client.delete_namespace("bela")).0, Ok(Ok(0)));
    assert_eq!(group.read().if_changed_since(version).await.unwrap().unwrap().version, 0);
}

#[tokio::test]
async fn any_node_forwards_a_watch_and_a_restore_ends_its_cursors() {
    let mut cluster = TestCluster::start_with_options(|options| options.shard_count = 1).await;
    let group = cluster.client.group("bela", "chat");
    let (mut follower, first) = open_waiting_follower(&group).await;
    let request = WatchRequest {
        namespace: "bela".into(),
        group: "chat".into(),
        trace: Some("log".into()),
        cursor: first.cursor.clone(),
        offset: 0,
    };
    let mut streams = Vec::new();
    for endpoint in cluster.endpoints() {
        let mut stub = WatcherClient::connect(format!("http://{endpoint}")).await.unwrap();
        let mut responses = stub.watch(request.clone()).await.unwrap().into_inner();
        assert!(responses.message().await.unwrap().unwrap().records.is_empty());
        streams.push((stub, responses));
    }
    let command_line = cluster.create_command_line();
    command_line.get_text(&["backup"]).await;
    group.commit().append("log", ["lost"]).await.unwrap();
    for (mut stub, mut responses) in streams {
        // A change of the leader ends a stream.
        let response = match responses.message().await {
            Ok(response) => response,
            Err(_) => {
                stub.watch(request.clone()).await.unwrap().into_inner().message().await.unwrap()
            }
        };
        assert_eq!(response.unwrap().records, ["lost"]);
    }
    assert_eq!(receive_record(&mut follower).await.unwrap().data, "lost");

    (0..5).for_each(|index| cluster.node_mut(index).erase().unwrap());
    cluster.launch().await.unwrap();
    expect_success(command_line.run(&["restore"], b"").await);
    group.commit().append("log", ["other", "records"]).await.unwrap();
    expect_conflict(&mut follower, "restore").await;
}

#[tokio::test]
async fn accepted_loss_ends_the_cursors_of_its_shard() {
    let mut cluster = TestCluster::start_with_options(|options| options.shard_count = 1).await;
    let group = cluster.client.group("bela", "chat");
    let (mut follower, first) = open_waiting_follower(&group).await;
    let mut late_follower = group.follow("log", Some(&first.cursor)).unwrap();
    group.commit().append("log", ["second"]).await.unwrap();
    receive_record(&mut follower).await.unwrap();
    (0..3).for_each(|index| cluster.node_mut(index).kill());
    let names = Vec::from_iter((0..3).map(|index| cluster.node(index).name()));
    let arguments =
        [&["node", "declare-lost", "--accept-data-loss", "--assume-no-other-quorum"], &names[..]]
            .concat();
    expect_success(cluster.create_command_line().run(&arguments, b"").await);
    expect_conflict(&mut follower, "accepted loss").await;
    expect_conflict(&mut late_follower, "accepted loss").await;
}
