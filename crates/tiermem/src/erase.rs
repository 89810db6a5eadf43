//! `erase`.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::TryStreamExt;
use tiermem_client::{Client, format_boundary_warning};
use tiermem_proto::GroupKey;
use tiermem_proto::boundary::{decode_group_name, resolve_in_namespace};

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
            check_erasure_is_allowed(&client).await.context("nothing was deleted")?;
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
        let result = result.with_context(|| match &self.address {
            Some(address) => format!("'{address}' is deleted, but cannot confirm the erasure"),
            None => "cannot confirm the erasure".into(),
        });
        let response = result?;
        for name in &response.lost_nodes {
            print_diagnostic(format_args!("warning: node {name:?} is lost; destroy its disk"));
        }
        // A repeated command finds no data either, so this is not a failure.
        if let Some(address) = self.address.as_ref().filter(|_| is_absent) {
            print_diagnostic(format_args!(
                "warning: '{address}' did not exist in tenant {:?}; unless it was deleted earlier, \
                 check the address and --tenant",
                client.get_tenant()
            ));
        }
        if let Some(address) = &self.address {
            let boundaries = describe_retained_prefixes(&client, address).await?;
            ensure!(
                boundaries.is_empty(),
                "the data is erased, but the start of an erased group name remains: {}; only an \
                 export and import into a new cluster removes it",
                boundaries.join(", ")
            );
        } else if let Some(warning) = format_boundary_warning(&response) {
            // No operator can remove the cause, and it may be a typed boundary that no group ever had.
            print_diagnostic(format_args!("warning: {warning}"));
            return print_line(match response.retaining_shard_ids.is_empty() {
                true => "removed; the shard boundaries were not checked",
                false => "removed, except for names in shard boundaries",
            });
        }
        print_line("erased")
    }
}

/// Fails if the cluster would refuse the erasure, which only an admin can request.
async fn check_erasure_is_allowed(client: &Client) -> Result<()> {
    client.get_versions().await?;
    Ok(())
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

/// Describes each shard boundary that begins like a group at `address`, but like no remaining group.
async fn describe_retained_prefixes(client: &Client, address: &Address) -> Result<Vec<String>> {
    let ([namespace] | [namespace, _]) = address.names() else { return Ok(Vec::new()) };
    let key = GroupKey::encode_prefix(client.get_tenant(), namespace, "");
    let mut prefixes = Vec::new();
    for shard in client.get_routing().await?.shards {
        let is_inside = resolve_in_namespace(&shard.start_key, &key).is_some();
        let Some(bound) = decode_group_name(&shard.start_key).filter(|_| is_inside) else {
            continue;
        };
        let pairs = bound.chars().zip(address.names().get(1).unwrap_or(&bound).chars());
        let prefix =
            String::from_iter(pairs.map_while(|(left, right)| (left == right).then_some(left)));
        if !prefix.is_empty() && client.list_groups(namespace, &prefix).try_next().await?.is_none()
        {
            prefixes
                .push(format!("the lower boundary of shard {} keeps {prefix:?}", shard.shard_id));
        }
    }
    Ok(prefixes)
}
