//! The stored form of a memory: a value without metadata whose data is its searchable text.
//!
//! Any other object of the group belongs to another program, so no tool lists, changes or deletes it.

use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use tiermem_client::api::{ObjectRead, ReadRequest, SearchFields};
use tiermem_client::{Client, Group, Kind, Object};
use tiermem_proto::search_limits::MAX_FIELD_BYTES;

use super::tools::ToolError;

/// The search fields of this many objects fit into one response.
const OBJECTS_PER_READ: usize = 50;

pub struct StoredMemory {
    pub version: u64,
    pub fields: SearchFields,
    pub ttl: Option<Duration>,
}

fn may_be_memory(object: &Object) -> bool {
    object.kind() != Kind::Trace
        && object.metadata.is_empty()
        && (1..=MAX_FIELD_BYTES).contains(&object.size)
}

/// Whether `object` with the searchable `text` is a memory, as far as that shows without its data.
pub fn is_memory(object: &Object, text: &str) -> bool {
    may_be_memory(object) && text.len() as u64 == object.size
}

pub fn format_write_time(time_us: u64) -> Option<String> {
    let time = DateTime::from_timestamp_micros(time_us as i64).filter(|_| time_us > 0);
    time.map(|time| time.to_rfc3339_opts(SecondsFormat::Secs, true))
}

fn select_fields(name: &str) -> ObjectRead {
    ObjectRead { name: name.into(), search_fields: true, ..Default::default() }
}

fn decode_fields(object: &Object) -> Result<SearchFields, ToolError> {
    SearchFields::decode_stored(object.data.clone(), object.write_time_correction_us)
        .map_err(|error| ToolError(error.to_string()))
}

/// Returns `None` if `name` is absent, and an error if it is no memory.
pub async fn read_memory(
    client: &Client,
    group: &Group,
    name: &str,
) -> Result<Option<StoredMemory>, ToolError> {
    let data =
        ObjectRead { name: name.into(), length: Some(MAX_FIELD_BYTES), ..Default::default() };
    let request = ReadRequest {
        namespace: group.namespace().into(),
        group: group.name().into(),
        objects: vec![data, select_fields(name)],
        ..Default::default()
    };
    let [object, fields] = &client.read(request).await?.objects[..] else { return Ok(None) };
    let fields = decode_fields(fields)?;
    if !is_memory(object, &fields.text) || object.data != fields.text {
        return Err(ToolError(format!(
            "{name:?} is no memory, but an object of another program; use another name"
        )));
    }
    let ttl = (object.ttl_us > 0).then(|| Duration::from_micros(object.ttl_us));
    Ok(Some(StoredMemory { version: object.version, fields, ttl }))
}

/// Describes the memories among the described `objects`, in the order of their names.
pub async fn select_memories(
    group: &Group,
    mut objects: Vec<Object>,
) -> Result<Vec<Object>, ToolError> {
    objects.retain(may_be_memory);
    let mut memories = Vec::new();
    for batch in objects.chunks(OBJECTS_PER_READ) {
        let selections = batch.iter().map(|object| select_fields(&object.name));
        let read = selections.fold(group.read(), |read, selection| read.object_with(selection));
        for object in read.no_touch().await?.objects.into_values() {
            if is_memory(&object, &decode_fields(&object)?.text) {
                memories.push(Object { data: Default::default(), ..object });
            }
        }
    }
    Ok(memories)
}
