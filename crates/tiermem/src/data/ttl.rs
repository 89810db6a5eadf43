//! `expire`, and the TTLs of objects in the arguments and the output of other commands.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use clap::Args;
use tiermem_client::Kind;
use tiermem_client::api::Object;
use tiermem_proto::round_up_to_microseconds;

use crate::address::Address;
use crate::connection::Connection;
use crate::output::print_line;

/// The arguments of `expire`.
#[derive(Args)]
pub struct ExpireArguments {
    /// Existing object or trace
    #[arg(value_name = "NAMESPACE/GROUP/OBJECT")]
    address: Address,
    /// Time from now to the deletion of the object, such as 14d; or none to remove its TTL
    #[arg(value_name = "TTL", value_parser = parse_ttl_change)]
    ttl: TtlChange,
    #[command(flatten)]
    connection: Connection,
}

/// `None` removes the TTL.
#[derive(Clone)]
struct TtlChange(Option<Duration>);

fn parse_ttl_change(text: &str) -> Result<TtlChange> {
    (text != "none").then(|| parse_object_ttl(text)).transpose().map(TtlChange)
}

pub(super) fn parse_object_ttl(text: &str) -> Result<Duration> {
    let ttl = humantime::parse_duration(text)?;
    ensure!(!ttl.is_zero(), "the TTL is 0, but must be positive");
    Ok(ttl)
}

/// Formats the end of the TTL of `object` as in RFC 3339, if it has one.
pub(super) fn format_expiry_time(object: &Object) -> Option<String> {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(object.expiry_time_us);
    (object.ttl_us != 0).then(|| humantime::format_rfc3339_millis(time).to_string())
}

impl ExpireArguments {
    /// Restarts or removes the TTL, and prints the new version of the group.
    pub async fn run(self) -> Result<()> {
        let (group, name) = self.address.resolve_object(&self.connection.create_client()?)?;
        let snapshot = group.read().metadata(name).no_touch().await?;
        let object = snapshot.objects.get(name).ok_or_else(|| self.address.report_absent())?;
        let commit = group.commit().set_ttl(name, self.ttl.0);
        // The commit skips an object that has expired since the read.
        if object.kind() != Kind::Trace {
            return print_line(commit.if_object_version(name, object.version).await?.version);
        }
        // Appends would fail that condition, so a second read checks the result for a trace.
        let start_time = Instant::now();
        let version = commit.await?.version;
        let snapshot = group.read().metadata(name).no_touch().await?;
        match snapshot.objects.get(name) {
            Some(trace) => ensure!(
                trace.ttl_us == self.ttl.0.map_or(0, round_up_to_microseconds),
                "another client has replaced the trace {name:?} or changed its TTL"
            ),
            None if self.ttl.0.is_some_and(|ttl| ttl <= start_time.elapsed()) => {}
            None => return Err(self.address.report_absent()),
        }
        print_line(version)
    }
}
