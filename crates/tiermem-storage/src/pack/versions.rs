//! Deletes the versions of a pack, which a versioned bucket keeps after a DELETE or a tombstone.
//!
//! `object_store` has no call for versions and hides the headers of a reply, so this is a layer of its
//! HTTP client. Invariant: the removal of a pack succeeds only once no version has its bytes. A bucket
//! without versioning gets one additional GET for each removal.

mod hidden_packs;

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use object_store::ClientOptions;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use reqwest::header::{CONTENT_LENGTH, IF_NONE_MATCH};
use reqwest::{Method, StatusCode, Url};
use serde::Deserialize;
use tiermem_proto::PackId;
use tokio::time::Instant;

use super::PackStore;
use super::checksum_proof::ChecksumService;
use super::client::ArchiveClient;
use super::prefix_listing::{filter_prefix_listing, is_prefix_listing};
use super::reply_check::ReplyCheckService;
use super::signing_time::SigningTimeService;

const VERSIONING_CHECK_INTERVAL: Duration = Duration::from_secs(600);

tokio::task_local! {
    /// The requests of each [`RequestKind`] of the current call, beyond the one that its caller counts.
    static REQUEST_COUNTS: [Cell<i64>; 5];
    /// It is set during [`run_sweep_deletions`].
    static SWEEP_SCOPE: ();
    /// Whether a reply within [`PackStore::is_behind_delete_marker`] has named a delete marker.
    static HAS_DELETE_MARKER: Cell<bool>;
}

/// Runs `deletions` of objects that only a listing names. A delete marker would hide such an object from
/// the next listing, so each needs a proof that its DELETE leaves no version.
pub async fn run_sweep_deletions<T>(deletions: impl Future<Output = T>) -> T {
    SWEEP_SCOPE.scope((), deletions).await
}

fn is_sweep() -> bool {
    SWEEP_SCOPE.try_with(|()| ()).is_ok()
}

#[derive(Clone, Copy)]
enum RequestKind {
    List,
    Delete,
    Get,
    Put,
    Head,
}

fn add_request_count(kind: RequestKind, change: i64) {
    let _ = REQUEST_COUNTS.try_with(|counts| counts[kind as usize].update(|count| count + change));
}

impl PackStore {
    /// Whether the current version of `pack` is a delete marker, so that an earlier one may have its bytes.
    pub async fn is_behind_delete_marker(&self, pack: PackId) -> crate::Result<bool> {
        let check =
            async { Ok(self.fetch_size(pack).await? == 0 && HAS_DELETE_MARKER.with(Cell::get)) };
        HAS_DELETE_MARKER.scope(Cell::new(false), check).await
    }
}

impl ArchiveClient {
    /// Runs `call`, and adds the requests for versions that it causes to the traffic counters.
    pub async fn count_version_requests<T>(&self, call: impl Future<Output = T>) -> T {
        let counted_call = async {
            let result = call.await;
            let [list_count, delete_count, get_count, put_count, head_count] =
                REQUEST_COUNTS.get().map(Cell::into_inner);
            let mut traffic = self.traffic.lock();
            traffic.list_requests = traffic.list_requests.saturating_add_signed(list_count);
            traffic.delete_requests = traffic.delete_requests.saturating_add_signed(delete_count);
            traffic.get_requests =
                traffic.get_requests.saturating_add_signed(get_count + head_count);
            traffic.head_requests = traffic.head_requests.saturating_add_signed(head_count);
            traffic.put_requests = traffic.put_requests.saturating_add_signed(put_count);
            result
        };
        REQUEST_COUNTS.scope(Default::default(), counted_call).await
    }
}

