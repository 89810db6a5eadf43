//! Changes of the leader while the tier is full.

use tiermem_proto::{DEFAULT_TENANT, Tier};

use super::*;
use crate::fixture::run_script_once;

/// A client abandons an attempt once it knows the next leader, and then cannot know its outcome.
#[test]
fn commit_stops_waiting_for_space_when_the_leadership_ends() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(16);
    options.config.archive.durable = Some(true);
    run_script_once(options, async |scenario| {
        scenario.cluster.skip_deletion_audits();
        scenario.wait_for_preferred_leader().await?;
        let leader_index = scenario.find_leader()?;
        let leader = scenario.get_service(leader_index)?;
        let pin = api::SetOverridesRequest {
            namespace: build_indexed_put(0).namespace,
            target: Some(api::Target::from_pin(Tier::Nvme)),
            ..Default::default()
        };
        leader.set_overrides(DEFAULT_TENANT, &pin).await?;
        for index in 0.. {
            let request = build_put("group", &index.to_string(), 512 << 10);
            let mut commit = Box::pin(leader.commit(DEFAULT_TENANT, &request));
            if let Ok(result) = tokio::time::timeout(Duration::from_secs(1), &mut commit).await {
                result?;
                continue;
            }
            let wait_for_next_leader = async {
                while !scenario.find_leader().is_ok_and(|index| index != leader_index) {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
            };
            let wait_for_error = async {
                tokio::select! {
                    biased;
                    result = commit => result.err().map(|error| error.kind()),
                    () = wait_for_next_leader => None,
                }
            };
            let (kind, ()) = futures::join!(wait_for_error, leader.transfer_leaderships());
            ensure!(kind == Some(ErrorKind::NotLeader), "kind={kind:?}");
            break;
        }
        // The final checks of the scenario need space.
        let deletion = api::CommitRequest {
            delete_group: true,
            puts: Vec::new(),
            ..build_put("group", "", 0)
        };
        scenario.client.commit(deletion).await?;
        scenario.cluster.power_off(leader_index);
        scenario.wait_until_healthy().await
    })
}

/// A leader keeps the requests of the holders only in its memory.
#[test]
fn compaction_continues_promptly_after_a_change_of_the_leader() -> Result<()> {
    let mut options = create_options();
    options.config.nvme.capacity = ByteSize::mib(24);
    run_script_once(options, async |scenario| {
        let object_count = fill_tier(scenario).await;
        sleep_seconds(30).await;
        let breakpoint = scenario.breakpoints.set("Holder.after_copy");
        delete_objects(scenario, object_count, 2).await?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.cluster.power_off(scenario.find_leader()?);
        drop(hit);
        let list_used_bytes =
            || Vec::from_iter(scenario.cluster.collect_statuses().iter().map(|s| s.nvme_bytes));
        let initial_bytes = list_used_bytes();
        sleep_seconds(12).await;
        let final_bytes = list_used_bytes();
        ensure!(
            final_bytes.iter().all(|bytes| *bytes < 18 << 20),
            "initial_bytes={initial_bytes:?}, final_bytes={final_bytes:?}"
        );
        scenario.wait_until_healthy().await
    })
}
