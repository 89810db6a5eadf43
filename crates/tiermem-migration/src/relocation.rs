//! Moves warm copies to the preferred leader after a leadership has moved. Reads then stay on one
//! node again, and a node that has joined gets the warm bytes of the shards that it leads.

use tiermem_placement::Job;
use tiermem_placement::reconciler::TaskReport;
use tiermem_placement::space::Pressure;
use tiermem_proto::{NodeId, Result};

use crate::engine::RETRY_DELAY;
use crate::job_limits::MAINTENANCE_CONCURRENCY;
use crate::rebuild::WarmCopyManager;
use crate::repair::get_last_segment;
use crate::view::View;

/// The groups are scanned only if the leader holds less than this fraction of the warm bytes.
const MIN_LOCAL_FRACTION: f64 = 0.95;

impl WarmCopyManager {
    pub(crate) async fn reconcile_warm_holder(&self) -> Result<TaskReport> {
        self.relocate_warm_copies().await?;
        let interval = self.engine.member.policy.get_config().cluster.balance_interval;
        Ok(TaskReport::DONE.run_after(interval.max(RETRY_DELAY)))
    }

    fn accepts_warm_copies(&self, view: &View) -> bool {
        view.topology.get_relocation_target() == Some(self.engine.member.id)
            && view.policy.is_archive_durable()
            && view.get_pressure() < Pressure::Elevated
    }

    /// Reads only the file table. Its bytes include the fresh copies, so a scan never runs in vain
    /// because of payloads that have not been uploaded.
    fn lacks_warm_copies(&self, view: &View) -> Result<bool> {
        let [after, last] =
            [NodeId(self.engine.member.id.0 - 1), self.engine.member.id].map(get_last_segment);
        let files = self.engine.list_files_while(&view.rows, Some(after), |file| file <= last)?;
        let held_bytes: u64 = files.iter().map(|(_, record)| record.live_bytes).sum();
        let warm_bytes = self.engine.get_shard_record()?.usage.warm_bytes;
        Ok((held_bytes as f64) < MIN_LOCAL_FRACTION * warm_bytes as f64)
    }

    async fn relocate_warm_copies(&self) -> Result<()> {
        let view = self.engine.take_view()?;
        if !self.accepts_warm_copies(&view) || !self.lacks_warm_copies(&view)? {
            return Ok(());
        }
        drop(view);
        let may_continue = |view: &View| self.accepts_warm_copies(view);
        self.scan_groups(may_continue, Job::plan_relocation, MAINTENANCE_CONCURRENCY)
            .await
            .map(drop)
    }
}
