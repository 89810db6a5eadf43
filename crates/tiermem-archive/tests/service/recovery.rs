//! Start-up errors, and recovery after SIGKILL.

use std::fs;
use std::process::Stdio;

use object_store::ObjectStoreExt;
use reqwest::Method;
use tempfile::TempDir;
use tiermem_archive::{ArchiveOptions, ArchiveServer};
use tokio::io::{AsyncBufReadExt, BufReader};

use crate::fixture::{Service, connect_bucket, create_options, generate_data};

const CHILD_DIRECTORY_VARIABLE: &str = "TIERMEM_TEST_ARCHIVE_DIRECTORY";

async fn assert_bind_fails(options: ArchiveOptions, expected_text: &str) {
    let message = ArchiveServer::bind(options).await.err().expect(expected_text).to_string();
    assert!(message.contains(expected_text), "{message}");
}

#[tokio::test]
async fn start_errors_name_the_cause_and_change_nothing() {
    let (first, second) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let server = ArchiveServer::bind(create_options(first.path())).await.unwrap();
    assert_bind_fails(create_options(first.path()), "in use by another process").await;

    let listen_address = server.local_address();
    let options = ArchiveOptions { listen_address, ..create_options(second.path()) };
    assert_bind_fails(options, &format!("cannot listen on {listen_address}: Address")).await;

    let mut options = create_options(second.path());
    options.emulator.bandwidth = bytesize::ByteSize(0);
    assert_bind_fails(options.clone(), "bandwidth is 0").await;
    options.emulator.latency_min = std::time::Duration::from_secs(1);
    assert_bind_fails(options, "latency_min is 1s").await;

    let foreign_file = second.path().join("staging/notes");
    fs::create_dir(second.path().join("staging")).unwrap();
    fs::write(&foreign_file, "text").unwrap();
    assert_bind_fails(create_options(second.path()), "has format \"\"").await;
    fs::write(second.path().join("ARCHIVE_FORMAT"), "tiermem-archive 2\n").unwrap();
    assert_bind_fails(create_options(second.path()), "has format \"tiermem-archive 2\"").await;
    assert!(foreign_file.exists());
}

#[tokio::test]
async fn damaged_file_hides_no_other_object_and_can_be_deleted() {
    let service = Service::start().await;
    service.send_request(Method::PUT, "/tiermem/damaged", "data").await;
    let mut files = service.directory.path().join("data/buckets/tiermem").read_dir().unwrap();
    let path = files.next().unwrap().unwrap().path();
    service.send_request(Method::PUT, "/tiermem/intact", "data").await;
    let directory = service.stop().await;
    fs::File::options().write(true).open(&path).unwrap().set_len(20).unwrap();

    let service = Service::start_in(directory, |_| {}).await;
    assert_eq!(service.send_request(Method::GET, "/tiermem/damaged", "").await.0, 404);
    assert_eq!(
        service.send_request(Method::GET, "/tiermem/intact", "").await,
        (200, "data".into())
    );
    assert!(path.exists());
    assert_eq!(service.send_request(Method::DELETE, "/tiermem/damaged", "").await.0, 204);
    assert!(!path.exists(), "the bytes of a deleted object remain");
    let stats = service.get_stats().await;
    assert_eq!((stats.object_count, stats.stored_bytes), (1, 4));
}

#[tokio::test]
#[ignore = "the child process of acknowledged_objects_survive_sigkill"]
async fn run_child_service() {
    let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) else { return };
    let server = ArchiveServer::bind(create_options(directory.as_ref())).await.unwrap();
    println!("\nhttp://{}", server.local_address());
    // The parent holds the pipe, so the child does not outlive it.
    server.serve(async { drop(BufReader::new(tokio::io::stdin()).fill_buf().await) }).await;
}

#[tokio::test]
async fn acknowledged_objects_survive_sigkill() {
    const OBJECT_BYTES: usize = 300_000;
    let directory = TempDir::new().unwrap();
    let mut child = tokio::process::Command::new(std::env::current_exe().unwrap())
        .args(["--exact", "recovery::run_child_service", "--ignored", "--nocapture"])
        .env(CHILD_DIRECTORY_VARIABLE, directory.path().join("data"))
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let objects = loop {
        let line = lines.next_line().await.unwrap().expect("the child prints its endpoint");
        if line.starts_with("http://") {
            break connect_bucket(&line);
        }
    };

    // Each writer overwrites its key with increasing versions. The first to reach 20 kills.
    let child = parking_lot::Mutex::new(child);
    let write_until_failure = async |writer: usize| {
        let path = writer.to_string().into();
        let mut acknowledged = 0;
        while objects.put(&path, generate_data(OBJECT_BYTES, acknowledged + 1).into()).await.is_ok()
        {
            acknowledged += 1;
            if acknowledged == 20 {
                child.lock().start_kill().unwrap();
            }
        }
        acknowledged
    };
    let versions = futures::future::join_all((0..8).map(write_until_failure)).await;
    assert!(versions.iter().any(|version| *version >= 20), "{versions:?}");
    child.into_inner().wait().await.unwrap();

    let service = Service::start_in(directory, |_| {}).await;
    for (writer, version) in versions.into_iter().enumerate().filter(|(_, version)| *version > 0) {
        let response = service.objects.get(&writer.to_string().into()).await.unwrap();
        let data = response.bytes().await.unwrap();
        let allowed = [version, version + 1].map(|version| generate_data(OBJECT_BYTES, version));
        assert!(allowed.contains(&data), "writer {writer}, version {version}");
    }
    let stats = service.get_stats().await;
    assert_eq!(stats.stored_bytes, stats.object_count * OBJECT_BYTES as u64);
    assert_eq!(service.directory.path().join("data/staging").read_dir().unwrap().count(), 0);
}
