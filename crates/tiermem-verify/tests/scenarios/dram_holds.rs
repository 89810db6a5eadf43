//! Holds in DRAM. The groups here are outside the checked history.

use anyhow::{Result, ensure};
use tiermem_proto::{DEFAULT_TENANT, Tier, api};
use tiermem_verify::workload::Store;

use crate::fixture::{run_script, sleep_seconds};
use crate::placement::{NAMESPACE, build_put};

#[test]
fn splits_end_no_hold_in_dram() -> Result<()> {
    run_script(async |scenario| {
        let groups = Vec::from_iter((0..300).map(|index| format!("{index:03}")));
        for group in groups.iter().cloned() {
            scenario.client.commit(build_put(&group, "state", 10)).await?;
            let (namespace, tier) = (NAMESPACE.into(), Tier::Dram.into());
            scenario.client.move_group(api::MoveRequest { namespace, group, tier }).await?;
        }
        for group in groups.iter().rev().step_by(50).skip(1).cloned() {
            let namespace = NAMESPACE.into();
            scenario.split(&api::SplitShardRequest { namespace, group, ..<_>::default() }).await?;
            sleep_seconds(5).await;
        }
        for group in groups {
            let request = api::StatRequest { namespace: NAMESPACE.into(), group };
            let stat =
                scenario.call_any_node(async |node| node.stat(DEFAULT_TENANT, &request).await);
            let tier = stat.await?.tier();
            ensure!(tier == Tier::Dram, "group {} has tier={tier:?}", request.group);
        }
        Ok(())
    })
}
