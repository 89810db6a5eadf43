//! `upgrade status` and `upgrade finalize`.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use tiermem_client::api::{ClusterVersions, NodeVersions};
use tiermem_proto::codec::version::VersionRange;

use crate::connection::{Connection, ReportArguments};
use crate::output::{escape_text, print_json, print_line, print_table};

/// The subcommands of `upgrade`.
#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Print the active cluster version, and the versions that each node supports and has applied
    Status(ReportArguments),
    /// Activate the newest cluster version once all nodes support it; no rollback is possible then
    Finalize(Connection),
}

impl UpgradeCommand {
    /// Runs the command.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Status(arguments) => print_versions(arguments).await,
            Self::Finalize(connection) => print_active_version(
                connection.create_client()?.finalize_upgrade().await?.active_version,
            ),
        }
    }
}

fn print_active_version(version: u32) -> Result<()> {
    print_line(format_args!("cluster version {version} is active"))
}

async fn print_versions(arguments: ReportArguments) -> Result<()> {
    let ClusterVersions { active_version, nodes } =
        arguments.connection.create_client()?.get_versions().await?;
    if arguments.json {
        let convert_node = |node: &NodeVersions| {
            json!({
                "name": node.name,
                "reachable": node.reachable,
                "min_version": node.reachable.then_some(node.min_version),
                "max_version": node.reachable.then_some(node.max_version),
                "applied_version": node.reachable.then_some(node.applied_version),
            })
        };
        let nodes: Vec<_> = nodes.iter().map(convert_node).collect();
        return print_json(&json!({ "active_version": active_version, "nodes": nodes }));
    }
    let format_row = |node: &NodeVersions| {
        let (name, supported) =
            (escape_text(&node.name), VersionRange::new(node.min_version, node.max_version));
        match node.reachable {
            true => [name, supported.to_string(), node.applied_version.to_string()],
            false => [name, "unreachable".into(), "-".into()],
        }
    };
    print_active_version(active_version)?;
    let header = ["NAME", "SUPPORTED", "APPLIED"].map(String::from);
    print_table(std::iter::once(header).chain(nodes.iter().map(format_row)))
}
