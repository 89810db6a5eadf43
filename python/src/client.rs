//! One method for each call of the Rust client. Each returns a [`Call`] that has not started.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Weak};
use std::time::{Duration, SystemTime};

use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::pybacked::PyBackedBytes;
use tiermem_client::api::trace_read::Start;
use tiermem_client::api::{
    ExplainRequest, GetOverridesRequest, ListGroupsRequest, ListNamespacesRequest, MoveRequest,
    ObjectRead, PrefetchRequest, ReadRequest, SetOverridesRequest, StatRequest, TraceRead,
};
use tiermem_client::locks::Mutex;
use tiermem_client::{
    AbandonedWrites, ClientCredentials, ClientOptions, CommitBuilder, Kind, NameRange, Put,
    RangeRead, Token, TokenRights, format_request_id, parse_request_id,
};

use crate::call::Call;
use crate::convert::{
    TargetTuple, convert_error, export_explanation, export_object, export_snapshot, export_stat,
    export_target, import_bytes, import_target,
};
use crate::process::{ProcessLocal, get_runtime};
use crate::search::{
    SearchArguments, SearchFieldsTuple, export_fields, export_search_result, import_fields,
};
use crate::transfer::{Download, Upload};
use crate::watch::{Appender, Follower};

type Address = (String, String);
type OverrideAddress = (String, Option<String>, Option<String>);
type NameRangeTuple = (String, String, String);
type PutTuple<'py> = (
    String,
    Bound<'py, PyAny>,
    i32,
    BTreeMap<String, String>,
    bool,
    Option<SearchFieldsTuple>,
    Option<u64>,
);
type ObjectReadTuple = (String, u64, Option<u64>, bool);
type RangeReadTuple = (NameRangeTuple, bool, u32, String, bool);
type TraceReadTuple = (String, Option<u64>, u64, Option<u64>);

/// `CommitArguments` of `_native.pyi`.
#[derive(FromPyObject)]
#[pyo3(from_item_all)]
struct CommitArguments<'py> {
    puts: Vec<PutTuple<'py>>,
    appends: Vec<(String, Vec<PyBackedBytes>)>,
    initial_offsets: Vec<(String, u64)>,
    trim_before: Vec<(String, u64)>,
    trim_to_last: Vec<(String, u64)>,
    ttls_us: Vec<(String, Option<u64>)>,
    deletes: Vec<String>,
    delete_ranges: Vec<NameRangeTuple>,
    delete_group: bool,
    if_version: Option<u64>,
    if_object_versions: Vec<(String, u64)>,
    if_trace_lengths: Vec<(String, u64)>,
    last_access_time_us: Option<u64>,
    idle_time_us: Option<u64>,
    request_id: Option<String>,
}

impl CommitArguments<'_> {
    fn fill_builder(self, py: Python<'_>, mut commit: CommitBuilder) -> PyResult<CommitBuilder> {
        for put in self.puts {
            let (name, put) = import_put(put)?;
            commit = commit.put_with(name, put);
        }
        for (name, records) in self.appends {
            commit = commit.append(name, records.into_iter().map(import_bytes));
        }
        for (name, offset) in self.initial_offsets {
            commit = commit.initial_offset(name, offset);
        }
        for (name, offset) in self.trim_before {
            commit = commit.trim_before(name, offset);
        }
        for (name, record_count) in self.trim_to_last {
            commit = commit.trim_to_last(name, record_count);
        }
        for (name, ttl_us) in self.ttls_us {
            commit = commit.set_ttl(name, ttl_us.map(Duration::from_micros));
        }
        commit = self.deletes.into_iter().fold(commit, CommitBuilder::delete);
        for range in self.delete_ranges {
            commit = commit.delete_range(import_range(range));
        }
        if self.delete_group {
            commit = commit.delete_group();
        }
        if let Some(version) = self.if_version {
            commit = commit.if_version(version);
        }
        for (name, version) in self.if_object_versions {
            commit = commit.if_object_version(name, version);
        }
        for (name, length) in self.if_trace_lengths {
            commit = commit.if_trace_length(name, length);
        }
        if let Some(time_us) = self.last_access_time_us {
            commit =
                commit.last_access_time(SystemTime::UNIX_EPOCH + Duration::from_micros(time_us));
        }
        if let Some(time_us) = self.idle_time_us {
            commit = commit.idle_time(Duration::from_micros(time_us));
        }
        if let Some(text) = self.request_id {
            commit = commit.request_id(parse_request_id(&text).map_err(|e| convert_error(py, e))?);
        }
        Ok(commit)
    }
}

