//! Runs the checks of tiermem's guarantees.

mod commands {
    pub mod simulate;
}

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the guarantees of tiermem under faults.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Runs seeds of the deterministic simulation.
    Simulate(commands::simulate::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Simulate(arguments) => commands::simulate::run(&arguments),
    }
}
