//! Reads the status of nodes, each on its own connection, so that a stopped node delays no other.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::join_all;
use parking_lot::Mutex;
use tiermem_client::Client;
use tiermem_proto::api::{GetStatusRequest, NodeStatus};
use tiermem_storage::allocation::measure_allocated_segment_bytes;
use tokio::time::{MissedTickBehavior, interval_at};

use super::series::{ClusterSeries, Recorder};
use crate::cluster::Cluster;
use crate::host::read_process_written_bytes;

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

struct Node {
    name: String,
    client: Client,
    /// The process ID and the segment directory, if the benchmark has started the node.
    local: Option<(u32, PathBuf)>,
    recorder: Mutex<Recorder>,
}

impl Node {
    /// The benchmark measures the space and the writes of a local node itself, so its build need not report them.
    async fn fetch_status(&self) -> Result<NodeStatus> {
        let request = GetStatusRequest { includes_counters: true };
        let mut status = self.client.get_node_status_with(request).await?;
        if let Some((pid, directory)) = &self.local {
            status.allocated_segment_bytes = Some(measure_allocated_segment_bytes(directory)?);
            let written_bytes = read_process_written_bytes(*pid).unwrap_or(0);
            status.counters.insert("process/write_bytes".into(), written_bytes);
        }
        Ok(status)
    }
}

/// Samples some nodes of a cluster.
pub struct Sampler {
    nodes: Vec<Node>,
    /// The nodes of the whole cluster.
    pub cluster_node_count: usize,
}

impl Sampler {
    /// Selects every `slice_count`-th node, from `slice_index` on.
    pub async fn new(cluster: &Cluster, slice_index: usize, slice_count: usize) -> Result<Self> {
        let mut members =
            cluster.client.get_routing().await.context("cannot list the nodes")?.nodes;
        members.sort_by_key(|member| member.node_id);
        let (cluster_node_count, mut nodes) = (members.len(), Vec::new());
        for member in members.into_iter().skip(slice_index).step_by(slice_count) {
            let mut processes = cluster.local.iter().flat_map(|local| local.nodes());
            let process = processes.find(|process| process.name() == member.name);
            let client = cluster.client_factory.create_node_client(&member.endpoint)?;
            nodes.push(Node {
                name: member.name,
                client: client.with_timeout(STATUS_TIMEOUT),
                local: process.and_then(|p| Some((p.pid()?, p.data_directory().join("segments")))),
                recorder: Mutex::default(),
            });
        }
        Ok(Self { nodes, cluster_node_count })
    }

    /// The status of each node that answers. It is not recorded.
    pub async fn fetch_statuses(&self) -> Vec<NodeStatus> {
        join_all(self.nodes.iter().map(Node::fetch_status)).await.into_iter().flatten().collect()
    }

    /// Records a sample of each node at each multiple of `interval` from `origin`. It never returns.
    pub async fn record_samples(&self, origin: Instant, interval: Duration) {
        let sample_node = async |node: &Node| {
            let mut ticks = interval_at(origin.into(), interval);
            ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
            loop {
                ticks.tick().await;
                if let Ok(status) = node.fetch_status().await {
                    node.recorder.lock().record_status(&status, origin.elapsed().as_secs_f64());
                }
            }
        };
        join_all(self.nodes.iter().map(sample_node)).await;
        std::future::pending().await
    }

    /// The samples so far.
    pub fn get_series(&self) -> ClusterSeries {
        let series =
            self.nodes.iter().map(|node| (node.name.clone(), node.recorder.lock().series.clone()));
        ClusterSeries(series.filter(|(_, series)| series.node_id > 0).collect())
    }
}
