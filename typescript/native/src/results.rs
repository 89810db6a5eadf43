//! The results of calls, and their conversion from responses.
//!
//! Integers become numbers, of which TypeScript refuses those that may have been rounded.

use napi::bindgen_prelude::{Buffer, Uint32Array};
use napi_derive::napi;
use tiermem_client::Bytes;
use tiermem_client::api::{self, target};

use crate::arguments::{SearchFields, Target};

pub fn export_bytes(data: Bytes) -> Buffer {
    Vec::from(data).into()
}

fn export_list<T: Into<U>, U>(values: Vec<T>) -> Vec<U> {
    values.into_iter().map(Into::into).collect()
}

fn export_milliseconds(time_us: u64) -> f64 {
    time_us as f64 / 1000.0
}

#[napi(object, object_from_js = false)]
pub struct CommitResult {
    pub version: f64,
    pub first_offsets: Vec<(String, f64)>,
    pub skipped: Vec<String>,
}

impl From<tiermem_client::CommitResult> for CommitResult {
    fn from(result: tiermem_client::CommitResult) -> Self {
        let offsets = result.first_offsets.into_iter().map(|(name, offset)| (name, offset as f64));
        Self {
            version: result.version as f64,
            first_offsets: offsets.collect(),
            skipped: result.skipped,
        }
    }
}

#[napi(object, object_from_js = false)]
pub struct StoredObject {
    pub name: String,
    pub kind: i32,
    pub version: f64,
    pub size: f64,
    pub metadata: Vec<(String, String)>,
    pub data: Buffer,
    pub trace_length: f64,
    pub trace_start_offset: f64,
    pub ttl_ms: Option<f64>,
    /// Unix milliseconds.
    pub expiry_time: Option<f64>,
}

impl From<api::Object> for StoredObject {
    fn from(object: api::Object) -> Self {
        Self {
            name: object.name,
            kind: object.kind,
            version: object.version as f64,
            size: object.size as f64,
            metadata: object.metadata.into_iter().collect(),
            data: export_bytes(object.data),
            trace_length: object.trace_length as f64,
            trace_start_offset: object.trace_start_offset as f64,
            ttl_ms: (object.ttl_us != 0).then(|| export_milliseconds(object.ttl_us)),
            expiry_time: (object.ttl_us != 0).then(|| export_milliseconds(object.expiry_time_us)),
        }
    }
}

#[napi(object, object_from_js = false)]
pub struct RangePage {
    pub objects: Vec<StoredObject>,
    pub next_cursor: String,
}

impl From<api::RangeResult> for RangePage {
    fn from(page: api::RangeResult) -> Self {
        Self { objects: export_list(page.objects), next_cursor: page.next_cursor }
    }
}

#[napi(object, object_from_js = false)]
pub struct Trace {
    pub name: String,
    pub version: f64,
    pub created_version: f64,
    pub length: f64,
    pub first_offset: f64,
    pub start_offset: f64,
    /// The concatenated records, because a buffer costs more than a view of one.
    pub data: Buffer,
    pub record_sizes: Uint32Array,
}

impl From<api::Trace> for Trace {
    fn from(trace: api::Trace) -> Self {
        Self {
            name: trace.name,
            version: trace.version as f64,
            created_version: trace.created_version as f64,
            length: trace.length as f64,
            first_offset: trace.first_offset as f64,
            start_offset: trace.start_offset as f64,
            data: trace.records.concat().into(),
            record_sizes: Vec::from_iter(trace.records.iter().map(|r| r.len() as u32)).into(),
        }
    }
}

#[napi(object, object_from_js = false)]
pub struct Snapshot {
    pub version: f64,
    pub tier: i32,
    pub objects: Vec<StoredObject>,
    pub ranges: Vec<RangePage>,
    pub traces: Vec<Trace>,
}

impl From<api::ReadResponse> for Snapshot {
    fn from(response: api::ReadResponse) -> Self {
        Self {
            version: response.version as f64,
            tier: response.tier,
            objects: export_list(response.objects),
            ranges: export_list(response.ranges),
            traces: export_list(response.traces),
        }
    }
}

impl From<api::SearchFields> for SearchFields {
    fn from(fields: api::SearchFields) -> Self {
        let api::SearchFields { text, attributes_json, allow_mixed_dimensions, .. } = fields;
        let embeddings = fields.embeddings.into_iter().map(|e| e.values.into()).collect();
        Self { embeddings, text, attributes_json, allow_mixed_dimensions }
    }
}

#[napi(object, object_from_js = false)]
pub struct SearchHit {
    pub group: String,
    pub group_version: f64,
    pub object: StoredObject,
    pub score: Option<f64>,
    pub text: String,
    pub attributes_json: String,
    pub write_time_ms: f64,
}

