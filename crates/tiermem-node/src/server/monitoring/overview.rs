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
use serde::Serialize;
use serde_json::json;
use tiermem_control::{ClusterMap, NodeRecord, NodeState};
use tiermem_placement::Policy;
use tiermem_proto::NodeId;
use tiermem_security::{Connector, Token};
use tokio::time::{Instant, timeout};

use super::get_unix_time;
use super::history::{NodeReport, POINT_COUNT, RANGES, Series, trim_series};
use super::requests::LATENCY_BOUNDS;
use super::sample::{Gauges, NodeHealth};
use crate::server::options::derive_http_address;
use crate::server::security::Security;
use crate::status::name_state;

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
    pub async fn get_overview(&mut self, map: &ClusterMap, range_index: usize) -> Bytes {
        if let Some((time, response)) = &self.caches[range_index].response
            && time.elapsed() < CACHE_DURATION
        {
            return response.clone();
        }
        let (now, step_seconds) = (get_unix_time().as_secs(), RANGES[range_index].1);
        let (nodes, points) = self.collect_reports(map, range_index).await;
        let cache = &mut self.caches[range_index];
        merge_points(&mut cache.points, points);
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
            "problems": list_problems(&nodes, map.shards.len() as u64),
            "totals": totals,
            "nodes": nodes,
            "points": cache.points,
        });
        let response = Bytes::from(overview.to_string());
        cache.response = Some((Instant::now(), response.clone()));
        response
    }

    /// Returns a row for each node, and the sum of their new points.
    async fn collect_reports(
        &mut self,
        map: &ClusterMap,
        range_index: usize,
    ) -> (Vec<NodeRow>, Series) {
        let (range, start_time) = (RANGES[range_index].0, self.caches[range_index].start_time);
        let path = format!("/api/node?range={range}&start_time={start_time}");
        let mut idle_connections = std::mem::take(&mut self.connections);
        let (mut rows, mut points, mut connections) =
            (BTreeMap::new(), Series::new(), BTreeMap::new());
        let mut calls = Vec::new();
        for (id, record) in &map.nodes {
            let call = self.fetch_report(record, idle_connections.remove(id), &path);
            calls.push(async move { (id, record, timeout(REPORT_TIMEOUT, call).await) });
        }
        let mut replies = stream::iter(calls).buffer_unordered(MAX_CONCURRENT_REPORTS);
        let cluster_id = map.cluster_id.to_string();
        while let Some((id, NodeRecord { info, state, .. }, reply)) = replies.next().await {
            let mut row = NodeRow {
                name: info.name.clone(),
                zone: info.zone.clone(),
                endpoint: info.endpoint.clone(),
                state: name_state(*state),
                ..NodeRow::default()
            };
            // Another node may have taken over the address. One that rejoins has no cluster ID.
            match reply.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok((connection, report))
                    if report.name == info.name
                        && ["", &cluster_id].contains(&report.cluster_id.as_str()) =>
                {
                    connections.insert(*id, connection);
                    row.is_reachable = true;
                    (row.health, row.gauges) = report.latest.unzip();
                    for (time, point) in report.points {
                        points.entry(time).or_default().add(point);
                    }
                }
                Ok(_) => tracing::debug!(node = info.name, "another node has this address"),
                Err(error) => tracing::debug!(node = info.name, %error, "no dashboard report"),
            }
            rows.insert(*id, row);
        }
        drop(replies);
        self.connections = connections;
        (rows.into_values().collect(), points)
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
        let mut connection = match connection.filter(Connection::is_ready) {
            Some(connection) => connection,
            None => {
                let address = derive_http_address(&record.info.endpoint)?;
                let socket = TokioIo::new(self.connector.connect(&address).await?);
                let (connection, driver) = http1::handshake(socket).await?;
                tokio::spawn(driver);
                connection
            }
        };
        let mut request = Request::get(path).header(HOST, "localhost");
        if let Some(token) = &self.token {
            request = request.header(AUTHORIZATION, format!("Bearer {}", token.expose()));
        }
        let response = connection.send_request(request.body(Empty::new())?).await?;
        if !response.status().is_success() {
            return Err(format!("the HTTP status is {}", response.status()).into());
        }
        let body = Limited::new(response.into_body(), MAX_REPORT_BYTES).collect().await?;
        Ok((connection, serde_json::from_slice(&body.to_bytes())?))
    }
}

/// Replaces each cached point, unless the new one covers less.
fn merge_points(cached: &mut Series, points: Series) {
    for (time, point) in points {
        let cached = cached.entry(time).or_default();
        if point.node_seconds >= cached.node_seconds {
            *cached = point;
        }
    }
}

/// `raft_group_count` includes the control group.
fn list_problems(nodes: &[NodeRow], raft_group_count: u64) -> Vec<String> {
    let sum_health = |select: fn(&NodeHealth) -> u64| -> u64 {
        nodes.iter().flat_map(|node| &node.health).map(select).sum()
    };
    // A drained node may have been switched off. Its replicas would show as a degraded shard.
    let members = || nodes.iter().filter(|node| matches!(node.state, "up" | "down"));
    let unreachable_count = members().filter(|node| !node.is_reachable).count() as u64;
    let is_starting = |node: &&NodeRow| {
        node.is_reachable && node.health.as_ref().is_none_or(|health| !health.is_ready)
    };
    let led_count = sum_health(|health| health.led_shard_count);
    let counts = [
        ("Unreachable nodes", unreachable_count),
        ("Nodes that are not ready", members().filter(is_starting).count() as u64),
        ("Shards without a reporting leader", raft_group_count.saturating_sub(led_count)),
        ("Shards with fewer than five active voters", sum_health(|h| h.degraded_shard_count)),
        ("Pending checks and repairs", sum_health(|health| health.pending_repair_count)),
        ("Unrepaired scrub findings", sum_health(|health| health.scrub_problem_count)),
        ("Nodes whose uploads to the archive fail", sum_health(|h| h.has_upload_error.into())),
    ];
    let problems = counts.into_iter().filter(|(_, count)| *count > 0);
    problems.map(|(description, count)| format!("{description}: {count}")).collect()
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
        merge_points(&mut cached, [5, 10, 15].map(|time| (time, create_point(4))).into());
        assert_eq!(cached.values().map(|point| point.node_count).collect::<Vec<_>>(), [5, 4, 4]);
    }

    #[test]
    fn problems_count_members_and_shards() {
        let health = NodeHealth { is_ready: true, led_shard_count: 2, ..NodeHealth::default() };
        let nodes = [
            NodeRow { state: "up", is_reachable: true, health: Some(health), ..NodeRow::default() },
            NodeRow { state: "lost", ..NodeRow::default() },
            NodeRow { state: "down", ..NodeRow::default() },
        ];
        assert!(list_problems(&nodes[..2], 2).is_empty());
        let expected = ["Unreachable nodes: 1", "Shards without a reporting leader: 3"];
        assert_eq!(list_problems(&nodes, 5), expected);
    }
}
