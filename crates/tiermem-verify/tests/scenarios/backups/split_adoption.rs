//! The dropped splits that a restore must not adopt, although the child has the highest backup number.

use anyhow::{Context, Result, ensure};
use tiermem_control::RESUME_STEP;
use tiermem_storage::pack::PackStore;

use super::discarded_histories::{back_up_ranges, copy_map_backup};
use super::*;
use crate::fixture::run_script_once;

/// Backs up only the child of a split, and then stores the map from before that split again, with a
/// number that is `number_step` higher. The restore must select the backup of the parent.
fn check_split_stays_dropped(options: ClusterOptions, number_step: u64) -> Result<()> {
    run_script_once(options, async |scenario| {
        let source = &scenario.cluster;
        scenario.write_turns().await?;
        source.create_backup().await?;
        let expected = read_groups(scenario, source).await?;
        let (mut map_object, builder) = copy_map_backup(source).await?;
        map_object.epoch.0 -= RESUME_STEP - number_step;
        let (namespace, _) = scenario.workload.name_group(0);
        let service = get_leader_service(source, 0)?;
        service.split_shard(&api::SplitShardRequest { namespace, ..Default::default() }).await?;
        scenario.write_turn(0).await?;
        let child = service.get_map()?.shards.get(&ShardId(2)).cloned();
        back_up_ranges(&service, vec![child.context("the map lacks the child")?.range]).await?;

        let clone = create_isolated_nodes(scenario);
        PackStore::new(Arc::new(clone.archive.clone()), source.get_cluster_id())
            .upload(map_object, builder)
            .await?;
        clone.restore(api::RestoreRequest { archive_service_count: 1, ..CLONE }).await?;
        ensure!(clone.list_shard_ids() != source.list_shard_ids(), "the clone has the split");
        check_groups(scenario, &clone, &expected).await?;
        clone.power_off_all();
        Ok(())
    })
}

/// An older copy that takes the ownership drops splits too, and raises no counter.
#[test]
fn child_that_no_accepted_loss_has_dropped_replaces_no_backup_of_its_parent() -> Result<()> {
    check_split_stays_dropped(create_options(900, 3600), 1000)
}
