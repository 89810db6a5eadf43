//! Signs requests with the time of the S3 service while the clock of this machine is wrong.
//!
//! A service refuses a signature whose time is 15 minutes off, and `object_store` signs only with the
//! local clock. This layer of its HTTP client takes the time from the `Date` header of such a refusal,
//! and replaces the signatures from then on. With a correct clock it changes no request.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use async_trait::async_trait;
use aws_credential_types::Credentials;
use aws_sigv4::http_request::{
    PercentEncodingMode, SignableBody, SignableRequest, SigningSettings, UriPathNormalizationMode,
    sign,
};
use aws_sigv4::sign::v4::SigningParams;
use object_store::client::{
    HttpClient, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use parking_lot::Mutex;
use reqwest::header::{AUTHORIZATION, DATE};
use tokio::time::Instant;

use super::versions::BucketAccess;

/// A refusal whose `Date` is closer than this to the time of the signature has another cause.
const MAX_SKEW: Duration = Duration::from_secs(60);

/// A `Date` of the service, and when it was received.
type ServiceTime = (SystemTime, Instant);

pub(super) struct SigningTimeService {
    client: HttpClient,
    bucket: Arc<BucketAccess>,
    /// Absent until the service has contradicted the local clock.
    service_time: Mutex<Option<ServiceTime>>,
}

impl std::fmt::Debug for SigningTimeService {
    /// It omits `bucket`, whose credential provider may itself have a `SigningTimeService`.
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.client.fmt(formatter)
    }
}

fn is_skewed(left: SystemTime, right: SystemTime) -> bool {
    left.duration_since(right).unwrap_or_else(|error| error.duration()) > MAX_SKEW
}

fn parse_refusal_date(response: &HttpResponse) -> Option<SystemTime> {
    let date =
        response.headers().get(DATE).filter(|_| matches!(response.status().as_u16(), 400..=403))?;
    httpdate::parse_http_date(date.to_str().ok()?).ok()
}

/// The credential provider uses the same client. Its own requests must not wait for a credential.
fn has_bucket_signature(request: &HttpRequest) -> bool {
    let authorization = request.headers().get(AUTHORIZATION);
    authorization.is_some_and(|value| value.as_bytes().starts_with(b"AWS4-HMAC-SHA256 "))
        && request.uri().query() != Some("session")
}

impl SigningTimeService {
    pub fn wrap_client(client: HttpClient, bucket: Arc<BucketAccess>) -> HttpClient {
        HttpClient::new(Self { client, bucket, service_time: Mutex::default() })
    }

    /// The headers of `request` already have the session token and the digest of the body.
    async fn replace_signature(
        &self,
        request: &mut HttpRequest,
        time: SystemTime,
    ) -> Result<(), Box<dyn std::error::Error + Send + Sync>> {
        let provider = self.bucket.credentials.get().ok_or("the bucket has no credentials")?;
        let key = provider.get_credential().await?;
        let identity = Credentials::new(&key.key_id, &key.secret_key, None, None, "archive").into();
        let mut settings = SigningSettings::default();
        settings.percent_encoding_mode = PercentEncodingMode::Single;
        settings.uri_path_normalization_mode = UriPathNormalizationMode::Disabled;
        let parameters = SigningParams::builder().identity(&identity).region(&self.bucket.region);
        let parameters = parameters.name("s3").time(time).settings(settings).build()?.into();

        request.headers_mut().remove(AUTHORIZATION);
        request.headers_mut().remove("x-amz-date");
        let digest = request.headers().get("x-amz-content-sha256");
        let digest = digest.ok_or("the request has no x-amz-content-sha256")?.to_str()?;
        let headers = request.headers().iter();
        let signable = SignableRequest::new(
            request.method().as_str(),
            request.uri().to_string(),
            headers.filter_map(|(name, value)| Some((name.as_str(), value.to_str().ok()?))),
            SignableBody::Precomputed(digest.to_owned()),
        )?;
        // The trace events of the library would include the session token and the SSE-C key.
        let output = tracing::dispatcher::with_default(&tracing::Dispatch::none(), || {
            sign(signable, &parameters)
        });
        let (instructions, _) = output?.into_parts();
        instructions.apply_to_request_http1x(request);
        Ok(())
    }

    async fn send_request(
        &self,
        mut request: HttpRequest,
        time: SystemTime,
    ) -> Result<HttpResponse, HttpError> {
        if is_skewed(time, SystemTime::now()) {
            let result = self.replace_signature(&mut request, time).await;
            result.map_err(|error| {
                HttpError::new(HttpErrorKind::Unknown, std::io::Error::other(error))
            })?;
        }
        self.client.execute(request).await
    }
}

#[async_trait]
impl HttpService for SigningTimeService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if !has_bucket_signature(&request) {
            return self.client.execute(request).await;
        }
        let service_time = *self.service_time.lock();
        let time = service_time
            .map_or_else(SystemTime::now, |(date, receipt_time)| date + receipt_time.elapsed());
        let response = self.send_request(request.clone(), time).await?;
        match parse_refusal_date(&response) {
            // A refused request has had no effect, so it can be repeated.
            Some(date) if is_skewed(date, time) => {
                *self.service_time.lock() = Some((date, Instant::now()));
                self.send_request(request, date).await
            }
            _ => Ok(response),
        }
    }
}
