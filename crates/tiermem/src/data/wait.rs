//! `wait`.

use std::time::Duration;

use anyhow::Result;
use clap::Args;

use crate::address::Address;
use crate::connection::Connection;
use crate::output::{Unchanged, print_line};

/// The arguments of `wait`.
#[derive(Args)]
pub struct WaitArguments {
    /// Group to wait for; it need not exist
    #[arg(value_name = "NAMESPACE/GROUP")]
    address: Address,
    /// Wait until the group has another version than this; an absent group has 0 [default: its current one]
    #[arg(long, value_name = "VERSION")]
    after_version: Option<u64>,
    /// Exit with code 3 if the group has not changed after this time, such as 30s [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_wait: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

impl WaitArguments {
    /// Prints the version of the group after the wait.
    pub async fn run(self) -> Result<()> {
        let group = self.address.resolve_group(&self.connection.create_client()?)?;
        let after_version = match self.after_version {
            Some(version) => version,
            None => group.stat().await?.version,
        };
        let version =
            group.wait_for_change(after_version, self.max_wait.unwrap_or(Duration::MAX)).await?;
        print_line(version)?;
        if version == after_version { Err(Unchanged(version).into()) } else { Ok(()) }
    }
}
