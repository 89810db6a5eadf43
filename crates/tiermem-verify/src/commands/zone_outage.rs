//! `tiermem-verify zone-outage`

use anyhow::Result;
use tiermem_verify::chaos::{ZoneOutageOptions, run_zone_outages};

use super::common::{BinaryArgument, run_until_signal};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: ZoneOutageOptions,
    #[command(flatten)]
    binary: BinaryArgument,
}

pub fn run(arguments: &Arguments) -> Result<()> {
    run_until_signal(run_zone_outages(&arguments.binary.resolve_path()?, &arguments.options))
}
