//! Moves live payloads out of files, for the compaction of segments and packs and for erasure.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use tiermem_placement::space::Pressure;
use tiermem_placement::{Job, Purpose, Scope};
use tiermem_proto::{FileId, GroupKey, Result};
use tiermem_shard::query;

use crate::attempt::Remainder;
use crate::engine::{Engine, STEP_GROUP_COUNT, TICK};
use crate::job_limits::MAINTENANCE_CONCURRENCY;

impl Engine {
    pub(crate) async fn run_segment_compaction(self: Arc<Self>) {
        loop {
            self.evacuations.wait_for_groups().await;
            // The requests of one round share attempts.
            tokio::time::sleep(TICK).await;
            // A cooling wave is about to drop many of the copies that compaction would rewrite.
            let has_space =
                || self.take_view().is_ok_and(|view| view.get_pressure() == Pressure::Low);
            // The move of a replica would fence the compaction, and copy the same payloads again.
            let is_premature =
                self.has_upload_backlog.load(Ordering::Relaxed) || self.is_moving_copies();
            if is_premature && has_space() {
                continue;
            }
            let requests: BTreeMap<_, _> = self.evacuations.take_all().into_iter().collect();
            match self.evacuate_files(&requests, Purpose::SegmentCompaction).await {
                Ok(remainder) => {
                    for group in remainder.deferred {
                        let deferred_files = &requests[&group];
                        self.evacuations.update(group, |files| files.extend(deferred_files));
                    }
                }
                Err(error) => self.pause_after("segment compaction", Err(error)).await,
            }
        }
    }

    /// Moves the copies of each group out of its files.
    pub(crate) async fn evacuate_files(
        &self,
        requests: &BTreeMap<GroupKey, BTreeSet<FileId>>,
        purpose: Purpose,
    ) -> Result<Remainder> {
        let (requests, mut jobs) = (requests.iter().collect::<Vec<_>>(), Vec::new());
        let mut file_scopes: BTreeMap<FileId, Option<Scope>> = BTreeMap::new();
        for page in requests.chunks(STEP_GROUP_COUNT) {
            let view = self.take_view()?;
            for (group, files) in page {
                for file in *files {
                    if !file_scopes.contains_key(file) {
                        let record = self.member.check_index(query::get_file(&view.rows, *file))?;
                        file_scopes.insert(*file, record.map(|record| Scope::new(*file, &record)));
                    }
                }
                let mut scopes = files.iter().filter_map(|file| file_scopes[file].as_ref());
                let Some(mut scope) = scopes.next().cloned() else { continue };
                scopes.for_each(|other| scope.merge(other));
                let Some(record) = self.get_group(&view.rows, group)? else { continue };
                let job = Job::plan_maintenance(
                    &view.rows,
                    group,
                    &record,
                    purpose,
                    scope,
                    &view.topology,
                );
                jobs.extend(self.member.check_index(job)?);
            }
            drop(view);
            self.pace_step(purpose).await;
        }
        Ok(self.run_jobs(jobs, MAINTENANCE_CONCURRENCY).await)
    }
}
