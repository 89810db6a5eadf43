//! `archive claims`, `archive hold`, `archive forget` and `archive take-ownership`.

use std::io::Write;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use clap::{Arg, Subcommand};
use serde_json::json;
use tiermem_client::api::ArchiveClaim;

use crate::connection::{Connection, ReportArguments};
use crate::output::{escape_text, print_json, print_table};

/// The subcommands of `archive` that concern copies of the cluster.
#[derive(Subcommand)]
pub enum ClaimCommand {
    /// List the claims of this cluster and its copies on the archive
    #[command(mut_arg("timeout", extend_default_timeout))]
    Claims(ReportArguments),
    /// Before you copy the node directories, keep all packs until `tiermem archive forget`. Prints the claim ID
    #[command(mut_arg("timeout", extend_default_timeout))]
    Hold {
        #[command(flatten)]
        connection: Connection,
    },
    /// Declare that a copy never runs again, so that the packs which only it needs are deleted
    #[command(mut_arg("timeout", extend_default_timeout))]
    Forget {
        /// ID of its claim, from `tiermem archive claims`
        claim: String,
        #[command(flatten)]
        connection: Connection,
    },
    /// After a move or a restore, declare that the original and all other copies never run again.
    /// The packs that only they need are deleted. It also accepts an archive that has lost its contents
    #[command(mut_arg("timeout", extend_default_timeout))]
    TakeOwnership {
        #[command(flatten)]
        connection: Connection,
    },
}

/// Each of these commands waits for a series of archive requests.
fn extend_default_timeout(timeout: Arg) -> Arg {
    timeout.default_value("60s")
}

impl ClaimCommand {
    /// Runs the command.
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Claims(arguments) => print_claims(arguments).await,
            Self::Hold { connection } => {
                let id = connection.create_client()?.create_archive_hold().await?;
                writeln!(std::io::stdout(), "{id}")
                    .with_context(|| format!("the hold {id} exists, but cannot be printed"))
            }
            Self::Forget { claim, connection } => {
                Ok(connection.create_client()?.forget_archive_claim(&claim).await?)
            }
            Self::TakeOwnership { connection } => {
                Ok(connection.create_client()?.take_archive_ownership().await?)
            }
        }
    }
}

/// The last second that RFC 3339 can express.
const MAX_UNIX_TIME: Duration = Duration::from_secs(253_402_300_799);

async fn print_claims(arguments: ReportArguments) -> Result<()> {
    let claims = arguments.connection.create_client()?.list_archive_claims().await?;
    if arguments.json {
        let describe_claim = |claim: &ArchiveClaim| {
            json!({
                "id": claim.id,
                "is_own": claim.is_own,
                "is_copy": claim.is_copy,
                "is_hold": claim.is_hold,
                "write_time_us": claim.write_time_us,
                "endpoints": claim.endpoints,
            })
        };
        return print_json(&claims.iter().map(describe_claim).collect());
    }
    let rows = claims.iter().map(|claim| {
        let write_time = Duration::from_micros(claim.write_time_us).min(MAX_UNIX_TIME);
        let role = match (claim.is_hold, claim.is_copy) {
            (true, _) => "hold",
            (false, true) => "copy",
            (false, false) => "owner",
        };
        [
            claim.id.clone(),
            if claim.is_own { "this" } else { "other" }.to_owned(),
            role.to_owned(),
            humantime::format_rfc3339_seconds(SystemTime::UNIX_EPOCH + write_time).to_string(),
            escape_text(&claim.endpoints.join(",")),
        ]
    });
    let header = ["CLAIM", "CLUSTER", "ROLE", "WRITTEN", "ENDPOINTS"].map(String::from);
    print_table(std::iter::once(header).chain(rows))
}
