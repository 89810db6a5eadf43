//! The checks that pass on the real code fail on each planted bug, and name the right cause.

use anyhow::{Context, Result, ensure};
use tiermem_proto::Tier;
use tiermem_proto::fault::{self, Bug};

use crate::fixture::{Scenario, run_script};
use crate::promotions::Change;
use crate::{commits, known_faults, membership, promotions};

/// Checks that `run_checks` passes, and with `bug` fails with a message that contains `expected`.
fn check_detection(bug: Bug, expected: &str, run_checks: impl Fn() -> Result<()>) -> Result<()> {
    run_checks().context("the checks fail without the bug")?;
    fault::plant(Some(bug));
    let result = run_checks();
    fault::plant(None);
    let message = format!("{:#}", result.err().with_context(|| format!("{bug:?} was not caught"))?);
    ensure!(message.contains(expected), "expected {expected:?} in: {message}");
    Ok(())
}

fn check_script(
    bug: Bug,
    expected: &str,
    script: impl AsyncFn(&Scenario) -> Result<()>,
) -> Result<()> {
    check_detection(bug, expected, || run_script(&script))
}

#[test]
fn script_catches_two_copies() -> Result<()> {
    check_script(Bug::TwoCopies, "too few copies", Scenario::write_turns)
}

#[test]
fn script_catches_skipped_fsync() -> Result<()> {
    check_script(Bug::SkippedFsync, "is not durable", Scenario::write_turns)
}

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
