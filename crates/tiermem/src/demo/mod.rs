//! `demo`: a year of agent memory on a temporary cluster.
//!
//! Every printed figure is measured in the run, and a wrong read ends it with an error. A missed
//! latency target is reported, but is not an error, because it depends on the machine.

mod conversation;
mod report;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, future, stream};
use tiermem_client::api::SetTimeScaleRequest;
use tiermem_client::{Client, Tier};
use tiermem_config::Config;
use tiermem_launcher::{ClusterOptions, LocalCluster};
use tokio::time::sleep;

use self::conversation::{Conversation, FILE_BYTES};
use self::report::{Latencies, print_timeline_header, print_timeline_row};
use crate::output::{format_bytes, format_tier, print_line};
use crate::signal::listen_for_signals;
use crate::status::{print_costs, sum_monthly_cost};
use crate::up::create_cluster_options;

const MINUTE: Duration = Duration::from_secs(60);
const HOUR: Duration = Duration::from_secs(3600);
const DAY: Duration = Duration::from_secs(86_400);

const USERS: [&str; 6] = ["ana", "bela", "chen", "dara", "emil", "farah"];
const IMPORTED_DAY_COUNT: u32 = 295;
/// The idle times of the observed conversation at which the timeline prints a row. The last one
/// exceeds the default `recall_window`.
const TIMELINE: [(Duration, &[u32]); 3] =
    [(MINUTE, &[10, 40]), (HOUR, &[3, 12]), (DAY, &[2, 7, 14, 21, 30, 38, 46, 54, 60, 65, 70])];
/// The wall-clock time between two rows.
const ROW_INTERVAL: Duration = Duration::from_secs(2);
const TURNS_PER_CONVERSATION: usize = 4;
const MONTH_OLD: std::ops::Range<Duration> = DAY.saturating_mul(28)..DAY.saturating_mul(45);
const RECALL_TARGET: Duration = Duration::from_millis(50);
const CONCURRENCY: usize = 16;

const CALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest wait for background migrations.
const MIGRATION_TIMEOUT: Duration = Duration::from_secs(120);
/// The longest wait for the removal of garbage. What remains afterwards counts as cost.
const RECLAMATION_TIMEOUT: Duration = Duration::from_secs(15);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The arguments of `demo`.
#[derive(clap::Args)]
pub struct DemoArguments {
    /// File with the [archive] settings; with archive.url, the packs of the demo remain in that bucket
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
}

/// Runs the demo. The cluster and its files are removed on every path, also after a signal.
pub async fn run_demo(arguments: DemoArguments) -> Result<()> {
    let interrupted = listen_for_signals()?;
    // The timeline assumes the default policy.
    let config = arguments.config.map(Config::load).transpose()?;
    let config = config.map(|Config { archive, .. }| Config { archive, ..Config::default() });
    ensure!(
        config.as_ref().is_none_or(|config| config.archive.durable != Some(false)),
        "archive.durable is false, so no memory would sink to the archive"
    );
    let options = ClusterOptions { config, ..create_cluster_options()? };
    let mut cluster = LocalCluster::prepare(options)?;
    let result = tokio::select! {
        result = run_scenario(&mut cluster) => result,
        signal = interrupted => Err(signal.into()),
    };
    // The logs are deleted with the cluster, so a crash must be part of the error.
    match (result, cluster.check_alive()) {
        (Err(error), Err(crash)) => Err(error.context(crash)),
        (result, liveness) => result.and(liveness.map_err(Into::into)),
    }
}

async fn run_scenario(cluster: &mut LocalCluster) -> Result<()> {
    let start_time = Instant::now();
    print_line(format_args!(
        "Starting {} nodes{} in {}",
        cluster.nodes().len(),
        if cluster.archive().is_some() { " and the archive service" } else { "" },
        cluster.data_directory().display()
    ))?;
    cluster.launch().await?;
    cluster.wait_until_healthy().await?;
    let client = cluster.create_client().with_timeout(CALL_TIMEOUT);
    let mut demo = Demo {
        observed: Conversation::new(&client, "bela", "trip-planning"),
        client,
        imported: Vec::new(),
        recent: Vec::new(),
        turn_recalls: Latencies::default(),
    };
    demo.import_history().await?;
    demo.advance_clock().await?;
    demo.compare_costs().await?;
    demo.recall_month_old_files().await?;
    demo.recall_archived_conversation().await?;
    demo.verify_all(start_time).await
}

struct Demo {
    client: Client,
    /// The conversation whose tier the timeline shows.
    observed: Conversation,
    imported: Vec<Conversation>,
    /// The conversations that agents held during the run.
    recent: Vec<Conversation>,
    turn_recalls: Latencies,
}

impl Demo {
    async fn import_history(&mut self) -> Result<()> {
        print_line(format_args!(
            "\n1. Importing {IMPORTED_DAY_COUNT} days of history: one conversation a day, with \
             state, vectors, tool calls and a {} file",
            format_bytes(FILE_BYTES as u64)
        ))?;
        let client = &self.client;
        let import = |age: u32| async move {
            let user = USERS[age as usize % USERS.len()];
            let mut conversation = Conversation::new(client, user, &format!("history-{age}"));
            conversation.import(age * DAY).await.map(|()| conversation)
        };
        let imports = stream::iter(1..=IMPORTED_DAY_COUNT).map(import);
        self.imported = imports.buffer_unordered(CONCURRENCY).try_collect().await?;
        Ok(())
    }

