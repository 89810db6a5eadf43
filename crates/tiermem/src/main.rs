//! Tiered long-term memory for AI agents: the servers and their command line.

mod access;
mod address;
mod admin;
mod allocator;
mod archive_claims;
mod backup;
mod connection;
mod data;
mod demo;
mod erase;
#[cfg(test)]
mod fuzzing;
mod logging;
mod mcp;
mod memory_limit;
mod output;
mod planned_stop;
mod policy;
mod server;
mod shard;
mod signal;
mod status;
mod timestamp;
mod transfer;
mod up;
mod upgrade;

use std::num::NonZero;
use std::process::ExitCode;

use anyhow::{Context, Result};
use clap::{Parser, Subcommand};
use tokio::runtime::Builder;

/// The worker threads of every command that is not a server.
const CLIENT_WORKER_THREADS: usize = 2;

/// Tiered long-term memory for AI agents.
#[derive(Parser)]
#[command(name = "tiermem", version, after_help = address::HELP)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show memory sinking through the tiers on a temporary cluster (about a minute)
    Demo(demo::DemoArguments),
    /// Start or reopen a local cluster and stay in the foreground
    Up(up::UpArguments),
    /// Generate credentials, or create a cluster from five or more running nodes
    Init(admin::InitArguments),
    /// Back up all changes to the archive now, and wait for that
    Backup(backup::BackupArguments),
    /// Create a cluster on five or more empty nodes from the backups in their archive
    Restore(backup::RestoreArguments),
    /// Run and manage nodes
    #[command(subcommand)]
    Node(NodeCommand),
    /// Manage tenants and their quotas
    #[command(subcommand)]
    Tenant(access::TenantCommand),
    /// Manage tokens
    #[command(subcommand)]
    Token(access::TokenCommand),
    /// Print or change the cluster policy: placement, prices, erasure and splits
    #[command(subcommand)]
    Policy(policy::PolicyCommand),
    /// List and split shards
    #[command(subcommand)]
    Shard(shard::ShardCommand),
    /// Inspect and finalize a rolling upgrade
    #[command(subcommand)]
    Upgrade(upgrade::UpgradeCommand),
    /// Run the bundled archive service, and manage the claims of cluster copies on the archive
    #[command(subcommand)]
    Archive(ArchiveCommand),
    /// Print health, bytes per tier, migration backlog and monthly cost
    Status(connection::ReportArguments),
    /// Store a file or standard input as an object
    Put(data::PutArguments),
    /// Write an object to standard output or a file
    Get(data::GetArguments),
    /// Find objects by vector, keywords and attributes
    Search(data::SearchArguments),
    /// Append records to a trace
    Append(data::AppendArguments),
    /// Print the newest records of a trace
    Tail(data::TailArguments),
    /// Wait until a group changes, and print its version
    Wait(data::WaitArguments),
    /// Remove the oldest records of a trace, and keep the offsets of the others
    Trim(data::TrimArguments),
    /// Restart or remove the TTL of an object or a trace, and keep its data
    Expire(data::ExpireArguments),
    /// List namespaces, the groups of a namespace or the objects of a group
    Ls(data::ListArguments),
    /// Delete an object, a group or a namespace
    Rm(data::RemoveArguments),
    /// Remove deleted data from all disks now, and wait for that
    Erase(erase::EraseArguments),
    /// Describe a group or an object without touching it
    Stat(data::StatArguments),
    /// Move a group to a tier, where it stays until its next touch
    Move(data::MoveArguments),
    /// Print where a group is, why, what it costs and when it moves, without touching it
    Explain(data::ExplainArguments),
    /// Start to promote a group, or the most recently used groups of a namespace
    Prefetch(data::PrefetchArguments),
    /// Set or print the latency target, pin and TTL of a namespace, a group or an object
    Override(data::OverrideArguments),
    /// Write a tenant or a namespace to a directory without touching it; repeat to resume
    Export(transfer::ExportArguments),
    /// Restore an export with its ages, keeping existing groups; repeat to resume
    Import(transfer::ImportArguments),
    /// Serve memory tools to an MCP client over standard input and output
    Mcp(mcp::McpArguments),
}

#[derive(Subcommand)]
enum NodeCommand {
    /// Run one node in the foreground
    Run(server::NodeArguments),
    /// List the nodes of the cluster
    List(connection::ReportArguments),
    /// Exit with 0 only if all data stays available without some nodes or a zone
    CanStop(planned_stop::CanStopArguments),
    /// Restart or upgrade all nodes with a command of yours, one zone at a time
    Restart(planned_stop::RestartArguments),
    /// Move all replicas and payloads off a node, and wait until it holds nothing
    Drain(admin::DrainArguments),
    /// Declare that nodes never return, so that their shards continue without them
    DeclareLost(admin::DeclareLostArguments),
}

