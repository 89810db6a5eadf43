//! A service with its clients.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::{ObjectStore, aws::AmazonS3Builder};
use reqwest::{Method, RequestBuilder};
use tempfile::TempDir;
use tiermem_archive::*;
use tiermem_config::EmulatorConfig;
use tiermem_storage::pack;
use tokio::{sync::oneshot, task::JoinHandle};

/// Returns a store whose deletions need no cluster.
pub fn create_pack_store(
    objects: Arc<dyn ObjectStore>,
    cluster_id: tiermem_proto::BootId,
) -> pack::PackStore {
    let packs = pack::PackStore::new(objects, cluster_id);
    packs.set_deletion_validator(|| Box::pin(async { Ok(()) }));
    packs
}

pub fn create_options(data_directory: &Path) -> ArchiveOptions {
    let (latency_min, latency_p99) = (Duration::ZERO, Duration::ZERO);
    ArchiveOptions {
        data_directory: data_directory.into(),
        listen_address: ([127, 0, 0, 1], 0).into(),
        emulator: EmulatorConfig { latency_min, latency_p99, ..EmulatorConfig::default() },
        credentials: None,
        advertise_host: None,
    }
}

pub fn generate_data(size: usize, seed: usize) -> Bytes {
    (0..size).map(|position| (position % 251 + seed) as u8).collect()
}

pub fn connect_bucket(endpoint: &str) -> Arc<dyn ObjectStore> {
    pack::connect(&format!("s3://{DEFAULT_BUCKET}"), Some(endpoint)).unwrap()
}

pub async fn wait_until(description: &str, condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(120), poll).await.expect(description);
}

pub struct Service {
    pub endpoint: String,
    pub objects: Arc<dyn ObjectStore>,
    pub directory: TempDir,
    http: reqwest::Client,
    shutdown: oneshot::Sender<()>,
    task: JoinHandle<()>,
}

impl Service {
    pub async fn start() -> Self {
        Self::start_in(TempDir::new().unwrap(), |_| {}).await
    }

    /// The data directory is `directory/data`.
    pub async fn start_in(directory: TempDir, configure: impl FnOnce(&mut EmulatorConfig)) -> Self {
        let mut options = create_options(&directory.path().join("data"));
        configure(&mut options.emulator);
        let server = ArchiveServer::bind(options).await.unwrap();
        let endpoint = format!("http://{}", server.local_address());
        let (shutdown, receiver) = oneshot::channel();
        let task = tokio::spawn(server.serve(async { receiver.await.unwrap_or_default() }));
        let objects = connect_bucket(&endpoint);
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
        Self { endpoint, objects, directory, http, shutdown, task }
    }

    pub async fn stop(self) -> TempDir {
        drop(self.shutdown);
        self.task.await.unwrap();
        // A child process of another test shares the lock of the service until its `exec`.
        let file = std::fs::File::open(self.directory.path().join("data/ARCHIVE_LOCK")).unwrap();
        wait_until("ARCHIVE_LOCK is released", async || file.try_lock().is_ok()).await;
        file.unlock().unwrap();
        self.directory
    }

    /// A stock client that signs each request and its body.
    pub fn connect_signed(&self) -> object_store::aws::AmazonS3 {
        AmazonS3Builder::new()
            .with_endpoint(&self.endpoint)
            .with_allow_http(true)
            // An explicit proxy that excludes the service overrides one from the environment.
            .with_proxy_url(&self.endpoint)
            .with_proxy_excludes("127.0.0.1")
            .with_bucket_name(DEFAULT_BUCKET)
            .with_access_key_id("any-key")
            .with_secret_access_key("any-secret")
            .build()
            .unwrap()
    }

    pub fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.endpoint))
    }

    /// Returns the status and the body.
    pub async fn send_request(&self, method: Method, path: &str, body: &str) -> (u16, String) {
        let request = self.build_request(method, path).header("content-length", body.len());
        let response = request.body(body.to_owned()).send().await.unwrap();
        (response.status().as_u16(), response.text().await.unwrap())
    }

    pub async fn set_faults(&self, faults: Faults) {
        let json = serde_json::to_string(&faults).unwrap();
        let (status, body) = self.send_request(Method::PUT, FAULTS_PATH, &json).await;
        assert_eq!(status, 200, "{body}");
    }

    pub async fn get_stats(&self) -> Stats {
        serde_json::from_str(&self.send_request(Method::GET, STATS_PATH, "").await.1).unwrap()
    }
}
