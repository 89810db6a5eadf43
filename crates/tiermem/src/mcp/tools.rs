//! The tools. Each change is one commit that is conditional on the version of its memory.

use rmcp::handler::server::router::tool::ToolRouter;
use rmcp::model::{ContentBlock, IntoContents};
use rmcp::{ServerHandler, tool, tool_handler, tool_router};
use serde::Serialize;
use tiermem_client::api::{Embedding, SearchFields, SearchHit};
use tiermem_client::{
    Client, Error, ErrorKind, Group, NameRange, Object, Put, RangeRead, SearchBuilder,
};
use tiermem_server::Attributes;
use tokio_util::sync::CancellationToken;

use super::arguments::Parameters;
use super::exact_json::Json;
use super::memories::{self, StoredMemory, format_write_time};
use super::messages::{
    DeleteArguments, DeleteResult, Hit, ListArguments, ListEntry, ListResult, MAX_LIST_LIMIT,
    MAX_SEARCH_LIMIT, Memory, ReadArguments, ReadResult, SaveArguments, SaveResult,
    SearchArguments, SearchResult,
};
use super::schemas::simplify_schemas;

/// The JSON of the memories in one result. Hosts refuse a result of more than 25,000 tokens.
const MAX_RESULT_BYTES: usize = 40_000;
/// The most text, and the most attributes, of a hit.
const EXCERPT_BYTES: usize = 2000;
/// The most attributes that `read_memory` returns as an object.
const MAX_ATTRIBUTE_BYTES: usize = MAX_RESULT_BYTES / 4;
/// The requests with which one call skips the objects of other programs.
const MAX_PAGE_COUNT: usize = 20;
const MAX_ATTEMPT_COUNT: usize = 100;
const DERIVED_NAME_BYTES: usize = 8;
const DROPPED_EMBEDDING_WARNING: &str = "the embedding of the previous text was removed, so a \
    search by vector misses this memory until you save it with an embedding";

/// A failure that the model sees as the result of its call.
pub struct ToolError(pub String);

impl From<Error> for ToolError {
    fn from(error: Error) -> Self {
        let advice = match error.kind() {
            ErrorKind::OutcomeUnknown => "; the change may have been applied, so read the memory",
            _ => "",
        };
        Self(format!("{}{advice}", error.message))
    }
}

impl IntoContents for ToolError {
    fn into_contents(self) -> Vec<ContentBlock> {
        self.0.into_contents()
    }
}

fn check_limit(limit: u32, max_limit: u32) -> Result<u32, ToolError> {
    match (1..=max_limit).contains(&limit) {
        true => Ok(limit),
        false => Err(ToolError(format!("limit is {limit}, but must be from 1 to {max_limit}"))),
    }
}

fn check_version(name: &str, version: u64, if_version: Option<u64>) -> Result<(), ToolError> {
    let Some(expected) = if_version.filter(|expected| *expected != version) else { return Ok(()) };
    Err(ToolError(format!(
        "if_version is {expected}, but memory {name:?} has version {version}; nothing was changed"
    )))
}

fn measure_json(value: &(impl Serialize + ?Sized)) -> usize {
    serde_json::to_string(value).expect("all keys are strings").len()
}

/// The start of `text` whose JSON has at most `max_bytes`, which must be enough for one character.
fn truncate_text(mut text: &str, max_bytes: usize) -> &str {
    text = &text[..text.floor_char_boundary(max_bytes)];
    while let json_bytes = measure_json(text) - r#""""#.len()
        && json_bytes > max_bytes
    {
        text = &text[..text.floor_char_boundary(text.len() * max_bytes / json_bytes)];
    }
    text
}

fn select_attributes(json: &str, max_bytes: usize) -> Option<Attributes> {
    (json.len() <= max_bytes).then(|| Attributes::from_stored_json(json.into()))
}

