//! The report of tiermem with those of its peers. The field names are the keys of `--json`.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::turn::report::TurnReport;

/// The figures of one peer.
#[derive(Debug, Serialize)]
pub struct PeerReport {
    pub version: String,
    /// Primaries and replicas.
    pub server_count: usize,
    #[serde(flatten)]
    pub turns: TurnReport,
}

/// Without peers, its text and JSON are those of the tiermem report.
#[derive(Debug, Serialize)]
pub struct Comparison {
    #[serde(flatten)]
    tiermem: TurnReport,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    peers: BTreeMap<&'static str, PeerReport>,
    /// The throughput of tiermem over that of each peer that completed a turn.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    throughput_ratios: BTreeMap<&'static str, f64>,
}

impl Comparison {
    /// Starts with no peer.
    pub fn new(tiermem: TurnReport) -> Self {
        Self { tiermem, peers: BTreeMap::new(), throughput_ratios: BTreeMap::new() }
    }

    /// Adds the report of a peer and updates the ratios.
    pub fn add_peer(&mut self, name: &'static str, report: PeerReport) {
        if report.turns.turns_per_second > 0.0 {
            let ratio = self.tiermem.turns_per_second / report.turns.turns_per_second;
            self.throughput_ratios.insert(name, ratio);
            let lowest_ratio = self.throughput_ratios.entry("best_peer").or_insert(ratio);
            *lowest_ratio = lowest_ratio.min(ratio);
        }
        self.peers.insert(name, report);
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.tiermem)?;
        for (name, PeerReport { version, server_count, turns }) in &self.peers {
            write!(formatter, "\npeer           {version}, {server_count} servers\n{turns}")?;
            if let Some(ratio) = self.throughput_ratios.get(name) {
                writeln!(
                    formatter,
                    "ratio          tiermem has {ratio:.2}x the throughput of {name}"
                )?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::affinity::assign_cpus;
    use crate::host::Hardware;
    use crate::turn::Load;

    fn create_report(turn_count: u64) -> TurnReport {
        TurnReport {
            seed: 1,
            group_count: 1,
            load: Load::ClosedLoop { concurrency: 1 },
            warmup_s: 0.0,
            duration_s: 1.0,
            turn_count,
            turns_per_second: turn_count as f64,
            unsent_turn_count: 0,
            recall: None,
            commit: None,
            turn: None,
            errors: 0,
            wrong_answers: 0,
            server_cpu_us_per_turn: None,
            machine_cpu_us_per_turn: None,
            context_switches_per_turn: None,
            system_calls_per_turn: None,
            generator_cpu_us_per_turn: None,
            disk_bytes_per_turn: None,
            device_bytes_per_turn: None,
            hardware: Hardware::detect(&assign_cpus(&[0], None).unwrap(), None),
        }
    }

    #[test]
    fn report_without_peers_equals_the_tiermem_report() {
        let comparison = Comparison::new(create_report(10));
        assert_eq!(json!(comparison), json!(create_report(10)));
        assert_eq!(comparison.to_string(), create_report(10).to_string());
    }

    #[test]
    fn best_peer_ratio_is_the_lowest_and_skips_a_peer_without_turns() {
        let mut comparison = Comparison::new(create_report(100));
        for (name, turn_count) in [("valkey", 50), ("postgresql", 20), ("stalled", 0)] {
            let turns = create_report(turn_count);
            comparison.add_peer(name, PeerReport { version: name.into(), server_count: 3, turns });
        }
        let output = json!(comparison);
        assert_eq!(output["peers"]["postgresql"]["turns_per_second"], 20.0);
        let expected = json!({"best_peer": 2.0, "postgresql": 5.0, "valkey": 2.0});
        assert_eq!(output["throughput_ratios"], expected);
    }
}
