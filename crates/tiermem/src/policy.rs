//! `policy show`, `policy set` and `policy reset`.

use anyhow::Result;
use clap::Subcommand;
use serde_json::json;
use tiermem_client::api::UpdatePolicyRequest;

use crate::connection::ReportArguments;
use crate::output::{print_json, print_table};

#[derive(Subcommand)]
pub enum PolicyCommand {
    /// Print the values that all nodes follow
    Show(ReportArguments),
    /// Change values on all nodes without a restart
    Set {
        /// For example, policy.recall_window=90d
        #[arg(required = true, value_name = "KEY=VALUE", value_parser = parse_assignment)]
        assignments: Vec<(String, String)>,
        #[command(flatten)]
        report: ReportArguments,
    },
    /// Return keys to the value of the configuration files
    Reset {
        /// For example, policy.recall_window
        #[arg(required = true, value_name = "KEY")]
        keys: Vec<String>,
        #[command(flatten)]
        report: ReportArguments,
    },
}

fn parse_assignment(text: &str) -> Result<(String, String), &'static str> {
    let (key, value) = text.split_once('=').ok_or("expected KEY=VALUE")?;
    Ok((key.trim().into(), value.trim().into()))
}

impl PolicyCommand {
    /// Each command prints the resulting policy.
    pub async fn run(self) -> Result<()> {
        let (report, update) = match self {
            Self::Show(report) => (report, None),
            Self::Set { assignments, report } => {
                let values = assignments.into_iter().collect();
                (report, Some(UpdatePolicyRequest { values, ..Default::default() }))
            }
            Self::Reset { keys, report } => {
                (report, Some(UpdatePolicyRequest { reset_keys: keys, ..Default::default() }))
            }
        };
        let client = report.connection.create_client()?;
        let policy = match update {
            Some(update) => client.update_policy(update).await?,
            None => client.get_policy().await?,
        };
        if report.json {
            return print_json(&json!({
                "values": policy.values,
                "file_values": policy.file_values,
                "limited_values": policy.limited_values,
            }));
        }
        let rows = policy.values.iter().map(|(key, value)| {
            let source = match (policy.limited_values.get(key), policy.file_values.get(key)) {
                (Some(configured), _) => {
                    format!("limited by another key (configured: {configured})")
                }
                (_, Some(file_value)) if file_value == value => "files".into(),
                (_, Some(file_value)) => format!("policy set (files: {file_value})"),
                (_, None) => "policy set".into(),
            };
            [key.clone(), value.clone(), source]
        });
        print_table([["KEY", "VALUE", "SOURCE"].map(String::from)].into_iter().chain(rows))
    }
}
