//! The stored form of a memory: a value without metadata whose data is its searchable text.
//!
//! Any other object of the group belongs to another program, so no tool lists, changes or deletes it.

use std::time::Duration;

use chrono::{DateTime, SecondsFormat};
use tiermem_client::api::{ObjectRead, ReadRequest, SearchFields};
use tiermem_client::{Client, Group, Kind, Object};
use tiermem_proto::search_limits::MAX_FIELD_BYTES;

use super::tools::ToolError;

/// The data and the search fields of this many objects fit into one response.
const OBJECTS_PER_READ: usize = 25;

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

fn is_memory(object: &Object, fields: &SearchFields) -> bool {
    may_be_memory(object) && object.size == fields.text.len() as u64 && object.data == fields.text
}

pub fn format_write_time(time_us: u64) -> Option<String> {
    let time = DateTime::from_timestamp_micros(time_us as i64).filter(|_| time_us > 0);
    time.map(|time| time.to_rfc3339_opts(SecondsFormat::Secs, true))
}

/// Reads each of `names` twice: with its data, and then with its search fields.
fn create_request<'a>(group: &Group, names: impl Iterator<Item = &'a str>) -> ReadRequest {
    let select_parts = |name: &str| {
        let object = ObjectRead { name: name.into(), ..Default::default() };
        [
            ObjectRead { length: Some(MAX_FIELD_BYTES), ..object.clone() },
            ObjectRead { search_fields: true, ..object },
        ]
    };
    ReadRequest {
        namespace: group.namespace().into(),
        group: group.name().into(),
        objects: names.flat_map(select_parts).collect(),
        ..Default::default()
    }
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
    let request = create_request(group, std::iter::once(name));
    let [object, fields] = &client.read(request).await?.objects[..] else { return Ok(None) };
    let fields = decode_fields(fields)?;
    if !is_memory(object, &fields) {
        return Err(ToolError(format!(
            "{name:?} is no memory, but an object of another program; use another name"
        )));
    }
    let ttl = (object.ttl_us > 0).then(|| Duration::from_micros(object.ttl_us));
    Ok(Some(StoredMemory { version: object.version, fields, ttl }))
}

/// Describes the memories among the described `objects`, in the same order.
pub async fn select_memories(
    client: &Client,
    group: &Group,
    mut objects: Vec<Object>,
) -> Result<Vec<Object>, ToolError> {
    objects.retain(may_be_memory);
    let mut memories = Vec::new();
    for batch in objects.chunks(OBJECTS_PER_READ) {
        let request = create_request(group, batch.iter().map(|object| object.name.as_str()));
        let response = client.read(ReadRequest { no_touch: true, ..request }).await?;
        for [object, fields] in response.objects.as_chunks().0 {
            if is_memory(object, &decode_fields(fields)?) {
                memories.push(Object { data: Default::default(), ..object.clone() });
            }
        }
    }
    Ok(memories)
}
