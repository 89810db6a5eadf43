//! A crash at every step of a commit, of each kind of migration, and of the deletion of files.

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::Tier;
use tiermem_verify::history::Commit;
use tiermem_verify::simulation::ClusterOptions;

use crate::breakpoint::Hit;
use crate::fixture::{Scenario, run_script_once, run_script_with_options, wait_until};

const GARBAGE_BYTES: usize = 100_000;
const ENTRY_BYTES: u64 = 64;

/// What the crash interrupts.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Operation {
    Commit,
    Move,
    Demotion,
    Promotion,
    DramPromotion,
    Repair,
    /// A repair that must move copies to other nodes, and so has old ones to release.
    Replacement,
    Eviction,
    SegmentCompaction,
    PackCompaction,
}

/// What happens to the machine at the failpoint, and to one more holder.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Crash {
    PowerCut,
    DoublePowerCut,
    DoubleWipe,
}

/// Writes group 0, and brings it into the state from which `operation` starts.
async fn prepare_operation(scenario: &Scenario, operation: Operation) -> Result<()> {
    scenario.write_turn(0).await?;
    match operation {
        Operation::Promotion => scenario.move_group(0, Tier::Archive).await,
        Operation::DramPromotion => scenario.move_group(0, Tier::Nvme).await,
        Operation::SegmentCompaction => {
            scenario.commit(0, scenario.build_puts(&[(3, GARBAGE_BYTES)])).await.map(drop)
        }
        Operation::PackCompaction => {
            scenario.commit(0, scenario.build_puts(&[(3, 4 * GARBAGE_BYTES)])).await?;
            scenario.move_group(0, Tier::Archive).await
        }
        _ => Ok(()),
    }
}

async fn start_operation(scenario: &Scenario, operation: Operation) -> Result<()> {
    let leader = scenario.find_leader()?;
    match operation {
        Operation::Commit => scenario.spawn_commit(0, scenario.build_turn()),
        Operation::Move => scenario.spawn_move(0, Tier::Archive),
        Operation::Demotion => scenario.get_service(leader)?.set_time_scale(1e8).await?,
        Operation::Promotion => drop(scenario.touch(0).await?),
        Operation::DramPromotion => scenario.spawn_commit(0, scenario.build_append()),
        Operation::Repair => {
            scenario.cluster.wipe(leader);
            scenario.cluster.power_on(leader);
        }
        Operation::Replacement => {
            scenario.cluster.destroy(leader);
            scenario.cluster.add_machine();
        }
        Operation::Eviction => {
            // Three copies take more than 80% of five disks of 4 MiB.
            let commits: Vec<_> = (1..28).map(|_| scenario.build_puts(&[(2, 200_000)])).collect();
            scenario.spawn_client(|workload, client| async move {
                for (group, commit) in (1..).zip(commits) {
                    workload.commit(&client, group, commit).await;
                }
            });
        }
        Operation::SegmentCompaction | Operation::PackCompaction => {
            scenario.spawn_commit(0, Commit { deletes: vec![3], ..Commit::default() });
        }
    }
    Ok(())
}

/// Checks that `operation` reaches its goal in spite of the crash.
async fn wait_for_completion(scenario: &Scenario, operation: Operation) -> Result<()> {
    let measure_archive = || scenario.cluster.archive.list_objects().iter().map(|o| o.size).sum();
    let list_nvme_sizes = || scenario.cluster.collect_statuses().into_iter().map(|s| s.nvme_bytes);
    if matches!(operation, Operation::Promotion | Operation::DramPromotion) {
        // DRAM and the touches that were not persisted are lost with each change of leader.
        scenario.wait_for_preferred_leader().await?;
        scenario.touch(0).await?;
    }
    let is_complete = async || {
        let Ok(stat) = scenario.stat_group(0).await else { return false };
        match operation {
            Operation::Commit | Operation::Repair | Operation::Replacement => {
                scenario.cluster.is_healthy()
            }
            Operation::Move | Operation::Demotion => {
                stat.cold_bytes == stat.logical_bytes && list_nvme_sizes().all(|size| size == 0)
            }
            Operation::Promotion | Operation::DramPromotion => {
                stat.tier() == Tier::Dram && stat.cold_bytes == 0
            }
            Operation::Eviction => list_nvme_sizes().sum::<u64>() < 16 << 20,
            Operation::SegmentCompaction => {
                // A segment stores each payload with two entries that describe it.
                let limit_bytes = GARBAGE_BYTES as u64 + stat.object_count * 2 * ENTRY_BYTES;
                list_nvme_sizes().all(|size| size < limit_bytes)
            }
            Operation::PackCompaction => (1..2 * GARBAGE_BYTES as u64).contains(&measure_archive()),
        }
    };
    wait_until("the operation completes", 90, is_complete).await?;
    scenario.wait_for_pack_collection(60).await
}

