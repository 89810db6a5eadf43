//! Decides when a shard is backed up, and when a backup expires.

use std::time::Duration;

use tiermem_member::{Member, get_ownership};
use tiermem_proto::{Error, ErrorKind, ShardId};
use tiermem_shard::backup::{Backup, BackupRecord, BackupState, RESTORED_BACKUP_NUMBER};
use tiermem_shard::query;
use tiermem_storage::Result;
use tiermem_storage::index::IndexRead;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);

/// The policy and the time from which decisions follow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Schedule {
    /// Whether backups are written.
    pub is_enabled: bool,
    /// The time between two backups of a changing shard.
    pub interval: Duration,
    /// The time for which a replaced backup is kept.
    pub retention: Duration,
    /// The earliest time that may be correct, once a quorum has answered. No backup expires by any other time.
    pub earliest_time_us: Option<u64>,
}

impl Schedule {
    /// Reads the policy and the time of `member`.
    pub fn new(member: &Member) -> Self {
        let config = member.policy.get_config();
        let earliest_time_us = member.clock.get_last_bounds().ok().map(|bounds| bounds.earliest_us);
        Self {
            is_enabled: config.are_backups_enabled(),
            interval: config.backup.compute_interval(),
            retention: config.compute_backup_retention(),
            earliest_time_us,
        }
    }

    /// The time between two evaluations of the schedule.
    pub fn compute_poll_interval(&self) -> Duration {
        (self.interval / 8).min(MAX_POLL_INTERVAL)
    }

    /// Whether the retention that began at `start_time_us` has ended.
    pub fn has_retention_ended(&self, start_time_us: u64) -> bool {
        let age_us = self.earliest_time_us.and_then(|time_us| time_us.checked_sub(start_time_us));
        age_us.is_some_and(|age_us| Duration::from_micros(age_us) >= self.retention)
    }

    /// Whether `shard` needs a backup. `age` is the result of [`ChangeClock::measure_age`].
    pub fn is_backup_due(
        &self,
        shard: ShardId,
        record: &BackupRecord,
        age: Option<Duration>,
    ) -> bool {
        let own_backup = record.backups.last().filter(|own| own.number != RESTORED_BACKUP_NUMBER);
        let interval = match own_backup {
            Some(_) => self.interval,
            // The first backups of the shards are spread over the second half of the interval.
            None => self.interval * (50 + xxh3_64(&shard.0.to_le_bytes()) as u32 % 50) / 100,
        };
        self.is_enabled && (record.is_backup_demanded() || age.is_some_and(|age| age >= interval))
    }

    /// Selects the backups that expire, provided that all their keys have a newer backup. Backups have been off
    /// for `disabled_time`, if they are.
    pub fn select_expired_backups<'a>(
        &self,
        record: &'a BackupRecord,
        disabled_time: Duration,
    ) -> Vec<&'a Backup> {
        let is_expired = |(index, backup): &(usize, &Backup)| {
            let is_forced = !record.demand.retained.admits(backup);
            match record.backups.get(index + 1) {
                Some(successor) => is_forced || self.has_retention_ended(successor.time_us),
                None => !self.is_enabled && (is_forced || disabled_time >= self.retention),
            }
        };
        record.backups.iter().enumerate().filter(is_expired).map(|(_, backup)| backup).collect()
    }
}

/// A restore would take the backups of a copy or a clone for those of its source.
pub(crate) fn is_copy(member: &Member) -> bool {
    get_ownership(&member.get_map()).is_copy
}

/// Fails unless the cluster writes backups.
pub(crate) fn check_backups_enabled(member: &Member) -> tiermem_proto::Result<()> {
    let is_policy_current = member.policy.is_current(&member.get_map().extension.policy);
    let config = member.policy.get_config();
    let cause = match () {
        () if is_copy(member) => "it is a copy or a clone of another cluster",
        () if !config.are_backups_enabled() && !is_policy_current => {
            return Err(Error::unavailable("the node has not adopted the cluster policy yet"));
        }
        () if !config.backup.enabled => "backup.enabled is false",
        () if !config.are_backups_enabled() => "archive.durable is false",
        () => return Ok(()),
    };
    Err(Error::new(ErrorKind::Conflict, format!("the cluster writes no backups, because {cause}")))
}

