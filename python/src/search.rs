//! Conversions of search fields, searches and their results.

use pyo3::prelude::*;
use tiermem_client::api::{Embedding, SearchFields, SearchRequest, SearchResponse};

use crate::convert::{ObjectTuple, export_object};

/// `SearchFields` of `_native.pyi`.
pub type SearchFieldsTuple = (Vec<Vec<f32>>, String, String, bool);
type HitTuple = (String, u64, ObjectTuple, Option<f64>, String, String, u64);

pub fn import_fields(fields: SearchFieldsTuple) -> SearchFields {
    let (vectors, text, attributes_json, allow_mixed_dimensions) = fields;
    let embeddings = vectors.into_iter().map(|values| Embedding { values }).collect();
    SearchFields { embeddings, text, attributes_json, allow_mixed_dimensions, ..Default::default() }
}

pub fn export_fields(fields: SearchFields) -> SearchFieldsTuple {
    let vectors = fields.embeddings.into_iter().map(|embedding| embedding.values).collect();
    (vectors, fields.text, fields.attributes_json, fields.allow_mixed_dimensions)
}

/// `SearchArguments` of `_native.pyi`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
pub struct SearchArguments {
    namespace: String,
    group: Option<String>,
    group_prefix: String,
    name_prefix: String,
    vector: Vec<f32>,
    metric: i32,
    approximate: bool,
    text: Option<String>,
    filter_json: String,
    written_after_us: Option<u64>,
    written_before_us: Option<u64>,
    limit: u32,
    offset: u32,
    metadata_only: bool,
    no_touch: bool,
    include_unranked: bool,
    list_partial_groups: bool,
}

impl From<SearchArguments> for SearchRequest {
    fn from(arguments: SearchArguments) -> Self {
        Self {
            namespace: arguments.namespace,
            group: arguments.group,
            group_prefix: arguments.group_prefix,
            name_prefix: arguments.name_prefix,
            vector: arguments.vector,
            metric: arguments.metric,
            approximate: arguments.approximate,
            text: arguments.text,
            filter_json: arguments.filter_json,
            written_after_us: arguments.written_after_us,
            written_before_us: arguments.written_before_us,
            limit: arguments.limit,
            offset: arguments.offset,
            metadata_only: arguments.metadata_only,
            no_touch: arguments.no_touch,
            include_unranked: arguments.include_unranked,
            list_partial_groups: arguments.list_partial_groups,
            shard: None,
        }
    }
}

pub fn export_search_result(response: SearchResponse) -> (u64, Vec<HitTuple>, Vec<String>) {
    let hits = response.hits.into_iter().map(|hit| {
        let object = export_object(hit.object.unwrap_or_default());
        (
            hit.group,
            hit.group_version,
            object,
            hit.score,
            hit.text,
            hit.attributes_json,
            hit.write_time_us,
        )
    });
    (response.version, hits.collect(), response.partial_groups)
}
