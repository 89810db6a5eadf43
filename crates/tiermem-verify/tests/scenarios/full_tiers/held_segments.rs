//! The compaction of segments that reads hold.

use anyhow::Context;
use futures::TryStreamExt;
use tiermem_proto::DEFAULT_TENANT;

use super::*;
use crate::fixture::run_script_once;

fn list_used_bytes(scenario: &Scenario) -> Vec<u64> {
    scenario.cluster.collect_statuses().iter().map(|status| status.nvme_bytes).collect()
}

/// Streams the objects of group 0, which are in all segments.
async fn stream_first_group(scenario: &Scenario, object_count: usize) -> Result<()> {
    let api::CommitRequest { namespace, group, .. } = build_indexed_put(0);
    let names = (0..object_count).step_by(GROUP_COUNT).map(|index| index.to_string());
    let objects = names.map(|name| api::ObjectRead { name, ..Default::default() }).collect();
    let request = api::ReadRequest { namespace, group, objects, ..Default::default() };
    let service = scenario.get_service(scenario.find_leader()?)?;
    let (_, data) = service.read_stream(DEFAULT_TENANT, &request).await?;
    data.context("the read is not streamed")?.try_collect::<Vec<_>>().await?;
    Ok(())
}

async fn delete_groups_from(scenario: &Scenario, first_group: usize) -> Result<()> {
    for group in first_group..GROUP_COUNT {
        let deletion =
            api::CommitRequest { delete_group: true, puts: Vec::new(), ..build_indexed_put(group) };
        scenario.client.commit(deletion).await?;
    }
    Ok(())
}

#[test]
fn repeated_streamed_reads_do_not_prevent_compaction() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        let object_count = fill_tier(scenario).await;
        stream_first_group(scenario, object_count).await?;
        delete_groups_from(scenario, 1).await?;
        for _ in 0..30 {
            stream_first_group(scenario, object_count).await?;
            sleep_seconds(2).await;
        }
        let used_bytes = list_used_bytes(scenario);
        ensure!(used_bytes.iter().all(|bytes| *bytes < 16 << 20), "used_bytes={used_bytes:?}");
        Ok(())
    })
}

#[test]
fn copies_of_continuously_held_segments_take_bounded_space() -> Result<()> {
    run_script_once(create_options(), async |scenario| {
        scenario.cluster.skip_deletion_audits();
        for index in 0..600 {
            scenario.client.commit(build_indexed_put(index)).await?;
        }
        sleep_seconds(30).await;
        let (initial_bytes, mut holds) = (list_used_bytes(scenario), Vec::new());
        for machine in 0..5 {
            let store = scenario.get_service(machine)?.get_node()?.store.segments.clone();
            holds.push((Vec::from_iter(store.list_segments().iter().map(|s| s.id)), store));
        }
        let hold_segments = || holds.iter().for_each(|(ids, store)| store.hold(ids));
        hold_segments();
        delete_groups_from(scenario, 5).await?;
        for _ in 0..90 {
            hold_segments();
            sleep_seconds(1).await;
        }
        let final_bytes = list_used_bytes(scenario);
        ensure!(
            final_bytes.iter().zip(&initial_bytes).all(|(new, old)| *new <= old + (3 << 20)),
            "initial_bytes={initial_bytes:?}, final_bytes={final_bytes:?}"
        );
        Ok(())
    })
}