/// Returns `None` if the hit is none of `memories`.
fn convert_hit(hit: SearchHit, memories: &[Object]) -> Option<Hit> {
    let Object { name, version, .. } =
        hit.object.filter(|object| memories.iter().any(|memory| memory.name == object.name))?;
    let text = truncate_text(&hit.text, EXCERPT_BYTES).to_owned();
    let attributes = select_attributes(&hit.attributes_json, EXCERPT_BYTES);
    let truncated = text.len() < hit.text.len() || attributes.is_none();
    let saved_at = format_write_time(hit.write_time_us);
    let memory = Memory { name, text, attributes, version, saved_at };
    Some(Hit { memory, score: hit.score, truncated })
}

/// The part of `stored` at `offset`, which counts the bytes of the text and then those of large attributes.
fn select_part(name: String, stored: StoredMemory, offset: usize) -> Result<ReadResult, ToolError> {
    let SearchFields { text, attributes_json, embeddings, write_time_us, .. } = stored.fields;
    let attributes = select_attributes(&attributes_json, MAX_ATTRIBUTE_BYTES);
    let large_attributes = if attributes.is_some() { "" } else { &attributes_json };
    let is_text = offset < text.len() || large_attributes.is_empty();
    let rest =
        if is_text { text.get(offset..) } else { large_attributes.get(offset - text.len()..) };
    let rest = rest.ok_or_else(|| {
        ToolError(format!("offset is {offset}, but must be a next_offset of memory {name:?}"))
    })?;
    let part = truncate_text(rest, MAX_RESULT_BYTES - MAX_ATTRIBUTE_BYTES).to_owned();
    let next_offset =
        Some(offset + part.len()).filter(|end| *end < text.len() + large_attributes.len());
    let (text, attributes_part) = if is_text { (part, None) } else { (String::new(), Some(part)) };
    let (version, saved_at) = (stored.version, format_write_time(write_time_us));
    let memory = Memory { name, text, attributes, version, saved_at };
    Ok(ReadResult { memory, has_embedding: !embeddings.is_empty(), attributes_part, next_offset })
}

/// The entries of one result, within its limits.
struct ResultPage<Entry> {
    entries: Vec<Entry>,
    limit: usize,
    json_bytes: usize,
}

impl<Entry: Serialize> ResultPage<Entry> {
    fn new(limit: u32) -> Self {
        Self { entries: Vec::new(), limit: limit as usize, json_bytes: 0 }
    }

    fn is_full(&self) -> bool {
        self.entries.len() == self.limit
    }

    /// Returns false if `entry` belongs to the next page.
    fn try_push(&mut self, entry: Entry) -> bool {
        self.json_bytes += measure_json(&entry) + 1;
        let fits = !self.is_full() && self.json_bytes <= MAX_RESULT_BYTES;
        self.entries.extend(fits.then_some(entry));
        fits
    }
}

pub struct MemoryTools {
    client: Client,
    group: Group,
    router: ToolRouter<Self>,
}

impl MemoryTools {
    pub fn new(client: Client, namespace: String, group: String) -> Self {
        let mut router = Self::tool_router();
        router.map.values_mut().for_each(|route| simplify_schemas(&mut route.attr));
        Self { group: client.group(namespace, group), client, router }
    }

    /// Returns the memory before the commit, and the version after it. Also without `if_version`,
    /// the commit is conditional, so it replaces no later change if it is delayed.
    async fn change_memory(
        &self,
        name: &str,
        if_version: Option<u64>,
        create_put: impl Fn(Option<&SearchFields>) -> Result<Option<Put>, ToolError>,
    ) -> Result<(Option<StoredMemory>, u64), ToolError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let previous = memories::read_memory(&self.client, &self.group, name).await?;
            let version = previous.as_ref().map_or(0, |memory| memory.version);
            check_version(name, version, if_version)?;
            let ttl = previous.as_ref().and_then(|memory| memory.ttl);
            let commit = self.group.commit().if_object_version(name, version);
            let commit = match create_put(previous.as_ref().map(|memory| &memory.fields))? {
                Some(put) => commit.put_with(name, ttl.into_iter().fold(put, Put::ttl)),
                // Also for an absent memory, because the commit fences a cancelled save.
                None => commit.delete(name),
            };
            match commit.await {
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                result => return Ok((previous, result?.version)),
            }
        }
        Err(ToolError(format!(
            "other writes to {name:?} preceded all {MAX_ATTEMPT_COUNT} attempts"
        )))
    }
}

