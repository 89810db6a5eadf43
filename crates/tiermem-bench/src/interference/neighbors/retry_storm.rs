//! Plain gRPC clients without routing or backoff, which repeat a commit as soon as its short
//! deadline has passed.

use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use parking_lot::Mutex;
use tiermem_proto::TENANT_METADATA_KEY;
use tiermem_proto::api::memory_client::MemoryClient;
use tiermem_proto::api::{CommitRequest, Put};
use tiermem_security::SERVER_NAME;
use tonic::metadata::MetadataMap;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Request, async_trait};

use super::context::{count_seconds, run_closed_loop};
use super::{NeighborContext, NeighborLoad, Schedule};
use crate::interference::report::{Metric, Target};
use crate::payload::{PayloadCodec, WriteId};
use crate::tasks::run_concurrently;

const DEADLINE: Duration = Duration::from_millis(200);
const STATE_BYTES: usize = 8 << 10;
const CLIENTS_PER_CONNECTION: usize = 25;
/// This many clients saturate the cluster, and still meet their deadline.
const PEAK_CLIENT_COUNT: usize = 256;
const GROUP_NAME: &str = "storm";
const OBJECT_NAME: &str = "state";

/// A client that overwrites the one object of its own group.
struct Writer {
    namespace: String,
    codec: PayloadCodec,
    history: Mutex<WriteHistory>,
}

#[derive(Clone, Copy, Debug, Default)]
struct WriteHistory {
    /// The writes are numbered from 1.
    sent_count: u64,
    /// The group version and the number of the latest acknowledged write, or 0.
    acknowledged_version: u64,
    acknowledged_write: u64,
}

impl WriteHistory {
    /// Whether a read may return `write` at `version`. A write whose deadline has passed may still
    /// be applied after a later one, so any sent write may have a newer version.
    fn allows_read(&self, version: u64, write: Option<u64>) -> bool {
        match write {
            None => version == 0 && self.acknowledged_version == 0,
            Some(write) if version == self.acknowledged_version => write == self.acknowledged_write,
            Some(write) => version > self.acknowledged_version && write <= self.sent_count,
        }
    }
}

pub struct RetryStorm {
    context: Arc<NeighborContext>,
    channels: Vec<Channel>,
    metadata: MetadataMap,
    writers: Vec<Writer>,
    peak_commits_per_second: OnceLock<f64>,
}

impl RetryStorm {
    pub async fn prepare(context: Arc<NeighborContext>) -> Result<Arc<Self>> {
        let mut metadata = MetadataMap::new();
        metadata.insert(TENANT_METADATA_KEY, context.tenant.parse()?);
        if let Some(token) = &context.client_factory.get_credentials().token {
            metadata.insert("authorization", format!("Bearer {}", token.expose()).parse()?);
        }
        let create_writer = |index| {
            let namespace = format!("writer-{index}");
            let codec = PayloadCodec::new(context.seed, &namespace);
            Writer { namespace, codec, history: Mutex::default() }
        };
        let storm = Arc::new(Self {
            channels: connect_channels(&context).await?,
            metadata,
            writers: (0..context.client_count).map(create_writer).collect(),
            peak_commits_per_second: OnceLock::new(),
            context: context.clone(),
        });
        let window = Instant::now()..Instant::now() + context.solo_duration;
        let client_count = context.client_count.min(PEAK_CLIENT_COUNT);
        let (rate, _) = storm.clone().measure_rate(client_count, window).await;
        storm.peak_commits_per_second.get_or_init(|| rate);
        Ok(storm)
    }

    /// Returns the acknowledged commits each second, and the number of failed ones.
    async fn measure_rate(
        self: Arc<Self>,
        client_count: usize,
        window: Range<Instant>,
    ) -> (f64, f64) {
        let call = move |client_index| self.clone().send_commit(client_index);
        let (commit_count, error_count) = run_closed_loop(client_count, window.clone(), call).await;
        (commit_count / count_seconds(&window), error_count)
    }

