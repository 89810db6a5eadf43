//! Runs the checks of tiermem's guarantees.

mod commands {
    pub mod chaos;
    mod common;
    pub mod failover;
    pub mod model;
    pub mod record;
    pub mod simulate;
    pub mod upgrade;
    pub mod zone_outage;
}

use clap::Parser;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Checks the guarantees of tiermem under faults.
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Explores every state of a bounded model of the restart rule or of the cutover.
    Model(commands::model::Arguments),
    /// Runs seeds of the deterministic simulation.
    Simulate(commands::simulate::Arguments),
    /// Injects random faults into a local cluster of real processes, and checks the history.
    Chaos(commands::chaos::Arguments),
    /// Runs the traffic and the checks of `chaos` against an existing cluster.
    Record(commands::record::Arguments),
    /// Measures how long the shards of a failed leader are unavailable.
    Failover(commands::failover::Arguments),
    /// Upgrades, rolls back and finalizes a local cluster under load, and checks the history.
    Upgrade(commands::upgrade::Arguments),
    /// Stops one zone after the other under load, measures the repair, and checks the history.
    ZoneOutage(commands::zone_outage::Arguments),
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Model(arguments) => commands::model::run(&arguments),
        Command::Simulate(arguments) => commands::simulate::run(&arguments),
        Command::Chaos(arguments) => commands::chaos::run(&arguments),
        Command::Record(arguments) => commands::record::run(arguments),
        Command::Failover(arguments) => commands::failover::run(arguments),
        Command::Upgrade(arguments) => commands::upgrade::run(arguments),
        Command::ZoneOutage(arguments) => commands::zone_outage::run(&arguments),
    }
}