/// Drops `change` when the host cancels its call. It could otherwise read the version of a later
/// save, and replace that.
async fn run_until_cancelled<T>(
    cancellation: CancellationToken,
    change: impl Future<Output = Result<T, ToolError>>,
) -> Result<T, ToolError> {
    tokio::select! {
        biased;
        () = cancellation.cancelled() => {
            Err(ToolError("the call was cancelled; the change may have been applied".into()))
        }
        result = change => result,
    }
}

fn create_missing_text_error() -> ToolError {
    ToolError(
        "text is empty, but a new memory needs one; use delete_memory to remove a memory".into(),
    )
}

#[tool_router]
impl MemoryTools {
    /// Save a fact or a note for later conversations. It updates a memory with the same name.
    #[tool(annotations(idempotent_hint = true, open_world_hint = false))]
    async fn save_memory(
        &self,
        Parameters(arguments): Parameters<SaveArguments>,
        cancellation: CancellationToken,
    ) -> Result<Json<SaveResult>, ToolError> {
        let SaveArguments { text, name, attributes, embedding, if_version } = arguments?;
        let attributes = attributes.map(Attributes::into_json);
        let name = match (name, &text) {
            (Some(name), _) => name,
            (None, None) => return Err(create_missing_text_error()),
            (None, Some(text)) => {
                let parts = [attributes.as_deref().unwrap_or("{}"), text].map(str::as_bytes);
                let digest = tiermem_security::compute_sha256(&parts);
                digest[..DERIVED_NAME_BYTES].iter().map(|byte| format!("{byte:02x}")).collect()
            }
        };
        let keeps_text = |old: &SearchFields| text.as_ref().is_none_or(|text| *text == old.text);
        let create_put = |old: Option<&SearchFields>| {
            let text = text.as_ref().or(old.map(|old| &old.text));
            let text = text.ok_or_else(create_missing_text_error)?;
            let attributes = attributes.as_ref().or(old.map(|old| &old.attributes_json));
            let old_embeddings =
                old.filter(|old| keeps_text(old)).map(|old| old.embeddings.clone());
            let embeddings = embedding.clone().map(|values| vec![Embedding { values }]);
            let fields = SearchFields {
                text: text.clone(),
                attributes_json: attributes.map_or("{}", String::as_str).into(),
                // The group has accepted the embeddings that are kept.
                allow_mixed_dimensions: embeddings.is_none(),
                embeddings: embeddings.or(old_embeddings).unwrap_or_default(),
                ..Default::default()
            };
            Ok(Some(Put::new(text.clone()).search_fields(fields)))
        };
        let change = self.change_memory(&name, if_version, create_put);
        let (previous, version) = run_until_cancelled(cancellation, change).await?;
        let drops_embedding = previous.as_ref().is_some_and(|StoredMemory { fields, .. }| {
            embedding.is_none() && !fields.embeddings.is_empty() && !keeps_text(fields)
        });
        let warning = drops_embedding.then_some(DROPPED_EMBEDDING_WARNING);
        Ok(Json(SaveResult { name, version, replaced: previous.is_some(), warning }))
    }

