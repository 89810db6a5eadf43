//! The limits of a token need cluster version 6, and survive whatever the token survives.

use anyhow::{Context, Result, ensure};
use tiermem_control::{AccessCommand, TokenLimits, TokenRecord};
use tiermem_proto::DEFAULT_TENANT;
use tiermem_verify::simulation::ClusterOptions;

use crate::fixture::{run_script_with_options, sleep_seconds};

fn build_token(expiry_time_us: u8) -> TokenRecord {
    TokenRecord {
        tenant: Some(DEFAULT_TENANT.into()),
        secret_hash: [expiry_time_us; 32],
        label: String::new(),
        creation_time_us: 0,
        limits: TokenLimits {
            namespace: Some("n".into()),
            expiry_time_us: Some(expiry_time_us.into()),
        },
    }
}

#[test]
fn limits_survive_a_power_loss_and_a_restore() -> Result<()> {
    run_script_with_options(ClusterOptions::new(1), async |scenario| {
        let cluster = &scenario.cluster;
        let service = cluster.get_control_service().context("no control leader")?;
        for expiry_time_us in [10, 11] {
            service.change_access(AccessCommand::CreateToken(build_token(expiry_time_us))).await?;
        }
        service.change_access(AccessCommand::RemoveExpiredTokens { time_us: 10 }).await?;
        cluster.power_off_all();
        scenario.wait_until_healthy().await?;
        sleep_seconds(5).await;
        cluster.create_backup().await?;
        cluster.power_off_all();
        let restored = cluster.create_empty_nodes(5, cluster.archive.fork(0));
        restored.restore(Default::default()).await?;
        let map = restored.get_control_service().context("no control leader")?.get_map()?;
        let tokens = &map.access.tokens;
        ensure!(*tokens == [(2, build_token(11))].into(), "tokens={tokens:?}");
        restored.power_off_all();
        Ok(())
    })
}
