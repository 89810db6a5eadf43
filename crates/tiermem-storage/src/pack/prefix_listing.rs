//! Reduces a listing with a delimiter to its valid prefixes.
//!
//! `object_store` fails a whole listing for one name that is no valid [`Path`]. Only the search for
//! clusters uses a delimiter, and only it meets the objects that other programs have put in the bucket.

use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use object_store::path::Path;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct ListBucketResult {
    common_prefixes: Vec<CommonPrefix>,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_continuation_token: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CommonPrefix {
    prefix: String,
}

pub(super) fn is_prefix_listing(request: &HttpRequest) -> bool {
    let query = request.uri().query().unwrap_or_default();
    query.split('&').any(|parameter| parameter.starts_with("delimiter="))
}

pub(super) async fn filter_prefix_listing(
    response: HttpResponse,
) -> Result<HttpResponse, HttpError> {
    if !response.status().is_success() {
        return Ok(response);
    }
    let body = response.into_body().bytes().await?;
    let mut page: ListBucketResult = quick_xml::de::from_reader(&body[..])
        .map_err(|error| HttpError::new(HttpErrorKind::Decode, error))?;
    page.common_prefixes.retain(|entry| Path::parse(&entry.prefix).is_ok());
    let body = quick_xml::se::to_string(&page).expect("ListBucketResult is valid XML");
    Ok(HttpResponse::new(body.into()))
}
