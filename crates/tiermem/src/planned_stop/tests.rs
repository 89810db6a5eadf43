use std::cell::{Cell, RefCell};

use clap::Parser;
use tiermem_client::Error;
use tiermem_client::api::ReplicaStatus;

use super::*;

/// A cluster in which node 7 has joined zone b, which the map of the answering node lacks.
#[derive(Default)]
struct FakeClient {
    /// The number of further `PlanStop` calls that fail with `Conflict`.
    conflict_count: Cell<usize>,
    planned_names: RefCell<Vec<String>>,
}

/// Nodes 1 to 5 are the voters of the control group, and the later nodes are in zone b.
fn create_status(node_count: u32) -> ClusterStatus {
    let replica = ReplicaStatus {
        leader_id: 1,
        active: true,
        voter_ids: (1..=5).collect(),
        active_voter_count: 5,
        ..Default::default()
    };
    let create_node = |node_id: u32| NodeStatus {
        node_id,
        name: node_id.to_string(),
        zone: if node_id <= 5 { "a" } else { "b" }.to_owned(),
        replicas: Vec::from_iter((node_id <= 5).then(|| replica.clone())),
        ..Default::default()
    };
    ClusterStatus { nodes: (1..=node_count).map(create_node).collect(), ..Default::default() }
}

impl StopClient for FakeClient {
    async fn get_status(&self) -> tiermem_client::Result<ClusterStatus> {
        Ok(create_status(6))
    }

    async fn get_confirmed_status(&self) -> tiermem_client::Result<ClusterStatus> {
        Ok(create_status(7))
    }

    async fn plan_stop(&self, request: PlanStopRequest) -> tiermem_client::Result<()> {
        if self.conflict_count.replace(self.conflict_count.get().saturating_sub(1)) > 0 {
            return Err(Error::new(ErrorKind::Conflict, "a move has started"));
        }
        self.planned_names.replace(request.names);
        Ok(())
    }
}

async fn run_can_stop(client: &FakeClient, arguments: &str) -> Result<String> {
    #[derive(Parser)]
    struct CommandLine {
        #[command(flatten)]
        arguments: CanStopArguments,
    }
    let command_line =
        CommandLine::parse_from(["can-stop"].into_iter().chain(arguments.split(' ')));
    command_line.arguments.approve_nodes(client).await
}

/// ZONE-8
#[tokio::test]
async fn approval_includes_a_node_that_the_answering_node_does_not_know() {
    let client = FakeClient::default();
    for arguments in ["--zone=b", "6 7", "--zone=b --defer-repairs=1m"] {
        assert_eq!(run_can_stop(&client, arguments).await.unwrap(), r#""6", "7""#, "{arguments}");
    }
    assert_eq!(client.planned_names.take(), ["6", "7"]);
}

#[tokio::test]
async fn conflict_of_the_planned_stop_is_retried_only_with_wait() {
    let client = FakeClient { conflict_count: 3.into(), ..Default::default() };
    let error = run_can_stop(&client, "6 --defer-repairs=1m").await.unwrap_err();
    assert!(format!("{error:#}").contains("a move has started"), "{error:#}");
    run_can_stop(&client, "6 --defer-repairs=1m --wait=10m").await.unwrap();
    assert_eq!(client.planned_names.take(), ["6"]);
}
