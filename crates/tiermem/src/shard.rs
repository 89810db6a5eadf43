//! `shard list`, `shard split` and `shard repair`.

use std::collections::BTreeMap;

use anyhow::{Result, bail};
use clap::{Args, Subcommand};
use serde_json::json;
use tiermem_client::api::{ReplicaStatus, SplitShardRequest};
use tiermem_proto::boundary::decode_group_name;

use crate::address::{Address, escape_name};
use crate::connection::{Connection, ReportArguments};
use crate::output::{escape_text, format_bytes, print_json, print_line, print_table};

/// The subcommands of `shard`.
#[derive(Subcommand)]
pub enum ShardCommand {
    /// List the shards in key order
    List(ReportArguments),
    /// Split a shard in two, and print the ID of the upper half
    Split(SplitArguments),
    /// Resume a shard whose replicas have halted because of a wrong stored row
    Repair(RepairArguments),
}

/// The arguments of `shard repair`.
#[derive(Args)]
pub struct RepairArguments {
    /// ID of the shard, as `tiermem status` names it
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    shard: u32,
    /// Delete the groups with damaged rows, if the shard cannot resume otherwise
    #[arg(long)]
    accept_data_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

/// The arguments of `shard split`.
#[derive(Args)]
pub struct SplitArguments {
    /// ID of the shard to halve
    #[arg(value_parser = clap::value_parser!(u32).range(1..), required_unless_present = "at")]
    shard: Option<u32>,
    /// Split before NAMESPACE, or after NAMESPACE/GROUP. GROUP is stored for ever and cannot be
    /// erased, so use a short prefix
    #[arg(long, value_name = "ADDRESS", conflicts_with = "shard")]
    at: Option<Address>,
    #[command(flatten)]
    connection: Connection,
}

impl ShardCommand {
    /// Runs the command.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::List(arguments) => list_shards(arguments).await,
            Self::Split(arguments) => split_shard(arguments).await,
            Self::Repair(RepairArguments { shard, accept_data_loss, connection }) => {
                connection.create_client()?.repair_shard(shard, accept_data_loss).await?;
                print_line(format_args!("shard {shard} has resumed"))
            }
        }
    }
}

async fn split_shard(SplitArguments { shard, at, connection }: SplitArguments) -> Result<()> {
    let client = connection.create_client()?;
    let (namespace, group) = match at.as_ref().map_or(&[][..], Address::names) {
        [] => Default::default(),
        [namespace] => (namespace.clone(), String::new()),
        [namespace, group] => (namespace.clone(), group.clone()),
        _ => bail!("--at names an object, but it must be NAMESPACE or NAMESPACE/GROUP"),
    };
    let (shard_id, tenant) = (shard.unwrap_or(0), client.get_tenant().to_owned());
    let request = SplitShardRequest { shard_id, tenant, namespace, group };
    print_line(client.split_shard(request).await?.shard_id)
}

async fn list_shards(arguments: ReportArguments) -> Result<()> {
    let client = arguments.connection.create_client()?;
    let (routing, status) = (client.get_routing().await?, client.get_status().await?);
    let mut leaders: BTreeMap<u32, &ReplicaStatus> = BTreeMap::new();
    for node in &status.nodes {
        for replica in node.replicas.iter().filter(|replica| replica.leader_id == node.node_id) {
            let leader = leaders.entry(replica.shard_id).or_insert(replica);
            *leader = std::cmp::max_by_key(*leader, replica, |replica| replica.term);
        }
    }
    let get_name = |id: &u32| {
        let node = routing.nodes.iter().find(|node| node.node_id == *id);
        node.map_or(id.to_string(), |node| node.name.clone())
    };
    let header = ["SHARD", "START", "LEADER", "REPLICAS", "GROUPS", "PAYLOADS"];
    let (mut rows, mut objects) = (vec![header.map(String::from)], Vec::new());
    for shard in &routing.shards {
        let leader = leaders.get(&shard.shard_id);
        let replica_ids = leader.map_or(&shard.replica_ids, |leader| &leader.voter_ids);
        let replicas: Vec<String> = replica_ids.iter().map(get_name).collect();
        let (start, leader_name) =
            (format_key(&shard.start_key), leader.map(|leader| get_name(&leader.leader_id)));
        let group_count = leader.map(|leader| leader.group_count);
        let bytes = leader.map(|leader| leader.fresh_bytes + leader.warm_bytes + leader.cold_bytes);
        objects.push(json!({
            "shard_id": shard.shard_id, "start": start, "leader": leader_name, "replicas": replicas,
            "group_count": group_count, "payload_bytes": bytes,
        }));
        let [leader_name, group_count, bytes] =
            [leader_name, group_count.map(|count| count.to_string()), bytes.map(format_bytes)]
                .map(|text| text.unwrap_or("-".into()));
        let (id, start) = (shard.shard_id.to_string(), escape_text(&start));
        rows.push([id, start, leader_name, replicas.join(","), group_count, bytes]);
    }
    if arguments.json { print_json(&objects.into()) } else { print_table(rows) }
}

/// Formats the hash of a start key, and the group name after which its namespace was split.
fn format_key(key: &[u8]) -> String {
    let hash = (0..tiermem_proto::GroupKey::HASH_LENGTH)
        .map(|index| format!("{:02x}", key.get(index).unwrap_or(&0)));
    let hash: String = hash.collect();
    match decode_group_name(key) {
        Some(name) => format!("{hash} after {}", escape_name(&name, 1)),
        None => hash,
    }
}
