//! `ls`, `rm`, `stat` and `move`.

use std::fmt::Write;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::TryStreamExt;
use serde_json::{Value, json};
use tiermem_client::{Group, Kind, NameRange, NameStream, RangeRead, Tier, limits};

use super::overrides::format_microseconds;
use super::ttl::format_expiry_time;
use crate::address::{Address, escape_name};
use crate::connection::Connection;
use crate::output::{UsageError, format_kind, format_tier, print_json, print_table, write_stdout};

/// A migration takes time in proportion to the size of its group.
const MIN_MOVE_TIMEOUT: Duration = Duration::from_secs(600);

/// The arguments of `ls`.
#[derive(Args)]
pub struct ListArguments {
    /// Namespace or group to list [default: all namespaces]
    #[arg(value_name = "NAMESPACE[/GROUP]", value_parser = Address::parse_container)]
    address: Option<Address>,
    /// List only the names that start with this text, which has no escapes
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    prefix: String,
    /// Print the kind, size and version before the name of each object
    #[arg(short, long)]
    long: bool,
    /// Print the end of the TTL of each object before its name, or - if it has none
    #[arg(long)]
    expiry: bool,
    #[command(flatten)]
    connection: Connection,
}

impl ListArguments {
    /// Prints one escaped name on each line, in byte order.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let Some(address) = &self.address else {
            return print_names(client.list_namespaces(&self.prefix), 0).await;
        };
        match address.names() {
            [namespace] => print_names(client.list_groups(namespace, &self.prefix), 1).await,
            _ => self.print_objects(address, address.resolve_group(&client)?).await,
        }
    }

    async fn print_objects(&self, address: &Address, group: Group) -> Result<()> {
        let range = Some(NameRange { prefix: self.prefix.clone(), ..NameRange::default() });
        let limit = limits::MAX_PAGE_LENGTH as u32;
        let mut selection = RangeRead { range, limit, metadata_only: true, ..RangeRead::default() };
        loop {
            let mut snapshot = group.read().range(selection.clone()).no_touch().await?;
            ensure!(snapshot.version != 0, address.report_absent());
            let page = snapshot.ranges.pop().unwrap_or_default();
            let mut text = String::new();
            for object in page.objects {
                if self.long {
                    let (kind, size, version) =
                        (format_kind(object.kind()), object.size, object.version);
                    write!(text, "{kind:6} {size:10} {version:8} ")?;
                }
                if self.expiry {
                    write!(text, "{:24} ", format_expiry_time(&object).as_deref().unwrap_or("-"))?;
                }
                writeln!(text, "{}", escape_name(&object.name, 2))?;
            }
            write_stdout(text.as_bytes())?;
            if page.next_cursor.is_empty() {
                return Ok(());
            }
            selection.cursor = page.next_cursor;
        }
    }
}

async fn print_names(mut names: NameStream, depth: usize) -> Result<()> {
    while let Some(name) = names.try_next().await? {
        write_stdout(format!("{}\n", escape_name(&name, depth)).as_bytes())?;
    }
    Ok(())
}

/// The arguments of `rm`.
#[derive(Args)]
pub struct RemoveArguments {
    /// Object, trace, group or namespace to delete; an absent one is not an error
    #[arg(value_name = "NAMESPACE[/GROUP[/OBJECT]]")]
    address: Address,
    /// Confirm the deletion of a whole namespace
    #[arg(short, long)]
    recursive: bool,
    #[command(flatten)]
    connection: Connection,
}

impl RemoveArguments {
    /// Deletes the data.
    pub async fn run(self) -> Result<()> {
        delete_address(&self.connection.create_client()?, &self.address, self.recursive).await
    }
}