    async fn send_commit(self: Arc<Self>, client_index: usize) -> Result<()> {
        let Writer { namespace, codec, history } = &self.writers[client_index];
        history.lock().sent_count += 1;
        let write = history.lock().sent_count;
        let data = codec.generate(WriteId { commit: write, index: 0 }, STATE_BYTES);
        let mut request = Request::new(CommitRequest {
            namespace: namespace.clone(),
            group: GROUP_NAME.to_owned(),
            puts: vec![Put { name: OBJECT_NAME.to_owned(), data, ..Put::default() }],
            ..CommitRequest::default()
        });
        *request.metadata_mut() = self.metadata.clone();
        request.set_timeout(DEADLINE);
        let mut stub = MemoryClient::new(self.channels[client_index % self.channels.len()].clone());
        let version =
            tokio::time::timeout(DEADLINE, stub.commit(request)).await??.get_ref().version;
        let mut history = history.lock();
        if version <= history.acknowledged_version {
            let message =
                format!("a commit to {namespace} got version {version} after {history:?}");
            self.context.wrong_answers.record_failure(message);
        }
        (history.acknowledged_version, history.acknowledged_write) = (version, write);
        Ok(())
    }

    async fn verify_group(self: Arc<Self>, client_index: usize) -> Result<()> {
        let Writer { namespace, codec, history } = &self.writers[client_index];
        let group = self.context.admin_client.group(namespace, GROUP_NAME);
        let snapshot = group.read().object(OBJECT_NAME).await?;
        let write = snapshot.data(OBJECT_NAME).and_then(|data| codec.identify(data));
        let (version, history) = (snapshot.version, *history.lock());
        if !history.allows_read(version, write.map(|write| write.commit)) {
            let message =
                format!("{namespace} has {write:?} at version {version} after {history:?}");
            self.context.wrong_answers.record_failure(message);
        }
        Ok(())
    }
}

/// Opens the connections, which go to the nodes in turn.
async fn connect_channels(context: &NeighborContext) -> Result<Vec<Channel>> {
    let nodes = context.admin_client.get_status().await?.nodes;
    let mut channels = Vec::new();
    for index in 0..context.client_count.div_ceil(CLIENTS_PER_CONNECTION) {
        let address = &nodes[index % nodes.len()].endpoint;
        let endpoint = match &context.client_factory.get_credentials().ca_certificate {
            Some(trust_store) => {
                let tls = ClientTlsConfig::new()
                    .ca_certificate(Certificate::from_pem(trust_store.get_pem()));
                let endpoint = Endpoint::from_shared(format!("https://{address}"))?;
                endpoint.tls_config(tls.domain_name(SERVER_NAME))?
            }
            None => Endpoint::from_shared(format!("http://{address}"))?,
        };
        channels.push(endpoint.connect().await?);
    }
    Ok(channels)
}

#[async_trait]
impl NeighborLoad for RetryStorm {
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)> {
        let peak_rate = *self.peak_commits_per_second.get().expect("`prepare` has measured it");
        let client_count = self.writers.len();
        let (rate, error_count) = self.measure_rate(client_count, schedule.window.clone()).await;
        let metrics = vec![
            Metric::new("neighbor_errors", error_count, None),
            Metric::new("peak_commits_per_second", peak_rate, None),
            Metric::new("neighbor_commits_per_second", rate, None),
            Metric::new("commit_rate_ratio", rate / peak_rate, Target::AtLeast(0.8)),
        ];
        Ok((schedule.window.end, metrics))
    }

    async fn verify_data(self: Arc<Self>) -> Result<()> {
        let reads: Vec<_> =
            (0..self.writers.len()).map(|index| self.clone().verify_group(index)).collect();
        run_concurrently(32, reads.into_iter()).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_allows_only_the_acknowledged_write_or_a_newer_version() {
        let history =
            WriteHistory { sent_count: 5, acknowledged_version: 70, acknowledged_write: 4 };
        let cases = [
            ("acknowledged", 70, Some(4), true),
            ("late earlier write", 71, Some(3), true),
            ("stale", 69, Some(3), false),
            ("other content", 70, Some(5), false),
            ("never sent", 71, Some(6), false),
            ("lost", 0, None, false),
            ("corrupt", 70, None, false),
        ];
        for (case_name, version, write, expected) in cases {
            assert_eq!(history.allows_read(version, write), expected, "case: {case_name}");
        }
        assert!(WriteHistory::default().allows_read(0, None));
    }
}
