//! The digest fields of RFC 9530. A digest in a request is verified or refused, never ignored.

use axum::body::Body;
use axum::response::Response;
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use futures::TryStreamExt;
use hyper::HeaderMap;
use hyper::body::Body as _;
use hyper::header::{HeaderValue, TRAILER};
use ring::digest::{Context, SHA256, SHA512};
use tiermem_proto::{Error, Result};

use super::call::create_header_error;
use super::json::run_conversion;

pub(super) const CONTENT_DIGEST: &str = "content-digest";
pub(crate) const WANT_CONTENT_DIGEST: &str = "want-content-digest";
/// Both cover the same bytes, because a body is never partial or encoded.
const DIGEST_FIELDS: [&str; 2] = [CONTENT_DIGEST, "repr-digest"];
const OBSOLETE_FIELDS: [&str; 2] = ["digest", "content-md5"];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Algorithm {
    Sha256,
    Sha512,
}

impl Algorithm {
    const ALL: [Self; 2] = [Self::Sha256, Self::Sha512];

    fn get_key(self) -> &'static str {
        match self {
            Self::Sha256 => "sha-256",
            Self::Sha512 => "sha-512",
        }
    }

    fn parse_key(key: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|algorithm| algorithm.get_key() == key)
    }

    fn create_context(self) -> Context {
        Context::new(match self {
            Self::Sha256 => &SHA256,
            Self::Sha512 => &SHA512,
        })
    }

    fn format_field(self, context: Context) -> HeaderValue {
        let text = format!("{}=:{}:", self.get_key(), BASE64_STANDARD.encode(context.finish()));
        text.try_into().expect("Base64 is ASCII")
    }

    /// The algorithm for the digest of the response, if the request with `headers` asks for one.
    pub fn select_for_response(headers: &HeaderMap) -> Option<Self> {
        let preferences = list_members(headers, WANT_CONTENT_DIGEST).filter_map(|member| {
            let (key, weight) = member.split_once('=')?;
            Some((Self::parse_key(key)?, weight.parse::<u8>().ok()?))
        });
        let best = preferences.filter(|(_, weight)| *weight > 0).max_by_key(|(_, weight)| *weight);
        let algorithm = best.map_or(Self::Sha256, |(algorithm, _)| algorithm);
        headers.contains_key(WANT_CONTENT_DIGEST).then_some(algorithm)
    }

    /// Consumes `body`, and returns its `Content-Digest`.
    pub async fn compute_stream_digest(self, body: Body) -> Result<HeaderValue> {
        let (mut parts, mut context) = (body.into_data_stream(), self.create_context());
        while let Some(part) = parts.try_next().await.map_err(convert_body_error)? {
            let update = run_conversion(part.len(), move || {
                context.update(&part);
                context
            });
            context = update.await?;
        }
        Ok(self.format_field(context))
    }
}

fn convert_body_error(error: axum::Error) -> Error {
    match error.into_inner().downcast::<Error>() {
        Ok(error) => *error,
        Err(error) => Error::internal(format!("cannot read the response body: {error}")),
    }
}

/// The comma-separated members of all fields `name`. A field that is not ASCII has one empty member.
fn list_members<'a>(fields: &'a HeaderMap, name: &str) -> impl Iterator<Item = &'a str> + use<'a> {
    let lines = fields.get_all(name).into_iter().map(|value| value.to_str().unwrap_or_default());
    lines.flat_map(|line| line.split(',')).map(str::trim)
}

/// Adds `Content-Digest` to a `response` whose body is in memory. A streamed one must already have it.
pub(super) async fn add_response_digest(
    response: Response,
    algorithm: Option<Algorithm>,
) -> Response {
    let is_missing = !response.headers().contains_key(CONTENT_DIGEST)
        && response.body().size_hint().exact().is_some();
    let Some(algorithm) = algorithm.filter(|_| is_missing) else { return response };
    let (mut head, body) = response.into_parts();
    let content = axum::body::to_bytes(body, usize::MAX).await.expect("the body is in memory");
    // It fails only while the runtime stops, which also closes the connection.
    if let Ok(digest) = algorithm.compute_stream_digest(content.clone().into()).await {
        head.headers.insert(CONTENT_DIGEST, digest);
    }
    Response::from_parts(head, content.into())
}

/// The first digest field in `fields`.
pub(crate) fn find_digest_field(fields: &HeaderMap) -> Option<&'static str> {
    DIGEST_FIELDS.into_iter().chain(OBSOLETE_FIELDS).find(|name| fields.contains_key(*name))
}

/// Fails unless `content` has every digest in `headers`.
pub(crate) fn verify_content(headers: &HeaderMap, content: &[u8]) -> Result<()> {
    let mut verifier = DigestVerifier::new(headers)?;
    verifier.add_content(content);
    verifier.verify_digests()
}

/// Compares a body with the digests in its headers and trailers.
pub(super) struct DigestVerifier {
    contexts: Vec<(Algorithm, Context)>,
    /// The name of the field, the algorithm and the digest.
    expected: Vec<(&'static str, Algorithm, Vec<u8>)>,
}

impl DigestVerifier {
    pub fn new(headers: &HeaderMap) -> Result<Self> {
        let mut verifier = Self { contexts: Vec::new(), expected: Vec::new() };
        verifier.add_fields(headers)?;
        let has_trailer = list_members(headers, TRAILER.as_str())
            .any(|name| DIGEST_FIELDS.iter().any(|field| name.eq_ignore_ascii_case(field)));
        for algorithm in Algorithm::ALL {
            if has_trailer || verifier.expected.iter().any(|(_, used, _)| *used == algorithm) {
                verifier.contexts.push((algorithm, algorithm.create_context()));
            }
        }
        Ok(verifier)
    }

    /// Adds the digests in the headers or trailers `fields`.
    pub fn add_fields(&mut self, fields: &HeaderMap) -> Result<()> {
        if let Some(name) = OBSOLETE_FIELDS.into_iter().find(|name| fields.contains_key(*name)) {
            let message = format!("the header {name} is not supported; send {CONTENT_DIGEST}");
            return Err(Error::invalid_argument(message));
        }
        for name in DIGEST_FIELDS {
            for member in list_members(fields, name) {
                let parsed = member.split_once("=:").and_then(|(key, text)| {
                    let digest = BASE64_STANDARD.decode(text.strip_suffix(':')?).ok()?;
                    Some((name, Algorithm::parse_key(key)?, digest))
                });
                self.expected.push(parsed.ok_or_else(|| {
                    create_header_error(name, "only sha-256=:BASE64: and sha-512=:BASE64:")
                })?);
            }
        }
        Ok(())
    }

    pub fn add_content(&mut self, data: &[u8]) {
        self.contexts.iter_mut().for_each(|(_, context)| context.update(data));
    }

    /// Call it at the end of the body.
    pub fn verify_digests(&self) -> Result<()> {
        for (name, algorithm, expected) in &self.expected {
            let Some((_, context)) = self.contexts.iter().find(|(used, _)| used == algorithm)
            else {
                let message = format!("the header trailer must announce the trailer {name}");
                return Err(Error::invalid_argument(message));
            };
            if context.clone().finish().as_ref() != expected {
                return Err(Error::invalid_argument(format!(
                    "{name} does not match the received body, whose digest is {:?}; bytes may \
                     have changed in transit",
                    algorithm.format_field(context.clone())
                )));
            }
        }
        Ok(())
    }
}