/// Deletes what `address` names. A namespace needs `is_recursive`.
pub async fn delete_address(
    client: &tiermem_client::Client,
    address: &Address,
    is_recursive: bool,
) -> Result<()> {
    match address.names() {
        [namespace] if is_recursive => {
            client.delete_namespace(namespace.as_str()).await.map(drop)?
        }
        [_] => bail!(UsageError(format!(
            "'{address}' is a namespace; pass --recursive to delete all its groups"
        ))),
        [_, _] => address.resolve_group(client)?.delete().await?,
        _ => {
            let (group, name) = address.resolve_object(client)?;
            group.commit().delete(name).await?;
        }
    }
    Ok(())
}

/// The arguments of `stat`.
#[derive(Args)]
pub struct StatArguments {
    /// Group or object to describe
    #[arg(value_name = "NAMESPACE/GROUP[/OBJECT]")]
    address: Address,
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    connection: Connection,
}

type Fields = Vec<(&'static str, Value)>;

impl StatArguments {
    /// Prints the description, with the same keys as text and as JSON.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let fields = if self.address.names().len() == 3 {
            let (group, name) = self.address.resolve_object(&client)?;
            describe_object(&group, name).await?
        } else {
            describe_group(&self.address.resolve_group(&client)?).await?
        };
        let fields = fields.ok_or_else(|| self.address.report_absent())?;
        if self.json {
            return print_json(&Value::from_iter(fields));
        }
        print_table(fields.into_iter().map(|(key, value)| match value {
            Value::String(text) => [key.into(), text],
            _ => [key.into(), value.to_string()],
        }))
    }
}

async fn describe_group(group: &Group) -> Result<Option<Fields>> {
    let stat = group.stat().await?;
    Ok((stat.version != 0).then(|| {
        vec![
            ("tier", format_tier(stat.tier()).into()),
            ("version", stat.version.into()),
            ("object_count", stat.object_count.into()),
            ("logical_bytes", stat.logical_bytes.into()),
            ("stored_bytes", stat.stored_bytes.into()),
            ("idle_seconds", Duration::from_micros(stat.idle_time_us).as_secs().into()),
            ("fresh_bytes", stat.fresh_bytes.into()),
            ("warm_bytes", stat.warm_bytes.into()),
            ("cold_bytes", stat.cold_bytes.into()),
            ("archive_move_count", stat.archive_move_count.into()),
            ("dram_move_count", stat.dram_move_count.into()),
        ]
    }))
}

async fn describe_object(group: &Group, name: &str) -> Result<Option<Fields>> {
    let snapshot = group.read().metadata(name).no_touch().await?;
    Ok(snapshot.objects.get(name).map(|object| {
        let mut fields = vec![
            ("tier", format_tier(snapshot.tier).into()),
            ("version", object.version.into()),
            ("kind", format_kind(object.kind()).into()),
            ("size", object.size.into()),
            match object.kind() {
                Kind::Trace => ("trace_length", object.trace_length.into()),
                _ => ("metadata", json!(object.metadata)),
            },
        ];
        if let Some(time) = format_expiry_time(object) {
            fields.push(("ttl", format_microseconds(object.ttl_us).into()));
            fields.push(("expiry_time", time.into()));
        }
        fields
    }))
}

/// The arguments of `move`.
#[derive(Args)]
pub struct MoveArguments {
    /// Group to move
    #[arg(value_name = "NAMESPACE/GROUP")]
    address: Address,
    /// Target tier
    #[arg(ignore_case = true)]
    #[arg(value_parser = PossibleValuesParser::new(["dram", "nvme", "archive"]).map(parse_tier))]
    tier: Tier,
    #[command(flatten)]
    connection: Connection,
}

fn parse_tier(name: String) -> Tier {
    Tier::from_str_name(&format!("TIER_{}", name.to_uppercase())).expect("clap checks the name")
}

impl MoveArguments {
    /// Moves the group and returns after the cutover.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        // This call reports an unreachable cluster within the normal timeout.
        let stat = self.address.resolve_group(&client)?.stat().await?;
        ensure!(stat.version != 0, self.address.report_absent());
        let client = client.with_timeout(self.connection.timeout.max(MIN_MOVE_TIMEOUT));
        Ok(self.address.resolve_group(&client)?.move_to(self.tier).await?)
    }
}
