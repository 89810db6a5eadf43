//! Runs one case: loads the data, measures the periods, and verifies the data.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rand::{SeedableRng, rngs::SmallRng};
use tiermem_proto::api::{ClusterStatus, PutTenantRequest};
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;

use super::faults::{self, Injector};
use super::import::import_aged_groups;
use super::monitor::{self, SETUP_TIMEOUT, Sample};
use super::neighbors::{self, Neighbor, NeighborContext};
use super::report::{CaseReport, Metric, Period, Periods, Target, build_timeline};
use super::victim::{self, Victim};
use super::{Case, InterferenceArguments, Unsupported, targets};
use crate::cluster::{Cluster, run_until_signal};
use crate::wave::probes::{Probes, connect_references};
use crate::wave::report::History;

struct Run<'a> {
    arguments: &'a InterferenceArguments,
    case: Case,
    seed: u64,
    injector: Injector,
    /// The neighbor has its own threads, so that its tasks do not queue before the victim's.
    neighbor_runtime: tokio::runtime::Runtime,
    victim_tenant: String,
    neighbor_tenant: String,
}

/// Runs `case`. It pins the calling thread.
pub fn measure_case(arguments: &InterferenceArguments, case: Case) -> Result<CaseReport> {
    let (seed, run_id) = (arguments.run.resolve_seed(), rand::random::<u32>());
    let node_count = arguments.nodes.unwrap_or(if case == Case::Drain { 6 } else { 5 });
    let mut config = None;
    if arguments.cluster.has_endpoints() {
        let message = "the case sets nvme.capacity, so it starts its own cluster; omit --endpoints";
        ensure!(case != Case::ColdScan, Unsupported(message.to_owned()));
    } else {
        let config = config.insert(arguments.cluster.load_local_config()?);
        let victim_bytes = victim::compute_nvme_bytes(arguments, case, seed);
        if let Some(bytes) = neighbors::compute_tier_bytes(arguments, case, victim_bytes) {
            config.nvme.capacity = ByteSize(bytes / node_count.max(1) as u64);
        }
    }
    let run = Run {
        arguments,
        case,
        seed,
        injector: Injector::prepare(arguments, case)?,
        neighbor_runtime: neighbors::create_runtime(&arguments.cluster)?,
        victim_tenant: format!("bench-victim-{run_id:08x}"),
        neighbor_tenant: format!("bench-neighbor-{run_id:08x}"),
    };
    arguments.cluster.run_with_nodes(Some(node_count), config, SETUP_TIMEOUT, async |cluster| {
        let result = run_until_signal(run.measure_periods(cluster)).await;
        if cluster.local.is_none()
            && let Err(error) = run_until_signal(run.delete_tenants(cluster)).await
        {
            eprintln!("warning: cannot delete the tenants \"bench-*-{run_id:08x}\": {error:#}");
        }
        result
    })
}

