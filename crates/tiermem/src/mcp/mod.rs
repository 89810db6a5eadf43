//! `mcp`: a Model Context Protocol server, whose memories are objects of one group.

mod arguments;
mod exact_json;
mod input;
mod memories;
mod messages;
mod schemas;
mod tools;
mod transport;

use anyhow::{Context, Result};
use clap::Args;
use rmcp::ServiceExt;
use rmcp::service::ServerInitializeError;
use tiermem_client::limits;

use crate::connection::Connection;

/// The arguments of `mcp`.
#[derive(Args)]
pub struct McpArguments {
    /// Namespace of the memories, typically one user
    #[arg(long)]
    namespace: String,
    /// Group of the memories; the tools reach no other
    #[arg(long, default_value = "memories")]
    group: String,
    #[command(flatten)]
    connection: Connection,
}

impl McpArguments {
    /// Serves one client until it closes standard input.
    pub async fn run(self) -> Result<()> {
        limits::validate_group(&self.namespace, &self.group)?;
        let client = self.connection.create_client()?;
        let tools = tools::MemoryTools::new(client, self.namespace, self.group);
        let service = match tools.serve(transport::StdioTransport::new()).await {
            Err(ServerInitializeError::ConnectionClosed(_)) => return Ok(()),
            result => result.context("standard input is not an MCP client")?,
        };
        service.waiting().await?;
        Ok(())
    }
}
