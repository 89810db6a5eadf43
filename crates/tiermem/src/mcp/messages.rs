//! The arguments and results of the tools. The model reads their doc comments in the schemas.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use tiermem_server::Attributes;

pub type JsonObject = Map<String, Value>;

/// That many texts of the maximum size fit into one response of the cluster.
pub const MAX_SEARCH_LIMIT: u32 = 50;
pub const MAX_LIST_LIMIT: u32 = 1000;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SaveArguments {
    /// The content, at most 1 MB. A search finds the memory by these words. Omit it to keep the text of
    /// the existing memory `name`.
    pub text: Option<String>,
    /// A name such as "travel/seat". Without it, the name is derived from the content.
    pub name: Option<String>,
    /// JSON fields for the filter of a search, such as {"topic": "travel"}. They replace all earlier
    /// attributes. Omit them to keep those.
    #[schemars(with = "Option<JsonObject>")]
    pub attributes: Option<Attributes>,
    /// A vector from an embedding model. Omit it unless you have one. The earlier one is kept if the
    /// text is unchanged.
    pub embedding: Option<Vec<f32>>,
    /// Save only if the memory has this version; 0 requires that it does not exist.
    pub if_version: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub struct SaveResult {
    pub name: String,
    pub version: u64,
    /// Whether a memory with this name existed.
    pub replaced: bool,
    /// An effect that the call may not have intended.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub warning: Option<&'static str>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchArguments {
    /// Keywords. A memory matches if it has any of them as a whole word, so add synonyms and plurals.
    /// Leave it empty to search only by `filter` or `vector`.
    pub query: Option<String>,
    /// Conditions on the attributes, such as {"topic": "travel", "rank": {"$gte": 2}}. The operators
    /// are $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $contains, $exists, $and, $or and $not.
    #[schemars(with = "Option<JsonObject>")]
    pub filter: Option<Attributes>,
    /// Ranks by the cosine similarity with this embedding. Omit it unless you have one.
    pub vector: Option<Vec<f32>>,
    /// The number of results. The default is 10.
    #[schemars(range(min = 1, max = MAX_SEARCH_LIMIT))]
    pub limit: Option<u32>,
    /// `next_offset` of the previous page.
    #[serde(default)]
    pub offset: u32,
}

#[derive(Serialize, JsonSchema)]
pub struct SearchResult {
    /// The best match is first.
    pub memories: Vec<Hit>,
    /// The `offset` of the next page, which may be empty. It is null after the last page.
    pub next_offset: Option<u32>,
}

#[derive(Serialize, JsonSchema)]
pub struct Hit {
    #[serde(flatten)]
    pub memory: Memory,
    /// Higher is better.
    pub score: Option<f64>,
    /// Whether `text` is only the start of the memory, or `attributes` are omitted.
    pub truncated: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadArguments {
    /// The name of the memory.
    pub name: String,
    /// `next_offset` of the previous part.
    #[serde(default)]
    pub offset: usize,
    /// Read only if the memory has this version. Pass it with `offset`, so that all parts belong together.
    pub if_version: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub struct ReadResult {
    #[serde(flatten)]
    pub memory: Memory,
    pub has_embedding: bool,
    /// A part of the JSON text of attributes that are too large for `attributes`. These parts follow those
    /// of `text`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub attributes_part: Option<String>,
    /// The `offset` of the next part. It is null after the last part.
    pub next_offset: Option<usize>,
}

#[derive(Serialize, JsonSchema)]
pub struct Memory {
    pub name: String,
    pub text: String,
    /// They are omitted if they are large.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "Option<JsonObject>")]
    pub attributes: Option<Attributes>,
    pub version: u64,
    /// In the format of RFC 3339.
    pub saved_at: Option<String>,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ListArguments {
    /// List only the names that start with this text.
    #[serde(default)]
    pub prefix: String,
    /// `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The length of the page. The default is 100.
    #[schemars(range(min = 1, max = MAX_LIST_LIMIT))]
    pub limit: Option<u32>,
}

#[derive(Serialize, JsonSchema)]
pub struct ListResult {
    pub memories: Vec<ListEntry>,
    /// It is null after the last page.
    pub next_cursor: Option<String>,
}

#[derive(Serialize, JsonSchema)]
pub struct ListEntry {
    pub name: String,
    pub version: u64,
    /// In bytes.
    pub size: u64,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct DeleteArguments {
    /// The name of the memory.
    pub name: String,
    /// Delete only if the memory has this version.
    pub if_version: Option<u64>,
}

#[derive(Serialize, JsonSchema)]
pub struct DeleteResult {
    /// Whether the memory existed.
    pub deleted: bool,
}
