//! The pack store against the service, under each fault.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use bytesize::ByteSize;
use tempfile::TempDir;
use tiermem_archive::{Faults, Latency};
use tiermem_proto::codec::compute_checksum;
use tiermem_proto::{BootId, Epoch, GroupKey, PackId, PayloadId, ShardId};
use tiermem_storage::pack::{self, PackBuilder, PackStore};
use tiermem_storage::{Extent, Payload, Result, StorageError, scheduler::Priority};

use crate::fixture::{Service, create_pack_store, generate_data, wait_until};

const SHARD: ShardId = ShardId(3);
const BOOT: BootId = BootId([7; 16]);

struct TestPack {
    id: PackId,
    payloads: Vec<Bytes>,
}

impl TestPack {
    fn new(ordinal: u32, payload_count: usize, payload_size: usize) -> Self {
        let generate_payload = |index| generate_data(payload_size, index + ordinal as usize);
        Self {
            id: PackId { shard: SHARD, epoch: Epoch(1), boot: BOOT, ordinal },
            payloads: (0..payload_count).map(generate_payload).collect(),
        }
    }

    async fn upload(&self, packs: &PackStore) -> Result<u64> {
        let mut builder = PackBuilder::default();
        for (sequence, data) in (0..).zip(self.payloads.clone()) {
            let id = PayloadId { boot: BOOT, sequence };
            let payload = Payload { id, checksum: compute_checksum(&data), data };
            builder.add(&GroupKey::new("tenant", "namespace", "group"), payload)?;
        }
        packs.upload(self.id, builder).await
    }

    async fn verify(&self, packs: &PackStore) -> Result<()> {
        let describe = |(index, data): (usize, &Bytes)| Extent {
            offset: (index * data.len()) as u64,
            size: data.len() as u32,
            checksum: compute_checksum(data),
        };
        let extents: Vec<_> = self.payloads.iter().enumerate().map(describe).collect();
        assert!(packs.read(self.id, &extents, Priority::Foreground).await? == self.payloads);
        let directory = packs.read_directory(self.id).await?;
        assert!(directory.iter().map(|entry| entry.extent).eq(extents));
        Ok(())
    }
}

fn connect_packs(service: &Service, url: &str) -> PackStore {
    create_pack_store(pack::connect(url, Some(&service.endpoint)).unwrap(), BOOT)
}

async fn start_service() -> (Service, PackStore) {
    let service = Service::start().await;
    let packs = connect_packs(&service, "s3://tiermem/some/prefix");
    (service, packs)
}

#[track_caller]
fn assert_unavailable<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let is_expected = matches!(&result, Err(StorageError::Unavailable(text))
        if text.contains("archive") && text.contains(expected_text));
    assert!(is_expected, "expected {expected_text:?}: {result:?}");
}

