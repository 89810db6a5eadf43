//! `erase`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Args;
use futures::TryStreamExt;
use tiermem_client::Client;

use crate::address::Address;
use crate::connection::Connection;
use crate::output::{escape_text, print_diagnostic, print_line};

/// The arguments of `erase`.
#[derive(Args)]
pub struct EraseArguments {
    /// Object, group or namespace to delete first
    #[arg(value_name = "NAMESPACE[/GROUP[/OBJECT]]")]
    address: Option<Address>,
    /// Confirm the deletion of a whole namespace
    #[arg(short, long, requires = "address")]
    recursive: bool,
    /// Fail if the erasure is not complete after this time, such as 10m [default: no limit]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    max_wait: Option<Duration>,
    #[command(flatten)]
    connection: Connection,
}

impl EraseArguments {
    /// Deletes the data, and reports the progress of the erasure until it is complete.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let mut is_absent = false;
        if let Some(address) = &self.address {
            is_absent = !has_data(&client, address).await?;
            crate::data::delete_address(&client, address, self.recursive).await?;
        }
        let mut previous = BTreeSet::new();
        let report_progress = |pending: &[String]| {
            let current = BTreeSet::from_iter(pending.iter().cloned());
            for activity in current.difference(&previous) {
                print_diagnostic(format_args!("waiting: {}", escape_text(activity)));
            }
            previous = current;
        };
        let result =
            client.erase_within(self.max_wait.unwrap_or(Duration::MAX), report_progress).await;
        for name in result.context("cannot confirm the erasure")?.lost_nodes {
            print_diagnostic(format_args!("warning: node {name:?} is lost; destroy its disk"));
        }
        // A repeated command finds no data either, so this is not a failure.
        if let Some(address) = self.address.filter(|_| is_absent) {
            print_diagnostic(format_args!(
                "warning: '{address}' did not exist in tenant {:?}; unless it was deleted earlier, \
                 check the address and --tenant",
                client.get_tenant()
            ));
        }
        print_line("erased")
    }
}

/// Whether the object, group or namespace at `address` exists.
async fn has_data(client: &Client, address: &Address) -> Result<bool> {
    Ok(match address.names() {
        [namespace] => client.list_groups(namespace, "").try_next().await?.is_some(),
        [_, _] => address.resolve_group(client)?.stat().await?.version != 0,
        _ => {
            let (group, name) = address.resolve_object(client)?;
            !group.read().metadata(name).no_touch().await?.objects.is_empty()
        }
    })
}