    /// Find memories by keywords and attributes. Long texts are truncated; read_memory returns them whole.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn search_memories(
        &self,
        Parameters(arguments): Parameters<SearchArguments>,
    ) -> Result<Json<SearchResult>, ToolError> {
        let SearchArguments { query, filter, vector, limit, mut offset } = arguments?;
        let filter = filter.map(Attributes::into_json);
        let mut hit_count = check_limit(limit.unwrap_or(10), MAX_SEARCH_LIMIT)?;
        let mut page = ResultPage::new(hit_count);
        'pages: for _ in 0..MAX_PAGE_COUNT {
            let search = self.group.search().vector(vector.clone().unwrap_or_default());
            let search = query.iter().fold(search, SearchBuilder::text);
            let search = filter.iter().fold(search, SearchBuilder::filter);
            let hits = search.limit(hit_count).offset(offset).metadata_only().await?.hits;
            let is_last = hits.len() < hit_count as usize;
            let objects = hits.iter().filter_map(|hit| hit.object.clone()).collect();
            let memories = memories::select_memories(&self.client, &self.group, objects).await?;
            for hit in hits {
                if convert_hit(hit, &memories).is_some_and(|hit| !page.try_push(hit)) {
                    break 'pages;
                }
                offset += 1;
            }
            if is_last {
                return Ok(Json(SearchResult { memories: page.entries, next_offset: None }));
            } else if page.is_full() {
                break;
            }
            hit_count = MAX_SEARCH_LIMIT;
        }
        Ok(Json(SearchResult { memories: page.entries, next_offset: Some(offset) }))
    }

    /// Read one memory by its name. A long one has several parts.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn read_memory(
        &self,
        Parameters(arguments): Parameters<ReadArguments>,
    ) -> Result<Json<ReadResult>, ToolError> {
        let ReadArguments { name, offset, if_version } = arguments?;
        let stored = memories::read_memory(&self.client, &self.group, &name).await?;
        let stored = stored.ok_or_else(|| ToolError(format!("memory {name:?} does not exist")))?;
        // No existing memory has version 0, so that is a placeholder.
        check_version(&name, stored.version, if_version.filter(|version| *version > 0))?;
        select_part(name, stored, offset).map(Json)
    }

    /// List the names of the memories in ascending order, one page at a time.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn list_memories(
        &self,
        Parameters(arguments): Parameters<ListArguments>,
    ) -> Result<Json<ListResult>, ToolError> {
        let ListArguments { prefix, mut cursor, limit } = arguments?;
        let limit = check_limit(limit.unwrap_or(100), MAX_LIST_LIMIT)?;
        let mut page = ResultPage::new(limit);
        'pages: for _ in 0..MAX_PAGE_COUNT {
            // A cursor is the first name of its page, so each read includes that of the next one.
            let start = cursor.take().unwrap_or_default();
            let range = Some(NameRange { prefix: prefix.clone(), start, ..Default::default() });
            let selection =
                RangeRead { range, limit: limit + 1, metadata_only: true, ..Default::default() };
            let read = self.group.read().range(selection).no_touch();
            let mut result = read.await?.ranges.pop().unwrap_or_default();
            cursor = result.objects.pop_if(|_| !result.next_cursor.is_empty()).map(|o| o.name);
            for Object { name, version, size, .. } in
                memories::select_memories(&self.client, &self.group, result.objects).await?
            {
                if !page.try_push(ListEntry { name: name.clone(), version, size }) {
                    cursor = Some(name);
                    break 'pages;
                }
            }
            if cursor.is_none() || page.is_full() {
                break;
            }
        }
        Ok(Json(ListResult { memories: page.entries, next_cursor: cursor }))
    }

    /// Delete one memory. It cannot be restored.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true, open_world_hint = false))]
    async fn delete_memory(
        &self,
        Parameters(arguments): Parameters<DeleteArguments>,
        cancellation: CancellationToken,
    ) -> Result<Json<DeleteResult>, ToolError> {
        let DeleteArguments { name, if_version } = arguments?;
        let change = self.change_memory(&name, if_version, |_| Ok(None));
        let (previous, _) = run_until_cancelled(cancellation, change).await?;
        Ok(Json(DeleteResult { deleted: previous.is_some() }))
    }
}

#[tool_handler(
    router = self.router,
    name = "tiermem",
    instructions = "Long-term memory that outlives this conversation. Search it before you answer a question that may depend on earlier conversations, and save what the user will expect you to remember."
)]
impl ServerHandler for MemoryTools {}