#[tokio::test]
async fn intermittent_faults_are_invisible_to_the_caller() {
    let base = Faults { seed: Some(1), ..Faults::default() };
    let late_write_delay = Duration::from_millis(20);
    let latency = Some(Latency { min: Duration::from_millis(5), p99: Duration::from_millis(400) });
    let cases = [
        ("503", Faults { unavailable_probability: 0.15, ..base.clone() }),
        ("hang", Faults { hang_probability: 0.1, ..base.clone() }),
        ("short body", Faults { short_body_probability: 0.2, ..base.clone() }),
        ("late write", Faults { late_write_probability: 0.2, late_write_delay, ..base.clone() }),
        ("latency", Faults { latency, ..base }),
    ];
    let run_case = async |(case_name, faults): (&str, Faults)| {
        let (service, packs) = start_service().await;
        service.set_faults(faults.clone()).await;
        for ordinal in 0..12 {
            let pack = TestPack::new(ordinal, 5, 20_000);
            let size = pack.upload(&packs).await.expect(case_name);
            pack.verify(&packs).await.expect(case_name);
            assert!(packs.list_packs(SHARD).await.expect(case_name).contains(&(pack.id, size)));
            packs.delete(pack.id).await.expect(case_name);
        }
        let fault_count = service.get_stats().await.injected_faults;
        assert_eq!(fault_count > 0, faults.latency.is_none(), "case: {case_name}");
    };
    futures::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn outage_is_unavailable_and_loses_nothing() {
    let hang_duration = Duration::from_secs(3600);
    let cases = [
        (Faults { unavailable_probability: 1.0, ..Faults::default() }, "503"),
        (Faults { hang_probability: 1.0, hang_duration, ..Faults::default() }, "no response"),
    ];
    let run_case = async |(faults, expected_text): (Faults, &str)| {
        let (service, packs) = start_service().await;
        let (stored, new) = (TestPack::new(0, 9, 1 << 20), TestPack::new(1, 4, 1 << 20));
        stored.upload(&packs).await.unwrap();
        service.set_faults(faults).await;
        tokio::join!(
            async { assert_unavailable(stored.verify(&packs).await, expected_text) },
            async { assert_unavailable(new.upload(&packs).await, expected_text) },
            async { assert_unavailable(packs.list_packs(SHARD).await, expected_text) },
            async { assert_unavailable(packs.delete(new.id).await, expected_text) },
        );
        service.set_faults(Faults::default()).await;
        stored.verify(&packs).await.unwrap();
        assert_eq!(packs.get_latency_p99(), None);
    };
    futures::future::join_all(cases.map(run_case)).await;
}

#[tokio::test]
async fn permanently_short_body_is_unavailable_and_not_corrupt() {
    let (service, packs) = start_service().await;
    let pack = TestPack::new(0, 2, 100_000);
    pack.upload(&packs).await.unwrap();
    service.set_faults(Faults { short_body_probability: 1.0, ..Faults::default() }).await;
    assert_unavailable(pack.verify(&packs).await, "GET");
    assert!(packs.get_traffic().downloaded_bytes > 0);
}

#[tokio::test]
async fn writes_complete_after_the_client_has_failed() {
    let (service, packs) = start_service().await;
    let (deleted, uploaded) = (TestPack::new(0, 1, 10), TestPack::new(1, 1, 10));
    deleted.upload(&packs).await.unwrap();
    let late_write_delay = Duration::from_secs(4);
    let faults = Faults { late_write_probability: 1.0, late_write_delay, ..Faults::default() };
    service.set_faults(faults).await;
    tokio::join!(async { assert_unavailable(uploaded.upload(&packs).await, "PUT") }, async {
        assert_unavailable(packs.delete(deleted.id).await, "DELETE")
    },);
    wait_until("late PUT", async || uploaded.verify(&packs).await.is_ok()).await;
    let is_deleted =
        async || matches!(deleted.verify(&packs).await, Err(StorageError::NotFound(_)));
    wait_until("late DELETE", is_deleted).await;
}

#[tokio::test]
async fn tombstones_refuse_uploads() {
    let (_service, packs) = start_service().await;
    let (stored, absent) = (TestPack::new(0, 1, 10), TestPack::new(1, 1, 10));
    stored.upload(&packs).await.unwrap();
    for pack in [&stored, &absent] {
        packs.fence_upload(pack.id).await.unwrap();
    }
    stored.verify(&packs).await.unwrap();
    packs.replace_with_tombstone(stored.id).await.unwrap();
    for pack in [&stored, &absent] {
        pack.upload(&packs).await.unwrap_err();
    }
    assert_eq!(packs.list_packs(SHARD).await.unwrap(), []);
}

#[tokio::test]
async fn full_archive_refuses_uploads_until_space_is_freed() {
    let set_capacity =
        |config: &mut tiermem_config::EmulatorConfig| config.capacity = ByteSize::mib(20);
    let service = Service::start_in(TempDir::new().unwrap(), set_capacity).await;
    let packs = connect_packs(&service, "s3://tiermem");
    let (first, second) = (TestPack::new(0, 8, 1 << 20), TestPack::new(1, 16, 1 << 20));
    let assert_full = async || {
        let result = second.upload(&packs).await;
        let is_full =
            matches!(&result, Err(StorageError::Full(text)) if text.contains("archive tier"));
        assert!(is_full, "{result:?}");
    };
    first.upload(&packs).await.unwrap();
    assert_full().await;
    service.set_faults(Faults { full: true, ..Faults::default() }).await;
    first.verify(&packs).await.unwrap();
    packs.delete(first.id).await.unwrap();
    assert_full().await;
    service.set_faults(Faults::default()).await;
    second.upload(&packs).await.unwrap();
    second.verify(&packs).await.unwrap();
}

#[tokio::test]
async fn missing_bucket_is_not_reported_as_a_lost_pack() {
    let service = Service::start().await;
    let (packs, pack) = (connect_packs(&service, "s3://absent"), TestPack::new(0, 1, 10));
    assert_unavailable(pack.upload(&packs).await, "bucket does not exist");
    assert_unavailable(pack.verify(&packs).await, "bucket does not exist");
    assert_unavailable(packs.delete(pack.id).await, "bucket does not exist");
    assert_unavailable(packs.list_packs(SHARD).await, "bucket does not exist");
}

#[tokio::test]
async fn closed_port_is_unavailable() {
    // A bound socket that does not listen keeps other processes off the port.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let endpoint = format!("http://{}", socket.local_addr().unwrap());
    let packs = create_pack_store(pack::connect("s3://tiermem", Some(&endpoint)).unwrap(), BOOT);
    assert_unavailable(TestPack::new(0, 1, 10).upload(&packs).await, "Connection refused");
}

/// Prints the figures of `journal/design/archive-requests.md`.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement; run it with --ignored --nocapture"]
async fn measure_read_latency() {
    const READER_COUNT: u64 = 32;
    const READS_PER_READER: usize = 60;
    let use_defaults = |config: &mut _| *config = tiermem_config::EmulatorConfig::default();
    let service = Service::start_in(TempDir::new().unwrap(), use_defaults).await;
    let pack = TestPack::new(0, READER_COUNT as usize, 4096);
    let large_pack = TestPack::new(1, 16, 1 << 20);
    pack.upload(&connect_packs(&service, "s3://tiermem")).await.unwrap();
    for (case_name, priority, hang_probability, uploader_count) in [
        ("idle", Priority::Foreground, 0.0, 0),
        ("3% hangs, not hedged", Priority::Scrub, 0.03, 0),
        ("3% hangs, hedged", Priority::Foreground, 0.03, 0),
        ("8 concurrent uploads", Priority::Foreground, 0.0, 8),
    ] {
        service.set_faults(Faults { hang_probability, ..Faults::default() }).await;
        let packs = Arc::new(connect_packs(&service, "s3://tiermem"));
        let mut uploaders = tokio::task::JoinSet::new();
        for ordinal in 1..=uploader_count {
            let id = PackId { ordinal, ..pack.id };
            let (packs, pack) =
                (packs.clone(), TestPack { id, payloads: large_pack.payloads.clone() });
            uploaders.spawn(async move {
                loop {
                    pack.upload(&packs).await.unwrap();
                    packs.delete(id).await.unwrap();
                }
            });
        }
        let (start_time, start_stats) = (Instant::now(), service.get_stats().await);
        let run_reader = async |index: u64| {
            let checksum = compute_checksum(&pack.payloads[index as usize]);
            let extents = [Extent { offset: index * 4096, size: 4096, checksum }];
            let mut latencies = Vec::new();
            for _ in 0..READS_PER_READER {
                let start_time = Instant::now();
                packs.read(pack.id, &extents, priority).await.unwrap();
                latencies.push(start_time.elapsed());
            }
            latencies
        };
        let mut latencies =
            futures::future::join_all((0..READER_COUNT).map(run_reader)).await.concat();
        latencies.sort_unstable();
        let [min, p50, p99] =
            [0, 50, 99].map(|percent| latencies[latencies.len() * percent / 100].as_millis());
        let stats = service.get_stats().await;
        println!(
            "{case_name}: min {min}, p50 {p50}, p99 {p99} ms, {:.3} GETs/read, {:.0} MB/s",
            (stats.get_requests - start_stats.get_requests) as f64 / latencies.len() as f64,
            (stats.uploaded_bytes - start_stats.uploaded_bytes) as f64
                / start_time.elapsed().as_micros() as f64
        );
    }
}

/// Prints the latency of cold reads of 1 MiB on an archive whose bandwidth four nodes saturate.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
#[ignore = "a measurement; run it with --ignored --nocapture"]
async fn measure_reads_beside_saturating_uploads() {
    const DURATION: Duration = Duration::from_secs(45);
    let configure = |config: &mut tiermem_config::EmulatorConfig| {
        *config = Default::default();
        config.bandwidth = ByteSize::mb(60);
    };
    for (uploader_count, is_limited) in [(0, false), (6, false), (6, true)] {
        let service = Service::start_in(TempDir::new().unwrap(), configure).await;
        let run_node = async |node_index: u32| {
            let packs = connect_packs(&service, &format!("s3://tiermem/{node_index}"));
            let (pack, mut latencies) = (TestPack::new(0, 1, 1 << 20), Vec::new());
            let large_payloads = vec![pack.payloads[0].clone(); 16];
            pack.upload(&packs).await.unwrap();
            let checksum = compute_checksum(&pack.payloads[0]);
            let extents = [Extent { offset: 0, size: 1 << 20, checksum }];
            packs.read(pack.id, &extents, Priority::Foreground).await.unwrap();
            let run_uploader = async |ordinal| {
                let id = PackId { ordinal, ..pack.id };
                let pack = TestPack { id, payloads: large_payloads.clone() };
                loop {
                    let _permit =
                        if is_limited { Some(packs.acquire_upload_permit().await) } else { None };
                    pack.upload(&packs).await.unwrap();
                    packs.delete(id).await.unwrap();
                }
            };
            let run_reader = async {
                loop {
                    tokio::time::sleep(Duration::from_millis(300)).await;
                    let start_time = Instant::now();
                    packs.read(pack.id, &extents, Priority::Foreground).await.unwrap();
                    latencies.push(start_time.elapsed());
                }
            };
            let uploaders = futures::future::join_all((1..=uploader_count).map(run_uploader));
            let traffic = futures::future::join(uploaders, run_reader);
            let _: Result<(Vec<()>, ()), _> = tokio::time::timeout(DURATION, traffic).await;
            latencies
        };
        let mut latencies = futures::future::join_all((0..4).map(run_node)).await.concat();
        latencies.sort_unstable();
        let [p50, p90] = [50, 90].map(|percent| latencies[latencies.len() * percent / 100]);
        let rate = service.get_stats().await.uploaded_bytes as f64 / DURATION.as_micros() as f64;
        println!(
            "uploader_count={uploader_count}, is_limited={is_limited}: p50 {p50:.0?}, \
             p90 {p90:.0?}, {rate:.0} MB/s"
        );
    }
}

#[tokio::test]
async fn status_404_of_another_http_server_is_not_a_lost_pack() {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            while lines.next_line().await.unwrap().is_some_and(|line| !line.is_empty()) {}
            let reply = "HTTP/1.1 404 Not Found\r\nconnection: close\r\n\r\nno route";
            lines.get_mut().write_all(reply.as_bytes()).await.unwrap();
        }
    });
    let packs = create_pack_store(pack::connect("s3://bucket", Some(&endpoint)).unwrap(), BOOT);
    let pack = TestPack::new(0, 1, 100);
    for result in [pack.verify(&packs).await, packs.delete(pack.id).await] {
        let error = result.unwrap_err();
        assert!(matches!(error, StorageError::Unavailable(_)), "{error}");
        assert!(error.to_string().contains("archive.endpoint"), "{error}");
    }
}

