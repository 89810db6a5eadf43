//! Control of the aging clock of the cluster.

use std::time::Duration;

use anyhow::{Context, Result};
use tiermem_client::Client;
use tiermem_proto::api::SetTimeScaleRequest;

pub const DAY: Duration = Duration::from_hours(24);

/// Sets the aging seconds for each wall-clock second; 0 stops the clock.
pub async fn set_time_scale(client: &Client, time_scale: f64) -> Result<()> {
    let result = client.set_time_scale(SetTimeScaleRequest { time_scale }).await;
    result.map(drop).with_context(|| format!("cannot set time_scale to {time_scale}"))
}

/// Advances the clock by about `step` within `wall_duration`, and then sets `final_time_scale`.
pub async fn advance_clock(
    client: &Client,
    step: Duration,
    wall_duration: Duration,
    final_time_scale: f64,
) -> Result<()> {
    set_time_scale(client, step.div_duration_f64(wall_duration)).await?;
    tokio::time::sleep(wall_duration).await;
    set_time_scale(client, final_time_scale).await
}

/// The time by which the clock must advance to make the cohort of a wave due. The servers round due
/// times down to a 64th of `upload_delay`, so a shorter one could start the wave early.
pub fn compute_clock_step(upload_delay: Duration) -> Duration {
    upload_delay / 60
}