/// Runs `operation` up to `step`. A step `A>B` is the first `B` after `A`. Between two copy rounds,
/// a commit gives the next round something to catch up with.
async fn run_to_step(scenario: &Scenario, operation: Operation, step: &str) -> Result<Hit> {
    let mut names = step.split('>');
    let breakpoint = scenario.breakpoints.set(names.next().context("step is empty")?);
    start_operation(scenario, operation).await?;
    let mut hit = breakpoint.wait_for_hit().await?;
    for name in names {
        let (name, machine) = match name.strip_prefix("follower:") {
            Some(name) => (name, scenario.list_followers()?[0]),
            None => (name, hit.machine),
        };
        if name.ends_with("after_copy") {
            scenario.write_turn(0).await?;
        }
        let breakpoint = scenario.breakpoints.set_on_machine(name, Some(machine));
        drop(hit);
        hit = breakpoint.wait_for_hit().await?;
    }
    Ok(hit)
}

async fn crash_at_step(
    scenario: &Scenario,
    operation: Operation,
    step: &str,
    crash: Crash,
) -> Result<()> {
    let cluster = &scenario.cluster;
    let is_large = step.ends_with("_staging") || step.ends_with("_release");
    if is_large {
        scenario.write_fillers(0).await?;
    }
    prepare_operation(scenario, operation).await?;
    let hit = run_to_step(scenario, operation, step).await?;
    let is_repair = matches!(operation, Operation::Repair | Operation::Replacement);
    let candidates = scenario.list_holders(0).into_iter().chain(0..5);
    let mut candidates = candidates.filter(|index| !cluster.get_machine(*index).is_destroyed());
    let other = candidates.find(|index| *index != hit.machine).context("no other machine")?;
    match crash {
        Crash::PowerCut => cluster.power_off(hit.machine),
        Crash::DoublePowerCut => {
            [hit.machine, other].into_iter().for_each(|i| cluster.power_off(i))
        }
        // The repair follows the loss of a disk, which counts as the first of the two.
        Crash::DoubleWipe if is_repair => cluster.wipe(hit.machine),
        Crash::DoubleWipe => [hit.machine, other].into_iter().for_each(|i| cluster.wipe(i)),
    }
    drop(hit);
    if !is_repair || crash != Crash::DoublePowerCut {
        ensure!(scenario.read(0).await?.version != 0, "the group is absent after the crash");
    }
    if (operation, crash) == (Operation::Replacement, Crash::DoublePowerCut) {
        // Two voters remain active, so the shard waits for `declare_lost` of the destroyed one.
        cluster.recover().await?;
    }
    scenario.wait_until_healthy().await?;
    scenario.join_tasks().await?;
    wait_for_completion(scenario, operation).await?;
    if is_large {
        scenario.check_fillers(0).await?;
    }
    Ok(())
}

fn check_crashes(operation: Operation, step: &str) -> Result<()> {
    let crashes = [Crash::PowerCut, Crash::DoublePowerCut, Crash::DoubleWipe];
    // These steps need no segment copy before the operation starts.
    let allows_inline =
        matches!(operation, Operation::Commit | Operation::Move | Operation::Demotion)
            && step != "Holder.after_write";
    let inline_crash = allows_inline.then_some((Crash::DoubleWipe, true));
    let crashes = crashes.map(|crash| (crash, false)).into_iter().chain(inline_crash);
    for (seed, (crash, is_inline)) in (0..).zip(crashes) {
        let options = ClusterOptions::new(seed);
        let mut options = if is_inline { options } else { options.without_inline_commits() };
        if operation == Operation::Eviction {
            options.config.nvme.capacity = ByteSize::mib(4);
        }
        run_script_once(options, async |s| crash_at_step(s, operation, step, crash).await)
            .with_context(|| format!("{crash:?} at {step}, is_inline={is_inline}"))?;
    }
    Ok(())
}

