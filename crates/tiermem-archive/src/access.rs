//! Decides whether a request may reach the gateway. A refused request has no effect on it.

use std::sync::Arc;

use hyper::header::{AUTHORIZATION, CONTENT_TYPE};
use hyper::http::{Extensions, request::Parts};
use hyper::{HeaderMap, Method, Request, Uri};
use s3s::auth::{S3Auth, SecretKey};
use s3s::config::{S3Config, StaticConfigProvider};
use s3s::route::S3Route;
use s3s::service::{S3Service, S3ServiceBuilder};
use s3s::{Body, HttpResponse, S3Request, S3Response, S3Result, StdError, s3_error};
use tiermem_security::{Credentials, SecretHash, TokenParts, check_browser_request};
use tracing::{Dispatch, instrument::WithSubscriber};

/// The paths of the counters and faults.
pub(crate) const ADMINISTRATION_PREFIX: &str = "/_tiermem/";

/// Without credentials, every local program may make every request.
pub(crate) struct AccessControl(Option<Verifier>);

struct Verifier {
    /// Checks the signature of a request head, and runs no operation.
    signatures: S3Service,
    admin_token_hash: Option<SecretHash>,
}

/// Refuses any other key with the code of Amazon S3, which `SimpleAuth` does not use.
struct AccessKey {
    key_id: &'static str,
    secret: SecretKey,
}

#[async_trait::async_trait]
impl S3Auth for AccessKey {
    async fn get_secret_key(&self, key_id: &str) -> S3Result<SecretKey> {
        (key_id == self.key_id).then(|| self.secret.clone()).ok_or_else(|| {
            s3_error!(InvalidAccessKeyId, "the access key ID is not that of archive.credentials")
        })
    }
}

/// Takes every request with a valid signature; the default of [`S3Route`] refuses the others.
struct SignedRoute;

impl s3s::S3 for SignedRoute {}

#[async_trait::async_trait]
impl S3Route for SignedRoute {
    fn is_match(&self, _: &Method, _: &Uri, _: &HeaderMap, _: &mut Extensions) -> bool {
        true
    }

    async fn call(&self, _: S3Request<Body>) -> S3Result<S3Response<Body>> {
        Ok(S3Response::new(Body::empty()))
    }
}

/// Accepts a signature of any date, so that a wrong clock here or on a node refuses no request. The
/// usual limit of 15 minutes restricts replays, which TLS prevents. Presigned URLs still expire.
fn build_signature_service(key: AccessKey) -> S3Service {
    let mut config = S3Config::default();
    config.presigned_url_max_skew_time_secs = u32::MAX;
    let mut builder = S3ServiceBuilder::new(SignedRoute);
    builder.set_config(Arc::new(StaticConfigProvider::new(Arc::new(config))));
    builder.set_auth(key);
    builder.set_route(SignedRoute);
    builder.build()
}

impl AccessControl {
    pub fn new(credentials: Option<&Credentials>) -> Self {
        Self(credentials.map(|credentials| {
            let (key_id, secret) = credentials.derive_archive_keys();
            let signatures =
                build_signature_service(AccessKey { key_id, secret: secret.expose().into() });
            let admin_token = credentials.get_admin_token();
            let admin_token_hash = admin_token.map(|token| token.get_parts().secret_hash);
            Verifier { signatures, admin_token_hash }
        }))
    }

    /// Returns the response with which the request is refused, if it is.
    pub async fn find_refusal(&self, head: &Parts) -> Result<Option<HttpResponse>, StdError> {
        let refuse =
            |reason: &str| Ok(Some(s3_error!(AccessDenied, "{reason}").to_http_response()?));
        if let Err(reason) = check_browser_request(&head.uri, &head.headers, self.0.is_some()) {
            return refuse(reason);
        }
        let get_header = |name| head.headers.get(name).and_then(|value| value.to_str().ok());
        let content_type = get_header(CONTENT_TYPE).unwrap_or_default().to_ascii_lowercase();
        if head.method == Method::POST && content_type.starts_with("multipart/form-data") {
            return refuse("the service accepts no upload from an HTML form");
        }
        let Some(verifier) = &self.0 else { return Ok(None) };
        if head.uri.path().starts_with(ADMINISTRATION_PREFIX) {
            let token = get_header(AUTHORIZATION).and_then(tiermem_security::strip_bearer_scheme);
            return match token.and_then(TokenParts::parse) {
                Some(token) if Some(token.secret_hash) == verifier.admin_token_hash => Ok(None),
                _ => refuse("the request requires `Authorization: Bearer` with admin.token"),
            };
        }
        // The logs of s3s would include the headers.
        let call = verifier.signatures.call(Request::from_parts(head.clone(), Body::empty()));
        let response = call.with_subscriber(Dispatch::none()).await?;
        Ok(Some(response).filter(|response| !response.status().is_success()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn signature_of_any_date_is_verified() {
        let service = build_signature_service(AccessKey { key_id: "id", secret: "secret".into() });
        let past_signature = "12ff8925b066e837345590daa7aa9072f512ebc8bde9becf0ca11618b4e69ce2";
        let future_signature = "abc5237e4b18c34939148746f9de8c69b8a2a74c709f2d77716540daab2c7ca1";
        for (date, signature, expected) in [
            ("19700101", past_signature, 200),
            ("20900101", future_signature, 200),
            ("20900101", past_signature, 403),
        ] {
            let authorization = format!(
                "AWS4-HMAC-SHA256 Credential=id/{date}/us-east-1/s3/aws4_request, \
                 SignedHeaders=host;x-amz-content-sha256;x-amz-date, Signature={signature}"
            );
            let request = Request::get("/bucket/key")
                .header("host", "tiermem")
                .header("x-amz-content-sha256", "UNSIGNED-PAYLOAD")
                .header("x-amz-date", format!("{date}T000000Z"))
                .header(AUTHORIZATION, authorization);
            let response = service.call(request.body(Body::empty()).unwrap()).await.unwrap();
            assert_eq!(response.status(), expected, "date: {date}");
        }
    }
}