#[tokio::test]
async fn claim_identifies_the_bundled_service() {
    let service = Service::start().await;
    let other_store = create_pack_store(Arc::new(object_store::memory::InMemory::new()), BOOT);
    for (packs, expected) in
        [(connect_packs(&service, "s3://tiermem/a"), true), (other_store, false)]
    {
        packs.write_claim(1, Default::default()).await.unwrap();
        assert_eq!(packs.detect_bundled_service(1).await, Ok(expected));
    }
}

#[tokio::test]
async fn pack_of_a_copy_is_listed_and_has_no_name_of_format_3() {
    let service = Service::start().await;
    let packs = connect_packs(&service, "s3://tiermem");
    for (ordinal, expected) in [(7, "-0000000007.pack"), (PackId::FIRST_COPY_ORDINAL, "-copy.pack")]
    {
        let pack = TestPack::new(ordinal, 1, 10);
        let size = pack.upload(&packs).await.unwrap();
        assert!(packs.list_packs(SHARD).await.unwrap().contains(&(pack.id, size)));
        assert!(pack::format_pack_path(BOOT, pack.id).as_ref().ends_with(expected));
    }
}

#[tokio::test]
async fn unrelated_keys_hide_no_cluster() {
    let (service, cluster_id) = (Service::start().await, tiermem_proto::BootId([7; 16]));
    for key in ["/notes", "tab%09/notes", "tab%09", &format!("{cluster_id}/claims/1")] {
        let path = format!("/tiermem/production/{key}");
        assert_eq!(service.send_request(reqwest::Method::PUT, &path, "text").await.0, 200);
    }
    let variables = [("AWS_SKIP_SIGNATURE".into(), "true".into())];
    let store = tiermem_storage::pack::connect_with_variables(
        "s3://tiermem/production",
        Some(&service.endpoint),
        variables,
    );
    let packs = create_pack_store(store.unwrap(), cluster_id);
    assert_eq!(packs.list_cluster_ids().await.unwrap(), [cluster_id]);
}

#[tokio::test]
async fn tombstone_is_an_absent_pack_and_no_failure_of_the_archive() {
    let ((_service, packs), pack) = (start_service().await, TestPack::new(0, 1, 100));
    packs.replace_with_tombstone(pack.id).await.unwrap();
    let result = packs.read_directory(pack.id).await;
    assert!(matches!(result, Err(StorageError::NotFound(_))), "{result:?}");
    assert!(!packs.get_health().has_failure());
}

#[tokio::test]
async fn file_that_is_truncated_while_the_service_runs_is_a_lost_pack() {
    let ((service, packs), pack) = (start_service().await, TestPack::new(0, 1, 100_000));
    pack.upload(&packs).await.unwrap();
    for file in std::fs::read_dir(service.directory.path().join("data/buckets/tiermem")).unwrap() {
        std::fs::write(file.unwrap().path(), "truncated").unwrap();
    }
    let result = pack.verify(&packs).await;
    assert!(matches!(result, Err(StorageError::NotFound(_))), "{result:?}");
}
