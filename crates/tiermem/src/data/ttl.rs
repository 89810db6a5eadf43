//! `expire`, and the TTLs of objects in the arguments and the output of other commands.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use clap::Args;
use tiermem_client::api::Object;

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
        // The commit would skip an object that has expired since the read. Appends change the version of
        // a trace, so a busy one has no such condition.
        let commit = match object.kind() {
            tiermem_client::Kind::Trace => commit,
            _ => commit.if_object_version(name, object.version),
        };
        print_line(commit.await?.version)
    }
}
