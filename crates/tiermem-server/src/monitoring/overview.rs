//! Merges the histories of all nodes for the dashboard.
//!
//! A collection is one request to each node, for the points since the previous collection. Its
//! result serves all viewers for `CACHE_DURATION`. Without a viewer there is no collection.

use std::collections::BTreeMap;
use std::error::Error as StdError;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::Request;
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, HOST};
use hyper_util::rt::TokioIo;
use prost::Message;
use serde::Serialize;
use serde_json::json;
use tiermem_config::Config;
use tiermem_control::{ClusterMap, NodeRecord, NodeState};
use tiermem_node::name_state;
use tiermem_placement::Policy;
use tiermem_proto::NodeId;
use tiermem_proto::api::NodeStatus;
use tiermem_security::{Connector, Token};
use tokio::time::{Instant, timeout};

use super::get_unix_time;
use super::history::{NodeReport, POINT_COUNT, RANGES, Series, trim_series};
use super::requests::LATENCY_BOUNDS;
use super::sample::{Gauges, NodeHealth};
use super::slow_requests::{RECENT_REQUEST_COUNT, SlowRequest};
use super::usage::UsageReport;
use crate::http::digest::{WANT_CONTENT_DIGEST, verify_content};
use crate::options::derive_http_address;
use crate::security::Security;
use tiermem_node::cluster_status::{describe_cluster, merge_node_status};

const CACHE_DURATION: Duration = Duration::from_secs(2);
/// A node that takes longer to report counts as unreachable.
const REPORT_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_CONCURRENT_REPORTS: usize = 64;
const MAX_REPORT_BYTES: usize = 1 << 20;
/// Each collection repeats the points of this period, which late nodes may have added to.
const OVERLAP_SECONDS: u64 = 15;

type Connection = SendRequest<Empty<Bytes>>;

/// The state that collections share.
pub(super) struct Collector {
    connector: Connector,
    token: Option<Token>,
    /// The other side closes them soon after the last collection.
    connections: BTreeMap<NodeId, Connection>,
    /// Indexed like `RANGES`.
    caches: [Cache; RANGES.len()],
}

#[derive(Default)]
struct Cache {
    /// The sums over all nodes. They keep the share of a node that has stopped since.
    points: Series,
    /// The Unix time from which the next collection requests points.
    start_time: u64,
    response: Option<(Instant, Bytes)>,
}

#[derive(Default, Serialize)]
struct NodeRow {
    name: String,
    zone: String,
    endpoint: String,
    state: &'static str,
    is_reachable: bool,
    health: Option<NodeHealth>,
    gauges: Option<Gauges>,
}

/// What the reports of all nodes have beside their rows.
#[derive(Default)]
struct ClusterReport {
    /// The sum of the new points.
    points: Series,
    usage: UsageReport,
    /// With the name of the node.
    slow_requests: Vec<(String, SlowRequest)>,
}

impl Collector {
    pub fn new(security: &Security) -> Self {
        Self {
            connector: security.peer_connector.clone(),
            token: security.credentials.as_ref().map(|credentials| credentials.derive_node_token()),
            connections: BTreeMap::new(),
            caches: Default::default(),
        }
    }

    /// The JSON document of the dashboard for `RANGES[range_index]`.
    pub async fn get_overview(
        &mut self,
        map: &ClusterMap,
        config: &Config,
        range_index: usize,
    ) -> Bytes {
        if let Some((time, response)) = &self.caches[range_index].response
            && time.elapsed() < CACHE_DURATION
        {
            return response.clone();
        }
        let (now, step_seconds) = (get_unix_time().as_secs(), RANGES[range_index].1);
        let (nodes, report) = self.collect_reports(map, range_index).await;
        let ClusterReport { points, mut usage, mut slow_requests } = report;
        usage.retain_busiest();
        slow_requests.sort_by_key(|(_, request)| std::cmp::Reverse(request.time));
        slow_requests.truncate(RECENT_REQUEST_COUNT);
        let (nodes, statuses): (Vec<_>, Vec<_>) = nodes.into_iter().unzip();
        let status = describe_cluster(map, statuses, config);
        let cache = &mut self.caches[range_index];
        merge_points(&mut cache.points, points, now);
        trim_series(&mut cache.points, now, step_seconds);
        cache.start_time = now.saturating_sub(OVERLAP_SECONDS);

        let mut totals = Gauges::default();
        nodes.iter().flat_map(|node| &node.gauges).for_each(|gauges| totals.add(gauges));
        let overview = json!({
            "cluster_id": map.cluster_id.to_string(),
            "shard_count": map.data_shards().count(),
            "time_scale": map.clock.scale,
            "time": now,
            "step_seconds": step_seconds,
            "range_seconds": step_seconds * POINT_COUNT,
            "latency_bounds": LATENCY_BOUNDS,
            "latency_targets": Policy::DEFAULT_TARGETS.map(|target| target.as_secs_f64()),
            "health": status.health,
            "problems": status.problems,
            "warnings": status.warnings,
            "totals": totals,
            "nodes": nodes,
            "points": cache.points,
            "usage": usage,
            "slow_requests": slow_requests,
        });
        let response = Bytes::from(overview.to_string());
        cache.response = Some((Instant::now(), response.clone()));
        response
    }

