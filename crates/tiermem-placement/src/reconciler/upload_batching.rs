//! Collects a trickle of small uploads into one pack.
//!
//! Groups become due one at a time, so a shard would write a pack for each, and its PUT requests would
//! cost more than 1% of its storage. After a burst of small packs, a shard therefore writes one in each
//! twelfth of `policy.upload_delay`. See `journal/design/archive-bill.md`.

use std::time::Duration;

use tiermem_proto::AgingTime;
use tiermem_shard::{GroupRecord, Schedule};

use crate::space::Pressure;
use crate::{Context, Job, PACK_BYTES, Purpose};

/// A pass that uploads at least this much is never deferred.
pub const MIN_UPLOAD_BYTES: u64 = PACK_BYTES / 2;
const INTERVALS_PER_UPLOAD_DELAY: u32 = 12;
/// The small packs that a shard may write without a delay.
const BURST_PACK_COUNT: u32 = 16;

fn get_interval(context: &Context<'_>) -> Duration {
    context.policy.get_write_delay() / INTERVALS_PER_UPLOAD_DELAY
}

/// A token bucket for the small packs of one shard.
#[derive(Debug, Default)]
pub struct UploadBatcher {
    /// The time at which the bucket is full again.
    refill_time: AgingTime,
    /// The due time of the deferred groups, until they have been uploaded.
    batch_time: Option<AgingTime>,
}

impl UploadBatcher {
    /// Decides about a pass with `upload_bytes`. Returns the time to which its deferrable jobs are
    /// deferred, or `None` if they run now.
    fn admit_pass(
        &mut self,
        upload_bytes: u64,
        interval: Duration,
        now: AgingTime,
    ) -> Option<AgingTime> {
        let is_batch_due = self.batch_time.take_if(|time| *time <= now).is_some();
        if upload_bytes >= MIN_UPLOAD_BYTES && !is_batch_due {
            return None;
        }
        // A step of the clock or a shorter interval must not lengthen the delay.
        self.refill_time = self.refill_time.clamp(now, now + interval * BURST_PACK_COUNT);
        let token_time = self.refill_time - interval * (BURST_PACK_COUNT - 1);
        if token_time > now && !is_batch_due {
            self.batch_time = Some(token_time);
            return self.batch_time;
        }
        self.refill_time = self.refill_time + interval;
        None
    }

    /// Returns a later due time for each job of a pass that should wait for a larger pack. `uploads` has
    /// the jobs that upload, with their groups; it may be empty from [`MIN_UPLOAD_BYTES`] on.
    pub fn plan_deferrals(
        &mut self,
        upload_bytes: u64,
        uploads: &[(&Job, GroupRecord)],
        context: &Context<'_>,
    ) -> Vec<Schedule> {
        let deferrable = Vec::from_iter(
            uploads.iter().filter(|(job, record)| is_deferrable(job, record, context)),
        );
        if deferrable.is_empty() && upload_bytes < MIN_UPLOAD_BYTES {
            return Vec::new();
        }
        let Some(due_time) = self.admit_pass(upload_bytes, get_interval(context), context.now)
        else {
            return Vec::new();
        };
        let build_schedule = |(job, record): &(&Job, GroupRecord)| Schedule {
            group: job.group.clone(),
            observed_version: record.version,
            observed_access_time: job.access_time,
            observed_requirement: job.requirement,
            observed_move_count: record.placement.move_count,
            due_time,
            due_time_if_changed: record.placement.due_time,
            history: record.placement.history.clone(),
        };
        deferrable.into_iter().map(build_schedule).collect()
    }
}

/// Only the cost of storage may depend on a deferred job. A group that is long overdue comes from an
/// import or an outage, and has waited enough.
fn is_deferrable(job: &Job, record: &GroupRecord, context: &Context<'_>) -> bool {
    job.purpose == Purpose::Demotion
        && context.pressure == Pressure::Low
        && !job.has_archive_pin
        && context.now < record.placement.due_time + get_interval(context)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    #[test]
    fn trickle_gets_one_pack_in_each_interval_and_a_large_pass_never_waits() {
        let (mut batcher, origin) = (UploadBatcher::default(), AgingTime(1 << 50));
        let mut admit_pass =
            |minute, bytes| batcher.admit_pass(bytes, 30 * MINUTE, origin + MINUTE * minute);
        let upload_minutes =
            Vec::from_iter((0..100).filter(|minute| admit_pass(*minute, 1).is_none()));
        assert_eq!(upload_minutes, Vec::from_iter((0..16).chain([30, 60, 90])));
        assert_eq!(admit_pass(100, MIN_UPLOAD_BYTES), None);
        // The pass with the deferred groups takes the token, however large it is.
        assert_eq!(admit_pass(120, MIN_UPLOAD_BYTES), None);
        assert_eq!(admit_pass(121, 1), Some(origin + MINUTE * 150));
        assert_eq!(admit_pass(0, 1), Some(origin + MINUTE * 30), "the clock has stepped back");
    }
}