/// How the requests for the versions in one bucket are addressed and signed.
#[derive(Debug, Default)]
pub(super) struct BucketAccess {
    pub region: String,
    /// The path of the URL of the bucket, without a final slash.
    pub path: String,
    pub is_request_payer: bool,
    /// It is set once the store exists, unless requests are unsigned.
    pub credentials: OnceLock<AwsCredentialProvider>,
    /// A reply has shown that versioning is enabled or suspended. A bucket cannot leave that state.
    pub is_versioned: AtomicBool,
    /// The service has answered that it does not implement versioning.
    pub lacks_versioning: AtomicBool,
    /// The reply to an upload or a read has named a version. Some services do so without versioning.
    pub has_version_ids: AtomicBool,
    /// The latest conclusive probe has shown that the bucket has no versioning.
    pub has_passed_probe: AtomicBool,
    /// When the deletion of a claim or a sequence marker last asked for the versioning state.
    pub versioning_check_time: tokio::sync::Mutex<Option<Instant>>,
}

/// Adds the deletion of versions, the correction of the signing time, the comparison of checksums
/// and the check of replies to the clients of `connector`.
#[derive(Debug)]
pub(super) struct VersionConnector<C> {
    pub connector: C,
    pub bucket: Arc<BucketAccess>,
}

impl<C: HttpConnector> HttpConnector for VersionConnector<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = HttpClient::new(ReplyCheckService(self.connector.connect(options)?));
        let client = HttpClient::new(ChecksumService(client));
        let client = SigningTimeService::wrap_client(client, self.bucket.clone());
        Ok(HttpClient::new(VersionService { client, bucket: self.bucket.clone() }))
    }
}

#[derive(Debug, thiserror::Error)]
enum VersionError {
    #[error(
        "the bucket has versioning, and refuses to list or delete the versions of a deleted pack, \
         which keep erased data; allow s3:ListBucketVersions and s3:DeleteObjectVersion, and use \
         no Object Lock: status {}: {body}", status.as_u16()
    )]
    Refused { status: StatusCode, body: String },
    #[error("cannot delete the versions of a pack: {0}")]
    Failed(String),
}

fn describe_failure(cause: impl std::fmt::Display) -> VersionError {
    VersionError::Failed(cause.to_string())
}