    /// Returns a row and a status for each node, and the rest of their reports.
    async fn collect_reports(
        &mut self,
        map: &ClusterMap,
        range_index: usize,
    ) -> (Vec<(NodeRow, NodeStatus)>, ClusterReport) {
        let (range, start_time) = (RANGES[range_index].0, self.caches[range_index].start_time);
        let path = format!("/api/node?range={range}&start_time={start_time}");
        let mut idle_connections = std::mem::take(&mut self.connections);
        let (mut rows, mut merged, mut connections) =
            (BTreeMap::new(), ClusterReport::default(), BTreeMap::new());
        let mut calls = Vec::new();
        for (id, record) in &map.nodes {
            let call = self.fetch_report(record, idle_connections.remove(id), &path);
            calls.push(async move { (id, record, call.await) });
        }
        let mut replies = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_REPORTS);
        let cluster_id = map.cluster_id.to_string();
        while let Some((id, record @ NodeRecord { info, state, .. }, reply)) = replies.next().await
        {
            let mut row = NodeRow {
                name: info.name.clone(),
                zone: info.zone.clone(),
                endpoint: info.endpoint.clone(),
                state: name_state(*state),
                ..NodeRow::default()
            };
            let mut status = None;
            // Another node may have taken over the address. One that rejoins has no cluster ID.
            match reply {
                Ok((connection, report))
                    if report.name == info.name
                        && ["", &cluster_id].contains(&report.cluster_id.as_str()) =>
                {
                    connections.insert(*id, connection);
                    row.is_reachable = true;
                    let reported = NodeStatus::decode(&*report.status).unwrap_or_default();
                    status = Some(NodeStatus { reachable: true, ..reported });
                    (row.health, row.gauges) = report.latest.unzip();
                    for (time, point) in report.points {
                        merged.points.entry(time).or_default().add(point);
                    }
                    merged.usage.add_report(report.usage);
                    let add_node_name = |request| (info.name.clone(), request);
                    merged
                        .slow_requests
                        .extend(report.slow_requests.into_iter().map(add_node_name));
                }
                Ok(_) => tracing::debug!(node = info.name, "another node has this address"),
                Err(error) => tracing::debug!(node = info.name, %error, "no dashboard report"),
            }
            rows.insert(*id, (row, merge_node_status(*id, record, map, status)));
        }
        drop(replies);
        self.connections = connections;
        (rows.into_values().collect(), merged)
    }

    async fn fetch_report(
        &self,
        record: &NodeRecord,
        connection: Option<Connection>,
        path: &str,
    ) -> Result<(Connection, NodeReport), Box<dyn StdError + Send + Sync>> {
        if matches!(record.state, NodeState::Lost { .. }) {
            return Err("the node is lost".into());
        }
        let (address, mut connector) =
            (derive_http_address(&record.info.endpoint)?, self.connector.clone());
        let connection = connection.filter(Connection::is_ready);
        if connection.is_none() {
            connector.resolver = connector.resolver.resolve_in_advance(&address).await?;
        }
        timeout(REPORT_TIMEOUT, self.request_report(connection, &connector, &address, path)).await?
    }

    async fn request_report(
        &self,
        connection: Option<Connection>,
        connector: &Connector,
        address: &str,
        path: &str,
    ) -> Result<(Connection, NodeReport), Box<dyn StdError + Send + Sync>> {
        let mut connection = match connection {
            Some(connection) => connection,
            None => {
                let socket = TokioIo::new(connector.connect(address).await?);
                let (connection, driver) = http1::handshake(socket).await?;
                tokio::spawn(driver);
                connection
            }
        };
        let mut request =
            Request::get(path).header(HOST, "localhost").header(WANT_CONTENT_DIGEST, "sha-256=1");
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {}", token.expose()));
        }
        let response = connection.send_request(request.body(Empty::new())?).await?;
        if !response.status().is_success() {
            return Err(format!("the HTTP status is {}", response.status()).into());
        }
        let (head, body) = response.into_parts();
        let content = Limited::new(body, MAX_REPORT_BYTES).collect().await?.to_bytes();
        verify_content(&head.headers, &content)?;
        Ok((connection, serde_json::from_slice(&content)?))
    }
}

/// Replaces each cached point, unless its interval has ended by `now` and the new one covers less.
fn merge_points(cached: &mut Series, points: Series, now: u64) {
    for (time, point) in points {
        let cached = cached.entry(time).or_default();
        if time > now || point.node_seconds >= cached.node_seconds {
            *cached = point;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::history::Point;
    use super::*;

    #[test]
    fn cached_points_keep_the_share_of_a_stopped_node() {
        let create_point =
            |node_count| Point { node_count, node_seconds: 5 * node_count, ..Point::default() };
        let mut cached = Series::from([(5, create_point(5)), (10, create_point(2))]);
        merge_points(&mut cached, [5, 10, 15].map(|time| (time, create_point(4))).into(), 15);
        assert_eq!(cached.values().map(|point| point.node_count).collect::<Vec<_>>(), [5, 4, 4]);
    }

    #[test]
    fn open_interval_follows_the_nodes_after_a_restart() {
        let create_series =
            |node_seconds| Series::from([(720, Point { node_seconds, ..Point::default() })]);
        let mut cached = create_series(3000);
        merge_points(&mut cached, create_series(2425), 605);
        assert_eq!(cached, create_series(2425));
    }
}