    async fn advance_clock(&mut self) -> Result<()> {
        print_line(
            "\n2. Bela plans a trip and leaves. The clock speeds up, and other agents hold a \
             conversation each day.\n",
        )?;
        for _ in 0..TURNS_PER_CONVERSATION {
            self.turn_recalls.record(self.observed.run_turn().await?);
        }
        self.wait_for_tier(Tier::Dram).await?;
        print_timeline_header()?;
        let mut idle_time = print_timeline_row(&self.client, &self.observed.group).await?;
        let targets = TIMELINE.iter().flat_map(|(unit, counts)| counts.iter().map(|&n| n * *unit));
        for target in targets {
            let step = target.saturating_sub(idle_time);
            let day_count = (target.as_secs() / DAY.as_secs()) as usize - self.recent.len();
            self.run_step(step, day_count).await?;
            idle_time = print_timeline_row(&self.client, &self.observed.group).await?;
        }
        Ok(())
    }

    /// Ages all memory by `step` while agents hold `conversation_count` new conversations.
    async fn run_step(&mut self, step: Duration, conversation_count: usize) -> Result<()> {
        let (client, first_day) = (&self.client, self.recent.len());
        let run_clock = async {
            set_time_scale(client, step.div_duration_f64(ROW_INTERVAL)).await?;
            sleep(ROW_INTERVAL).await;
            set_time_scale(client, 1.0).await
        };
        let run_agent = |index: usize| async move {
            sleep(ROW_INTERVAL.mul_f64(index as f64 / conversation_count as f64)).await;
            let day = first_day + index + 1;
            let user = USERS[day % USERS.len()];
            let mut conversation = Conversation::new(client, user, &format!("day-{day}"));
            let mut latencies = Vec::new();
            for _ in 0..TURNS_PER_CONVERSATION {
                latencies.push(conversation.run_turn().await?);
            }
            anyhow::Ok((conversation, latencies))
        };
        let run_agents = future::try_join_all((0..conversation_count).map(run_agent));
        for (conversation, latencies) in tokio::try_join!(run_clock, run_agents)?.1 {
            self.recent.push(conversation);
            latencies.into_iter().for_each(|latency| self.turn_recalls.record(latency));
        }
        Ok(())
    }

    async fn compare_costs(&self) -> Result<()> {
        print_line("\n3. Monthly cost of this memory, garbage included\n")?;
        self.wait_for_tier(Tier::Archive).await?;
        let deadline = Instant::now() + RECLAMATION_TIMEOUT;
        let status = loop {
            let status = self.client.get_status().await?;
            let needed_bytes = 3 * status.fresh_bytes + status.warm_bytes;
            let has_little_garbage =
                status.nvme.unwrap_or_default().physical_bytes <= needed_bytes + needed_bytes / 4;
            let is_idle = status.migrations.as_ref().is_none_or(|counts| counts.pending == 0);
            if is_idle && has_little_garbage || Instant::now() >= deadline {
                break status;
            }
            sleep(POLL_INTERVAL).await;
        };
        print_costs(&status)?;
        let ratio = status.three_copy_monthly_cost / sum_monthly_cost(&status);
        print_line(format_args!("\nThree NVMe copies cost {ratio:.1} times as much."))
    }

    async fn recall_month_old_files(&self) -> Result<()> {
        print_line("\n4. Users ask for files from last month: first read, no hint")?;
        let mut latencies = Latencies::default();
        for conversation in &self.recent {
            let idle_time = Duration::from_micros(conversation.group.stat().await?.idle_time_us);
            if MONTH_OLD.contains(&idle_time) {
                latencies.record(conversation.recall_file().await?);
            }
        }
        ensure!(latencies.count() > 0, "no conversation has an idle time in {MONTH_OLD:?}");
        print_line(format_args!(
            "   month-old files: {latencies}; {} of {} within the target of {RECALL_TARGET:?}",
            latencies.count_within(RECALL_TARGET),
            latencies.count(),
        ))
    }

    async fn recall_archived_conversation(&self) -> Result<()> {
        print_line("\n5. Bela returns to the trip: the touch brings it back")?;
        self.recall_observed("first recall").await?;
        self.wait_for_tier(Tier::Dram).await?;
        self.recall_observed("second recall").await
    }

    async fn recall_observed(&self, label: &str) -> Result<()> {
        let tier = format_tier(self.observed.group.stat().await?.tier());
        let latency = self.observed.recall_context().await?;
        print_line(format_args!("   {label}: {latency:.1?} from {tier}"))
    }

    async fn verify_all(&self, start_time: Instant) -> Result<()> {
        let held = self.recent.iter().chain([&self.observed]);
        let turn_count: u64 = held.clone().map(Conversation::turn_count).sum();
        let checks = stream::iter(held.chain(&self.imported)).map(Conversation::verify_all);
        let group_count =
            checks.buffer_unordered(2 * CONCURRENCY).try_collect::<Vec<_>>().await?.len();
        let migrations = self.client.get_status().await?.migrations.unwrap_or_default();
        print_line(format_args!(
            "\nAgents ran {turn_count} turns during {} migrations; recalls: {}.\n\
             Every read was verified, and all {group_count} conversations are intact. The demo \
             took {:.0?}.",
            migrations.completed,
            self.turn_recalls,
            start_time.elapsed()
        ))
    }

    async fn wait_for_tier(&self, tier: Tier) -> Result<()> {
        let poll = async {
            while self.observed.group.stat().await?.tier() != tier {
                sleep(POLL_INTERVAL).await;
            }
            Ok(())
        };
        tokio::time::timeout(MIGRATION_TIMEOUT, poll).await.with_context(|| {
            let tier = format_tier(tier);
            format!("the observed conversation did not reach {tier} within {MIGRATION_TIMEOUT:?}")
        })?
    }
}

async fn set_time_scale(client: &Client, time_scale: f64) -> Result<()> {
    Ok(client.set_time_scale(SetTimeScaleRequest { time_scale }).await.map(drop)?)
}