/// This is why no test crashes a compaction at a release step.
#[test]
fn compaction_of_a_large_group_has_no_release_step() -> Result<()> {
    for operation in [Operation::SegmentCompaction, Operation::PackCompaction] {
        run_script_with_options(ClusterOptions::new(0), async |scenario| {
            scenario.write_fillers(0).await?;
            prepare_operation(scenario, operation).await?;
            scenario.wait_for_locations().await?;
            let release = scenario.breakpoints.set(&format!("{operation:?}.before_release"));
            drop(run_to_step(scenario, operation, &format!("{operation:?}.after_staging")).await?);
            ensure!(release.wait_for_hit().await.is_err(), "{operation:?} has a release step");
            wait_for_completion(scenario, operation).await?;
            scenario.check_fillers(0).await
        })?;
    }
    Ok(())
}

/// Defines a module with one test for each step. `migration` adds the steps of an attempt.
macro_rules! define_crash_tests {
    ($module:ident, migration $operation:ident, {$($name:ident: $step:expr),* $(,)?}) => {
        define_crash_tests!($module, $operation, {
            before_begin: concat!(stringify!($operation), ".before_begin"),
            after_begin: concat!(stringify!($operation), ".after_begin"),
            after_copy: concat!(stringify!($operation), ".after_copy"),
            before_staging: concat!(stringify!($operation), ".before_staging"),
            after_staging: concat!(stringify!($operation), ".after_staging"),
            before_cutover: concat!(stringify!($operation), ".before_cutover"),
            during_cutover: concat!(stringify!($operation), ".before_cutover>Log.after_write"),
            after_cutover: concat!(stringify!($operation), ".after_cutover"),
            $($name: $step),*
        });
    };
    ($module:ident, $operation:ident, {$($name:ident: $step:expr),* $(,)?}) => {
        mod $module {
            $(#[test]
            fn $name() -> anyhow::Result<()> {
                super::check_crashes(super::Operation::$operation, $step)
            })*
        }
    };
}

define_crash_tests!(commit, Commit, {
    before_copies: "Commit.before_copies",
    after_holder_write: "Holder.after_write",
    after_copies: "Commit.after_copies",
    before_log_write: "Commit.after_copies>Log.before_write",
    after_log_write: "Commit.after_copies>Log.after_write",
    before_follower_log_write: "Commit.after_copies>follower:Log.before_write",
    after_follower_log_write: "Commit.after_copies>follower:Log.after_write",
    after_apply: "Commit.after_apply",
    before_reply: "Commit.before_reply",
});
define_crash_tests!(explicit_move, migration Move, {
    before_release: "Move.before_release",
    after_release: "Move.after_release",
    after_first_catch_up: "Move.after_copy>Move.after_copy",
    after_second_catch_up: "Move.after_copy>Move.after_copy>Move.after_copy",
});
define_crash_tests!(demotion, migration Demotion, {
    before_release: "Demotion.before_release",
    after_release: "Demotion.after_release",
    before_segment_fence: "Segment.before_fence",
    before_segment_delete: "Segment.before_delete",
    after_segment_delete: "Segment.after_delete",
});
define_crash_tests!(promotion, migration Promotion, {
    before_release: "Promotion.before_release",
    after_release: "Promotion.after_release",
    after_holder_write: "Holder.after_write",
});
define_crash_tests!(dram_promotion, DramPromotion, {
    before_load: "Dram.before_load",
    after_load: "Dram.after_load",
    after_insert: "Dram.after_insert",
});
define_crash_tests!(repair, migration Repair, { after_holder_copy: "Holder.after_copy" });
define_crash_tests!(replacement, Replacement, {
    after_copy: "Repair.after_copy",
    during_cutover: "Repair.before_cutover>Log.after_write",
    before_release: "Repair.before_release",
    after_release: "Repair.after_release",
});
define_crash_tests!(eviction, Eviction, {
    after_copy: "Eviction.after_copy",
    during_cutover: "Eviction.before_cutover>Log.after_write",
    after_cutover: "Eviction.after_cutover",
});
// A compacted copy replaces the old one as it is staged, so a compaction has no release entry.
define_crash_tests!(segment_compaction, migration SegmentCompaction, {
    after_holder_copy: "Holder.after_copy",
});
define_crash_tests!(pack_compaction, migration PackCompaction, {
    before_pack_delete: "Pack.before_delete",
    after_pack_delete: "Pack.after_delete",
    after_pack_forget: "Pack.after_forget",
});
