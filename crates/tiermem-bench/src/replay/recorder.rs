//! Writes `operations.csv` in line order and aggregates the operations by phase.

use std::collections::BTreeMap;
use std::io::Write;
use std::time::Duration;

use anyhow::Result;
use serde::Serialize;

use super::session::Outcome;
use crate::latency::{LatencyHistogram, LatencySummary};

/// The values of the `type` column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum OperationType {
    Read,
    Commit,
}

/// One completed operation.
pub struct OperationResult {
    /// The index of the operation among all operations of the trace.
    pub sequence_number: u64,
    pub line: u64,
    pub phase: String,
    pub operation_type: OperationType,
    pub time_us: u64,
    /// From `time_us`.
    pub latency: Duration,
    pub outcome: Outcome,
    pub payload_bytes: u64,
}

/// Counts of operations by outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Tally {
    pub count: u64,
    pub payload_bytes: u64,
    pub errors: u64,
    pub refusals: u64,
    pub verification_failures: u64,
}

impl Tally {
    /// Counts one operation.
    pub fn add_operation(&mut self, outcome: Outcome, payload_bytes: u64) {
        self.count += 1;
        self.payload_bytes += payload_bytes;
        match outcome {
            Outcome::Ok => {}
            Outcome::Error | Outcome::Unknown => self.errors += 1,
            Outcome::Refused => self.refusals += 1,
            Outcome::VerificationFailure => self.verification_failures += 1,
        }
    }
}

/// The operations of one type in one phase. The latencies include failed operations.
#[derive(Debug, Serialize)]
pub struct PhaseReport {
    pub phase: String,
    #[serde(rename = "type")]
    pub operation_type: OperationType,
    #[serde(flatten)]
    pub tally: Tally,
    #[serde(flatten)]
    pub latency: LatencySummary,
}

/// Consumes `results`, which arrive in completion order. Only the rows after the oldest
/// operation in flight are held in memory.
pub fn record_operations(
    results: impl IntoIterator<Item = OperationResult>,
    output: impl Write,
) -> Result<Vec<PhaseReport>> {
    let mut writer = csv::Writer::from_writer(output);
    writer.write_record(["line", "phase", "type", "time_us", "latency_us", "outcome"])?;
    let mut phases: BTreeMap<_, (Tally, LatencyHistogram)> = BTreeMap::new();
    let mut record_result = |result: OperationResult| {
        let OperationResult { line, phase, operation_type, time_us, latency, outcome, .. } = result;
        writer.serialize((line, &phase, operation_type, time_us, latency.as_micros(), outcome))?;
        let (tally, histogram) = phases.entry((phase, operation_type)).or_default();
        tally.add_operation(outcome, result.payload_bytes);
        histogram.record_latency(latency);
        csv::Result::Ok(())
    };
    let (mut buffered_results, mut next_number) = (BTreeMap::new(), 0);
    for result in results {
        buffered_results.insert(result.sequence_number, result);
        while let Some(result) = buffered_results.remove(&next_number) {
            record_result(result)?;
            next_number += 1;
        }
    }
    // An aborted replay leaves gaps.
    buffered_results.into_values().try_for_each(record_result)?;
    writer.flush()?;
    let reports = phases.into_iter().map(|((phase, operation_type), (tally, histogram))| {
        let latency = histogram.compute_summary().expect("an operation created the histogram");
        PhaseReport { phase, operation_type, tally, latency }
    });
    Ok(reports.collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_are_ordered_quoted_and_aggregated() {
        let operations = [
            (1, "a,\"b\"\nc", Outcome::VerificationFailure),
            (4, "p", Outcome::Refused),
            (0, "p", Outcome::Ok),
        ];
        let results = operations.map(|(sequence_number, phase, outcome)| OperationResult {
            sequence_number,
            line: sequence_number + 2,
            phase: phase.into(),
            operation_type: OperationType::Commit,
            time_us: 10,
            latency: Duration::from_micros(25),
            outcome,
            payload_bytes: 32,
        });
        let mut output = Vec::new();
        let reports = record_operations(results, &mut output).unwrap();
        let expected_rows = "line,phase,type,time_us,latency_us,outcome\n\
            2,p,commit,10,25,ok\n\
            3,\"a,\"\"b\"\"\nc\",commit,10,25,verification_failure\n\
            6,p,commit,10,25,refused\n";
        assert_eq!(String::from_utf8(output).unwrap(), expected_rows);
        let expected_tallies = [
            Tally { count: 1, payload_bytes: 32, verification_failures: 1, ..Tally::default() },
            Tally { count: 2, payload_bytes: 64, refusals: 1, ..Tally::default() },
        ];
        assert_eq!(reports.iter().map(|report| report.tally).collect::<Vec<_>>(), expected_tallies);
    }
}
