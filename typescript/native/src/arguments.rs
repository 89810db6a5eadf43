//! The arguments of calls, and their conversion to requests.

use std::time::{Duration, SystemTime};

use napi::bindgen_prelude::{ClassInstance, Float32Array, Uint8Array};
use napi_derive::napi;
use tiermem_client::api::{self, target, trace_read};
use tiermem_client::{Bytes, CommitBuilder, Kind, Result, parse_request_id};

use crate::transfer::Upload;

/// Copies `data`, because JavaScript can change it while the call runs.
pub fn import_bytes(data: &Uint8Array) -> Bytes {
    Bytes::copy_from_slice(data)
}

fn import_duration(time_us: f64) -> Duration {
    Duration::from_micros(import_integer(time_us))
}

pub fn import_integer(number: f64) -> u64 {
    number as u64
}

#[napi(object, object_to_js = false)]
pub struct NameRange {
    pub prefix: String,
    pub start: String,
    pub end: String,
}

impl From<NameRange> for api::NameRange {
    fn from(NameRange { prefix, start, end }: NameRange) -> Self {
        Self { prefix, start, end }
    }
}

#[napi(object)]
pub struct SearchFields {
    pub embeddings: Vec<Float32Array>,
    pub text: String,
    pub attributes_json: String,
    pub allow_mixed_dimensions: bool,
}

impl From<SearchFields> for api::SearchFields {
    fn from(fields: SearchFields) -> Self {
        let SearchFields { embeddings, text, attributes_json, allow_mixed_dimensions } = fields;
        let embeddings = embeddings.iter().map(|e| api::Embedding { values: e.to_vec() }).collect();
        Self { embeddings, text, attributes_json, allow_mixed_dimensions, ..Self::default() }
    }
}

#[napi(object, object_to_js = false)]
pub struct Put<'env> {
    pub name: String,
    pub data: Option<Uint8Array>,
    pub upload: Option<ClassInstance<'env, Upload>>,
    pub kind: i32,
    pub metadata: Vec<(String, String)>,
    pub if_absent: bool,
    pub ttl_us: Option<f64>,
    pub search_fields: Option<SearchFields>,
}

impl Put<'_> {
    fn add_to(self, commit: CommitBuilder) -> CommitBuilder {
        let mut put = match self.upload {
            Some(mut upload) => upload.create_put(),
            None => {
                tiermem_client::Put::new(self.data.as_ref().map(import_bytes).unwrap_or_default())
            }
        };
        put = put.kind(Kind::try_from(self.kind).unwrap_or_default());
        put = self.metadata.into_iter().fold(put, |put, (key, text)| put.metadata(key, text));
        if let Some(fields) = self.search_fields {
            put = put.search_fields(fields.into());
        }
        put = self.ttl_us.into_iter().map(import_duration).fold(put, tiermem_client::Put::ttl);
        commit.put_with(self.name, if self.if_absent { put.if_absent() } else { put })
    }
}

#[napi(object, object_to_js = false)]
pub struct Commit<'env> {
    pub puts: Vec<Put<'env>>,
    pub appends: Vec<(String, Vec<Uint8Array>)>,
    pub initial_offsets: Vec<(String, f64)>,
    pub trim_before: Vec<(String, f64)>,
    pub trim_to_last: Vec<(String, f64)>,
    pub ttls_us: Vec<(String, Option<f64>)>,
    pub deletes: Vec<String>,
    pub delete_ranges: Vec<NameRange>,
    pub delete_group: bool,
    pub if_version: Option<f64>,
    pub if_object_versions: Vec<(String, f64)>,
    pub if_trace_lengths: Vec<(String, f64)>,
    pub last_access_time_us: Option<f64>,
    pub idle_time_us: Option<f64>,
    pub request_id: Option<String>,
}

impl Commit<'_> {
    pub fn fill_builder(self, mut commit: CommitBuilder) -> Result<CommitBuilder> {
        type AddOperation = fn(CommitBuilder, String, u64) -> CommitBuilder;
        commit = self.puts.into_iter().fold(commit, |commit, put| put.add_to(commit));
        for (name, records) in self.appends {
            commit = commit.append(name, records.iter().map(import_bytes));
        }
        let operations: [(_, AddOperation); 5] = [
            (self.initial_offsets, CommitBuilder::initial_offset),
            (self.trim_before, CommitBuilder::trim_before),
            (self.trim_to_last, CommitBuilder::trim_to_last),
            (self.if_object_versions, CommitBuilder::if_object_version),
            (self.if_trace_lengths, CommitBuilder::if_trace_length),
        ];
        for (entries, add_operation) in operations {
            for (name, number) in entries {
                commit = add_operation(commit, name, import_integer(number));
            }
        }
        for (name, ttl_us) in self.ttls_us {
            commit = commit.set_ttl(name, ttl_us.map(import_duration));
        }
        commit = self.deletes.into_iter().fold(commit, CommitBuilder::delete);
        for range in self.delete_ranges {
            commit = commit.delete_range(range.into());
        }
        if self.delete_group {
            commit = commit.delete_group();
        }
        if let Some(version) = self.if_version {
            commit = commit.if_version(import_integer(version));
        }
        if let Some(time_us) = self.last_access_time_us {
            commit = commit.last_access_time(SystemTime::UNIX_EPOCH + import_duration(time_us));
        }
        if let Some(time_us) = self.idle_time_us {
            commit = commit.idle_time(import_duration(time_us));
        }
        if let Some(text) = self.request_id {
            commit = commit.request_id(parse_request_id(&text)?);
        }
        Ok(commit)
    }
}

