//! The checks of a commit, for a caller that must know their result before its first commit.

use napi_derive::napi;
use tiermem_client::{Error, Result, api, limits};

use crate::arguments::SearchFields;
use crate::call::Failure;

/// Returns the error that a commit gets for the address or the search fields of an object.
#[napi]
pub fn validate_object(
    address: (String, String),
    name: String,
    search_fields: Option<SearchFields>,
) -> Option<Failure> {
    let put = api::Put {
        name,
        kind: api::Kind::State.into(),
        search: search_fields.map(Into::into),
        ..Default::default()
    };
    let (namespace, group) = address;
    let request = api::CommitRequest { namespace, group, puts: vec![put], ..Default::default() };
    let result = limits::validate_commit(&request);
    result.and_then(|()| validate_attributes(&request.puts[0])).err().map(Into::into)
}

/// A node parses the attributes with this library, which limits their depth.
fn validate_attributes(put: &api::Put) -> Result<()> {
    let Some(fields) = &put.search else { return Ok(()) };
    serde_json::from_str::<serde_json::Value>(&fields.attributes_json).map(drop).map_err(|error| {
        Error::invalid_argument(format!("the attributes of {:?} are invalid: {error}", put.name))
    })
}
