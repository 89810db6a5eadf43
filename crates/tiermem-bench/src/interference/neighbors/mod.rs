//! The neighbor tenant, whose load disturbs the victim. Its answers are verified too.

mod context;
mod group_reads;
mod overload;
mod retry_storm;
mod transfers;

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use tokio::runtime::{Handle, Runtime};
use tokio_util::task::AbortOnDropHandle;
use tonic::async_trait;

use super::report::Metric;
use super::{Case, InterferenceArguments};
use crate::affinity::{MAX_GENERATOR_THREAD_COUNT, pin_current_thread};
use crate::cluster::ClusterArguments;
pub use context::NeighborContext;

/// The share of the tier beside the victim's data that three copies of the uploads fill.
const UPLOAD_FILL_RATIO: f64 = 0.62;
/// The share of the tier that the victim's data fills when a scan begins.
const SCAN_FILL_RATIO: f64 = 0.8;
/// The NVMe bytes that one turn adds for good: three copies of two records and of 2% of a blob.
const TURN_GROWTH_BYTES: f64 = 14e3;
/// The turn rate for which the tier is sized if the rate is measured only later.
const ASSUMED_TURN_RATE: f64 = 3000.0;
const LOWEST_PRIORITY: i32 = 19;

/// The plan of one disturbance.
struct Schedule {
    window: Range<Instant>,
    saturation_rate: Option<f64>,
}

/// The load of one case, whose data is stored.
#[async_trait]
trait NeighborLoad: Send + Sync {
    /// Starts at the start of the window. Returns the end of the load, and its metrics.
    async fn generate_load(self: Arc<Self>, schedule: Schedule) -> Result<(Instant, Vec<Metric>)>;

    /// Reads back what the load has written.
    async fn verify_data(self: Arc<Self>) -> Result<()> {
        Ok(())
    }
}

/// Runs a load on the runtime of the neighbor.
pub struct Neighbor {
    load: Arc<dyn NeighborLoad>,
    context: Arc<NeighborContext>,
    runtime: Handle,
}

impl Neighbor {
    /// Stores the data of `case`, and measures the rate of its load alone where a target needs it.
    pub async fn load(case: Case, context: NeighborContext, runtime: &Handle) -> Result<Self> {
        let context = Arc::new(context);
        let load = AbortOnDropHandle::new(runtime.spawn(prepare_load(case, context.clone())));
        Ok(Self { load: load.await??, context, runtime: runtime.clone() })
    }

    /// Returns the end of the load, and its metrics.
    pub async fn generate_load(
        &self,
        window: Range<Instant>,
        saturation_rate: Option<f64>,
    ) -> Result<(Instant, Vec<Metric>)> {
        let load = self.load.clone().generate_load(Schedule { window, saturation_rate });
        AbortOnDropHandle::new(self.runtime.spawn(load)).await?
    }

    pub async fn verify_data(&self) -> Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.load.clone().verify_data())).await?
    }

    pub fn count_wrong_answers(&self) -> u64 {
        self.context.wrong_answers.get_count()
    }
}

async fn prepare_load(case: Case, context: Arc<NeighborContext>) -> Result<Arc<dyn NeighborLoad>> {
    Ok(match case {
        Case::Downloads => transfers::Downloads::prepare(context).await?,
        Case::Uploads => Arc::new(transfers::Uploads::new(context)),
        Case::LargePages => Arc::new(group_reads::Scan::prepare_large_pages(context).await?),
        Case::ColdReaders => Arc::new(group_reads::ColdReaders::prepare(context).await?),
        Case::ColdScan => Arc::new(group_reads::Scan::prepare_history(context).await?),
        Case::RetryStorm => retry_storm::RetryStorm::prepare(context).await?,
        Case::Overload => Arc::new(overload::Overload::prepare(context).await?),
        _ => unreachable!("{case:?} has no neighbor"),
    })
}

/// Creates the runtime of the neighbor on the CPUs of the generator. If the servers have other
/// CPUs, its threads get the lowest priority, so that they do not delay the threads of the victim.
pub fn create_runtime(cluster: &ClusterArguments) -> Result<Runtime> {
    let cpus = cluster.assign_cpus()?;
    let has_own_cpus = cluster.has_endpoints() || cpus.server_cpus != cpus.generator_cpus;
    Ok(tokio::runtime::Builder::new_multi_thread()
        .worker_threads(cpus.generator_cpus.len().min(MAX_GENERATOR_THREAD_COUNT))
        .on_thread_start(move || {
            pin_current_thread(&cpus.generator_cpus).expect("the process may use these CPUs");
            if has_own_cpus {
                rustix::process::setpriority_process(
                    Some(rustix::thread::gettid()),
                    LOWEST_PRIORITY,
                )
                .expect("a thread may lower its own priority");
            }
        })
        .enable_all()
        .build()?)
}

/// The NVMe capacity of all nodes together, for the cases that depend on it. `victim_bytes` are the
/// NVMe bytes of the victim before its first turn.
pub fn compute_tier_bytes(
    arguments: &InterferenceArguments,
    case: Case,
    victim_bytes: u64,
) -> Option<u64> {
    match case {
        Case::Uploads => {
            let copy_bytes = 3 * arguments.get_client_count(case)? * transfers::OBJECT_BYTES;
            let turn_count = arguments.rate.unwrap_or(ASSUMED_TURN_RATE)
                * (arguments.warmup + arguments.quiet).as_secs_f64();
            let added_bytes =
                copy_bytes as f64 / UPLOAD_FILL_RATIO + turn_count * TURN_GROWTH_BYTES;
            Some(victim_bytes + added_bytes as u64)
        }
        Case::ColdScan => Some((victim_bytes as f64 / SCAN_FILL_RATIO) as u64),
        _ => None,
    }
}
