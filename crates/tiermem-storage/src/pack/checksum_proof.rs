//! Decides whether the archive has proved that a pack arrived intact, so that no read-back is needed.
//!
//! Some services ignore the checksum header of a PUT, and some return it without computing it. The
//! proof therefore has two parts, and without either the pack is read back:
//! - The reply to the PUT of the pack has the checksum that the node has sent.
//! - Within `PROOF_TTL`, its service has refused a probe whose body did not match its checksum.

use std::time::Duration;

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use object_store::{PutMode, PutOptions, path::Path};
use tiermem_proto::PackId;
use tokio::time::{Instant, timeout};

use super::PackStore;
use super::client::ArchiveClient;
use super::retry::PROGRESS_TIMEOUT;

const CHECKSUM_HEADERS: [&str; 2] = ["x-amz-checksum-crc64nvme", "x-amz-checksum-sha256"];
/// The error codes of S3 and of MinIO for a body that does not match its checksum.
const MISMATCH_CODES: [&str; 2] = ["<Code>BadDigest<", "<Code>XAmzContentChecksumMismatch<"];
const PROBE_BODY: &str = "The checksum of this text is sent with a body of zeros.";
const PROOF_TTL: Duration = Duration::from_secs(600);
/// The time until the next probe, after one that has proved nothing.
const RETRY_INTERVAL: Duration = Duration::from_secs(30);

/// An extension of `PutResult`: the reply has the checksum of the request.
#[derive(Clone)]
pub struct MatchingChecksum;

/// An extension of `PutOptions` that replaces the body by zeros after its checksum has been computed.
#[derive(Clone)]
pub struct DamagedBody;

/// The layer of the HTTP client that implements both extensions.
#[derive(Debug)]
pub(super) struct ChecksumService(pub HttpClient);

#[async_trait]
impl HttpService for ChecksumService {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if request.extensions().get::<DamagedBody>().is_some() {
            *request.body_mut() = vec![0; request.body().content_length()].into();
        }
        let checksum = (CHECKSUM_HEADERS.into_iter())
            .find_map(|name| Some((name, request.headers().get(name)?.clone())));
        let mut response = self.0.execute(request).await?;
        if checksum.is_some_and(|(name, value)| response.headers().get(name) == Some(&value)) {
            response.extensions_mut().insert(MatchingChecksum);
        }
        Ok(response)
    }
}

/// The result of the latest probe.
#[derive(Clone, Copy)]
pub(super) struct ProbeResult {
    is_refused: bool,
    expiry_time: Instant,
}

impl PackStore {
    /// Whether the service of `pack` has recently refused a wrong checksum. All callers share one probe.
    pub(super) async fn verifies_checksums(&self, pack: PackId) -> bool {
        let client = &self.get_upload_service(pack).client;
        let mut last_probe = client.last_checksum_probe.lock().await;
        if let Some(result) = last_probe.filter(|result| Instant::now() < result.expiry_time) {
            return result.is_refused;
        }
        let is_refused = self.probe_checksums(client).await;
        let expiry_time = Instant::now() + if is_refused { PROOF_TTL } else { RETRY_INTERVAL };
        *last_probe = Some(ProbeResult { is_refused, expiry_time });
        is_refused
    }

    /// Returns whether the service refuses a damaged body because of its checksum. A service that
    /// accepts it keeps one small object, because the PUT is conditional.
    async fn probe_checksums(&self, client: &ArchiveClient) -> bool {
        let path = Path::from(format!("{}/checksum-probe", self.cluster_id));
        let mut options = PutOptions::from(PutMode::Create);
        options.extensions.insert(DamagedBody);
        {
            let mut traffic = self.client.traffic.lock();
            traffic.claim_requests += 1;
            traffic.claim_write_requests += 1;
        }
        let put = client.store.put_opts(&path, PROBE_BODY.into(), options);
        let Ok(Err(error)) = timeout(PROGRESS_TIMEOUT, put).await else { return false };
        let text = error.to_string();
        MISMATCH_CODES.iter().any(|code| text.contains(code))
    }
}
