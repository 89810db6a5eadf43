//! `POST .../search`, for a group or a namespace.

use axum::extract::Request;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use tiermem_proto::api;

use super::call::{Call, Parameters};
use super::error::HttpResult;
use super::json::EncodedJson;
use super::read::Object;
use super::types::{ScopePath, Vector, encode_attributes};
use crate::Attributes;

/// Each of `vector`, `text` and `filter` is optional. All conditions apply before `offset` and `limit`.
#[derive(Default, Deserialize, JsonSchema)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SearchRequest {
    vector: Option<Vector>,
    metric: Metric,
    /// With `false`, the vector ranking may miss some of the best objects.
    exact: Option<bool>,
    /// Ranks by BM25. With `vector`, both rankings are merged by reciprocal rank fusion.
    text: Option<String>,
    /// A condition on the attributes, such as `{"year": {"$gte": 2025}}`.
    filter: Option<Attributes>,
    /// In a namespace, searches only the groups with this prefix.
    group_prefix: String,
    name_prefix: String,
    /// The inclusive lower bound of `write_time_us`.
    written_after_us: Option<u64>,
    /// The exclusive upper bound of `write_time_us`.
    written_before_us: Option<u64>,
    /// 0 selects 10.
    #[schemars(range(max = 100_000))]
    limit: u32,
    #[schemars(range(max = 100_000))]
    offset: u32,
    /// Leaves the `data` of each hit empty.
    metadata_only: bool,
    /// `false` leaves the idle time and the placement of the groups unchanged.
    touch: Option<bool>,
}

/// With `l2`, the score is the negated Euclidean distance.
#[derive(Default, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Metric {
    #[default]
    Cosine = api::Metric::Cosine as isize,
    Dot = api::Metric::Dot as isize,
    L2 = api::Metric::L2 as isize,
}

#[derive(Serialize, JsonSchema)]
pub(super) struct SearchResponse {
    /// The version of the group; 0 if that is absent, and for a namespace.
    version: u64,
    /// Best first.
    hits: Vec<SearchHit>,
}

#[derive(Serialize, JsonSchema)]
struct SearchHit {
    group: String,
    group_version: u64,
    #[serde(flatten)]
    object: Object,
    /// Higher is better. It is `null` without `vector` and `text`.
    score: Option<f64>,
    attributes: Attributes,
    text: String,
    /// Microseconds since the Unix epoch.
    write_time_us: u64,
}

pub(super) async fn search_objects(
    call: Call,
    Parameters(ScopePath { namespace, group }, _): Parameters<ScopePath>,
    request: Request,
) -> HttpResult<EncodedJson<SearchResponse>> {
    let body: SearchRequest = call.decode_body(request).await?;
    let request = api::SearchRequest {
        namespace,
        group,
        group_prefix: body.group_prefix,
        name_prefix: body.name_prefix,
        vector: body.vector.map(|Vector(values)| values).unwrap_or_default(),
        metric: body.metric as i32,
        approximate: body.exact == Some(false),
        text: body.text,
        filter_json: encode_attributes(body.filter),
        written_after_us: body.written_after_us,
        written_before_us: body.written_before_us,
        limit: body.limit,
        offset: body.offset,
        metadata_only: body.metadata_only,
        no_touch: body.touch == Some(false),
        ..Default::default()
    };
    call.encode_response(call.service.search(call.options, request).await?).await
}

impl From<api::SearchResponse> for SearchResponse {
    fn from(response: api::SearchResponse) -> Self {
        let convert_hit = |hit: api::SearchHit| SearchHit {
            group: hit.group,
            group_version: hit.group_version,
            object: hit.object.unwrap_or_default().into(),
            score: hit.score,
            attributes: Attributes::from_stored_json(hit.attributes_json),
            text: hit.text,
            write_time_us: hit.write_time_us,
        };
        Self {
            version: response.version,
            hits: response.hits.into_iter().map(convert_hit).collect(),
        }
    }
}
