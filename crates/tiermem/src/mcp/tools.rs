//! The tools. Each change is one commit that is conditional on the version of its memory.

use chrono::{DateTime, SecondsFormat};
use rmcp::handler::server::common::Extension;
use rmcp::handler::server::router::tool::ToolRouter;
use rmcp::handler::server::wrapper::Parameters;
use rmcp::model::{ContentBlock, IntoContents};
use rmcp::{ServerHandler, tool, tool_handler, tool_router};
use tiermem_client::api::{ObjectRead, ReadRequest, SearchFields};
use tiermem_client::{
    Client, Error, ErrorKind, Group, Kind, NameRange, Object, Put, RangeRead, SearchBuilder,
};
use tiermem_server::Attributes;
use tokio_util::sync::CancellationToken;

use super::exact_json::{ExactArguments, Json};
use super::messages::{
    DeleteArguments, DeleteResult, Hit, ListArguments, ListEntry, ListResult, MAX_LIST_LIMIT,
    MAX_SEARCH_LIMIT, Memory, ReadArguments, SaveArguments, SaveResult, SearchArguments,
    SearchResult,
};

const MAX_READ_BYTES: u64 = 1 << 20;
const EXCERPT_BYTES: usize = 2000;
const MAX_ATTEMPT_COUNT: usize = 100;
const DERIVED_NAME_BYTES: usize = 8;

/// A failure that the model sees as the result of its call.
pub struct ToolError(String);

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

fn create_memory(object: Object, text: String, attributes_json: &str, time_us: u64) -> Memory {
    let saved_at = DateTime::from_timestamp_micros(time_us as i64).filter(|_| time_us > 0);
    Memory {
        name: object.name,
        text,
        attributes: Attributes::from_stored_json(attributes_json.into()),
        version: object.version,
        saved_at: saved_at.map(|time| time.to_rfc3339_opts(SecondsFormat::Secs, true)),
    }
}

pub struct MemoryTools {
    client: Client,
    group: Group,
    router: ToolRouter<Self>,
}

impl MemoryTools {
    pub fn new(client: Client, namespace: String, group: String) -> Self {
        Self { group: client.group(namespace, group), client, router: Self::tool_router() }
    }