#[derive(Subcommand)]
enum ArchiveCommand {
    /// Run the S3-compatible archive service in the foreground
    Run(server::ArchiveArguments),
    #[command(flatten)]
    Claim(archive_claims::ClaimCommand),
}

impl Command {
    fn get_server_arguments(&self) -> Option<&server::ServerArguments> {
        match self {
            Self::Node(NodeCommand::Run(arguments)) => Some(&arguments.server),
            Self::Archive(ArchiveCommand::Run(arguments)) => Some(&arguments.server),
            _ => None,
        }
    }

    async fn run(self) -> Result<()> {
        match self {
            Self::Demo(arguments) => demo::run_demo(arguments).await,
            Self::Up(arguments) => arguments.run().await,
            Self::Backup(arguments) => arguments.run().await,
            Self::Restore(arguments) => arguments.run().await,
            Self::Init(arguments) => arguments.run().await,
            Self::Node(NodeCommand::Run(arguments)) => arguments.run().await,
            Self::Node(NodeCommand::List(arguments)) => arguments.print_nodes().await,
            Self::Node(NodeCommand::CanStop(arguments)) => arguments.run().await,
            Self::Node(NodeCommand::Restart(arguments)) => arguments.run().await,
            Self::Node(NodeCommand::Drain(arguments)) => arguments.run().await,
            Self::Node(NodeCommand::DeclareLost(arguments)) => arguments.run().await,
            Self::Archive(ArchiveCommand::Run(arguments)) => arguments.run().await,
            Self::Archive(ArchiveCommand::Claim(command)) => command.run().await,
            Self::Tenant(command) => command.run().await,
            Self::Token(command) => command.run().await,
            Self::Policy(command) => command.run().await,
            Self::Upgrade(command) => command.run().await,
            Self::Shard(command) => command.run().await,
            Self::Status(arguments) => arguments.print_cluster().await,
            Self::Put(arguments) => arguments.run().await,
            Self::Get(arguments) => arguments.run().await,
            Self::Search(arguments) => arguments.run().await,
            Self::Append(arguments) => arguments.run().await,
            Self::Tail(arguments) => arguments.run().await,
            Self::Wait(arguments) => arguments.run().await,
            Self::Trim(arguments) => arguments.run().await,
            Self::Expire(arguments) => arguments.run().await,
            Self::Ls(arguments) => arguments.run().await,
            Self::Rm(arguments) => arguments.run().await,
            Self::Erase(arguments) => arguments.run().await,
            Self::Stat(arguments) => arguments.run().await,
            Self::Move(arguments) => arguments.run().await,
            Self::Explain(arguments) => arguments.run().await,
            Self::Prefetch(arguments) => arguments.run().await,
            Self::Override(arguments) => arguments.run().await,
            Self::Export(arguments) => arguments.run().await,
            Self::Import(arguments) => arguments.run().await,
            Self::Mcp(arguments) => arguments.run().await,
        }
    }
}

fn run_command(command: Command) -> Result<()> {
    let server = command.get_server_arguments();
    logging::install_logger(server.map(|server| server.log_format));
    if server.is_some() {
        allocator::retain_freed_memory();
    }
    let worker_threads = match server {
        Some(server) => server.get_worker_threads(),
        None => NonZero::new(CLIENT_WORKER_THREADS).expect("the constant is positive"),
    };
    // A node starts its own pool of workers beside this runtime.
    let mut builder = match command {
        Command::Node(NodeCommand::Run(_)) => Builder::new_current_thread(),
        _ => Builder::new_multi_thread(),
    };
    let runtime = builder
        .worker_threads(worker_threads.get())
        .max_blocking_threads(tiermem_server::Workers::MAX_BLOCKING_THREAD_COUNT)
        .enable_all()
        .build()
        .context("cannot start the runtime")?;
    let result = runtime.block_on(command.run());
    // Dropping the runtime would wait for a pending read of standard input.
    runtime.shutdown_background();
    result
}

fn main() -> ExitCode {
    match run_command(Arguments::parse().command) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) if error.is::<output::StdoutClosed>() => ExitCode::SUCCESS,
        Err(error) if error.is::<output::Unchanged>() => {
            output::print_diagnostic(error);
            ExitCode::from(3)
        }
        Err(error) => {
            output::print_diagnostic(format_args!("error: {}", output::format_error(&error)));
            if error.is::<output::UsageError>() {
                return ExitCode::from(2);
            }
            let signal = error.downcast_ref::<signal::Interrupted>();
            signal.map_or(ExitCode::FAILURE, signal::Interrupted::end_process)
        }
    }
}