fn import_put(
    (name, value, kind, metadata, if_absent, fields, ttl_us): PutTuple<'_>,
) -> PyResult<(String, Put)> {
    let kind = Kind::try_from(kind).map_err(|error| PyValueError::new_err(error.to_string()))?;
    let put = match value.cast::<Upload>() {
        Ok(upload) => upload.get().create_put()?,
        Err(_) => Put::new(import_bytes(value.extract()?)),
    };
    let put = metadata.into_iter().fold(put.kind(kind), |put, (key, text)| put.metadata(key, text));
    let put = fields.into_iter().map(import_fields).fold(put, Put::search_fields);
    let put = ttl_us.into_iter().map(Duration::from_micros).fold(put, Put::ttl);
    Ok((name, if if_absent { put.if_absent() } else { put }))
}

fn export_time(time: SystemTime) -> f64 {
    time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64()
}

fn import_range((prefix, start, end): NameRangeTuple) -> NameRange {
    NameRange { prefix, start, end }
}

fn import_object_read((name, offset, length, metadata_only): ObjectReadTuple) -> ObjectRead {
    ObjectRead { name, offset, length, metadata_only, search_fields: false }
}

fn import_range_read((range, reverse, limit, cursor, metadata_only): RangeReadTuple) -> RangeRead {
    RangeRead { range: Some(import_range(range)), reverse, limit, cursor, metadata_only }
}

fn import_trace_read((name, last, offset, limit): TraceReadTuple) -> TraceRead {
    TraceRead { name, start: Some(last.map_or(Start::Offset(offset), Start::Last)), limit }
}

fn import_read(
    (namespace, group): Address,
    objects: Vec<ObjectReadTuple>,
    ranges: Vec<RangeReadTuple>,
    traces: Vec<TraceReadTuple>,
    touch: bool,
) -> ReadRequest {
    ReadRequest {
        namespace,
        group,
        objects: objects.into_iter().map(import_object_read).collect(),
        ranges: ranges.into_iter().map(import_range_read).collect(),
        traces: traces.into_iter().map(import_trace_read).collect(),
        no_touch: !touch,
        ..ReadRequest::default()
    }
}

/// What the handles of one client share. It is locked only under the GIL, and thus never at a fork.
#[derive(Default)]
struct SharedClient {
    client: Option<ProcessLocal<tiermem_client::Client>>,
    /// The abandoned writes at the latest fork, which the next writes of the child must cancel.
    inherited_writes: AbandonedWrites,
}

/// All clients of the process, and some that have been dropped. It is locked only under the GIL.
static CLIENTS: Mutex<Vec<Weak<Mutex<SharedClient>>>> = Mutex::new(Vec::new());

/// Copies the abandoned writes of each client, whose lock a thread of the runtime may hold at the fork.
#[pyfunction]
pub fn prepare_fork() {
    for shared in CLIENTS.lock().iter().filter_map(Weak::upgrade) {
        let mut shared = shared.lock();
        if let Some(client) = shared.client.as_ref().and_then(ProcessLocal::get) {
            shared.inherited_writes = client.copy_abandoned_writes();
        }
    }
}

fn register_client(shared: &Arc<Mutex<SharedClient>>) {
    let mut clients = CLIENTS.lock();
    if clients.len() == clients.capacity() {
        clients.retain(|client| client.strong_count() > 0);
    }
    clients.push(Arc::downgrade(shared));
}

/// A Rust client that is created again after `close` or a fork.
#[pyclass(frozen, module = "tiermem._native")]
pub struct Client {
    endpoints: String,
    timeout: Duration,
    credentials: ClientCredentials,
    shared: Arc<Mutex<SharedClient>>,
}

impl Client {
    /// The result connects at its first call.
    fn create_client(&self) -> tiermem_client::Result<tiermem_client::Client> {
        let credentials = Some(self.credentials.clone());
        let options =
            ClientOptions { timeout: self.timeout, credentials, ..ClientOptions::default() };
        tiermem_client::Client::new(&self.endpoints, options)
    }

