//! Conversions between Python values and the types of the Rust client.

use std::collections::BTreeMap;
use std::convert::Infallible;

use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use pyo3::types::PyBytes;
use tiermem_client::api::{ExplainResponse, ReadResponse, StatResponse, Target, Trace, target};
use tiermem_client::{Bytes, Error, Object, format_request_id};

/// Creates the exception that `tiermem._errors` defines for `error`.
pub fn convert_error(py: Python<'_>, error: Error) -> PyErr {
    let request_id = error.detail.request_id.map(format_request_id);
    let arguments = (error.kind().as_str_name(), error.message, request_id);
    let module = py.import("tiermem._errors");
    match module.and_then(|module| module.call_method1("create_error", arguments)) {
        Ok(exception) => PyErr::from_value(exception),
        Err(error) => error,
    }
}

/// Copies `data`. A thread that releases a Python object without the GIL holds a global lock of
/// pyo3, which a child that is forked at that moment would wait for.
pub fn import_bytes(data: PyBackedBytes) -> Bytes {
    Bytes::copy_from_slice(&data)
}

/// Becomes a `bytes` object.
pub struct Data(pub Bytes);

impl<'py> IntoPyObject<'py> for Data {
    type Target = PyBytes;
    type Output = Bound<'py, PyBytes>;
    type Error = Infallible;

    fn into_pyobject(self, py: Python<'py>) -> Result<Self::Output, Infallible> {
        Ok(PyBytes::new(py, &self.0))
    }
}

pub type ObjectTuple =
    (String, i32, u64, u64, BTreeMap<String, String>, Data, u64, u64, Option<(u64, u64)>);
type RangeTuple = (Vec<ObjectTuple>, String);
type TraceTuple = (String, u64, u64, u64, Vec<Data>, u64, u64);
type SnapshotTuple = (u64, i32, Vec<ObjectTuple>, Vec<RangeTuple>, Vec<TraceTuple>);

pub fn export_object(object: Object) -> ObjectTuple {
    let Object { name, kind, version, size, metadata, data, trace_length, .. } = object;
    let ttl = (object.ttl_us != 0).then_some((object.ttl_us, object.expiry_time_us));
    (name, kind, version, size, metadata, Data(data), trace_length, object.trace_start_offset, ttl)
}

pub fn export_snapshot(response: ReadResponse) -> SnapshotTuple {
    let export_objects = |objects: Vec<Object>| objects.into_iter().map(export_object).collect();
    let ranges = response.ranges.into_iter().map(|r| (export_objects(r.objects), r.next_cursor));
    let traces = response.traces.into_iter().map(|trace| {
        let Trace { name, version, length, first_offset, start_offset, created_version, .. } =
            trace;
        let records = trace.records.into_iter().map(Data).collect();
        (name, version, length, first_offset, records, start_offset, created_version)
    });
    let objects = export_objects(response.objects);
    (response.version, response.tier, objects, ranges.collect(), traces.collect())
}

type StatTuple = (u64, i32, u64, (u64, u64, u64, u64, u64, u32, u32, u64));
type ExplanationTuple = (
    StatTuple,
    String,
    String,
    [f64; 3],
    Vec<(i32, u64)>,
    Option<u64>,
    (TargetTuple, String, Option<u64>),
    Vec<(i32, String, u64, Option<u64>)>,
);
/// The latency in microseconds and the pinned tier. At least one is 0.
pub type TargetTuple = (u64, i32);

pub fn export_stat(stat: StatResponse) -> StatTuple {
    let counts = (
        stat.object_count,
        stat.logical_bytes,
        stat.fresh_bytes,
        stat.warm_bytes,
        stat.cold_bytes,
        stat.archive_move_count,
        stat.dram_move_count,
        stat.stored_bytes,
    );
    (stat.version, stat.tier, stat.idle_time_us, counts)
}

pub fn export_explanation(response: ExplainResponse) -> ExplanationTuple {
    let cost = response.monthly_cost.unwrap_or_default();
    let parts = response.parts.into_iter();
    (
        export_stat(response.stat.unwrap_or_default()),
        response.reason,
        response.description,
        [cost.dram, cost.nvme, cost.archive],
        response.moves.iter().map(|planned| (planned.tier, planned.delay_us)).collect(),
        response.upload_delay_us,
        (export_target(response.target), response.target_scope, response.expiry_delay_us),
        parts.map(|part| (part.tier, part.reason, part.bytes, part.move_delay_us)).collect(),
    )
}

pub fn import_target(fields: TargetTuple) -> Target {
    let value = match fields {
        (0, 0) => None,
        (latency_us, 0) => Some(target::Value::LatencyUs(latency_us)),
        (_, tier) => Some(target::Value::Pin(tier)),
    };
    Target { value }
}

pub fn export_target(target: Option<Target>) -> TargetTuple {
    match target.and_then(|target| target.value) {
        None => (0, 0),
        Some(target::Value::LatencyUs(latency_us)) => (latency_us, 0),
        Some(target::Value::Pin(tier)) => (0, tier),
    }
}
