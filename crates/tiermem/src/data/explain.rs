//! `explain`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde_json::{Value, json};
use tiermem_client::ErrorKind;
use tiermem_client::api::ExplainResponse;

use super::overrides::format_target;
use crate::address::Address;
use crate::connection::Connection;
use crate::output::{format_bytes, format_dollars, format_tier, print_json, print_table};

/// The arguments of `explain`.
#[derive(Args)]
pub struct ExplainArguments {
    /// Group to explain
    #[arg(value_name = "NAMESPACE/GROUP")]
    address: Address,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

impl ExplainArguments {
    /// Prints the explanation.
    pub async fn run(self) -> Result<()> {
        let group = self.address.resolve_group(&self.connection.create_client()?)?;
        let explanation = match group.explain().await {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                return Err(self.address.report_absent());
            }
            result => result?,
        };
        if self.json {
            return print_json(&build_json(&explanation));
        }
        print_table(build_rows(&explanation).into_iter().map(|(key, text)| [key.into(), text]))
    }
}

fn convert_to_seconds(time_us: u64) -> f64 {
    Duration::from_micros(time_us).as_secs_f64()
}

fn build_json(explanation: &ExplainResponse) -> Value {
    let stat = explanation.stat.unwrap_or_default();
    let cost = explanation.monthly_cost.unwrap_or_default();
    let moves = explanation.moves.iter().map(|planned| {
        let delay_seconds = convert_to_seconds(planned.delay_us);
        json!({"tier": format_tier(planned.tier()), "delay_seconds": delay_seconds})
    });
    let parts = explanation.parts.iter().map(|part| {
        json!({
            "tier": format_tier(part.tier()),
            "reason": part.reason,
            "bytes": part.bytes,
            "move_delay_seconds": part.move_delay_us.map(convert_to_seconds),
        })
    });
    json!({
        "tier": format_tier(stat.tier()),
        "reason": explanation.reason,
        "description": explanation.description,
        "target": explanation.target.and_then(format_target),
        "target_scope": explanation.target.map(|_| &explanation.target_scope),
        "expiry_delay_seconds": explanation.expiry_delay_us.map(convert_to_seconds),
        "idle_seconds": convert_to_seconds(stat.idle_time_us),
        "logical_bytes": stat.logical_bytes,
        "stored_bytes": stat.stored_bytes,
        "fresh_bytes": stat.fresh_bytes,
        "warm_bytes": stat.warm_bytes,
        "cold_bytes": stat.cold_bytes,
        "monthly_cost": cost.dram + cost.nvme + cost.archive,
        "monthly_cost_by_tier": {"dram": cost.dram, "nvme": cost.nvme, "archive": cost.archive},
        "moves": moves.collect::<Vec<_>>(),
        "parts": parts.collect::<Vec<_>>(),
        "upload_delay_seconds": explanation.upload_delay_us.map(convert_to_seconds),
    })
}

/// Formats whole days, hours, minutes and seconds, and keeps the two largest units.
fn format_time_span(time_us: u64) -> String {
    let seconds = time_us / 1_000_000;
    match seconds {
        0..60 => format!("{seconds}s"),
        60..3600 => format!("{}m {}s", seconds / 60, seconds % 60),
        3600..86_400 => format!("{}h {}m", seconds / 3600, seconds / 60 % 60),
        _ => format!("{}d {}h", seconds / 86_400, seconds / 3600 % 24),
    }
}

fn format_delay(delay_us: u64) -> String {
    if delay_us == 0 { "now".into() } else { format!("in {}", format_time_span(delay_us)) }
}

fn build_rows(explanation: &ExplainResponse) -> Vec<(&'static str, String)> {
    let stat = explanation.stat.unwrap_or_default();
    let cost = explanation.monthly_cost.unwrap_or_default();
    let [total, dram, nvme, archive] =
        [cost.dram + cost.nvme + cost.archive, cost.dram, cost.nvme, cost.archive]
            .map(format_dollars);
    let [fresh, warm, cold] =
        [stat.fresh_bytes, stat.warm_bytes, stat.cold_bytes].map(format_bytes);
    let [logical, stored] = [stat.logical_bytes, stat.stored_bytes].map(format_bytes);
    let moves = explanation.moves.iter().map(|planned| {
        format!("to {} {}", format_tier(planned.tier()), format_delay(planned.delay_us))
    });
    let moves = moves.collect::<Vec<_>>().join(", then ");
    let mut rows = vec![
        ("tier", format_tier(stat.tier()).into()),
        ("reason", format!("{}: {}", explanation.reason, explanation.description)),
        ("idle", format_time_span(stat.idle_time_us)),
        ("size", format!("{logical} logical, {stored} stored")),
        ("copies", format!("{fresh} fresh, {warm} warm, {cold} cold")),
        ("cost", format!("{total} a month (dram {dram}, nvme {nvme}, archive {archive})")),
        ("moves", if moves.is_empty() { "none planned".into() } else { moves }),
    ];
    rows.extend(explanation.upload_delay_us.map(|delay_us| ("upload", format_delay(delay_us))));
    let target = explanation.target.and_then(format_target);
    let scope = &explanation.target_scope;
    rows.extend(target.map(|target| ("target", format!("{target}, set for the {scope}"))));
    rows.extend(explanation.expiry_delay_us.map(|delay_us| ("expiry", format_delay(delay_us))));
    rows.extend(explanation.parts.iter().map(|part| {
        let (size, tier) = (format_bytes(part.bytes), format_tier(part.tier()));
        let next_move = part.move_delay_us.map(|us| format!(", next move {}", format_delay(us)));
        ("part", format!("{size} on {tier}: {}{}", part.reason, next_move.unwrap_or_default()))
    }));
    rows
}
