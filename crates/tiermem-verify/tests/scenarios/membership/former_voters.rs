//! All five former voters of a group return in isolation, on disks from before their replacement.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tiermem_proto::Tier;
use tiermem_verify::simulation::{ArchiveFaults, ClusterOptions, CopyKind, SimulatedClient};
use tiermem_verify::workload::Workload;

use super::declarations::{list_voters, run_with_spares};
use super::outdated_survivors::OUTAGE;
use super::{declare_lost, ensure_unavailable, wait_for_replacement};
use crate::fixture::{DATA_SHARD, run_script_with_options, sleep_seconds};

/// Why the start hold does not keep the former voters of the data shard from resuming it.
#[derive(Clone, Copy, Debug)]
enum Layout {
    /// The five are also the former control group, and all of them restart.
    ControlGroup,
    /// The same, but their successors have joined before the last state of any of them.
    KnownSuccessors,
    /// The five are no control quorum, but the first two keep running behind the partition.
    TwoActiveVoters,
}

#[test]
fn former_voters_with_two_rolled_back_disks_form_no_quorum() -> Result<()> {
    for layout in [Layout::ControlGroup, Layout::TwoActiveVoters] {
        for indexes in [[2, 3], [2, 4], [3, 4]] {
            check_isolated_former_voters(layout, &indexes, 0)
                .with_context(|| format!("layout={layout:?}, indexes={indexes:?}"))?;
        }
    }
    Ok(())
}

#[test]
fn former_voters_with_one_rolled_back_disk_and_one_lost_node_form_no_quorum() -> Result<()> {
    check_isolated_former_voters(Layout::ControlGroup, &[2], 1)
}

/// Three such disks exceed the fault model of docs/reference/guarantees.md.
#[test]
#[should_panic(expected = "audit: shard 0 applied index")]
fn former_voters_with_three_rolled_back_disks_form_no_quorum() {
    check_isolated_former_voters(Layout::ControlGroup, &[2, 3, 4], 0).unwrap();
}

#[test]
#[should_panic(expected = "audit: shard 1 applied index")]
fn former_voters_of_a_data_shard_with_three_rolled_back_disks_form_no_quorum() {
    check_isolated_former_voters(Layout::TwoActiveVoters, &[2, 3, 4], 0).unwrap();
}

#[test]
fn former_voters_with_one_rolled_back_disk_and_two_lost_nodes_form_no_quorum() -> Result<()> {
    check_isolated_former_voters(Layout::ControlGroup, &[2], 2)?;
    check_isolated_former_voters(Layout::KnownSuccessors, &[2], 2)
}

/// Replaces all voters, and rolls back those at `rolled_back_indexes`. Only the voters at the indexes 2
/// to 4 have stored the end of their configuration. The last `lost_count` voters are destroyed, and
/// the others must refuse to declare them lost.
fn check_isolated_former_voters(
    layout: Layout,
    rolled_back_indexes: &[usize],
    lost_count: usize,
) -> Result<()> {
    let node_count = match layout {
        Layout::ControlGroup | Layout::KnownSuccessors => 5,
        Layout::TwoActiveVoters => 12,
    };
    run_with_spares(node_count, async |scenario, voters| {
        let cluster = &scenario.cluster;
        let add_successors = || {
            for _ in cluster.list_machines().len()..2 * voters.len() {
                cluster.add_machine();
            }
        };
        scenario.write_turn(0).await?;
        if matches!(layout, Layout::KnownSuccessors) {
            add_successors();
        }
        sleep_seconds(6).await;
        let images = Vec::from_iter(voters.iter().map(|machine| cluster.capture_image(*machine)));
        add_successors();
        match layout {
            Layout::ControlGroup | Layout::KnownSuccessors => {
                voters[..2].iter().for_each(|voter| cluster.power_off(*voter))
            }
            Layout::TwoActiveVoters => cluster.partition(&voters[..2]),
        }
        for (index, machine) in voters.iter().enumerate() {
            if index >= 2 {
                cluster.power_off(*machine);
            }
            if rolled_back_indexes.contains(&index) {
                cluster.restore_image(*machine, &images[index]);
                cluster.get_machine(*machine).reset_directory_identity();
            }
            wait_for_replacement(scenario, *machine).await?;
        }
        scenario.write_turn(0).await?;
        ensure!(list_voters(scenario, DATA_SHARD)?.iter().all(|voter| !voters.contains(voter)));
        cluster.partition(&voters);
        let (running, lost) = voters.split_at(voters.len() - lost_count);
        running.iter().for_each(|machine| cluster.power_on(*machine));
        if !lost.is_empty() {
            lost.iter().for_each(|machine| cluster.destroy(*machine));
            ensure_unavailable(scenario, running, 5).await?;
            for (faults, expected) in [
                (ArchiveFaults::default(), "may have replaced"),
                (OUTAGE, "the archive does not answer"),
            ] {
                cluster.archive.set_faults(faults);
                for accept_data_loss in [false, true] {
                    let result = declare_lost(scenario, running[0], lost, accept_data_loss).await;
                    ensure_unavailable(scenario, running, 5).await?;
                    ensure!(format!("{result:?}").contains(expected), "{result:?}");
                }
            }
        }
        ensure_unavailable(scenario, running, 20).await
    })
}

#[test]
fn quorum_of_former_voters_deletes_no_pack_or_replica() -> Result<()> {
    // Among twelve nodes, the former voters of the data shard are no control quorum.
    for (node_count, restart_count) in [(5, 1), (5, 12), (12, 1), (12, 12)] {
        let mut options = ClusterOptions { node_count, ..ClusterOptions::new(0) };
        options.config.cluster.max_moves_per_node = 0;
        options.config.scrub.metadata_interval = Duration::from_secs(20);
        run_script_with_options(options, async |scenario| {
            let (cluster, voters) = (&scenario.cluster, list_voters(scenario, DATA_SHARD)?);
            scenario.write_turn(0).await?;
            sleep_seconds(6).await;
            let images = Vec::from_iter(
                voters.iter().copied().map(|machine| cluster.capture_image(machine)),
            );
            for machine in voters.iter().copied() {
                cluster.add_machine();
                cluster.power_off(machine);
                wait_for_replacement(scenario, machine).await?;
            }
            let expected_version = scenario.commit(0, scenario.build_turn()).await?;
            scenario.move_group(0, Tier::Archive).await?;
            let packs = scenario.list_stored_packs();
            // Only a twin continues after its audit has seen two quorums.
            cluster.power_off_all();
            let twin = cluster.create_copy(CopyKind::Identical);
            twin.partition(&voters);
            for (machine, image) in voters.iter().copied().zip(&images) {
                twin.restore_image(machine, image);
                twin.get_machine(machine).reset_directory_identity();
            }
            for _ in 0..restart_count {
                voters.iter().copied().for_each(|machine| twin.power_off(machine));
                (0..node_count + 5).for_each(|machine| twin.power_on(machine));
                sleep_seconds(120 / restart_count).await;
            }
            twin.partition(&[]);
            sleep_seconds(60).await;
            voters.iter().copied().for_each(|machine| twin.power_off(machine));
            ensure!(scenario.list_stored_packs().is_superset(&packs), "a pack was deleted");
            let workload = Workload::new(scenario.workload.options.clone());
            let snapshot =
                workload.read(&SimulatedClient::new(twin.clone()), 0, None, false).await?;
            ensure!(snapshot.version == expected_version, "version={}", snapshot.version);
            twin.power_off_all();
            Ok(())
        })
        .with_context(|| format!("node_count={node_count}, restart_count={restart_count}"))?;
    }
    Ok(())
}