    fn get_client(&self, py: Python<'_>) -> PyResult<tiermem_client::Client> {
        let mut shared = self.shared.lock();
        if let Some(client) = shared.client.as_ref().and_then(ProcessLocal::get) {
            return Ok(client.with_timeout(self.timeout));
        }
        let writes = shared.inherited_writes.clone();
        let result = self.create_client().map(|client| client.with_abandoned_writes(writes));
        shared.client = result.clone().ok().map(ProcessLocal::new);
        drop(shared);
        result.map_err(|error| convert_error(py, error))
    }
}

#[pymethods]
impl Client {
    #[new]
    fn new(
        py: Python<'_>,
        endpoints: String,
        timeout: Duration,
        token: Option<String>,
        ca_certificate: Option<PathBuf>,
    ) -> PyResult<Self> {
        let credentials = (token.map(|token| Token::parse(&token, "token")).transpose())
            .and_then(|token| ClientCredentials::resolve(token, ca_certificate.as_deref()))
            .map_err(|error| convert_error(py, error.into()))?;
        let client = Self { endpoints, timeout, credentials, shared: Arc::default() };
        client.get_client(py)?;
        register_client(&client.shared);
        Ok(client)
    }

    fn with_timeout(&self, timeout: Duration) -> Self {
        let (endpoints, credentials) = (self.endpoints.clone(), self.credentials.clone());
        Self { endpoints, timeout, credentials, shared: self.shared.clone() }
    }

