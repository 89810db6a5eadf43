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
    /// The content, at most 1 MB. A search finds the memory by these words.
    pub text: String,
    /// A name such as "travel/seat". Without it, the name is derived from the content.
    pub name: Option<String>,
    /// JSON fields for the filter of a search, such as {"topic": "travel"}.
    #[serde(default)]
    #[expect(dead_code, reason = "the tool takes the exact value from `ExactArguments`")]
    pub attributes: JsonObject,
    /// A vector from an embedding model. Omit it unless you have one.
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
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchArguments {
    /// Keywords. A memory matches if it has any of them as a whole word, so add synonyms and plurals.
    /// Leave it empty to search only by `filter` or `vector`.
    #[serde(default)]
    pub query: String,
    /// Conditions on the attributes, such as {"topic": "travel", "rank": {"$gte": 2}}. The operators
    /// are $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $contains, $exists, $and, $or and $not.
    #[expect(dead_code, reason = "the tool takes the exact value from `ExactArguments`")]
    pub filter: Option<JsonObject>,
    /// Ranks by the cosine similarity with this embedding. Omit it unless you have one.
    pub vector: Option<Vec<f32>>,
    /// The number of results. The default is 10.
    #[schemars(range(min = 1, max = MAX_SEARCH_LIMIT))]
    pub limit: Option<u32>,
    /// The number of best results to skip.
    #[serde(default)]
    pub offset: u32,
}

#[derive(Serialize, JsonSchema)]
pub struct SearchResult {
    /// The best match is first.
    pub memories: Vec<Hit>,
}

#[derive(Serialize, JsonSchema)]
pub struct Hit {
    #[serde(flatten)]
    pub memory: Memory,
    /// Higher is better.
    pub score: Option<f64>,
    /// Whether `text` is only the start of the memory.
    pub truncated: bool,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ReadArguments {
    /// The name of the memory.
    pub name: String,
}

#[derive(Serialize, JsonSchema)]
pub struct Memory {
    pub name: String,
    pub text: String,
    #[schemars(with = "JsonObject")]
    pub attributes: Attributes,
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
