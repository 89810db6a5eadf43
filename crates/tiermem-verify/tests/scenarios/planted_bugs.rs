//! The checks that pass on the real code fail on each planted bug, and name the right cause.

use anyhow::{Context, Result, ensure};
use tiermem_proto::Tier;
use tiermem_proto::fault::{self, Bug};
use tiermem_verify::simulation::{RunShape, run_seed, run_seed_with_shape};

use crate::fixture::{Scenario, run_payloads_first_script, run_script};
use crate::inline_commits::{self, run_inline_script};
use crate::promotions::Change;
use crate::{commits, known_faults, membership, promotions};

/// The rarest bug fails about one seed in twenty. Any change of the code changes which ones.
const MAX_SEED_COUNT: usize = 256;

/// Runs `run_checks` with `bug`, and returns the message of its failure.
fn run_with_bug<T>(bug: Bug, run_checks: impl FnOnce() -> Result<T>) -> Option<String> {
    fault::plant(Some(bug));
    let result = run_checks();
    fault::plant(None);
    result.err().map(|error| format!("{error:#}"))
}

/// Checks that `script` passes, and with `bug` fails with a message that contains `expected`.
fn check_script(
    bug: Bug,
    expected: &str,
    script: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    check_run(bug, expected, || run_script(&script))
}

/// As [`check_script`], for a whole simulation.
pub fn check_run(bug: Bug, expected: &str, run: impl Fn() -> Result<()>) -> Result<()> {
    run().context("the script fails without the bug")?;
    let message = run_with_bug(bug, run);
    let message = message.with_context(|| format!("{bug:?} was not caught"))?;
    ensure!(message.contains(expected), "expected {expected:?} in: {message}");
    Ok(())
}

/// Finds the first seed that fails with `expected` under `bug`, and checks that it passes without.
fn find_failing_seed(bug: Bug, expected: &str, seeds: impl Iterator<Item = u64>) -> Result<u64> {
    let is_caught =
        |seed: &u64| run_with_bug(bug, || run_seed(*seed)).is_some_and(|m| m.contains(expected));
    let seed = seeds.take(MAX_SEED_COUNT).find(is_caught);
    let seed = seed.with_context(|| format!("none of {MAX_SEED_COUNT} seeds caught {bug:?}"))?;
    run_seed(seed).with_context(|| format!("seed {seed} fails without the bug")).map(|_| seed)
}

fn check_seeds(bug: Bug, expected: &str) -> Result<()> {
    find_failing_seed(bug, expected, 0..).map(drop)
}

/// As [`check_seeds`], among the seeds with `has_shape`. It also checks that the basic workload of that
/// seed misses `bug`.
fn check_shape(bug: Bug, expected: &str, has_shape: fn(RunShape) -> bool) -> Result<()> {
    let seeds = (0..).filter(|seed| has_shape(RunShape::from_seed(*seed)));
    let seed = find_failing_seed(bug, expected, seeds)?;
    let message = run_with_bug(bug, || run_seed_with_shape(seed, RunShape::default()));
    ensure!(message.is_none(), "seed {seed} fails without its shape: {message:?}");
    Ok(())
}

#[test]
fn script_catches_two_copies() -> Result<()> {
    check_run(Bug::TwoCopies, "too few copies", || run_payloads_first_script(Scenario::write_turns))
}

#[test]
fn script_catches_skipped_fsync() -> Result<()> {
    check_script(Bug::SkippedFsync, "is not durable", Scenario::write_turns)
}

/// Random runs miss this bug: it changes only the placement, which no history records.
#[test]
fn script_catches_unchecked_epoch() -> Result<()> {
    check_script(Bug::UncheckedEpoch, "fenced attempt took effect", promotions::overtake_promotion)
}

#[test]
fn script_catches_early_release() -> Result<()> {
    check_script(Bug::EarlyRelease, "is not durable", known_faults::delay_replacement)
}

#[test]
fn script_catches_unconfirmed_read() -> Result<()> {
    check_script(Bug::UnconfirmedRead, "P2 no stale reads", known_faults::read_from_new_leader)
}

#[test]
fn script_catches_unconfirmed_read_of_deposed_leader() -> Result<()> {
    let script = known_faults::read_again_from_deposed_leader;
    check_script(Bug::UnconfirmedRead, "a stale read", script)
}

#[test]
fn script_catches_unchecked_early_fetch() -> Result<()> {
    check_script(Bug::UncheckedEarlyFetch, "P2 no stale reads", known_faults::read_from_new_leader)
}

#[test]
fn script_catches_dram_keyed_by_name() -> Result<()> {
    check_script(Bug::DramKeyedByName, "P4 whole-group snapshots", async |scenario| {
        let step = "Read.after_fetch";
        promotions::change_during_promotion(scenario, Tier::Nvme, step, Change::Overwrite).await
    })
}

#[test]
fn script_catches_vote_after_restart() -> Result<()> {
    check_script(Bug::VoteAfterRestart, "in the terms", membership::roll_back_into_minority)
}

#[test]
fn script_catches_no_deduplication() -> Result<()> {
    check_script(Bug::NoDeduplication, "P3 exactly-once appends", commits::lose_reply)
}

