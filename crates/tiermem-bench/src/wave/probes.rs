//! Month-old reads of fixed sizes, and the plain TCP exchanges with which all latencies are compared.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use rand_distr::Exp;
use tiermem_client::Client;
use tokio::net::TcpListener;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::dataset::{FileGroup, MEAN_FILE_BYTES};
use super::traffic::{Operation, OperationKind, OperationLog};
use crate::aging::DAY;
use crate::cluster::{ClientFactory, Cluster};
use crate::failures::FailureLog;
use crate::schedule::run_dispatcher;
use crate::tcp_reference::{ReferenceClient, serve_exchanges};
use crate::turn::{TiermemStore, Workload};

const IDLE_TIME: Duration = DAY.saturating_mul(30);
/// The exchanges each second that have the size of a recall, and of a commit.
const TURN_EXCHANGE_RATE: f64 = 50.0;
/// The size of a message without payloads.
const HEADER_BYTES: u32 = 128;

/// An operation that is compared with a TCP exchange of its size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[serde(rename_all = "snake_case", tag = "operation", content = "size_bytes")]
pub enum Subject {
    Recall,
    Commit,
    MonthOldRead(u32),
    /// The first call of a client that has no connection yet.
    NewClientRead(u32),
}

impl Subject {
    pub const ALL: [Self; 6] = [
        Self::Recall,
        Self::Commit,
        Self::MonthOldRead(16 << 10),
        Self::MonthOldRead(256 << 10),
        Self::MonthOldRead(1 << 20),
        Self::NewClientRead(MEAN_FILE_BYTES as u32),
    ];

    pub fn get_operation_kind(self) -> OperationKind {
        match self {
            Self::Recall => OperationKind::Recall,
            Self::Commit => OperationKind::Commit,
            _ => OperationKind::Probe(self),
        }
    }

    /// The sizes of the request and of the reply, for a turn without a blob.
    fn get_message_sizes(self) -> (u32, u32) {
        match self {
            Self::Recall => (HEADER_BYTES, 22 << 10),
            Self::Commit => (14 << 10, HEADER_BYTES),
            Self::MonthOldRead(size) | Self::NewClientRead(size) => (HEADER_BYTES, size),
        }
    }
}

/// Describes `count` month-old files for each subject that reads one. Each has its own group.
pub fn create_files(client: &Client, seed: u64, count: usize) -> Vec<Arc<FileGroup>> {
    let run_id = rand::random::<u64>();
    let create_files = |subject| {
        let (Subject::MonthOldRead(size) | Subject::NewClientRead(size)) = subject else {
            return Vec::new();
        };
        let create_file = |index| {
            let namespace = format!("probe-{run_id:016x}-{size}-{index}");
            FileGroup::new(client, seed, namespace, vec![size as usize], IDLE_TIME)
        };
        (0..count).map(create_file).collect()
    };
    Subject::ALL.into_iter().flat_map(create_files).collect()
}

/// Connects to the servers at `addresses`. A local cluster gets a server in this process.
pub async fn connect_references(
    cluster: &Cluster,
    addresses: &[String],
) -> Result<Vec<Arc<ReferenceClient>>> {
    let mut addresses = addresses.to_vec();
    if cluster.local.is_some() && addresses.is_empty() {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        addresses.push(listener.local_addr()?.to_string());
        tokio::spawn(serve_exchanges(listener));
    }
    let clients: Vec<_> = addresses.into_iter().map(ReferenceClient::new).map(Arc::new).collect();
    for client in &clients {
        client.exchange_bytes(HEADER_BYTES, HEADER_BYTES).await?;
    }
    Ok(clients)
}

/// The sources of the requests beside the turns.
pub struct Probes {
    pub client: Client,
    pub client_factory: ClientFactory,
    /// It records the errors and the wrong answers.
    pub workload: Arc<Workload<TiermemStore>>,
    /// The result of [`create_files`]. Each is read at most once.
    pub files: Vec<Arc<FileGroup>>,
    /// The reads each second for each subject.
    pub file_rate: f64,
    pub references: Vec<Arc<ReferenceClient>>,
}

impl Probes {
    /// Sends requests until `cancellation`, and waits for those in flight.
    pub async fn generate_requests(
        mut self,
        mut rng: SmallRng,
        cancellation: CancellationToken,
    ) -> Result<Vec<Operation>> {
        let mut sources = Vec::new();
        for subject in Subject::ALL {
            let kind = subject.get_operation_kind();
            let is_probe = kind == OperationKind::Probe(subject);
            let rate = if is_probe { self.file_rate } else { TURN_EXCHANGE_RATE };
            sources.push((OperationKind::TcpExchange(subject), rate));
            sources.extend(is_probe.then_some((kind, rate)));
        }
        let intervals = Exp::new(sources.iter().map(|(_, rate)| rate).sum::<f64>())?;
        let (log, tracker) = (Arc::new(OperationLog::default()), TaskTracker::new());
        let (dispatcher_log, dispatcher_tracker) = (log.clone(), tracker.clone());
        let failed_exchanges = Arc::new(FailureLog::new("failed TCP exchange"));
        run_dispatcher(cancellation, move |timer| {
            let mut time = Instant::now();
            while timer.sleep_until(time) {
                let source = sources.choose_weighted(&mut rng, |(_, rate)| *rate);
                let (kind, _) = *source.expect("TURN_EXCHANGE_RATE is positive");
                let request = self.create_request(kind, &mut rng);
                let (log, workload) = (dispatcher_log.clone(), self.workload.clone());
                let failed_exchanges = failed_exchanges.clone();
                dispatcher_tracker.spawn(async move {
                    match request.await {
                        Some(Ok(end_time)) => log.record_operation(kind, time, end_time),
                        Some(Err(error)) if matches!(kind, OperationKind::TcpExchange(_)) => {
                            failed_exchanges.record_failure(format!("{error:#}"));
                        }
                        Some(Err(error)) => {
                            workload.errors.record_failure(format!("{error:#}"));
                            log.record_operation(OperationKind::Failure, time, Instant::now());
                        }
                        None => {}
                    }
                });
                time += Duration::from_secs_f64(rng.sample(intervals));
            }
        })
        .await?;
        tracker.close();
        tracker.wait().await;
        Ok(log.take_operations())
    }

    /// The future yields the time of the answer, or `None` if `kind` has no file or server.
    fn create_request(
        &mut self,
        kind: OperationKind,
        rng: &mut SmallRng,
    ) -> impl Future<Output = Option<Result<Instant>>> + use<> {
        let reference = self.references.choose(rng).cloned();
        let mut file = None;
        if let OperationKind::Probe(subject) = kind {
            let sizes = [subject.get_message_sizes().1 as usize];
            let index = self.files.iter().rposition(|file| file.sizes == sizes);
            file = index.map(|index| self.files.remove(index));
        }
        let (client, workload) = (self.client.clone(), self.workload.clone());
        let client_factory = self.client_factory.clone();
        async move {
            let client = match kind {
                OperationKind::TcpExchange(subject) => {
                    let (request_bytes, reply_bytes) = subject.get_message_sizes();
                    let result = reference?.exchange_bytes(request_bytes, reply_bytes).await;
                    return Some(result.map(|()| Instant::now()));
                }
                OperationKind::Probe(Subject::NewClientRead(_)) => {
                    client_factory.create_client().expect("the factory has created `client`")
                }
                _ => client,
            };
            Some(file?.read_file_through(&client, 0, &workload.wrong_answers).await)
        }
    }
}