impl From<VersionError> for HttpError {
    fn from(error: VersionError) -> Self {
        Self::new(HttpErrorKind::Unknown, error)
    }
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct VersionPage {
    version: Vec<Version>,
    delete_marker: Vec<Version>,
    is_truncated: bool,
    next_key_marker: String,
    next_version_id_marker: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Version {
    key: String,
    version_id: String,
    is_latest: bool,
    #[serde(default)]
    size: u64,
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct VersioningConfiguration {
    status: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Selection {
    AllVersions,
    NoncurrentVersions,
}

#[derive(Clone)]
struct VersionService {
    client: HttpClient,
    bucket: Arc<BucketAccess>,
}

impl std::fmt::Debug for VersionService {
    /// It omits `bucket`, whose credential provider may itself have a `VersionService`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.client.fmt(formatter)
    }
}

#[async_trait]
impl HttpService for VersionService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        hidden_packs::record_listing(self, &request);
        let is_pack = request.uri().path().ends_with(".pack");
        let is_control_object =
            ["/claims/", "/sequence/"].iter().any(|part| request.uri().path().contains(part));
        let is_overwrite = !request.headers().contains_key(IF_NONE_MATCH);
        let selection = match *request.method() {
            Method::DELETE if is_pack => Selection::AllVersions,
            Method::PUT if is_pack && is_overwrite => Selection::NoncurrentVersions,
            Method::DELETE if is_control_object => {
                return self.delete_control_object(request).await;
            }
            Method::GET if is_prefix_listing(&request) => {
                return filter_prefix_listing(self.client.execute(request).await?).await;
            }
            _ => {
                let response = self.client.execute(request).await?;
                self.bucket.has_version_ids.fetch_or(has_version(&response), Ordering::Relaxed);
                if is_pack && has_delete_marker(&response) {
                    let _ = HAS_DELETE_MARKER.try_with(|flag| flag.set(true));
                }
                return Ok(response);
            }
        };
        let url = Url::parse(&request.uri().to_string()).map_err(describe_failure)?;
        let is_versioned = || self.bucket.is_versioned.load(Ordering::Relaxed);
        let may_have_versions = is_versioned() || self.may_have_versioning(&url).await?;
        if may_have_versions && !is_versioned() {
            self.delete_evident_versions(&url, selection).await?;
        }
        // The versions go first. After a failure, a delete marker would hide the pack from the listing
        // of a repeated sweep, and each retry would add a version.
        if is_versioned() {
            self.delete_versions(&url, selection).await?;
            if selection == Selection::AllVersions {
                add_request_count(RequestKind::Delete, -1);
                return Ok(HttpResponse::new(Bytes::new().into()));
            }
        }
        let response = self.client.execute(request).await?;
        if !response.status().is_success() {
            return Ok(response);
        }
        let has_version = has_version(&response);
        if self.bucket.is_versioned.fetch_or(has_version, Ordering::Relaxed) || has_version {
            self.delete_versions(&url, selection).await?;
        } else if may_have_versions {
            // A reply need not show suspended versioning. A bucket that never had
            // versioning needs neither the permission nor the API to list versions.
            match self.list_versions(&url, selection).await {
                Ok((version_ids, _)) if version_ids.is_empty() => {}
                Ok(_) => self.delete_versions(&url, selection).await?,
                Err(VersionError::Refused { .. })
                    if !self.bucket.is_versioned.load(Ordering::Relaxed) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(response)
    }
}

fn has_version(response: &HttpResponse) -> bool {
    response.headers().get("x-amz-version-id").is_some_and(|id| id != "null")
        || has_delete_marker(response)
}

fn has_delete_marker(response: &HttpResponse) -> bool {
    response.headers().get("x-amz-delete-marker").is_some_and(|value| value == "true")
}

impl VersionService {
    /// Deletes a claim or a sequence marker. Its versions hold no user data, but slow the listings down.
    async fn delete_control_object(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let url = Url::parse(&request.uri().to_string()).map_err(describe_failure)?;
        let response = self.client.execute(request).await?;
        if response.status().is_success()
            && (has_version(&response) || self.detect_versioning(&url).await)
            && let Err(error) = self.delete_versions(&url, Selection::AllVersions).await
        {
            tracing::debug!(%error, path = url.path(), "cannot delete the versions of an object");
        }
        Ok(response)
    }

    /// Whether the bucket is known to have versioning. A reply need not show suspended versioning.
    async fn detect_versioning(&self, url: &Url) -> bool {
        let mut check_time = self.bucket.versioning_check_time.lock().await;
        if check_time.is_none_or(|time| time.elapsed() >= VERSIONING_CHECK_INTERVAL) {
            *check_time = Some(Instant::now());
            let _ = self.may_have_versioning(url).await;
        }
        self.bucket.is_versioned.load(Ordering::Relaxed)
    }

    /// Splits the `url` of an object into that of its bucket and its encoded key.
    fn split_url<'a>(&self, url: &'a Url) -> (Url, &'a str) {
        let segment_count = self.bucket.path.split('/').count();
        let encoded_key = url.path().splitn(segment_count + 1, '/').last().unwrap_or_default();
        let mut bucket_url = url.clone();
        bucket_url.set_path(&self.bucket.path);
        (bucket_url, encoded_key)
    }

    /// Returns false if the bucket of the object at `url` confirms that it has never had versioning.
    async fn may_have_versioning(&self, url: &Url) -> Result<bool, VersionError> {
        if self.bucket.lacks_versioning.load(Ordering::Relaxed) {
            return Ok(false);
        }
        let (mut bucket_url, _) = self.split_url(url);
        bucket_url.set_query(Some("versioning="));
        match self.send_request(RequestKind::Get, &bucket_url).await {
            Ok(body) => {
                let configuration: VersioningConfiguration =
                    quick_xml::de::from_reader(&body[..]).map_err(describe_failure)?;
                let is_versioned = !configuration.status.is_empty();
                self.bucket.is_versioned.fetch_or(is_versioned, Ordering::Relaxed);
                Ok(is_versioned)
            }
            Err(VersionError::Refused { status: StatusCode::NOT_IMPLEMENTED, .. }) => {
                self.bucket.lacks_versioning.store(true, Ordering::Relaxed);
                Ok(false)
            }
            Err(VersionError::Refused { .. }) => Ok(true),
            Err(error) => Err(error),
        }
    }

    /// For a bucket that refuses to tell its versioning state: deletes the versions of the object at `url`
    /// if its listing or an earlier reply names one. If the listing is forbidden too, it fails unless the
    /// object and a probe show that the removal leaves no version.
    async fn delete_evident_versions(
        &self,
        url: &Url,
        selection: Selection,
    ) -> Result<(), VersionError> {
        let has_version_ids = self.bucket.has_version_ids.load(Ordering::Relaxed);
        match self.list_versions(url, selection).await {
            Ok((ids, _)) if has_version_ids || ids.iter().any(|id| id != "null") => {
                self.delete_versions(url, selection).await
            }
            Err(error @ VersionError::Refused { status: StatusCode::FORBIDDEN, .. }) => {
                let has_version_ids = has_version_ids || self.has_version_id(url).await?;
                if self.probe_versioning(url, has_version_ids).await? { Err(error) } else { Ok(()) }
            }
            // The object may precede the versioning.
            Ok(_) if is_sweep() => match self.probe_versioning(url, false).await? {
                true => self.delete_versions(url, selection).await,
                false => Ok(()),
            },
            Ok(_) | Err(VersionError::Refused { .. }) => Ok(()),
            Err(error) => Err(error),
        }
    }

    async fn has_version_id(&self, url: &Url) -> Result<bool, VersionError> {
        let response = self.execute_request(RequestKind::Head, url).await?;
        match response.status().as_u16() {
            200..300 | 404 => Ok(has_version(&response)),
            code => Err(describe_failure(format_args!(
                "its HEAD request has status {code}; s3:GetBucketVersioning makes it unnecessary"
            ))),
        }
    }

    /// Whether the bucket has versioning. It uploads and deletes an empty object beside `url`, because the
    /// deletion of an absent key does not show that on all services. `has_version_ids` means that an earlier
    /// object has a version ID.
    async fn probe_versioning(
        &self,
        url: &Url,
        has_version_ids: bool,
    ) -> Result<bool, VersionError> {
        let record_result = |is_versioned: bool| {
            self.bucket.has_passed_probe.store(!is_versioned && has_version_ids, Ordering::Relaxed);
            Ok(is_versioned)
        };
        let mut probe_url = url.clone();
        probe_url.set_path(&format!("{}.probe", url.path()));
        let response = self.execute_request(RequestKind::Put, &probe_url).await?;
        match response.status().as_u16() {
            // If only earlier objects have version IDs, versioning is suspended.
            200..300 if has_version_ids && !has_version(&response) => return record_result(true),
            200..300 => {}
            // Only enabled versioning keeps an object without a version ID, and the reply to its
            // removal shows that. A row then makes the removal repeat, which a sweep lacks.
            400 | 403 | 507 if !has_version_ids && !is_sweep() => return Ok(false),
            403 if !has_version_ids => {
                return Err(describe_failure(
                    "the bucket refuses an empty probe for versioning; allow s3:GetBucketVersioning",
                ));
            }
            // A policy that requires headers, such as those for encryption, refuses the probe.
            403 => return record_result(true),
            // Only deletions make space in a full bucket.
            400 | 507 if self.bucket.has_passed_probe.load(Ordering::Relaxed) && !is_sweep() => {
                return Ok(false);
            }
            400 | 507 => {
                return Err(describe_failure(
                    "the bucket refuses an empty probe for versioning; allow s3:GetBucketVersioning, or add space",
                ));
            }
            code => return Err(describe_failure(format_args!("status {code}"))),
        }
        let response = self.execute_request(RequestKind::Delete, &probe_url).await?;
        if !response.status().is_success() {
            return Err(describe_failure(format_args!("status {}", response.status().as_u16())));
        }
        self.bucket.is_versioned.fetch_or(has_version(&response), Ordering::Relaxed);
        record_result(has_version(&response))
    }

    async fn delete_versions(&self, url: &Url, selection: Selection) -> Result<(), VersionError> {
        loop {
            let (version_ids, is_truncated) = self.list_versions(url, selection).await?;
            for version_id in &version_ids {
                let mut url = url.clone();
                url.query_pairs_mut().append_pair("versionId", version_id);
                match self.send_request(RequestKind::Delete, &url).await {
                    // A concurrent attempt has deleted the version.
                    Ok(_) | Err(VersionError::Refused { status: StatusCode::NOT_FOUND, .. }) => {}
                    Err(error) => return Err(error),
                }
            }
            if !is_truncated {
                return Ok(());
            }
        }
    }

    /// Returns the first page of the selected versions of the object at `url`, and whether more
    /// follow. Delete markers are last, so that their deletion does not make the pack current again.
    async fn list_versions(
        &self,
        url: &Url,
        selection: Selection,
    ) -> Result<(Vec<String>, bool), VersionError> {
        let (mut list_url, encoded_key) = self.split_url(url);
        list_url.set_query(Some(&format!("prefix={}&versions=", encoded_key.replace('/', "%2F"))));
        let (_, key) = list_url.query_pairs().next().expect("the query starts with the prefix");
        let body = self.send_request(RequestKind::List, &list_url).await?;
        let page: VersionPage = quick_xml::de::from_reader(&body[..]).map_err(describe_failure)?;
        // The versions of other keys with this prefix follow all of its own.
        let is_truncated = page.is_truncated
            && page.version.iter().chain(&page.delete_marker).all(|version| version.key == key);
        let versions = page.version.into_iter().chain(page.delete_marker).filter(|version| {
            version.key == key && (selection == Selection::AllVersions || !version.is_latest)
        });
        let version_ids = Vec::from_iter(versions.map(|version| version.version_id));
        if is_truncated && version_ids.is_empty() {
            return Err(describe_failure("a truncated listing has no version to delete"));
        }
        Ok((version_ids, is_truncated))
    }

    async fn execute_request(
        &self,
        kind: RequestKind,
        url: &Url,
    ) -> Result<HttpResponse, VersionError> {
        add_request_count(kind, 1);
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.method_mut() = match kind {
            RequestKind::List | RequestKind::Get => Method::GET,
            RequestKind::Delete => Method::DELETE,
            RequestKind::Head => Method::HEAD,
            RequestKind::Put => {
                request.headers_mut().insert(CONTENT_LENGTH, 0.into());
                Method::PUT
            }
        };
        *request.uri_mut() = url.as_str().parse().map_err(describe_failure)?;
        if let Some(provider) = self.bucket.credentials.get() {
            let credential = provider.get_credential().await.map_err(describe_failure)?;
            AwsAuthorizer::new(&credential, "s3", &self.bucket.region)
                .with_request_payer(self.bucket.is_request_payer)
                .try_authorize(&mut request, None)
                .map_err(describe_failure)?;
        }
        self.client.execute(request).await.map_err(describe_failure)
    }

    async fn send_request(&self, kind: RequestKind, url: &Url) -> Result<Bytes, VersionError> {
        let response = self.execute_request(kind, url).await?;
        let status = response.status();
        let body = response.into_body().bytes().await.map_err(describe_failure)?;
        match status.as_u16() {
            200..300 => Ok(body),
            400..=405 | 501 => {
                Err(VersionError::Refused { status, body: String::from_utf8_lossy(&body).into() })
            }
            code => {
                let body = String::from_utf8_lossy(&body);
                Err(describe_failure(format_args!("status {code}: {body}")))
            }
        }
    }
}
