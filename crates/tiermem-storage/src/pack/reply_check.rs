//! Turns a successful reply whose body is not the requested document into a failure.
//!
//! S3 may send an error document with status 200, and the XML parsers accept any root element. Invariant:
//! no parser sees another document than the one that it expects, so an error is never an empty listing.

use async_trait::async_trait;
use object_store::client::{HttpClient, HttpError, HttpRequest, HttpResponse, HttpService};
use quick_xml::events::Event;
use reqwest::{Method, StatusCode};
use serde::Deserialize;

const OBJECT_LISTING: &str = "ListBucketResult";
/// The query parameter of each request for a document, the name of its API, and its root element.
const DOCUMENTS: [(&str, &str, &str); 3] = [
    ("list-type", "ListObjectsV2", OBJECT_LISTING),
    ("versions", "ListObjectVersions", "ListVersionsResult"),
    ("versioning", "GetBucketVersioning", "VersioningConfiguration"),
];
const MAX_QUOTED_BYTES: usize = 512;

/// The layer of the HTTP client that checks the replies.
#[derive(Debug)]
pub(super) struct ReplyCheckService(pub HttpClient);

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Pagination {
    is_truncated: bool,
    next_continuation_token: String,
}

fn parse_root_name(body: &[u8]) -> Option<String> {
    let mut reader = quick_xml::Reader::from_reader(body);
    loop {
        match reader.read_event().ok()? {
            Event::Start(tag) | Event::Empty(tag) => return Some(tag.local_name().as_ref().into()),
            Event::Eof => return None,
            _ => {}
        }
    }
}

/// Returns the status and the text that replace a successful reply. `document` is the name of the API and
/// its root element, or `None` for a write.
fn find_defect(document: Option<(&str, &str)>, body: &[u8]) -> Option<(StatusCode, String)> {
    let root_name = parse_root_name(body).unwrap_or_default();
    let quote_body = || String::from_utf8_lossy(&body[..body.len().min(MAX_QUOTED_BYTES)]);
    if root_name == "Error" {
        let text = format!("the reply has status 200 and an error: {}", quote_body());
        return Some((StatusCode::INTERNAL_SERVER_ERROR, text));
    }
    let (api_name, expected_name) = document?;
    if root_name != expected_name {
        // A service that ignores the query parameter lists the bucket.
        let is_ignored = root_name == OBJECT_LISTING;
        let status = if is_ignored { StatusCode::BAD_REQUEST } else { StatusCode::BAD_GATEWAY };
        let text = format!("the reply to {api_name} is no <{expected_name}>: {}", quote_body());
        return Some((status, text));
    }
    if root_name != OBJECT_LISTING {
        return None;
    }
    // The parser of the listing reports a syntax error.
    let pagination: Pagination = quick_xml::de::from_reader(body).ok()?;
    (pagination.is_truncated && pagination.next_continuation_token.is_empty()).then(|| {
        let text = "a truncated listing has no NextContinuationToken; the service must implement \
                    ListObjectsV2";
        (StatusCode::BAD_GATEWAY, text.to_owned())
    })
}

#[async_trait]
impl HttpService for ReplyCheckService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let parameters = request.uri().query().unwrap_or_default().split('&');
        let document = parameters.filter_map(|pair| pair.split('=').next()).find_map(|name| {
            let (_, api_name, root_name) = DOCUMENTS.iter().find(|entry| entry.0 == name)?;
            Some((*api_name, *root_name))
        });
        let is_write = matches!(*request.method(), Method::PUT | Method::DELETE);
        let response = self.0.execute(request).await?;
        if !response.status().is_success() || !(is_write || document.is_some()) {
            return Ok(response);
        }
        let (mut head, body) = response.into_parts();
        let mut body = body.bytes().await?;
        if let Some((status, text)) = find_defect(document, &body) {
            (head.status, body) = (status, text.into());
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_requested_document_passes() {
        let [listing, versions, _] = DOCUMENTS.map(|(_, api, root)| Some((api, root)));
        let truncated = "<ListBucketResult><IsTruncated>true</IsTruncated>";
        let token = "<NextContinuationToken>a</NextContinuationToken>";
        let cases = [
            (listing, "<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"a\"/>".into(), None),
            (listing, format!("{truncated}{token}</ListBucketResult>"), None),
            (
                listing,
                format!("{truncated}<NextMarker>a</NextMarker></ListBucketResult>"),
                Some(502),
            ),
            (listing, "<html><body>Sign in</body></html>".into(), Some(502)),
            (listing, String::new(), Some(502)),
            (versions, "  <?xml version=\"1.0\"?><Error><Code>A</Code></Error>".into(), Some(500)),
            (versions, "<ListBucketResult/>".into(), Some(400)),
            (None, "<Error/>".into(), Some(500)),
            (None, String::new(), None),
        ];
        for (document, body, expected_status) in cases {
            let status = find_defect(document, body.as_bytes()).map(|(status, _)| status.as_u16());
            assert_eq!(status, expected_status, "body={body:?}");
        }
    }
}