    /// Drops the connections, but keeps the abandoned writes, which the next write must cancel.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        let client = self.create_client().map_err(|error| convert_error(py, error))?;
        let mut shared = self.shared.lock();
        let previous = shared.client.take().and_then(ProcessLocal::into_inner);
        shared.client =
            previous.map(|previous| ProcessLocal::new(client.with_write_history(&previous)));
        Ok(())
    }

    fn create_request_id(&self, py: Python<'_>) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(async move { client.create_request_id().await.map(format_request_id) }))
    }

    fn estimate_time(&self, py: Python<'_>) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(async move { client.estimate_cluster_time().await.map(export_time) }))
    }

    fn get_cached_time_estimate(&self, py: Python<'_>) -> PyResult<Option<f64>> {
        Ok(self.get_client(py)?.get_cached_cluster_time().map(export_time))
    }

    fn sample_time_bounds(
        &self,
        py: Python<'_>,
        namespace: String,
        group: Option<String>,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(async move {
            let group = group.as_deref().map(|name| (&*namespace, name));
            client.refresh_cluster_time(group).await.map(export_time_bounds)
        }))
    }

    fn get_cached_time_bounds(&self, py: Python<'_>) -> PyResult<Option<TimeBoundsFields>> {
        Ok(self.get_client(py)?.get_cached_time_bounds().map(export_time_bounds))
    }

    fn commit(
        &self,
        py: Python<'_>,
        address: Address,
        arguments: CommitArguments<'_>,
    ) -> PyResult<Call> {
        let commit = self.get_client(py)?.group(&address.0, &address.1).commit();
        let commit = arguments.fill_builder(py, commit)?;
        let call = Call::new(async move {
            let result = commit.await?;
            Ok((result.version, result.first_offsets, result.skipped))
        });
        Ok(call.with_write_address(address.0, Some(address.1)))
    }

    fn validate_commit(
        &self,
        py: Python<'_>,
        address: Address,
        puts: Vec<PutTuple<'_>>,
        deletes: Vec<String>,
    ) -> PyResult<()> {
        let commit = self.get_client(py)?.group(address.0, address.1).commit();
        let mut commit = deletes.into_iter().fold(commit, CommitBuilder::delete);
        for put in puts {
            let (name, put) = import_put(put)?;
            commit = commit.put_with(name, put);
        }
        commit.validate().map_err(|error| convert_error(py, error))
    }

    #[pyo3(signature = (address, objects, ranges, traces, touch, if_changed_since=None))]
    #[allow(clippy::too_many_arguments)]
    fn read(
        &self,
        py: Python<'_>,
        address: Address,
        objects: Vec<ObjectReadTuple>,
        ranges: Vec<RangeReadTuple>,
        traces: Vec<TraceReadTuple>,
        touch: bool,
        if_changed_since: Option<u64>,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let request = ReadRequest {
            if_changed_since,
            ..import_read(address, objects, ranges, traces, touch)
        };
        Ok(Call::new(async move { client.read(request).await.map(export_snapshot) }))
    }

    fn read_many(
        &self,
        py: Python<'_>,
        addresses: Vec<Address>,
        objects: Vec<ObjectReadTuple>,
        ranges: Vec<RangeReadTuple>,
        traces: Vec<TraceReadTuple>,
        touch: bool,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let request = import_read(Address::default(), objects, ranges, traces, touch);
        let copy_request = |(namespace, group)| ReadRequest { namespace, group, ..request.clone() };
        let requests = addresses.into_iter().map(copy_request).collect();
        Ok(Call::new(async move {
            Ok(Vec::from_iter(client.read_many(requests).await?.into_iter().map(export_snapshot)))
        }))
    }

    fn search(&self, py: Python<'_>, arguments: SearchArguments) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(
            async move { client.search(arguments.into()).await.map(export_search_result) },
        ))
    }

    fn get_search_fields(&self, py: Python<'_>, address: Address, name: String) -> PyResult<Call> {
        let group = self.get_client(py)?.group(address.0, address.1);
        Ok(Call::new(async move { Ok(group.get_search_fields(&name).await?.map(export_fields)) }))
    }

    fn open_download(
        &self,
        py: Python<'_>,
        address: Address,
        selection: ObjectReadTuple,
        touch: bool,
    ) -> PyResult<Call> {
        let group = self.get_client(py)?.group(address.0, address.1);
        Ok(Call::new(async move {
            let download = group.download_with(import_object_read(selection), touch).await?;
            Ok(download.map(|data| (export_object(data.object.clone()), Download::new(data))))
        }))
    }

    fn follow(
        &self,
        py: Python<'_>,
        address: Address,
        name: &str,
        cursor: Option<&str>,
    ) -> PyResult<Follower> {
        let follower = self.get_client(py)?.group(address.0, address.1).follow(name, cursor);
        follower.map(Follower::new).map_err(|error| convert_error(py, error))
    }

    fn open_appender(
        &self,
        py: Python<'_>,
        address: Address,
        name: &str,
        max_delay_us: u64,
    ) -> PyResult<Appender> {
        let group = self.get_client(py)?.group(&address.0, &address.1);
        let _runtime = get_runtime(py)?.enter();
        let appender = group.open_appender(name, Duration::from_micros(max_delay_us));
        appender.map(Appender::new).map_err(|error| convert_error(py, error))
    }

    fn wait_for_change(
        &self,
        py: Python<'_>,
        address: Address,
        after_version: u64,
        max_wait_us: u64,
    ) -> PyResult<Call> {
        let group = self.get_client(py)?.group(address.0, address.1);
        let max_wait = Duration::from_micros(max_wait_us);
        Ok(Call::new(async move { group.wait_for_change(after_version, max_wait).await }))
    }

    fn stat(&self, py: Python<'_>, address: Address) -> PyResult<Call> {
        let (client, (namespace, group)) = (self.get_client(py)?, address);
        let request = StatRequest { namespace, group };
        Ok(Call::new(async move { client.stat(request).await.map(export_stat) }))
    }

    fn explain(&self, py: Python<'_>, address: Address) -> PyResult<Call> {
        let (client, (namespace, group)) = (self.get_client(py)?, address);
        let request = ExplainRequest { namespace, group };
        Ok(Call::new(async move { client.explain(request).await.map(export_explanation) }))
    }

    fn prefetch(
        &self,
        py: Python<'_>,
        namespace: String,
        group: Option<String>,
        max_bytes: Option<u64>,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let request = PrefetchRequest { namespace, group, max_bytes };
        Ok(Call::new(async move { client.prefetch(request).await.map(|response| response.groups) }))
    }

    fn set_overrides(
        &self,
        py: Python<'_>,
        address: OverrideAddress,
        target: Option<TargetTuple>,
        ttl_us: Option<u64>,
    ) -> PyResult<Call> {
        let (client, (namespace, group, object)) = (self.get_client(py)?, address);
        let target = target.map(import_target);
        let write_address = (namespace.clone(), group.clone());
        let request =
            SetOverridesRequest { namespace, group, object, target, ttl_us, ..Default::default() };
        let call = Call::new(async move { client.set_overrides(request).await.map(drop) });
        Ok(call.with_write_address(write_address.0, write_address.1))
    }

    fn get_overrides(&self, py: Python<'_>, address: OverrideAddress) -> PyResult<Call> {
        let (client, (namespace, group, object)) = (self.get_client(py)?, address);
        Ok(Call::new(async move {
            let overrides =
                client.get_overrides(GetOverridesRequest { namespace, group, object }).await?;
            Ok((export_target(overrides.target), overrides.ttl_us))
        }))
    }

    fn move_group(&self, py: Python<'_>, address: Address, tier: i32) -> PyResult<Call> {
        let (client, (namespace, group)) = (self.get_client(py)?, address);
        let request = MoveRequest { namespace, group, tier };
        Ok(Call::new(async move { client.move_group(request).await.map(drop) }))
    }

    fn list_groups(
        &self,
        py: Python<'_>,
        namespace: String,
        prefix: String,
        tags: Option<NameRangeTuple>,
        unmarked: bool,
        cursor: String,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let tags = tags.map(import_range);
        let request = ListGroupsRequest { namespace, prefix, cursor, limit: 0, tags, unmarked };
        Ok(Call::new(async move {
            client.list_groups_page(request).await.map(|page| (page.names, page.next_cursor))
        }))
    }

    fn list_namespaces(&self, py: Python<'_>, prefix: String, cursor: String) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let request = ListNamespacesRequest { prefix, cursor, ..Default::default() };
        Ok(Call::new(async move {
            client.list_namespaces_page(request).await.map(|page| (page.names, page.next_cursor))
        }))
    }

    fn erase(&self, py: Python<'_>, max_wait: Duration) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(async move {
            let response = client.erase_within(max_wait, |_| {}).await?;
            Ok((tiermem_client::format_boundary_warning(&response), response.lost_nodes))
        }))
    }

    fn create_token(
        &self,
        py: Python<'_>,
        tenant: String,
        namespace: Option<String>,
        lifetime_us: Option<u64>,
        label: String,
    ) -> PyResult<Call> {
        use tiermem_client::api::{CreateTokenRequest, LimitedToken};
        let client = self.get_client(py)?;
        let mut request = CreateTokenRequest { label, ..Default::default() };
        if namespace.is_some() || lifetime_us.is_some() {
            request.limited = Some(LimitedToken { tenant, namespace, lifetime_us });
        } else {
            request.tenant = tenant;
        }
        Ok(Call::new(async move { Ok(client.create_token(request).await?.expose().to_owned()) }))
    }

    fn sign_token(
        &self,
        py: Python<'_>,
        namespace: Option<String>,
        read_namespaces: Vec<String>,
        read_only: bool,
        lifetime_us: u64,
    ) -> PyResult<Call> {
        let (client, lifetime) = (self.get_client(py)?, Duration::from_micros(lifetime_us));
        let rights = TokenRights { namespace, read_namespaces, read_only };
        Ok(Call::new(
            async move { Ok(client.sign_token(rights, lifetime).await?.expose().to_owned()) },
        ))
    }

    fn revoke_signed_tokens(&self, py: Python<'_>, namespace: String) -> PyResult<Call> {
        let client = self.get_client(py)?;
        Ok(Call::new(async move { client.revoke_signed_tokens(&namespace).await }))
    }

    fn delete_namespace(
        &self,
        py: Python<'_>,
        namespace: String,
        request_id: Option<&str>,
    ) -> PyResult<Call> {
        let client = self.get_client(py)?;
        let request_id = request_id.map(parse_request_id).transpose();
        let request_id = request_id.map_err(|error| convert_error(py, error))?;
        let request = tiermem_client::api::DeleteNamespaceRequest {
            namespace: namespace.clone(),
            request_id,
            call_id: 0,
        };
        let call = Call::new(async move { client.delete_namespace(request).await.map(drop) });
        Ok(call.with_write_address(namespace, None))
    }
}

/// The fields of the Python class `TimeBounds`.
type TimeBoundsFields = (f64, f64, f64, bool, bool);

fn export_time_bounds(now: tiermem_client::ClusterTime) -> TimeBoundsFields {
    let [earliest, latest, estimate] = [now.min_time, now.max_time, now.time].map(export_time);
    (earliest, latest, estimate, now.is_confirmed, now.can_lower_times)
}
