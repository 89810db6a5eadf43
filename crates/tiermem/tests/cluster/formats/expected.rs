//! The content of `expected.json`: a model that each write updates, and its comparison with reads.
//!
//! Stored fixtures must stay decodable, so a new field needs `#[serde(default)]`.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use tiermem_client::api::{GetOverridesRequest, NameRange, Overrides, target};
use tiermem_client::{
    Client, CommitBuilder, ErrorKind, Group, Kind, Put, Target, Tier, format_request_id,
    parse_request_id,
};

#[derive(Serialize, Deserialize)]
pub struct Expected {
    pub cluster_id: String,
    pub shard_count: u32,
    pub default_tenant: ExpectedTenant,
    pub named_tenant: ExpectedTenant,
    pub tenant_name: String,
    /// `max_bytes` and `max_requests_per_second` of the named tenant.
    pub quotas: (Option<u64>, Option<u64>),
    pub token: String,
    pub revoked_token: String,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExpectedTenant {
    pub namespaces: BTreeMap<String, ExpectedNamespace>,
    /// The namespace and name of each deleted group.
    pub deleted_groups: Vec<(String, String)>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExpectedNamespace {
    pub groups: BTreeMap<String, ExpectedGroup>,
    pub overrides: ExpectedOverrides,
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExpectedGroup {
    pub version: u64,
    pub objects: BTreeMap<String, ExpectedObject>,
    pub overrides: ExpectedOverrides,
    /// Set if placement has no further work for the group.
    pub storage: Option<StorageState>,
    /// The request ID of the latest commit, if a retry is to be tested.
    request_id: Option<String>,
    /// The content and the `if_version` of that commit. Format 3 stored no digest of them.
    request: Option<(RetriedCommit, u64)>,
}

/// A commit that a test sends again with its request ID.
#[derive(Clone, Serialize, Deserialize)]
pub enum RetriedCommit {
    Delete { name: String, idle_time: Duration },
    DeletePrefix(String),
}

impl RetriedCommit {
    fn build_commit(self, group: &Group) -> CommitBuilder {
        match self {
            Self::Delete { name, idle_time } => group.commit().delete(name).idle_time(idle_time),
            Self::DeletePrefix(prefix) => {
                group.commit().delete_range(NameRange { prefix, ..NameRange::default() })
            }
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct ExpectedObject {
    kind: i32,
    version: u64,
    metadata: BTreeMap<String, String>,
    /// The value, or the records of a trace.
    parts: Vec<String>,
    pub overrides: ExpectedOverrides,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct ExpectedOverrides {
    pub latency_us: Option<u64>,
    pub pin: Option<i32>,
    pub ttl: Option<Duration>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct StorageState {
    /// The fresh, warm and cold bytes.
    pub state_bytes: [u64; 3],
    idle_time_us: u64,
}

impl StorageState {
    pub async fn fetch(group: &Group) -> Self {
        let stat = group.stat().await.unwrap();
        let state_bytes = [stat.fresh_bytes, stat.warm_bytes, stat.cold_bytes];
        Self { state_bytes, idle_time_us: stat.idle_time_us }
    }
}

impl ExpectedOverrides {
    pub fn pin_to(tier: Tier) -> Self {
        Self { pin: Some(tier.into()), ..Self::default() }
    }

    pub fn to_message(self) -> Overrides {
        let value = self.latency_us.map(target::Value::LatencyUs);
        let value = value.or(self.pin.map(target::Value::Pin));
        let ttl_us = self.ttl.map(|ttl| ttl.as_micros() as u64);
        Overrides { target: value.map(|value| Target { value: Some(value) }), ttl_us }
    }

    async fn verify(self, client: &Client, request: GetOverridesRequest) {
        let actual = client.get_overrides(request.clone()).await.unwrap();
        assert_eq!(actual, self.to_message(), "{request:?}");
    }
}

impl ExpectedTenant {
    /// Returns the model of `group`, which it creates if necessary.
    pub fn get_group(&mut self, group: &Group) -> &mut ExpectedGroup {
        let namespace = self.namespaces.entry(group.namespace().into()).or_default();
        namespace.groups.entry(group.name().into()).or_default()
    }

    /// Compares all data of the tenant of `client`, without a touch.
    pub async fn verify(&self, client: &Client) {
        let mut names: Vec<String> = client.list_namespaces("").try_collect().await.unwrap();
        names.sort();
        assert!(names.iter().eq(self.namespaces.keys()), "the namespaces are {names:?}");
        for (namespace, expected) in &self.namespaces {
            let names: Vec<String> = client.list_groups(namespace, "").try_collect().await.unwrap();
            assert!(names.iter().eq(expected.groups.keys()), "{namespace} has groups {names:?}");
            let create_request = |group: Option<&String>, object: Option<&String>| {
                let (group, object) = (group.cloned(), object.cloned());
                GetOverridesRequest { namespace: namespace.clone(), group, object }
            };
            expected.overrides.verify(client, create_request(None, None)).await;
            for (name, group) in &expected.groups {
                group.verify(&client.group(namespace, name)).await;
                group.overrides.verify(client, create_request(Some(name), None)).await;
                for (object_name, object) in &group.objects {
                    let request = create_request(Some(name), Some(object_name));
                    object.overrides.verify(client, request).await;
                }
            }
        }
        for (namespace, name) in &self.deleted_groups {
            ExpectedGroup::default().verify(&client.group(namespace, name)).await;
        }
    }
}

impl ExpectedGroup {
    /// Sends `commit`, which must change the group, and returns the new version.
    pub async fn commit(&mut self, commit: CommitBuilder) -> u64 {
        let version = commit.if_version(self.version).await.unwrap().version;
        assert!(version > self.version, "version {version} follows {}", self.version);
        (self.version, self.request_id) = (version, None);
        version
    }

    pub async fn put(&mut self, group: &Group, name: &str, kind: Kind, data: String) {
        let metadata = BTreeMap::from([("name".into(), name.into()), ("é".into(), String::new())]);
        let put = Put::new(data.clone()).kind(kind);
        let put = metadata.iter().fold(put, |put, (key, value)| put.metadata(key, value));
        let version = self.commit(group.commit().put_with(name, put)).await;
        let object = self.objects.entry(name.into()).or_default();
        (object.kind, object.version) = (kind.into(), version);
        (object.metadata, object.parts) = (metadata, vec![data]);
    }

    pub async fn append(&mut self, group: &Group, name: &str, records: Vec<String>) {
        let version = self.commit(group.commit().append(name, records.clone())).await;
        let object = self.objects.entry(name.into()).or_default();
        (object.kind, object.version) = (Kind::Trace.into(), version);
        object.parts.extend(records);
    }

    /// Sends `commit` with a request ID that [`Self::verify_retry`] repeats.
    pub async fn commit_with_id(&mut self, client: &Client, group: &Group, commit: RetriedCommit) {
        let request_id = client.create_request_id().await.unwrap();
        self.request = Some((commit.clone(), self.version));
        self.commit(commit.build_commit(group).request_id(request_id)).await;
        self.request_id = Some(format_request_id(request_id));
    }

    /// A commit with a stored request ID returns the stored result, and changes nothing.
    pub async fn verify_retry(&self, group: &Group) {
        let Some(request_id) = &self.request_id else { return };
        let id = parse_request_id(request_id).unwrap();
        let mut result = group.commit().put("duplicate", "").request_id(id).await;
        if let Some((commit, version)) = self.request.clone() {
            assert_eq!(result.unwrap_err().kind(), ErrorKind::InvalidArgument);
            result = commit.build_commit(group).if_version(version).request_id(id).await;
        }
        let result = result.unwrap();
        assert_eq!(result.version, self.version, "the result of request {request_id}");
    }

    /// Compares all objects of `group`, without a touch.
    pub async fn verify(&self, group: &Group) {
        let address = format!("{}/{}", group.namespace(), group.name());
        if let Some(storage) = &self.storage {
            assert_eq!(StorageState::fetch(group).await, *storage, "{address}");
        }
        let is_trace = |object: &ExpectedObject| object.kind == i32::from(Kind::Trace);
        let traces = self.objects.iter().filter(|(_, object)| is_trace(object));
        let read = traces.fold(group.read().prefix(""), |read, (name, _)| read.trace(name));
        let snapshot = read.no_touch().await.unwrap();
        assert_eq!(snapshot.version, self.version, "{address}");
        let objects = snapshot.ranges.iter().flat_map(|page| &page.objects);
        let names: Vec<_> = objects.clone().map(|object| &object.name).collect();
        assert_eq!(names, Vec::from_iter(self.objects.keys()), "{address}");
        for (actual, (name, expected)) in objects.zip(&self.objects) {
            let size = expected.parts.iter().map(|part| part.len() as u64).sum::<u64>();
            assert_eq!(
                (actual.kind, actual.version, actual.size, actual.metadata.iter().collect()),
                (expected.kind, expected.version, size, BTreeMap::from_iter(&expected.metadata)),
                "{address}/{name}"
            );
            let parts = match is_trace(expected) {
                true => snapshot.records(name),
                false => std::slice::from_ref(&actual.data),
            };
            assert!(parts == expected.parts, "the data of {address}/{name} differs");
        }
    }
}
