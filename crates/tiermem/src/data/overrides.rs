//! `override`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;
use serde_json::json;
use tiermem_client::api::{GetOverridesRequest, SetOverridesRequest, target};
use tiermem_client::{Target, Tier, encode_ttl, limits};
use tiermem_config::PlacementTarget;

use crate::address::Address;
use crate::connection::Connection;
use crate::output::{UsageError, format_tier, print_json, print_table};

const DAY_US: u64 = 86_400_000_000;

/// The arguments of `override`.
#[derive(Args)]
pub struct OverrideArguments {
    /// Namespace, or existing group or object
    #[arg(value_name = "NAMESPACE[/GROUP[/OBJECT]]")]
    address: Address,
    /// A latency such as 50ms; dram, nvme or archive to pin; or none to remove the target
    #[arg(long, value_parser = parse_target)]
    target: Option<Target>,
    /// Time from the latest commit to the deletion of a whole group, such as 30d; never to exempt a
    /// group from the TTL of its namespace; or none to remove the TTL
    #[arg(long = "ttl", value_name = "TTL", value_parser = parse_ttl)]
    ttl_us: Option<u64>,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

fn parse_target(text: &str) -> Result<Target, String> {
    if text == "none" {
        return Ok(Target::default());
    }
    Ok(match text.parse()? {
        PlacementTarget::Latency(latency) => Target::from_latency(latency),
        PlacementTarget::Dram => Target::from_pin(Tier::Dram),
        PlacementTarget::Nvme => Target::from_pin(Tier::Nvme),
        PlacementTarget::Archive => Target::from_pin(Tier::Archive),
    })
}

fn parse_ttl(text: &str) -> Result<u64> {
    Ok(encode_ttl(match text {
        "none" => None,
        "never" => Some(Duration::MAX),
        _ => Some(humantime::parse_duration(text)?),
    })?)
}

/// The largest unit is the day, because the months and years of `humantime` are no whole days.
pub(super) fn format_microseconds(time_us: u64) -> String {
    let rest = Duration::from_micros(time_us % DAY_US);
    match time_us / DAY_US {
        0 | 1 => humantime::format_duration(Duration::from_micros(time_us)).to_string(),
        day_count if rest.is_zero() => format!("{day_count}days"),
        day_count => format!("{day_count}days {}", humantime::format_duration(rest)),
    }
}

/// Formats `target` as `--target` takes it.
pub(super) fn format_target(target: Target) -> Option<String> {
    Some(match target.value? {
        target::Value::LatencyUs(latency_us) => format_microseconds(latency_us),
        target::Value::Pin(tier) => format_tier(Tier::try_from(tier).ok()?).into(),
    })
}

impl OverrideArguments {
    /// Applies the given changes atomically, and prints what is then set at the address.
    pub async fn run(self) -> Result<()> {
        let (client, names) = (self.connection.create_client()?, self.address.names());
        let (namespace, group, object) =
            (names[0].clone(), names.get(1).cloned(), names.get(2).cloned());
        let query = GetOverridesRequest { namespace, group, object };
        if self.target.is_some() || self.ttl_us.is_some() {
            let GetOverridesRequest { namespace, group, object } = query.clone();
            let Self { target, ttl_us, .. } = self;
            let change = SetOverridesRequest {
                namespace,
                group,
                object,
                target,
                ttl_us,
                ..Default::default()
            };
            limits::validate_override_change(client.get_tenant(), &change)
                .map_err(UsageError::from)?;
            client.set_overrides(change).await?;
        }
        let overrides = client.get_overrides(query).await?;
        let target = overrides.target.and_then(format_target);
        let ttl = overrides.ttl_us.map(|ttl_us| match ttl_us {
            u64::MAX => "never".into(),
            _ => format_microseconds(ttl_us),
        });
        if self.json {
            return print_json(&json!({"target": target, "ttl": ttl}));
        }
        let rows = [("target", target), ("ttl", ttl)];
        print_table(rows.map(|(key, text)| [key.into(), text.unwrap_or_else(|| "none".into())]))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ttl_is_printed_without_months_and_years() {
        for text in ["1h 30m", "1day 2h", "30days", "90days", "400days 1s"] {
            assert_eq!(format_microseconds(parse_ttl(text).unwrap()), text);
        }
    }
}