    /// Returns the versions of the memory before and after the commit. Also without `if_version`,
    /// the commit is conditional, so it replaces no later change if it is delayed.
    async fn change_memory(
        &self,
        name: &str,
        if_version: Option<u64>,
        create_put: impl Fn() -> Option<Put>,
    ) -> Result<(u64, u64), ToolError> {
        for _ in 0..MAX_ATTEMPT_COUNT {
            let object = self.group.read().metadata(name).await?.objects.remove(name);
            object.iter().try_for_each(check_kind)?;
            let version = object.map_or(0, |object| object.version);
            if let Some(expected) = if_version.filter(|expected| *expected != version) {
                return Err(ToolError(format!(
                    "if_version is {expected}, but memory {name:?} has version {version}; nothing was changed"
                )));
            }
            let commit = self.group.commit().if_object_version(name, version);
            let commit = match create_put() {
                Some(put) => commit.put_with(name, put),
                // Also for an absent memory, because the commit fences a cancelled save.
                None => commit.delete(name),
            };
            match commit.await {
                Err(error) if error.kind() == ErrorKind::Conflict => {}
                result => return Ok((version, result?.version)),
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

fn check_kind(object: &Object) -> Result<(), ToolError> {
    match object.kind() {
        Kind::Trace => Err(ToolError(format!("{:?} is a trace, not a memory", object.name))),
        _ => Ok(()),
    }
}

#[tool_router]
impl MemoryTools {
    /// Save a fact or a note for later conversations. It replaces a memory with the same name.
    #[tool(annotations(idempotent_hint = true, open_world_hint = false))]
    async fn save_memory(
        &self,
        Parameters(arguments): Parameters<SaveArguments>,
        Extension(exact): Extension<Result<ExactArguments, String>>,
        cancellation: CancellationToken,
    ) -> Result<Json<SaveResult>, ToolError> {
        let SaveArguments { text, name, embedding, if_version, .. } = arguments;
        if text.is_empty() {
            return Err(ToolError("text is empty; use delete_memory to remove a memory".into()));
        }
        let attributes = exact.map_err(ToolError)?.attributes.unwrap_or_default().into_json();
        let name = name.unwrap_or_else(|| {
            let digest =
                tiermem_security::compute_sha256(&[attributes.as_bytes(), text.as_bytes()]);
            digest[..DERIVED_NAME_BYTES].iter().map(|byte| format!("{byte:02x}")).collect()
        });
        let create_put = || {
            let put = Put::new(text.clone()).text(&text).attributes(&attributes);
            Some(embedding.iter().cloned().fold(put, Put::embedding))
        };
        let change = self.change_memory(&name, if_version, create_put);
        let (previous_version, version) = run_until_cancelled(cancellation, change).await?;
        Ok(Json(SaveResult { name, version, replaced: previous_version > 0 }))
    }

    /// Find memories by keywords and attributes. Long texts are truncated; read_memory returns them whole.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn search_memories(
        &self,
        Parameters(arguments): Parameters<SearchArguments>,
        Extension(exact): Extension<Result<ExactArguments, String>>,
    ) -> Result<Json<SearchResult>, ToolError> {
        let SearchArguments { query, vector, limit, offset, .. } = arguments;
        let filter = exact.map_err(ToolError)?.filter.map(Attributes::into_json);
        let limit = check_limit(limit.unwrap_or(10), MAX_SEARCH_LIMIT)?;
        let search = self.group.search().vector(vector.unwrap_or_default());
        let search = if query.is_empty() { search } else { search.text(query) };
        let search = filter.into_iter().fold(search, SearchBuilder::filter);
        let hits = search.limit(limit).offset(offset).metadata_only().await?.hits;
        let memories = hits.into_iter().map(|hit| {
            let excerpt = hit.text[..hit.text.floor_char_boundary(EXCERPT_BYTES)].to_owned();
            let object = hit.object.unwrap_or_default();
            let memory = create_memory(object, excerpt, &hit.attributes_json, hit.write_time_us);
            Hit { memory, score: hit.score, truncated: hit.text.len() > EXCERPT_BYTES }
        });
        Ok(Json(SearchResult { memories: memories.collect() }))
    }

    /// Read one memory by its name.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn read_memory(
        &self,
        Parameters(ReadArguments { name }): Parameters<ReadArguments>,
    ) -> Result<Json<Memory>, ToolError> {
        let selection = ObjectRead { name: name.clone(), ..Default::default() };
        let request = ReadRequest {
            namespace: self.group.namespace().into(),
            group: self.group.name().into(),
            objects: vec![
                ObjectRead { length: Some(MAX_READ_BYTES), ..selection.clone() },
                ObjectRead { search_fields: true, ..selection },
            ],
            ..Default::default()
        };
        let Ok([object, fields]) =
            <[Object; 2]>::try_from(self.client.read(request).await?.objects)
        else {
            return Err(ToolError(format!("memory {name:?} does not exist")));
        };
        check_kind(&object)?;
        let text = str::from_utf8(&object.data).ok().filter(|_| object.size <= MAX_READ_BYTES);
        let Some(text) = text.map(String::from) else {
            return Err(ToolError(format!(
                "{name:?} has {} bytes, and is not UTF-8 text of at most {MAX_READ_BYTES} bytes",
                object.size
            )));
        };
        let fields = SearchFields::decode_stored(fields.data, fields.write_time_correction_us)
            .map_err(|error| ToolError(error.to_string()))?;
        Ok(Json(create_memory(object, text, &fields.attributes_json, fields.write_time_us)))
    }

    /// List the names of the memories in ascending order, one page at a time.
    #[tool(annotations(read_only_hint = true, open_world_hint = false))]
    async fn list_memories(
        &self,
        Parameters(ListArguments { prefix, cursor, limit }): Parameters<ListArguments>,
    ) -> Result<Json<ListResult>, ToolError> {
        let selection = RangeRead {
            range: Some(NameRange { prefix, ..Default::default() }),
            limit: check_limit(limit.unwrap_or(100), MAX_LIST_LIMIT)?,
            cursor: cursor.unwrap_or_default(),
            metadata_only: true,
            reverse: false,
        };
        let page =
            self.group.read().range(selection).no_touch().await?.ranges.pop().unwrap_or_default();
        let memories = page
            .objects
            .into_iter()
            .map(|Object { name, version, size, .. }| ListEntry { name, version, size });
        let next_cursor = Some(page.next_cursor).filter(|cursor| !cursor.is_empty());
        Ok(Json(ListResult { memories: memories.collect(), next_cursor }))
    }

    /// Delete one memory. It cannot be restored.
    #[tool(annotations(destructive_hint = true, idempotent_hint = true, open_world_hint = false))]
    async fn delete_memory(
        &self,
        Parameters(DeleteArguments { name, if_version }): Parameters<DeleteArguments>,
        cancellation: CancellationToken,
    ) -> Result<Json<DeleteResult>, ToolError> {
        let change = self.change_memory(&name, if_version, || None);
        let (previous_version, _) = run_until_cancelled(cancellation, change).await?;
        Ok(Json(DeleteResult { deleted: previous_version > 0 }))
    }
}

#[tool_handler(
    router = self.router,
    name = "tiermem",
    instructions = "Long-term memory that outlives this conversation. Search it before you answer a question that may depend on earlier conversations, and save what the user will expect you to remember."
)]
impl ServerHandler for MemoryTools {}
