//! The requests that erasure and the collection of orphans send to the archive.

use anyhow::{Context, Result, ensure};
use object_store::ObjectStoreExt;
use tiermem_proto::{Tier, api};

use super::{erase_group, split_after_first_group};
use crate::fixture::{Scenario, run_script, sleep_seconds};

fn sum_requests(scenario: &Scenario, select: fn(api::ArchiveTraffic) -> u64) -> u64 {
    let statuses = scenario.cluster.collect_statuses().into_iter();
    statuses.filter_map(|node| node.archive_traffic).map(select).sum()
}

fn count_listings(scenario: &Scenario) -> u64 {
    sum_requests(scenario, |traffic| traffic.list_requests)
}

#[test]
fn erasure_after_a_split_sends_no_listing() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        scenario.move_group(1, Tier::Archive).await?;
        sleep_seconds(15).await;
        let expected_count = count_listings(scenario);
        split_after_first_group(scenario).await?;
        sleep_seconds(15).await;
        for group in [1, 0] {
            scenario.delete_group(group).await?;
        }
        erase_group(scenario, 1).await?;
        erase_group(scenario, 0).await?;
        let count = count_listings(scenario);
        ensure!(count == expected_count, "{count} listings, expected {expected_count}");
        Ok(())
    })
}

#[test]
fn orphan_of_a_crashed_leader_is_deleted_without_a_listing() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turn(0).await?;
        sleep_seconds(15).await;
        let breakpoint = scenario.breakpoints.set("Move.after_copy");
        scenario.spawn_move(0, Tier::Archive);
        let hit = breakpoint.wait_for_hit().await?;
        let orphans = scenario.list_stored_packs();
        scenario.cluster.power_off(hit.machine);
        let expected_count = count_listings(scenario);
        scenario.join_tasks().await?;
        scenario.wait_for_pack_collection(30).await?;
        ensure!(orphans.len() == 1 && orphans.is_disjoint(&scenario.list_stored_packs()));
        let count = count_listings(scenario);
        ensure!(count == expected_count, "{count} listings, expected {expected_count}");
        Ok(())
    })
}

/// A pack that is never read cannot block an erasure, whatever its storage class is.
#[test]
fn erasure_reads_no_pack_of_other_groups() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.move_group(0, Tier::Archive).await?;
        let expected_count = sum_requests(scenario, |traffic| traffic.get_requests);
        scenario.delete_group(1).await?;
        erase_group(scenario, 1).await?;
        let count = sum_requests(scenario, |traffic| traffic.get_requests);
        ensure!(count == expected_count, "{count} GET requests, expected {expected_count}");
        Ok(())
    })
}

/// A service that checks `If-None-Match` only when a PUT starts lets it replace a later tombstone.
#[test]
fn pack_that_replaces_its_tombstone_is_removed() -> Result<()> {
    for is_erased in [false, true] {
        run_script(async |scenario| {
            let archive = &scenario.cluster.archive;
            scenario.write_turn(0).await?;
            sleep_seconds(15).await;
            let breakpoint = scenario.breakpoints.set("Upload.before_put");
            scenario.spawn_move(0, Tier::Archive);
            let machine = breakpoint.wait_for_hit().await?.machine;
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            scenario.cluster.power_off(machine);
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
            let path = archive.list_objects().pop().context("the PUT had no effect")?.location;
            let body = archive.objects().get(&path).await?.bytes().await?;
            scenario.join_tasks().await?;
            scenario.wait_until_healthy().await?;
            scenario.wait_for_preferred_leader().await?;
            scenario.delete_group(0).await?;
            scenario.wait_for_pack_collection(30).await?;
            sleep_seconds(90).await;
            ensure!(archive.objects().head(&path).await?.size == 0, "it has no tombstone");
            archive.objects().put(&path, body.into()).await?;
            match is_erased {
                true => erase_group(scenario, 0).await?,
                false => scenario.wait_for_pack_collection(120).await?,
            }
            ensure!(archive.objects().head(&path).await?.size == 0, "the tombstone is not back");
            Ok(())
        })
        .with_context(|| format!("is_erased={is_erased}"))?;
    }
    Ok(())
}

/// A proxy may send a PUT again after the service has answered it, and after the DELETE of its pack.
#[test]
fn pack_of_a_replayed_put_is_removed_without_a_listing() -> Result<()> {
    for is_erased in [false, true] {
        run_script(async |scenario| {
            let archive = &scenario.cluster.archive;
            scenario.write_turn(0).await?;
            scenario.move_group(0, Tier::Archive).await?;
            let path = archive.list_objects().pop().context("no pack")?.location;
            let body = archive.objects().get(&path).await?.bytes().await?;
            scenario.delete_group(0).await?;
            scenario.wait_for_pack_collection(30).await?;
            sleep_seconds(70).await;
            scenario.cluster.power_off(scenario.find_leader()?);
            scenario.wait_until_healthy().await?;
            sleep_seconds(70).await;
            let expected_count = count_listings(scenario);
            archive.objects().put(&path, body.into()).await?;
            match is_erased {
                true => erase_group(scenario, 0).await?,
                false => scenario.wait_for_pack_collection(120).await?,
            }
            let count = count_listings(scenario);
            ensure!(count == expected_count, "{count} listings, expected {expected_count}");
            Ok(())
        })
        .with_context(|| format!("is_erased={is_erased}"))?;
    }
    Ok(())
}
