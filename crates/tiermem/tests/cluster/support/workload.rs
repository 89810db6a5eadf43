//! Groups whose whole content follows from their turn count, so any read can be checked.

use std::cell::Cell;

use futures::future::join_all;
use tiermem_client::{Bytes, Client, Group, Kind, Put, Tier};

use super::generate_data;

const STATE_BYTES: usize = 8 << 10;
const RECORD_BYTES: usize = 200;
const BLOB_BYTES: usize = 100 << 10;
/// The blob is overwritten on every turn that is a multiple of this.
const BLOB_INTERVAL: u64 = 16;

/// One group with one writer and any number of readers.
pub struct Agent {
    pub group: Group,
    seed: u64,
    version: Cell<u64>,
    acknowledged_turns: Cell<u64>,
    /// The highest turn count that a commit has acknowledged or a read has returned.
    observed_turns: Cell<u64>,
}

impl Agent {
    /// Describes the agent of `group`, whose data depends on `index`.
    pub fn new(group: Group, index: u64) -> Self {
        Self {
            group,
            seed: index << 40,
            version: Cell::new(0),
            acknowledged_turns: Cell::new(0),
            observed_turns: Cell::new(0),
        }
    }

    /// Describes `count` agents in distinct namespaces, which spreads them over the shards.
    pub fn create_all(client: &Client, count: u64) -> Vec<Self> {
        let create =
            |index| Self::new(client.group(format!("user-{index}"), "conversation"), index);
        (0..count).map(create).collect()
    }

    pub fn turn_count(&self) -> u64 {
        self.acknowledged_turns.get()
    }

    /// Commits the next turn. The condition fails if a migration or a retry changes the version.
    pub async fn commit_turn(&self) {
        let turn = self.turn_count();
        let mut commit = (self.group.commit().if_version(self.version.get()))
            .put("state", self.generate(turn, STATE_BYTES))
            .append("trace", [self.generate(turn, RECORD_BYTES)]);
        if turn.is_multiple_of(BLOB_INTERVAL) {
            let blob = Put::new(self.generate(turn, BLOB_BYTES)).kind(Kind::Blob);
            commit = commit.put_with("blob", blob);
        }
        let result = commit.await.unwrap();
        assert_eq!(result.first_offsets["trace"], turn);
        assert!(result.version > self.version.replace(result.version));
        self.acknowledged_turns.set(turn + 1);
        self.observed_turns.update(|count| count.max(turn + 1));
    }

    /// Checks that a read returns one whole version that is not older than any observed one.
    pub async fn verify(&self, touch: bool) {
        let minimum_turns = self.observed_turns.get();
        let read = self.group.read().objects(["state", "blob"]).trace("trace");
        let snapshot = if touch { read } else { read.no_touch() }.await.unwrap();
        let records = snapshot.records("trace");
        let (turns, namespace) = (records.len() as u64, self.group.namespace());
        let expected_turns = minimum_turns..=self.turn_count() + 1;
        assert!(expected_turns.contains(&turns), "{namespace}: {turns} turns, {expected_turns:?}");
        for (turn, record) in (0..).zip(records) {
            assert!(*record == self.generate(turn, RECORD_BYTES), "{namespace}: record {turn}");
        }
        let last_turn = turns.checked_sub(1);
        let state = last_turn.map(|turn| self.generate(turn, STATE_BYTES));
        let blob = last_turn.map(|turn| self.generate(turn - turn % BLOB_INTERVAL, BLOB_BYTES));
        assert!(snapshot.data("state") == state.as_ref(), "{namespace}: state of {last_turn:?}");
        assert!(snapshot.data("blob") == blob.as_ref(), "{namespace}: blob of {last_turn:?}");
        self.observed_turns.update(|count| count.max(turns));
    }

    fn generate(&self, turn: u64, size: usize) -> Bytes {
        generate_data(self.seed ^ (turn << 20) ^ size as u64, size)
    }
}

/// Creates agents whose groups are fresh, warm and cold in equal parts.
pub async fn create_agents(client: &Client, count: u64) -> Vec<Agent> {
    let agents = Agent::create_all(client, count);
    commit_turns(&agents, 3).await;
    let routes: [&[Tier]; 3] = [&[], &[Tier::Archive, Tier::Nvme], &[Tier::Archive]];
    let place = async |(agent, route): (&Agent, &&[Tier])| {
        for tier in *route {
            agent.group.move_to(*tier).await.unwrap();
        }
    };
    join_all(agents.iter().zip(routes.iter().cycle()).map(place)).await;
    agents
}

/// Commits `turn_count` turns for each agent, concurrently across agents.
pub async fn commit_turns(agents: &[Agent], turn_count: usize) {
    let run_agent = async |agent: &Agent| {
        for _ in 0..turn_count {
            agent.commit_turn().await;
        }
    };
    join_all(agents.iter().map(run_agent)).await;
}

/// Verifies every group without touching it.
pub async fn verify_all(agents: &[Agent]) {
    join_all(agents.iter().map(|agent| agent.verify(false))).await;
}

/// Runs `action` while each agent has a writer and a reader, and then verifies every group.
pub async fn run_under_load(agents: &[Agent], action: impl Future<Output = ()>) {
    let is_done = Cell::new(false);
    let run_writer = async |agent: &Agent| {
        while !is_done.get() {
            agent.commit_turn().await;
        }
    };
    let run_reader = async |agent: &Agent| {
        while !is_done.get() {
            agent.verify(rand::random()).await;
        }
    };
    let run_action = async {
        action.await;
        is_done.set(true);
    };
    let (writers, readers) = (agents.iter().map(run_writer), agents.iter().map(run_reader));
    tokio::join!(join_all(writers), join_all(readers), run_action);
    verify_all(agents).await;
}

/// Waits until every agent has had a commit acknowledged that it sent after this call.
pub async fn wait_for_progress(agents: &[Agent]) {
    let targets: Vec<_> = agents.iter().map(|agent| agent.turn_count() + 2).collect();
    let count_lagging =
        async || agents.iter().zip(&targets).filter(|(agent, n)| agent.turn_count() < **n).count();
    super::wait_until("every agent has committed", count_lagging, |count| *count == 0).await;
}