/// Whether the newest backup has all data of the shard.
pub(crate) fn is_backup_current(rows: &dyn IndexRead, record: &BackupRecord) -> Result<bool> {
    Ok(record.running_number.is_none()
        && !record.is_backup_demanded()
        && query::get_shard_extension(rows)?.backup_state == BackupState::Current)
}

/// Measures for how long a shard has had changes that are in no backup.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ChangeClock {
    node_start_time: Instant,
    /// When the backup was last seen to be current.
    current_time: Option<Instant>,
}

impl ChangeClock {
    /// The age of a shard without any backup counts from `node_start_time` at the latest.
    pub fn new(node_start_time: Instant) -> Self {
        Self { node_start_time, current_time: None }
    }

    /// An upper bound of the age of the oldest such change at the cluster time `time_us`, if there is one.
    /// Restarts do not reset `cluster_age`, which is a lower bound.
    pub fn measure_age(
        &mut self,
        rows: &dyn IndexRead,
        record: &BackupRecord,
        time_us: u64,
        cluster_age: Duration,
    ) -> Result<Option<Duration>> {
        if is_backup_current(rows, record)? {
            self.current_time = Some(Instant::now());
            return Ok(None);
        }
        // A time in the future counts too, so that a clock that was set back delays no backup.
        let backup_age = record.latest_time_us.map(|latest_us| time_us.abs_diff(latest_us));
        let cluster_age = cluster_age.max(self.node_start_time.elapsed());
        let age = backup_age.map_or(cluster_age, Duration::from_micros);
        Ok(Some(self.current_time.map_or(age, |time| time.elapsed().min(age))))
    }
}

#[cfg(test)]
mod tests {
    use tiermem_shard::backup::Threshold;

    use super::*;

    fn create_record(retained: Threshold) -> BackupRecord {
        let backups = [(1, 100), (5, 200), (9, 300)].map(|(number, time_us)| Backup {
            number,
            time_us,
            first_row_number: 1,
            first_pack_number: number,
            ..Backup::default()
        });
        let mut record = BackupRecord { backups: backups.into(), ..BackupRecord::default() };
        record.demand.retained = retained;
        record
    }

    #[test]
    fn backups_expire_after_their_replacement() {
        let (none, erasure) = (Threshold::default(), Threshold { number: 0, object_number: 2 });
        let cases: [(_, _, _, _, &[u64]); 8] = [
            ("within the retention", true, Some(249), none, &[]),
            ("retention of the oldest has ended", true, Some(250), none, &[1]),
            ("newest is kept at any time", true, Some(u64::MAX), none, &[1, 5]),
            ("time is not confirmed", true, None, none, &[]),
            ("clock was set back", true, Some(0), none, &[]),
            ("forced erasure keeps the newest", true, None, erasure, &[1, 5]),
            ("disabled within the retention", false, Some(349), none, &[1]),
            ("disabled after the retention", false, Some(350), none, &[1, 5, 9]),
        ];
        for (case_name, is_enabled, earliest_time_us, retained, expected) in cases {
            let (interval, retention) = (Duration::ZERO, Duration::from_micros(50));
            let schedule = Schedule { is_enabled, interval, retention, earliest_time_us };
            let record = create_record(retained);
            let disabled_us = earliest_time_us.unwrap_or(0).saturating_sub(300);
            let expired =
                schedule.select_expired_backups(&record, Duration::from_micros(disabled_us));
            let actual = Vec::from_iter(expired.iter().map(|backup| backup.number));
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }
}
