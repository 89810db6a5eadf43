//! Finds the packs that an archive lacks after an operator has adopted it, so that repair replaces them.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize};
use tiermem_control::ArchiveCommand;
use tiermem_member::Warning;
use tiermem_proto::codec::version::Feature;
use tiermem_proto::{Result, ShardId};
use tiermem_transport::PeerCall;

use crate::claims::{CHECK_INTERVAL, SWEEP_TIMEOUT, find_last_shard_id};
use crate::{ClaimManager, TICK_INTERVAL, propose_archive_command, supports_feature};

const PROBLEM_CODE: &str = "archive_unverified";
/// The number of shards that list their packs at the same time.
const REQUEST_CONCURRENCY: usize = 8;

/// Makes the leader of a shard mark the packs that the archive lacks as damaged.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MarkMissingPacks(pub ShardId);

impl PeerCall for MarkMissingPacks {
    const NAME: &str = "MarkMissingPacks";
    type Reply = ();
}

fn report_problem(manager: &ClaimManager) {
    let cause =
        "the cluster has adopted an incomplete archive, and is looking for the missing packs";
    let problem =
        Warning::new(PROBLEM_CODE, cause, "wait; if it lasts, restore access to the archive");
    manager.member.warnings.set(problem.mark_unhealthy());
}

/// As the control leader, starts the check. It must precede the requests that adopt the archive.
/// Below cluster version 5, only the later sweep of foreign packs finds the missing ones.
pub(crate) async fn begin_adoption(manager: &ClaimManager) -> Result<()> {
    if supports_feature(manager, Feature::ARCHIVE_ADOPTION) {
        let id = manager.member.draw_random();
        propose_archive_command(manager, ArchiveCommand::BeginAdoption(id)).await?;
        report_problem(manager);
    }
    Ok(())
}

pub(crate) async fn run_adoption_checks(manager: Arc<ClaimManager>) {
    loop {
        manager.member.activity.sleep_until_tick(TICK_INTERVAL).await;
        let Some(id) = manager.member.get_map().extension.archive.adoption_id else {
            manager.member.warnings.clear(PROBLEM_CODE);
            continue;
        };
        report_problem(&manager);
        if manager.replicas.is_control_leader()
            && let Err(error) = check_shards(&manager, id).await
        {
            tracing::debug!(%error, "cannot check the packs of an adopted archive");
            tokio::time::sleep(CHECK_INTERVAL).await;
        }
    }
}

async fn check_shards(manager: &ClaimManager, adoption_id: u64) -> Result<()> {
    let check_shard = |id| {
        let call = MarkMissingPacks(ShardId(id));
        manager.replicas.call_leader_within(ShardId(id), call, SWEEP_TIMEOUT)
    };
    let mut checked_id = 0;
    // A shard may split before its check.
    while let last_id = find_last_shard_id(&manager.member.get_map())
        && last_id > checked_id
    {
        let checks = stream::iter(checked_id + 1..=last_id).map(check_shard);
        checks.buffer_unordered(REQUEST_CONCURRENCY).try_collect::<()>().await?;
        checked_id = last_id;
    }
    propose_archive_command(manager, ArchiveCommand::FinishAdoption(adoption_id)).await
}
