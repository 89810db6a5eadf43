//! Accepted losses that drop a shard, or follow a restore.

use tiermem_proto::Tier;

use super::erasure::{force_erasure, is_in_archive};
use super::*;
use crate::fixture::{run_script_once, run_script_with_options, sleep_seconds};

#[test]
fn erasure_removes_a_dropped_shard_that_no_claim_has_recorded() -> Result<()> {
    run_script_with_options(create_options(30, 150), async |scenario| {
        let cluster = &scenario.cluster;
        cluster.create_backup().await?;
        sleep_seconds(10).await;
        let leader = cluster.find_leader(0).context("the control group has no leader")?;
        let machines = [1, 2, 3, 4, 0].map(|offset| (leader + offset) % 5);
        let (survivors, lost) = machines.split_at(2);
        let get_claim = || cluster.get_ownership().and_then(|ownership| ownership.claim);
        let known_claim = get_claim();
        survivors.iter().for_each(|machine| cluster.power_off(*machine));
        let (namespace, _) = scenario.workload.name_group(1);
        let request = api::SplitShardRequest { namespace, ..Default::default() };
        scenario.get_service(leader)?.split_shard(&request).await?;
        let writer = Workload::new(scenario.workload.options.clone());
        writer.commit(&*scenario.client, 1, scenario.build_turn()).await;
        // The move must end before the control leader records the split in a new claim.
        cluster.archive.set_latency(50..100);
        writer.move_group(&*scenario.client, 1, Tier::Archive).await?;
        cluster.archive.set_latency(100..200);
        ensure!(get_claim() == known_claim, "the claim was replaced before the loss");
        cluster.accept_payload_loss();
        cluster.skip_deletion_audits();
        lost.iter().for_each(|machine| cluster.destroy(*machine));
        cluster.heal();
        sleep_seconds(3).await;
        let names = lost.iter().map(|machine| cluster.get_machine(*machine).name()).collect();
        let request =
            api::DeclareLostRequest { names, accept_data_loss: true, ..Default::default() };
        scenario.get_service(survivors[0])?.declare_lost(&request).await?;
        (0..3).for_each(|_| drop(cluster.add_machine()));
        scenario.wait_until_healthy().await?;
        ensure!(is_in_archive(scenario, cluster, 1).await?, "the archive lacks the group");
        force_erasure(cluster).await?;
        ensure!(!is_in_archive(scenario, cluster, 1).await?, "the archive has the group");
        Ok(())
    })
}

/// Replaces the machines 2 to 4 after an accepted loss.
async fn replace_three_machines(cluster: &Arc<Cluster>) -> Result<()> {
    (2..5).for_each(|machine| cluster.destroy(machine));
    let names = (2..5).map(|machine| cluster.get_machine(machine).name()).collect();
    let service = cluster.get_machine(0).get_service().context("machine 0 is not running")?;
    service
        .declare_lost(&api::DeclareLostRequest {
            names,
            accept_data_loss: true,
            ..Default::default()
        })
        .await?;
    (0..3).for_each(|_| drop(cluster.add_machine()));
    cluster.wait_until_healthy(Duration::from_secs(60)).await
}

#[test]
fn accepted_loss_skips_versions_in_the_restore_of_a_resumed_shard() -> Result<()> {
    run_script_once(create_options(30, 150), async |scenario| {
        // Each restart raises the Raft terms of the source above those of its restore.
        for _ in 0..6 {
            scenario.cluster.power_off_all();
            scenario.wait_until_healthy().await?;
        }
        replace_three_machines(&scenario.cluster).await?;
        sleep_seconds(30).await;
        scenario.cluster.create_backup().await?;
        let target = replace_cluster(scenario, &scenario.cluster, 0).await?;
        let commit_group = async |group| {
            let writer = Workload::new(scenario.workload.options.clone());
            let client = SimulatedClient::new(target.clone());
            writer.commit(&client, group, scenario.build_turn()).await;
            writer.move_group(&client, group, Tier::Archive).await?;
            anyhow::Ok(writer.read(&client, group, None, false).await?.version)
        };
        let previous_version = commit_group(0).await?;
        sleep_seconds(5).await;
        replace_three_machines(&target).await?;
        let version = commit_group(1).await?;
        target.power_off_all();
        ensure!(version > previous_version + (1 << 32), "version {version} may have been used");
        Ok(())
    })
}
