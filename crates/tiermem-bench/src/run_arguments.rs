//! The options that several benchmarks share.

use std::time::Duration;

use crate::cluster::parse_positive_duration;

/// `--seed`, `--timeout` and `--json`. A command selects another default with `mut_arg`.
#[derive(Debug, clap::Args)]
pub struct RunArguments {
    /// The seed of the payloads and the traffic [default: random]
    #[arg(long)]
    pub seed: Option<u64>,
    /// The limit for one operation, retries included
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = parse_positive_duration)]
    pub timeout: Duration,
    /// Print the report as JSON
    #[arg(long)]
    pub json: bool,
}

impl RunArguments {
    /// Returns `--seed`, or a random seed of 53 bits, which survives floating-point JSON parsers.
    pub fn resolve_seed(&self) -> u64 {
        self.seed.unwrap_or_else(|| rand::random_range(0..1 << 53))
    }
}

#[cfg(test)]
mod tests {
    use clap::CommandFactory;

    #[test]
    fn each_command_has_its_documented_timeout() {
        let command = crate::Command::command();
        for (name, expected) in [("turn", "10s"), ("density", "5m"), ("churn", "60s")] {
            let mut arguments = command.find_subcommand(name).unwrap().get_arguments();
            let timeout = arguments.find(|argument| argument.get_id() == "timeout").unwrap();
            assert_eq!(timeout.get_default_values(), [expected], "command: {name}");
        }
    }
}
