//! The explanation of a group for the dashboard.

use std::time::Duration;

use serde_json::{Value, json};
use tiermem_proto::Result;
use tiermem_proto::api::{ExplainRequest, target};

use super::requests::get_tier_label;
use crate::gateway::Gateway;

const EXPLAIN_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks the leader of the group. That is not a touch.
pub(super) async fn explain_group(
    gateway: &Gateway,
    tenant: &str,
    request: ExplainRequest,
) -> Result<Value> {
    gateway.get_service()?.get_node()?;
    let client = gateway.get_forwarder(tenant)?.with_timeout(EXPLAIN_TIMEOUT);
    let response = client.explain(request).await?;
    let (stat, cost) =
        (response.stat.unwrap_or_default(), response.monthly_cost.unwrap_or_default());
    let moves = response.moves.iter().map(|step| (get_tier_label(step.tier()), step.delay_us));
    let target = response.target.and_then(|target| target.value).map(|value| match value {
        target::Value::LatencyUs(latency_us) => json!({"latency_us": latency_us}),
        target::Value::Pin(tier) => {
            json!({"pin": get_tier_label(tier.try_into().unwrap_or_default())})
        }
    });
    Ok(json!({
        "tier": get_tier_label(stat.tier()),
        "description": response.description,
        "idle_time_us": stat.idle_time_us,
        "payload_bytes": [stat.fresh_bytes, stat.warm_bytes, stat.cold_bytes],
        "stored_bytes": stat.stored_bytes,
        "monthly_costs": [cost.dram, cost.nvme, cost.archive],
        "moves": moves.collect::<Vec<_>>(),
        "target": target,
        "target_scope": response.target_scope,
        "upload_delay_us": response.upload_delay_us,
        "expiry_delay_us": response.expiry_delay_us,
    }))
}
