//! The options that all client commands share.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use tiermem_client::{Client, ClientOptions};
use tiermem_security::CredentialArguments;

use crate::output::UsageError;

/// Where a node listens, and where a client looks for one, unless an option says otherwise.
pub const DEFAULT_NODE_ADDRESS: &str = "127.0.0.1:7400";

/// The arguments of `status` and of the `list` subcommands.
#[derive(Args)]
pub struct ReportArguments {
    /// Print JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub connection: Connection,
}

/// How to reach the cluster.
#[derive(Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// Endpoints of any nodes of the cluster
    #[arg(
        long,
        env = "TIERMEM_ENDPOINTS",
        default_value = DEFAULT_NODE_ADDRESS,
        value_name = "HOST:PORT,..."
    )]
    pub endpoints: String,
    /// Limit for each call, retries included, such as 500ms or 2m; a plain number means seconds
    #[arg(long, default_value = "10s", value_parser = parse_timeout, value_name = "DURATION")]
    pub timeout: Duration,
    /// Tenant whose data an admin addresses [default: that of the token, or "default"]
    #[arg(long = "tenant", value_name = "NAME")]
    selected_tenant: Option<String>,
    #[command(flatten)]
    pub access: CredentialArguments,
}

impl Connection {
    /// The elements of `--endpoints`.
    pub fn list_endpoints(&self) -> Vec<String> {
        let endpoints = self.endpoints.split(',').map(str::trim);
        endpoints.filter(|endpoint| !endpoint.is_empty()).map(String::from).collect()
    }

    /// Creates a client, which connects at its first call.
    pub fn create_client(&self) -> Result<Client> {
        let credentials = Some(self.access.resolve()?);
        let options =
            ClientOptions { timeout: self.timeout, credentials, ..ClientOptions::default() };
        let client = Client::new(&self.endpoints, options).map_err(UsageError::from)?;
        Ok(match &self.selected_tenant {
            Some(tenant) => client.with_tenant(tenant).map_err(UsageError::from)?,
            None => client,
        })
    }
}

fn parse_timeout(text: &str) -> Result<Duration> {
    let timeout = match text.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds)?,
        Err(_) => humantime::parse_duration(text)?,
    };
    ensure!(!timeout.is_zero(), "the timeout must be positive");
    Ok(timeout)
}
