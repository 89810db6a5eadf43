//! Returns a cluster to health, with no more help than the design requires of an operator.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tiermem_launcher::{LaunchError, get_node_name};
use tiermem_proto::api::{ClusterStatus, DeclareLostRequest};

use super::nemesis::{FILLER_NAMESPACE, Nemesis};

const RECOVERY_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a shard must wait for a destroyed node before that node is declared lost.
const OPERATOR_DELAY: Duration = Duration::from_secs(8);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const QUORUM: usize = 3;

/// Whether a shard has too few active voters, so that it needs all its members.
fn needs_all_members(status: &ClusterStatus) -> bool {
    let replicas = || status.nodes.iter().flat_map(|n| n.replicas.iter().map(|r| (n.node_id, r)));
    let shard_ids: BTreeSet<u32> = replicas().map(|(_, replica)| replica.shard_id).collect();
    shard_ids.into_iter().any(|shard_id| {
        let members = || replicas().filter(|(_, replica)| replica.shard_id == shard_id);
        let active_count = members().filter(|(id, r)| r.active && r.voter_ids.contains(id)).count();
        // The status does not show the outgoing half of a joint configuration.
        let is_stalled = members().all(|(id, replica)| replica.leader_id != id)
            && members().any(|(_, replica)| !replica.active);
        active_count < QUORUM || is_stalled
    })
}

impl Nemesis {
    /// Ends all faults and waits until the cluster is healthy, which renews the budget.
    pub async fn recover(&mut self) -> Result<()> {
        self.testbed.heal().await?;
        let (start, mut last_quorum_time) = (Instant::now(), Instant::now());
        loop {
            self.check_processes()?;
            if self.has_filler {
                self.has_filler = self.client.delete_namespace(FILLER_NAMESPACE).await.is_err();
            }
            let latent = self.budget.list_latent_damage();
            let problem = match self.testbed.cluster.wait_until_healthy_within(Duration::ZERO).await
            {
                Ok(_) if self.has_filler => "the filler data cannot be deleted".to_owned(),
                Ok(_) => {
                    self.log_event(format_args!("healthy after {:.1?}", start.elapsed()));
                    self.budget.release_machines(&latent);
                    self.longest_recovery = self.longest_recovery.max(start.elapsed());
                    return Ok(());
                }
                Err(error @ LaunchError::Exited { .. }) => bail!(error),
                Err(LaunchError::Timeout { detail, .. }) => detail,
                Err(error) => error.to_string(),
            };
            if start.elapsed() > RECOVERY_TIMEOUT {
                bail!("not healthy {RECOVERY_TIMEOUT:?} after the last fault: {problem}");
            }
            match self.testbed.cluster.get_status().await {
                // A new node cannot join without a control quorum, and knows nothing of the shards.
                Ok(status) if status.cluster_id.is_empty() => {}
                Ok(status) if !needs_all_members(&status) => last_quorum_time = Instant::now(),
                Ok(status) if last_quorum_time.elapsed() > OPERATOR_DELAY => {
                    self.declare_destroyed_nodes_lost(&status).await?;
                }
                _ => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Follows the advice of `status`, as far as it concerns destroyed nodes.
    async fn declare_destroyed_nodes_lost(&mut self, status: &ClusterStatus) -> Result<()> {
        let mut names: Vec<String> =
            self.testbed.destroyed.iter().map(|i| get_node_name(*i)).collect();
        names.retain(|name| {
            let advice = format!("declare-lost {name}`");
            status.conditions.iter().any(|condition| condition.remedy.contains(&advice))
        });
        if !names.is_empty() {
            self.log_event(format_args!("declare-lost {names:?}: {:?}", status.problems));
            self.declare_lost_count += 1;
            let request = DeclareLostRequest { names, ..Default::default() };
            self.client.declare_lost(request).await.context("declare-lost failed")?;
        }
        Ok(())
    }
}