#[napi(object, object_to_js = false)]
pub struct ObjectRead {
    pub name: String,
    pub offset: f64,
    pub length: Option<f64>,
    pub metadata_only: bool,
}

impl From<ObjectRead> for api::ObjectRead {
    fn from(ObjectRead { name, offset, length, metadata_only }: ObjectRead) -> Self {
        let (offset, length) = (import_integer(offset), length.map(import_integer));
        Self { name, offset, length, metadata_only, ..Self::default() }
    }
}

#[napi(object, object_to_js = false)]
pub struct RangeRead {
    pub range: NameRange,
    pub reverse: bool,
    pub limit: f64,
    pub cursor: String,
    pub metadata_only: bool,
}

impl From<RangeRead> for api::RangeRead {
    fn from(RangeRead { range, reverse, limit, cursor, metadata_only }: RangeRead) -> Self {
        Self { range: Some(range.into()), reverse, limit: limit as u32, cursor, metadata_only }
    }
}

#[napi(object, object_to_js = false)]
pub struct TraceRead {
    pub name: String,
    pub last: Option<f64>,
    pub offset: f64,
    pub limit: Option<f64>,
}

impl From<TraceRead> for api::TraceRead {
    fn from(TraceRead { name, last, offset, limit }: TraceRead) -> Self {
        let start = match last {
            Some(count) => trace_read::Start::Last(import_integer(count)),
            None => trace_read::Start::Offset(import_integer(offset)),
        };
        Self { name, start: Some(start), limit: limit.map(import_integer) }
    }
}

#[napi(object, object_to_js = false)]
pub struct Read {
    pub objects: Vec<ObjectRead>,
    pub ranges: Vec<RangeRead>,
    pub traces: Vec<TraceRead>,
    pub touch: bool,
    pub if_changed_since: Option<f64>,
}

impl From<Read> for api::ReadRequest {
    fn from(read: Read) -> Self {
        Self {
            objects: read.objects.into_iter().map(Into::into).collect(),
            ranges: read.ranges.into_iter().map(Into::into).collect(),
            traces: read.traces.into_iter().map(Into::into).collect(),
            no_touch: !read.touch,
            if_changed_since: read.if_changed_since.map(import_integer),
            ..Self::default()
        }
    }
}

#[napi(object, object_to_js = false)]
pub struct Search {
    pub namespace: String,
    pub group: Option<String>,
    pub group_prefix: String,
    pub name_prefix: String,
    pub vector: Option<Float32Array>,
    pub metric: i32,
    pub exact: bool,
    pub text: Option<String>,
    pub filter_json: String,
    pub written_after_us: Option<f64>,
    pub written_before_us: Option<f64>,
    pub limit: f64,
    pub offset: f64,
    pub metadata_only: bool,
    pub touch: bool,
    pub include_unranked: bool,
}

impl From<Search> for api::SearchRequest {
    fn from(search: Search) -> Self {
        Self {
            namespace: search.namespace,
            group: search.group,
            group_prefix: search.group_prefix,
            name_prefix: search.name_prefix,
            vector: search.vector.map(|vector| vector.to_vec()).unwrap_or_default(),
            metric: search.metric,
            approximate: !search.exact,
            text: search.text,
            filter_json: search.filter_json,
            written_after_us: search.written_after_us.map(import_integer),
            written_before_us: search.written_before_us.map(import_integer),
            limit: search.limit as u32,
            offset: search.offset as u32,
            metadata_only: search.metadata_only,
            no_touch: !search.touch,
            include_unranked: search.include_unranked,
            ..Self::default()
        }
    }
}

/// A latency target or a pin. Without either field, it stands for no target.
#[napi(object)]
pub struct Target {
    pub latency_us: Option<f64>,
    pub pin: Option<i32>,
}

impl From<Target> for api::Target {
    fn from(Target { latency_us, pin }: Target) -> Self {
        let latency = latency_us.map(import_integer).map(target::Value::LatencyUs);
        Self { value: latency.or(pin.map(target::Value::Pin)) }
    }
}

#[napi(object, object_to_js = false)]
pub struct OverrideAddress {
    pub namespace: String,
    pub group: Option<String>,
    pub object: Option<String>,
}