impl From<api::SearchHit> for SearchHit {
    fn from(hit: api::SearchHit) -> Self {
        Self {
            group: hit.group,
            group_version: hit.group_version as f64,
            object: hit.object.unwrap_or_default().into(),
            score: hit.score,
            text: hit.text,
            attributes_json: hit.attributes_json,
            write_time_ms: export_milliseconds(hit.write_time_us),
        }
    }
}

#[napi(object, object_from_js = false)]
pub struct SearchResult {
    pub version: f64,
    pub hits: Vec<SearchHit>,
}

impl From<api::SearchResponse> for SearchResult {
    fn from(response: api::SearchResponse) -> Self {
        Self { version: response.version as f64, hits: export_list(response.hits) }
    }
}

#[napi(object, object_from_js = false)]
pub struct NamePage {
    pub names: Vec<String>,
    pub next_cursor: String,
}

impl From<api::NamePage> for NamePage {
    fn from(page: api::NamePage) -> Self {
        Self { names: page.names, next_cursor: page.next_cursor }
    }
}

#[napi(object, object_from_js = false)]
pub struct GroupStat {
    pub version: f64,
    pub tier: i32,
    pub idle_time_ms: f64,
    pub object_count: f64,
    pub logical_bytes: f64,
    pub fresh_bytes: f64,
    pub warm_bytes: f64,
    pub cold_bytes: f64,
    pub archive_move_count: u32,
    pub dram_move_count: u32,
}

impl From<api::StatResponse> for GroupStat {
    fn from(stat: api::StatResponse) -> Self {
        Self {
            version: stat.version as f64,
            tier: stat.tier,
            idle_time_ms: export_milliseconds(stat.idle_time_us),
            object_count: stat.object_count as f64,
            logical_bytes: stat.logical_bytes as f64,
            fresh_bytes: stat.fresh_bytes as f64,
            warm_bytes: stat.warm_bytes as f64,
            cold_bytes: stat.cold_bytes as f64,
            archive_move_count: stat.archive_move_count,
            dram_move_count: stat.dram_move_count,
        }
    }
}

impl From<Option<api::Target>> for Target {
    fn from(target: Option<api::Target>) -> Self {
        let (latency_us, pin) = match target.and_then(|target| target.value) {
            None => (None, None),
            Some(target::Value::LatencyUs(latency_us)) => (Some(latency_us as f64), None),
            Some(target::Value::Pin(tier)) => (None, Some(tier)),
        };
        Self { latency_us, pin }
    }
}

#[napi(object, object_from_js = false)]
pub struct Overrides {
    pub target: Target,
    pub ttl_ms: Option<f64>,
}

impl From<api::Overrides> for Overrides {
    fn from(overrides: api::Overrides) -> Self {
        let export_ttl =
            |ttl_us| if ttl_us == u64::MAX { f64::INFINITY } else { export_milliseconds(ttl_us) };
        Self { target: overrides.target.into(), ttl_ms: overrides.ttl_us.map(export_ttl) }
    }
}

#[napi(object, object_from_js = false)]
pub struct MonthlyCost {
    pub dram: f64,
    pub nvme: f64,
    pub archive: f64,
}

#[napi(object, object_from_js = false)]
pub struct PlannedMove {
    pub tier: i32,
    pub delay_ms: f64,
}

#[napi(object, object_from_js = false)]
pub struct Part {
    pub tier: i32,
    pub reason: String,
    pub size: f64,
    pub move_delay_ms: Option<f64>,
}

#[napi(object, object_from_js = false)]
pub struct Explanation {
    pub stat: GroupStat,
    pub reason: String,
    pub description: String,
    pub monthly_cost_by_tier: MonthlyCost,
    pub moves: Vec<PlannedMove>,
    pub upload_delay_ms: Option<f64>,
    pub target: Target,
    pub target_scope: Option<String>,
    pub expiry_delay_ms: Option<f64>,
    pub parts: Vec<Part>,
}

impl From<api::ExplainResponse> for Explanation {
    fn from(response: api::ExplainResponse) -> Self {
        let cost = response.monthly_cost.unwrap_or_default();
        let moves = response.moves.into_iter().map(|planned| PlannedMove {
            tier: planned.tier,
            delay_ms: export_milliseconds(planned.delay_us),
        });
        let parts = response.parts.into_iter().map(|part| Part {
            tier: part.tier,
            reason: part.reason,
            size: part.bytes as f64,
            move_delay_ms: part.move_delay_us.map(export_milliseconds),
        });
        Self {
            stat: response.stat.unwrap_or_default().into(),
            reason: response.reason,
            description: response.description,
            monthly_cost_by_tier: MonthlyCost {
                dram: cost.dram,
                nvme: cost.nvme,
                archive: cost.archive,
            },
            moves: moves.collect(),
            upload_delay_ms: response.upload_delay_us.map(export_milliseconds),
            target: response.target.into(),
            target_scope: Some(response.target_scope).filter(|scope| !scope.is_empty()),
            expiry_delay_ms: response.expiry_delay_us.map(export_milliseconds),
            parts: parts.collect(),
        }
    }
}
