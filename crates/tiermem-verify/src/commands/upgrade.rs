//! `tiermem-verify upgrade`

use std::path::PathBuf;

use anyhow::Result;
use tiermem_verify::chaos::{UpgradeOptions, run_upgrade};

use super::common::{BinaryArgument, run_until_signal};

#[derive(clap::Args)]
pub struct Arguments {
    /// A `tiermem` executable with a newer maximum cluster version. Without it, the other executable
    /// acts as one, for which it needs debug assertions.
    #[arg(long, value_name = "PATH")]
    new_binary: Option<PathBuf>,
    /// Selects the order of the nodes, the signals that stop them, and the traffic.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    #[command(flatten)]
    binary: BinaryArgument,
}

pub fn run(Arguments { new_binary, seed, binary }: Arguments) -> Result<()> {
    let options = UpgradeOptions { binary: binary.resolve_path()?, new_binary, seed };
    print!("{}", run_until_signal(run_upgrade(&options))?);
    Ok(())
}