#[test]
fn script_catches_two_copies_in_a_write_back() -> Result<()> {
    check_run(Bug::TwoCopies, "too few copies", || {
        run_inline_script(inline_commits::delay_locations)
    })
}

#[test]
fn script_catches_unfenced_write_back() -> Result<()> {
    let run = || run_inline_script(inline_commits::delay_locations);
    check_run(Bug::UnfencedWriteBack, "is not durable", run)
}

#[test]
fn script_catches_leaked_inline_row() -> Result<()> {
    check_run(Bug::LeakedInlineRow, "unlocated_bytes", || {
        run_inline_script(inline_commits::overwrite_inline_payload)
    })
}

/// A migration can copy an attached payload, but not an inline one, whose bytes are only in its row.
#[test]
fn script_catches_migrated_inline_payload() -> Result<()> {
    for (is_inline, expected) in [(false, "unlocated_bytes"), (true, "cannot move")] {
        let script =
            async |s: &Scenario| inline_commits::archive_during_write_back(s, is_inline).await;
        check_run(Bug::MigratedInlinePayload, expected, || run_inline_script(script))?;
    }
    Ok(())
}

#[test]
fn script_catches_unpinned_inline_read() -> Result<()> {
    let run = || {
        run_inline_script(async |scenario| {
            inline_commits::overwrite_during_stream(scenario, true).await
        })
    };
    check_run(Bug::UnpinnedInlineRead, "has been collected", run)
}

#[test]
fn random_runs_catch_two_copies() -> Result<()> {
    check_seeds(Bug::TwoCopies, "too few copies")
}

#[test]
fn random_runs_catch_skipped_fsync() -> Result<()> {
    check_seeds(Bug::SkippedFsync, "is not durable")
}

#[test]
fn random_runs_catch_early_release() -> Result<()> {
    check_seeds(Bug::EarlyRelease, "is not durable")
}

#[test]
fn random_runs_catch_unconfirmed_read() -> Result<()> {
    check_seeds(Bug::UnconfirmedRead, "P2 no stale reads")
}

#[test]
fn random_runs_catch_dram_keyed_by_name() -> Result<()> {
    check_seeds(Bug::DramKeyedByName, "P4 whole-group snapshots")
}

#[test]
fn random_runs_catch_vote_after_restart() -> Result<()> {
    check_seeds(Bug::VoteAfterRestart, "in the terms")
}

#[test]
fn random_runs_catch_no_deduplication() -> Result<()> {
    check_seeds(Bug::NoDeduplication, "P3 exactly-once appends")
}

#[test]
fn random_runs_catch_reversed_batch_replies() -> Result<()> {
    check_shape(Bug::ReversedBatchReplies, "violation of P", |shape| shape.burst_client_count > 0)
}

#[test]
fn random_runs_catch_reordered_upload() -> Result<()> {
    check_shape(Bug::ReorderedUpload, "P1 intact bytes", |shape| shape.has_large_values)
}

#[test]
fn random_runs_catch_part_dependent_digest() -> Result<()> {
    check_shape(Bug::PartDependentDigest, "a valid request failed", |shape| {
        shape.call_mix.stream_rate > 0.0
    })
}

#[test]
fn random_runs_catch_reordered_download() -> Result<()> {
    check_shape(Bug::ReorderedDownload, "P1 intact bytes", |shape| shape.has_large_values)
}

#[test]
fn random_runs_catch_hole_beyond_payload() -> Result<()> {
    let seeds = (0..).filter(|seed| RunShape::from_seed(*seed).has_files);
    find_failing_seed(Bug::HoleBeyondPayload, "is not durable", seeds).map(drop)
}

#[test]
fn random_runs_catch_reordered_merge_sources() -> Result<()> {
    check_seeds(Bug::ReorderedMergeSources, "P1 intact bytes")
}

#[test]
fn random_runs_catch_ignored_range_offset() -> Result<()> {
    check_shape(Bug::IgnoredRangeOffset, "P1 intact bytes", |shape| shape.has_range_reads)
}

#[test]
fn random_runs_catch_unmarked_deferral() -> Result<()> {
    check_shape(Bug::UnmarkedDeferral, "linearizability", |shape| {
        shape.call_mix.pipeline_rate > 0.0
    })
}

#[test]
fn random_runs_catch_leaked_cancelled_commit() -> Result<()> {
    check_shape(Bug::LeakedCancelledCommit, "has leaked permits", |shape| {
        shape.call_mix.cancellation_rate > 0.0
    })
}

#[test]
fn random_runs_catch_version_reset_at_upgrade() -> Result<()> {
    check_shape(Bug::VersionResetAtUpgrade, "is outside those of GroupRecord", |shape| {
        shape.has_upgrade
    })
}

#[test]
fn random_runs_catch_earlier_marker() -> Result<()> {
    check_seeds(Bug::EarlierMarker, "no recorded marker has followed")
}

#[test]
fn random_runs_catch_running_advance() -> Result<()> {
    check_seeds(Bug::RunningAdvance, "no recorded marker has followed")
}

#[test]
fn random_runs_catch_skipped_log_sync() -> Result<()> {
    check_seeds(Bug::SkippedLogSync, "the real log has")
}
