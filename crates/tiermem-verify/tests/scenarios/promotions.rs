//! A change of the group at every step of its promotion.

use anyhow::{Context, Result, ensure};
use tiermem_proto::Tier;
use tiermem_verify::history::Commit;

use crate::fixture::{Scenario, VALUE_BYTES, run_script, sleep_seconds, wait_until};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Change {
    Overwrite,
    Append,
    DeleteObject,
    DeleteGroup,
    RecreateGroup,
}

fn build_change(scenario: &Scenario, change: Change) -> Commit {
    match change {
        Change::Overwrite => scenario.build_puts(&[(0, VALUE_BYTES)]),
        Change::Append => scenario.build_append(),
        Change::DeleteObject => Commit { deletes: vec![0], ..Commit::default() },
        Change::DeleteGroup => Commit { deletes_group: true, ..Commit::default() },
        Change::RecreateGroup => Commit { deletes_group: true, ..scenario.build_turn() },
    }
}

/// Suspends the promotion of a group from `source` at `step`, and commits `change` meanwhile.
pub async fn change_during_promotion(
    scenario: &Scenario,
    source: Tier,
    step: &str,
    change: Change,
) -> Result<()> {
    let is_large = step.ends_with("_staging") || step.ends_with("_release");
    if is_large {
        scenario.write_fillers(0).await?;
    }
    scenario.write_turn(0).await?;
    if step == "Read.after_fetch" {
        // A read fetches no inline payload.
        scenario.wait_for_locations().await?;
    }
    scenario.move_group(0, source).await?;
    let breakpoint = scenario.breakpoints.set(step);
    if step.starts_with("Dram.") {
        // Unlike a read, this touch leaves all existing payloads for the promotion to load.
        scenario.commit(0, scenario.build_append()).await?;
    } else {
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        scenario.spawn_client(|workload, _| async move {
            workload.read(&client, 0, None, true).await.expect("the suspended read succeeds");
        });
    }
    let hit = breakpoint.wait_for_hit().await?;
    let version = scenario.commit(0, build_change(scenario, change)).await?;
    scenario.read(0).await?;
    drop(hit);
    scenario.join_tasks().await?;
    sleep_seconds(1).await;
    ensure!(scenario.touch(0).await?.version == version, "the promotion changed the version");
    let is_promoted = async || {
        let stat = scenario.stat_group(0).await;
        stat.is_ok_and(|stat| match change {
            Change::DeleteGroup => stat.version == 0 && scenario.list_locations(0).is_empty(),
            _ => stat.tier() == Tier::Dram && stat.cold_bytes == 0,
        })
    };
    wait_until("the group is promoted, or stays deleted", 10, is_promoted).await?;
    scenario.read(0).await?;
    if is_large && !matches!(change, Change::DeleteGroup | Change::RecreateGroup) {
        scenario.check_fillers(0).await?;
    }
    Ok(())
}

fn check_changes(source: Tier, step: &str) -> Result<()> {
    use Change::*;
    for change in [Overwrite, Append, DeleteObject, DeleteGroup, RecreateGroup] {
        run_script(async |scenario| change_during_promotion(scenario, source, step, change).await)
            .with_context(|| format!("{change:?} at {step}"))?;
    }
    Ok(())
}

macro_rules! define_promotion_tests {
    ($module:ident, $source:ident, {$($name:ident: $step:literal),* $(,)?}) => {
        mod $module {
            $(#[test]
            fn $name() -> anyhow::Result<()> {
                super::check_changes(tiermem_proto::Tier::$source, $step)
            })*
        }
    };
}

define_promotion_tests!(to_nvme, Archive, {
    after_read_snapshot: "Read.after_snapshot",
    after_read_fetch: "Read.after_fetch",
    before_begin: "Promotion.before_begin",
    after_begin: "Promotion.after_begin",
    after_holder_write: "Holder.after_write",
    after_copy: "Promotion.after_copy",
    before_staging: "Promotion.before_staging",
    after_staging: "Promotion.after_staging",
    before_cutover: "Promotion.before_cutover",
    after_cutover: "Promotion.after_cutover",
    before_release: "Promotion.before_release",
    after_release: "Promotion.after_release",
});
define_promotion_tests!(to_dram, Nvme, {
    after_read_snapshot: "Read.after_snapshot",
    after_read_fetch: "Read.after_fetch",
    before_load: "Dram.before_load",
    after_load: "Dram.after_load",
    after_insert: "Dram.after_insert",
});

/// An explicit move to the archive overtakes a promotion whose cutover is already planned.
pub async fn overtake_promotion(scenario: &Scenario) -> Result<()> {
    scenario.write_turn(0).await?;
    scenario.move_group(0, Tier::Archive).await?;
    let breakpoint = scenario.breakpoints.set("Promotion.before_cutover");
    scenario.touch(0).await?;
    let hit = breakpoint.wait_for_hit().await?;
    scenario.move_group(0, Tier::Archive).await?;
    let expected = scenario.list_locations(0);
    let breakpoint = scenario.breakpoints.set("Promotion.after_cutover");
    drop(hit);
    drop(breakpoint.wait_for_hit().await?);
    let (tier, locations) = (scenario.stat_group(0).await?.tier(), scenario.list_locations(0));
    ensure!(
        tier == Tier::Archive && locations == expected,
        "the cutover of a fenced attempt took effect: tier={tier:?}, locations={locations:?}"
    );
    Ok(())
}

#[test]
fn cutover_of_fenced_attempt_has_no_effect() -> Result<()> {
    run_script(overtake_promotion)
}
