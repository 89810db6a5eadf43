//! Agents that commit turns until their cluster is lost. The content of a group follows from its number
//! of turns, so a restored group shows whether it is at one committed version.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_client::{Client, ErrorKind, Group};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::report::Loss;
use crate::payload::{PayloadCodec, WriteId};

/// Each agent commits once in this time.
const TURN_INTERVAL: Duration = Duration::from_secs(1);
const STATE_BYTES: usize = 8 << 10;
const RECORD_BYTES: usize = 2 << 10;
const VERIFICATION_CONCURRENCY: usize = 64;

struct Agent {
    index: u32,
    codec: PayloadCodec,
    /// The version of each turn, and the time of its acknowledgement.
    turns: Vec<(u64, Instant)>,
}

/// The running agents.
pub struct Agents {
    tasks: JoinSet<Result<Agent>>,
    stop: CancellationToken,
}

/// The agents with their acknowledged turns.
pub struct StoppedAgents(Vec<Agent>);

impl Agent {
    fn open_group(&self, client: &Client) -> Group {
        client.group(format!("agent-{}", self.index), "conversation")
    }

    fn generate_data(&self, turn: usize, size: usize) -> Bytes {
        self.codec.generate(WriteId { commit: turn as u64, index: 0 }, size)
    }

    async fn commit_turns(&mut self, group: Group, first_delay: Duration) -> Result<()> {
        let mut timer =
            tokio::time::interval_at((Instant::now() + first_delay).into(), TURN_INTERVAL);
        loop {
            timer.tick().await;
            let [state, record] =
                [STATE_BYTES, RECORD_BYTES].map(|size| self.generate_data(self.turns.len(), size));
            match group.commit().put("state", state).append("trace", [record]).await {
                Ok(result) => self.turns.push((result.version, Instant::now())),
                Err(error)
                    if matches!(
                        error.kind(),
                        ErrorKind::Unavailable | ErrorKind::OutcomeUnknown
                    ) =>
                {
                    return Ok(());
                }
                Err(error) => return Err(error.into()),
            }
        }
    }

    /// Verifies the restored group, and returns the acknowledged turns that it lacks.
    async fn list_lost_turns(&self, client: &Client) -> Result<&[(u64, Instant)]> {
        let snapshot = self.open_group(client).read().object("state").trace("trace").await?;
        let (records, index) = (snapshot.records("trace"), self.index);
        let last_turn = records.len().checked_sub(1);
        let expected_version =
            last_turn.map_or(Some(0), |turn| self.turns.get(turn).map(|turn| turn.0));
        ensure!(
            records.len() <= self.turns.len() + 1
                && expected_version.is_none_or(|version| version == snapshot.version)
                && (0..)
                    .zip(records)
                    .all(|(turn, record)| *record == self.generate_data(turn, RECORD_BYTES))
                && snapshot.data("state")
                    == last_turn.map(|turn| self.generate_data(turn, STATE_BYTES)).as_ref(),
            "wrong answer: the {} restored turns of agent {index} are not a committed version",
            records.len()
        );
        Ok(self.turns.get(records.len()..).unwrap_or_default())
    }
}

impl Agents {
    /// Starts agents that together commit `rate` turns a second.
    pub fn start(client: &Client, seed: u64, rate: u32) -> Self {
        let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
        for index in 0..rate {
            let mut agent = Agent {
                index,
                codec: PayloadCodec::new(seed, &index.to_string()),
                turns: Vec::new(),
            };
            let (group, stop) = (agent.open_group(client), stop.clone());
            tasks.spawn(async move {
                let turns = agent.commit_turns(group, TURN_INTERVAL * index / rate);
                stop.run_until_cancelled(turns).await.transpose().map(|_| agent)
            });
        }
        Self { tasks, stop }
    }

    /// Abandons the running commits.
    pub async fn stop(self) -> Result<StoppedAgents> {
        self.stop.cancel();
        self.tasks.join_all().await.into_iter().collect::<Result<_>>().map(StoppedAgents)
    }
}

impl StoppedAgents {
    /// Verifies the groups of the restored cluster of `client`.
    pub async fn verify(&self, client: &Client) -> Result<Loss> {
        let reads = stream::iter(&self.0).map(|agent| agent.list_lost_turns(client));
        let lost_turns = reads
            .buffer_unordered(VERIFICATION_CONCURRENCY)
            .try_collect::<Vec<_>>()
            .await?
            .concat();
        let turns = self.0.iter().flat_map(|agent| &agent.turns);
        let last_time = turns.clone().map(|(_, time)| *time).max();
        let first_lost_time = lost_turns.iter().map(|(_, time)| *time).min();
        Ok(Loss {
            acknowledged_commit_count: turns.count(),
            lost_commit_count: lost_turns.len(),
            max_age_seconds: last_time
                .zip(first_lost_time)
                .map_or(0.0, |(last, first)| (last - first).as_secs_f64()),
        })
    }
}
