//! The bounds on the payloads without locations, and on those that only the logs have.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::api;
use tiermem_replica::AttachedCopy;
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::attached_commits::run_attached_script;
use crate::fixture::{Scenario, run_script_once, sleep_seconds};

fn build_puts(namespace: String, count: usize, size_bytes: usize) -> api::CommitRequest {
    let puts = (0..count).map(|index| api::Put {
        name: index.to_string(),
        data: vec![1; size_bytes].into(),
        ..Default::default()
    });
    api::CommitRequest {
        namespace,
        group: "group".into(),
        puts: puts.collect(),
        ..Default::default()
    }
}

#[test]
fn count_of_unlocated_payloads_is_bounded() -> Result<()> {
    run_attached_script(async |scenario| {
        scenario.cluster.skip_deletion_audits();
        let locators = scenario.suspend_locators();
        for index in 0..6 {
            scenario.client.commit(build_puts(format!("bulk-{index}"), 1000, 8)).await?;
        }
        let count = scenario.count_unlocated_payloads();
        ensure!(count == 4000, "unlocated_count={count}");
        drop(locators);
        scenario.wait_for_locations().await?;
        sleep_seconds(1).await;
        scenario.client.commit(build_puts("later".into(), 1000, 8)).await?;
        ensure!(scenario.count_unlocated_payloads() > 0, "the later commit was not attached");
        Ok(())
    })
}

fn measure_log_copies(scenario: &Scenario, machine: usize) -> usize {
    let copies = scenario.list_attached_copies(machine).into_iter();
    copies.map(|copy| if let AttachedCopy::Log(data) = copy { data.len() } else { 0 }).sum()
}

#[test]
fn attachments_end_when_segment_writes_lack_space() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.nvme.capacity = ByteSize::gib(1);
    run_script_once(options, async |scenario| {
        scenario.write_turns().await?;
        scenario.wait_for_locations().await?;
        for machine in scenario.list_followers()? {
            scenario.cluster.get_machine(machine).get_storage().disk.set_out_of_space(true);
        }
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        for index in 0..100 {
            if client.commit(build_puts(format!("user-{index}"), 1, 250_000)).await.is_err() {
                break;
            }
        }
        let log_bytes: usize = (0..5).map(|machine| measure_log_copies(scenario, machine)).sum();
        ensure!((1..4 << 20).contains(&log_bytes), "log_bytes={log_bytes}");
        Ok(())
    })
}
