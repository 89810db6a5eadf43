//! `prefetch`.

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use clap::Args;
use tiermem_client::api::PrefetchRequest;

use crate::address::{Address, escape_name};
use crate::connection::Connection;
use crate::output::{format_bytes, print_diagnostic, print_line};

/// The arguments of `prefetch`.
#[derive(Args)]
pub struct PrefetchArguments {
    /// Group, or namespace whose most recently used groups are selected
    #[arg(value_name = "NAMESPACE[/GROUP]", value_parser = Address::parse_container)]
    address: Address,
    /// Total size of the selected groups; one that does not fit is skipped [default: 64MiB]
    #[arg(long, value_name = "SIZE")]
    max_bytes: Option<ByteSize>,
    #[command(flatten)]
    connection: Connection,
}

impl PrefetchArguments {
    /// Prints the selected groups, the most recently used first.
    pub async fn run(self) -> Result<()> {
        let (address, names) = (&self.address, self.address.names());
        ensure!(names.len() < 3, address.report_wrong_form("NAMESPACE[/GROUP]"));
        let request = PrefetchRequest {
            namespace: names[0].clone(),
            group: names.get(1).cloned(),
            max_bytes: self.max_bytes.map(|size| size.as_u64()),
        };
        let response = self.connection.create_client()?.prefetch(request).await?;
        let (count, size) = (response.groups.len(), format_bytes(response.logical_bytes));
        print_diagnostic(format_args!("selected groups: {count} ({size})"));
        response.groups.iter().try_for_each(|name| print_line(escape_name(name, 1)))
    }
}
