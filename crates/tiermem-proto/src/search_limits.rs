//! Limits and validation of search fields and searches. Only a node checks the JSON in them.

use prost::Message;

use crate::api::{Metric, SearchFields, SearchRequest};
use crate::limits::{self, check_limit, validate_bound, validate_name};
use crate::{Error, GroupKey, Result};

/// The most dimensions of a vector.
pub const MAX_DIMENSION_COUNT: u64 = 16_384;
/// The most embeddings of one object.
pub const MAX_EMBEDDING_COUNT: u64 = 1024;
/// The largest encoded search fields. With the name and the write time, they fit into one payload.
pub const MAX_FIELD_BYTES: u64 = 1_000_000;
/// The latest write time: the last second of the year 9999, at which the date types of clients end.
pub const MAX_WRITE_TIME_US: u64 = 253_402_300_799_000_000;
/// The number of hits that `limit = 0` selects.
pub const DEFAULT_HIT_COUNT: u32 = 10;
/// The highest `limit` of a search.
pub const MAX_HIT_COUNT: u64 = 100_000;
/// The highest `offset` of a search.
pub const MAX_OFFSET: u64 = 100_000;
/// The longest text of a search.
pub const MAX_QUERY_TEXT_BYTES: u64 = 16 << 10;
/// The most distinct words in the text of a search.
pub const MAX_TERM_COUNT: u64 = 1024;
/// The longest filter.
pub const MAX_FILTER_BYTES: u64 = 256 << 10;
/// The deepest nesting of a filter.
pub const MAX_FILTER_DEPTH: u64 = 32;
/// The most fields and operators in a filter. The values of `$in` do not count.
pub const MAX_FILTER_CONDITION_COUNT: u64 = 1000;

fn validate_vector(role: impl std::fmt::Display, values: &[f32]) -> Result<()> {
    let quantity = format_args!("the dimension count of {role}");
    check_limit(quantity, values.len() as u64, MAX_DIMENSION_COUNT)?;
    let Some(index) = values.iter().position(|value| !value.is_finite()) else { return Ok(()) };
    Err(Error::invalid_argument(format!(
        "{role} has the value {} at index {index}, but needs finite 32-bit floats",
        values[index]
    )))
}

/// Checks the search fields of the object `name`.
pub fn validate_fields(name: &str, fields: &SearchFields) -> Result<()> {
    let quantity = format_args!("the embedding count of {name:?}");
    check_limit(quantity, fields.embeddings.len() as u64, MAX_EMBEDDING_COUNT)?;
    for embedding in &fields.embeddings {
        validate_vector(format_args!("the embedding of {name:?}"), &embedding.values)?;
        let message = match (fields.embeddings[0].values.len(), embedding.values.len()) {
            (_, 0) => format!("an embedding of {name:?} has 0 dimensions"),
            (first, other) if first == other => continue,
            (first, other) => format!("{name:?} has embeddings of {first} and {other} dimensions"),
        };
        return Err(Error::invalid_argument(message));
    }
    // The write time does not count, so that stored fields can be written again.
    let time = SearchFields { write_time_us: fields.write_time_us, ..Default::default() };
    let options = SearchFields { allow_mixed_dimensions: fields.allow_mixed_dimensions, ..time };
    let quantity =
        format_args!("the size of the embeddings, text and attributes of {name:?} in bytes");
    check_limit(quantity, (fields.encoded_len() - options.encoded_len()) as u64, MAX_FIELD_BYTES)
}

/// Checks a search.
pub fn validate_search(request: &SearchRequest) -> Result<()> {
    validate_name("namespace", &request.namespace)?;
    request.group.iter().try_for_each(|group| validate_name("group", group))?;
    if request.group.is_some() && (!request.group_prefix.is_empty() || request.shard.is_some()) {
        return Err(Error::invalid_argument("group excludes group_prefix and shard"));
    }
    validate_bound("group", &request.group_prefix)?;
    validate_bound("object", &request.name_prefix)?;
    request.shard.iter().try_for_each(|shard| validate_bound("group", &shard.cursor))?;
    validate_vector("the vector of the search", &request.vector)?;
    Metric::try_from(request.metric).map_err(|_| {
        Error::invalid_argument(format!(
            "metric is {}, but must be cosine, dot or l2",
            request.metric
        ))
    })?;
    check_limit("the length of text in bytes", request.text().len() as u64, MAX_QUERY_TEXT_BYTES)?;
    let filter_bytes = request.filter_json.len() as u64;
    check_limit("the length of the filter in bytes", filter_bytes, MAX_FILTER_BYTES)?;
    check_limit("the limit of the search", request.limit.into(), MAX_HIT_COUNT)?;
    check_limit("the offset of the search", request.offset.into(), MAX_OFFSET)
}

/// Encodes the lowest key that a search covers. Its owner serves the search.
pub fn encode_search_start(tenant: &str, request: &SearchRequest) -> Vec<u8> {
    if let Some(group) = &request.group {
        return GroupKey::new(tenant, &request.namespace, group).as_bytes().to_vec();
    }
    let listing = crate::api::ListGroupsRequest {
        namespace: request.namespace.clone(),
        prefix: request.group_prefix.clone(),
        cursor: request.shard.as_ref().map(|shard| shard.cursor.clone()).unwrap_or_default(),
        ..Default::default()
    };
    limits::encode_listing_start(tenant, &listing)
}

impl SearchFields {
    /// Decodes stored fields, and applies their `Object.write_time_correction_us`.
    pub fn decode_stored(
        data: bytes::Bytes,
        write_time_correction_us: i64,
    ) -> std::result::Result<Self, prost::DecodeError> {
        let fields: Self = prost::Message::decode(data)?;
        let write_time_us = fields.write_time_us.saturating_add_signed(write_time_correction_us);
        Ok(Self { write_time_us, ..fields })
    }
}