impl Run<'_> {
    fn print_progress(&self, message: impl std::fmt::Display) {
        eprintln!("{}: {message}", self.case.get_name());
    }

    async fn delete_tenants(&self, cluster: &Cluster) -> Result<()> {
        cluster.client.delete_tenant_recursively(&self.victim_tenant).await?;
        Ok(cluster.client.delete_tenant_recursively(&self.neighbor_tenant).await?)
    }

    async fn load_victim(&self, cluster: &Cluster) -> Result<Victim> {
        self.print_progress(format_args!("loading the data of the victim; seed {}", self.seed));
        for name in [&self.victim_tenant, &self.neighbor_tenant] {
            let request = PutTenantRequest { name: name.clone(), create: true, ..<_>::default() };
            cluster.client.put_tenant(request).await.context("cannot create a tenant")?;
        }
        if self.case == Case::RollingRestart && cluster.local.is_some() {
            faults::request_two_warm_copies(&cluster.client).await?;
        }
        let client = cluster.client_factory.create_client()?.with_tenant(&self.victim_tenant)?;
        let client = client.with_timeout(self.arguments.run.timeout);
        let victim = Victim::new(self.arguments, self.case, &client, self.seed)?;
        victim.workload.preload_groups().await?;
        // A full tier may evict some of the files, which the case then reports.
        let get_uploaded_bytes = |status: &ClusterStatus| status.warm_bytes + status.cold_bytes;
        import_aged_groups(&cluster.client, &victim.month_old_groups, get_uploaded_bytes).await?;
        Ok(victim)
    }

    async fn load_neighbor(&self, cluster: &Cluster) -> Result<Option<Neighbor>> {
        let Some(client_count) = self.arguments.get_client_count(self.case) else {
            return Ok(None);
        };
        self.print_progress("loading the data of the neighbor");
        let Self { arguments, neighbor_tenant, seed, .. } = self;
        let context =
            NeighborContext::new(arguments, cluster, neighbor_tenant, client_count, !seed).await;
        Ok(Some(Neighbor::load(self.case, context?, self.neighbor_runtime.handle()).await?))
    }

    /// Returns `--node`, or else the node that leads the most shards.
    async fn select_node(&self, cluster: &Cluster) -> Result<String> {
        let status = cluster.client.get_status().await?;
        if let Some(name) = &self.arguments.node {
            let names: Vec<_> = status.nodes.iter().map(|node| &node.name).collect();
            ensure!(names.contains(&name), "--node is {name:?}, but the nodes are {names:?}");
            return Ok(name.clone());
        }
        let counts = Sample::new(&status).count_leaderships().into_iter();
        Ok(counts.max_by_key(|(_, count)| *count).context("no shard has a leader")?.0)
    }

    /// Waits until the traffic must start, and returns the onset, also as a Unix time.
    async fn wait_for_start(&self) -> Result<(Instant, f64)> {
        let lead_time = self.arguments.warmup + self.arguments.quiet;
        let (now, unix_now) = (Instant::now(), SystemTime::now().duration_since(UNIX_EPOCH)?);
        let earliest = unix_now + lead_time;
        let onset = self.arguments.onset_time.map_or(earliest, |s| Duration::from_secs(s.into()));
        ensure!(
            onset >= earliest,
            "--onset-time is {}, but the setup, --warmup and --quiet last until {}",
            onset.as_secs(),
            earliest.as_secs() + 1
        );
        self.print_progress(format_args!("the onset is at Unix time {:.1}", onset.as_secs_f64()));
        let start_time = now + (onset - earliest);
        sleep_until(start_time.into()).await;
        Ok((start_time + lead_time, onset.as_secs_f64()))
    }

    /// Returns the end of the disturbance, and the metrics of the neighbor.
    async fn disturb_victim(
        &self,
        cluster: &mut Cluster,
        neighbor: Option<&Neighbor>,
        node_name: &str,
        saturation_rate: Option<f64>,
        onset_time: Instant,
    ) -> Result<(Instant, Vec<Metric>)> {
        let duration = self.arguments.duration;
        if let Some(neighbor) = neighbor {
            let window = onset_time..onset_time + duration;
            return neighbor.generate_load(window, saturation_rate).await;
        }
        let Some(local) = &mut cluster.local else {
            self.print_progress(format_args!(
                "inject the fault into {node_name} at the onset, and remove it after {duration:?}"
            ));
            return Ok((onset_time + duration, Vec::new()));
        };
        sleep_until(onset_time.into()).await;
        Ok((self.injector.inject_fault(local, node_name, duration).await?, Vec::new()))
    }

    async fn measure_periods(&self, cluster: &mut Cluster) -> Result<CaseReport> {
        let Self { arguments, case, seed, .. } = *self;
        // The first call rejects a wrong `--node` before the data is loaded.
        self.select_node(cluster).await?;
        let references = connect_references(cluster, &arguments.tcp_reference).await?;
        let victim = self.load_victim(cluster).await?;
        let neighbor = self.load_neighbor(cluster).await?;
        let (saturation_rate, turn_rate) = victim.select_rates(arguments, case, seed).await?;
        let node_name = self.select_node(cluster).await?;

        let (onset_time, onset_unix_time_s) = self.wait_for_start().await?;
        let (mut rng, cancellation) = (SmallRng::seed_from_u64(seed), CancellationToken::new());
        let probes = Probes {
            client: cluster.client.clone(),
            client_factory: cluster.client_factory.clone(),
            workload: victim.workload.clone(),
            files: Vec::new(),
            file_rate: 0.0,
            references,
        };
        let exchanges =
            probes.generate_requests(SmallRng::from_rng(&mut rng), cancellation.clone());
        let traffic = victim.create_traffic(turn_rate, arguments.month_old_rate);
        let operations = traffic.generate_requests(rng, cancellation.clone());
        let status_client = cluster.client.with_timeout(arguments.run.timeout);
        let samples =
            async { Ok(monitor::collect_samples(status_client, cancellation.clone()).await) };
        let disturbance = async {
            let _guard = cancellation.drop_guard_ref();
            let (end_time, metrics) = self
                .disturb_victim(cluster, neighbor.as_ref(), &node_name, saturation_rate, onset_time)
                .await?;
            sleep_until((end_time + arguments.recovery + arguments.quiet).into()).await;
            Ok((onset_time..end_time, metrics))
        };
        let (operations, exchanges, samples, (disturbance, neighbor_metrics)) =
            tokio::try_join!(operations, exchanges, samples, disturbance)?;

        let history = History::new([operations, exchanges].concat());
        let (periods, times) = self.divide_periods(&history, &disturbance);
        let error_count = victim.workload.errors.get_count() as f64;
        let mut metrics = vec![Metric::new("errors", error_count, Target::AtMost(0.0))];
        metrics.extend(targets::compute_latency_metrics(case, &periods));
        metrics.extend(neighbor_metrics);
        let has_one_node = case.has_slow_node() || matches!(case, Case::NodeLoss | Case::Drain);
        if has_one_node {
            metrics.extend(targets::compute_leadership_metrics(
                case,
                &node_name,
                &samples,
                disturbance,
            ));
        } else if case == Case::RollingRestart {
            let count = faults::get_warm_copy_count(&cluster.client).await?;
            metrics.push(Metric::new("warm_copy_count", count.into(), None));
        } else if case == Case::ColdScan {
            let count = victim.count_cold_files().await? as f64;
            metrics.push(Metric::new("evicted_month_old_files", count, Target::AtMost(0.0)));
        }

        let (wrong_answers, verdict) = self.verify_data(&victim, neighbor.as_ref()).await;
        Ok(CaseReport {
            case,
            seed,
            node: has_one_node.then_some(node_name),
            saturation_turns_per_second: saturation_rate,
            turns_per_second: turn_rate,
            onset_unix_time_s,
            metrics,
            periods,
            wrong_answers,
            error: verdict.err().map(|error| format!("{error:#}")),
            hardware: cluster.hardware.clone(),
            timeline: build_timeline(&history, &samples, times, onset_time),
        })
    }

    /// Returns the periods, and the times from the start of the first to the end of the last.
    fn divide_periods(
        &self,
        history: &History,
        disturbance: &Range<Instant>,
    ) -> (Periods, Range<Instant>) {
        let InterferenceArguments { quiet, recovery, .. } = *self.arguments;
        let (Range { start, end }, reaction_time) =
            (disturbance.clone(), self.case.get_reaction_time());
        // The return of a lost node is a second event, with its own reaction time.
        let recovery_start = if self.case == Case::NodeLoss { end + reaction_time } else { end };
        let periods = Periods {
            before: Period::new(history, start - quiet..start),
            onset: Period::new(history, start..end.min(start + reaction_time)),
            disturbed: Period::new(history, start + reaction_time..end),
            recovery: Period::new(history, recovery_start..end + recovery),
            after: Period::new(history, end + recovery..end + recovery + quiet),
        };
        (periods, start - quiet..end + recovery + quiet)
    }

    /// Returns the number of wrong answers of the whole run, and an error if there is one or if the
    /// data cannot be read.
    async fn verify_data(&self, victim: &Victim, neighbor: Option<&Neighbor>) -> (u64, Result<()>) {
        self.print_progress("verifying the data");
        let mut verdict = victim.workload.verify_groups().await;
        let mut count = victim.workload.wrong_answers.get_count();
        if let Some(neighbor) = neighbor {
            verdict = verdict.and(neighbor.verify_data().await);
            count += neighbor.count_wrong_answers();
        }
        (
            count,
            if count > 0 { Err(anyhow::anyhow!("{count} answers were wrong")) } else { verdict },
        )
    }
}
