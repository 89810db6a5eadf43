//! The ways to move a group to the archive while it is written. Only `LogCatchUp` is the product's.

use anyhow::{Result, bail, ensure};
use serde::Serialize;
use tiermem_placement::planner::Topology;
use tiermem_placement::space::Pressure;
use tiermem_placement::{Action, Attempt, Context, CopyReport, Job, JobOutcome, Policy};
use tiermem_proto::{AgingTime, Epoch};
use tiermem_shard::{
    Command, Cutover, DurableTier, GroupRelocation, LocationChange, Outcome, PayloadRecord,
    Relocate, Schedule, Slot, query,
};
use tiermem_storage::index::Index;

use super::shard::{HOLDERS, LocalShard, Upload};
use super::traffic::Traffic;

/// `CopyAndValidate` gives up after this many attempts.
const MAX_ATTEMPT_COUNT: u32 = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Method {
    /// Copies a snapshot, then catches up from the version log in bounded rounds.
    LogCatchUp,
    /// Copies a snapshot and cuts over. Later writes go to new local copies, and stay there.
    CopyOnWrite,
    /// Copies a snapshot, and starts again if the group has changed.
    CopyAndValidate,
    /// Copies a snapshot while each commit also writes to the archive before it is acknowledged.
    DualWrite,
}

/// How a migration ended.
pub struct MigrationOutcome {
    pub is_complete: bool,
    pub abandoned_count: u32,
}

impl Method {
    pub const ALL: [Self; 4] =
        [Self::LogCatchUp, Self::CopyOnWrite, Self::CopyAndValidate, Self::DualWrite];

    pub async fn migrate_group(
        self,
        shard: &LocalShard,
        traffic: &Traffic,
    ) -> Result<MigrationOutcome> {
        for abandoned_count in 0..MAX_ATTEMPT_COUNT {
            let epoch = shard.begin_migration().await?;
            let is_complete = match self {
                Self::LogCatchUp => run_attempt(shard, epoch).await?,
                Self::CopyOnWrite => move_snapshot(shard, epoch, false).await?,
                Self::CopyAndValidate => move_snapshot(shard, epoch, true).await?,
                Self::DualWrite => {
                    *traffic.dual_write_epoch.lock().await = Some(epoch);
                    let is_complete = move_snapshot(shard, epoch, false).await?;
                    *traffic.dual_write_epoch.lock().await = None;
                    is_complete
                }
            };
            shard.apply_command(Command::CloseAttempts(vec![epoch]))?;
            if is_complete {
                return Ok(MigrationOutcome { is_complete, abandoned_count });
            }
        }
        Ok(MigrationOutcome { is_complete: false, abandoned_count: MAX_ATTEMPT_COUNT })
    }
}

/// Drives the production state machine of an explicit move. Returns whether it has completed.
async fn run_attempt(shard: &LocalShard, epoch: Epoch) -> Result<bool> {
    let (policy, now) = (Policy::new(&Default::default()), AgingTime::default());
    let topology =
        Topology { eligible: HOLDERS.into(), retained: HOLDERS.into(), ..Topology::default() };
    let context = Context { policy: &policy, topology: &topology, pressure: Pressure::Low, now };
    let (rows, record) = (shard.index.snapshot(), shard.get_group()?);
    let job = Job::plan_move(&*rows, &shard.group, &record, DurableTier::Archive, now)?;
    let mut attempt = Attempt::new(epoch, vec![job]);
    loop {
        match attempt.plan_step(&*shard.index.snapshot(), &context)? {
            Action::Copy(tasks) => {
                let records: Vec<_> = tasks.iter().map(|task| &task.payload).collect();
                let Upload { pack_size, locations } =
                    shard.copy_to_archive(epoch, &records).await?;
                let copies =
                    tasks.into_iter().zip(locations).map(|(task, copy)| (task, vec![copy]));
                attempt.record_copies(CopyReport {
                    copies: copies.collect(),
                    pack_sizes: vec![pack_size],
                });
            }
            Action::Relocate(entry) => match shard.propose(Command::Relocate(entry)).await? {
                Outcome::Relocated(results) => attempt.record_relocation(results),
                other => bail!("Relocate had the outcome {other:?}"),
            },
            Action::Yield | Action::Wait => {}
            Action::Finish => return Ok(attempt.list_outcomes()[0].1 == JobOutcome::Completed),
        }
    }
}

/// Copies the current local payloads and cuts over, unless `is_validated` and the group has changed.
async fn move_snapshot(shard: &LocalShard, epoch: Epoch, is_validated: bool) -> Result<bool> {
    let record = shard.get_group()?;
    let mut rows =
        query::list_payloads(&*shard.index.snapshot(), &shard.group, Slot::default(), usize::MAX)?;
    rows.retain(|(_, payload)| payload.locations.iter().all(|copy| copy.pack().is_none()));
    let records: Vec<_> = rows.iter().map(|(_, payload)| payload).collect();
    let upload = shard.copy_to_archive(epoch, &records).await?;
    if is_validated && shard.get_group()?.version != record.version {
        return Ok(false);
    }
    let placement = record.placement;
    let schedule = Schedule {
        group: shard.group.clone(),
        observed_version: record.version,
        observed_access_time: placement.last_access_time,
        observed_requirement: placement.requirement,
        observed_move_count: placement.move_count,
        due_time: AgingTime::NEVER,
        due_time_if_changed: placement.due_time,
        history: placement.history,
    };
    let cutover = Cutover { tier: DurableTier::Archive, hold_time: None, schedule };
    let command = build_relocation(shard, rows, upload, Some(cutover));
    check_relocation(shard.propose(command).await?).map(|()| true)
}

/// Replaces the local copies of `rows` with those of `upload`.
pub fn build_relocation(
    shard: &LocalShard,
    rows: Vec<(Slot, PayloadRecord)>,
    upload: Upload,
    cutover: Option<Cutover>,
) -> Command {
    let changes = rows.into_iter().zip(upload.locations).map(|((slot, payload), copy)| {
        LocationChange { slot, id: payload.id, added: vec![copy], removed: payload.locations }
    });
    let groups =
        vec![GroupRelocation { group: shard.group.clone(), changes: changes.collect(), cutover }];
    Command::Relocate(Relocate {
        extension: Default::default(),
        epoch: upload.pack_size.0.epoch,
        pack_sizes: vec![upload.pack_size],
        groups,
    })
}

pub fn check_relocation(outcome: Outcome) -> Result<()> {
    ensure!(outcome == Outcome::Relocated(vec![Ok(())]), "Relocate had the outcome {outcome:?}");
    Ok(())
}
