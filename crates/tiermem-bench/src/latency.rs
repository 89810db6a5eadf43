//! Latency histograms and their summaries.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::Serialize;

/// Latencies in microseconds, with three significant digits and an exact maximum.
pub struct LatencyHistogram {
    histogram: Histogram<u64>,
    max_us: u64,
}

/// Percentiles in milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LatencySummary {
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self { histogram: Histogram::new(3).expect("3 significant digits are valid"), max_us: 0 }
    }
}

impl LatencyHistogram {
    /// Adds one measurement.
    pub fn record_latency(&mut self, latency: Duration) {
        self.record_latencies(latency, 1);
    }

    /// Adds `count` equal measurements.
    pub fn record_latencies(&mut self, latency: Duration, count: u64) {
        let latency_us = latency.as_micros() as u64;
        self.histogram.record_n(latency_us, count).expect("the histogram resizes automatically");
        self.max_us = self.max_us.max(latency_us);
    }

    /// Computes the reported percentiles, unless there is no measurement.
    pub fn compute_summary(&self) -> Option<LatencySummary> {
        let get_quantile_ms =
            |quantile| self.histogram.value_at_quantile(quantile).min(self.max_us) as f64 / 1000.0;
        (!self.histogram.is_empty()).then(|| LatencySummary {
            p50_ms: get_quantile_ms(0.5),
            p99_ms: get_quantile_ms(0.99),
            p999_ms: get_quantile_ms(0.999),
            max_ms: get_quantile_ms(1.0),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn summary_reports_percentiles_and_the_exact_maximum() {
        let mut histogram = LatencyHistogram::default();
        assert_eq!(histogram.compute_summary(), None);
        (1..1000).for_each(|us| histogram.record_latency(Duration::from_micros(us)));
        histogram.record_latency(Duration::from_micros(7_654_321));
        let expected =
            LatencySummary { p50_ms: 0.5, p99_ms: 0.99, p999_ms: 0.999, max_ms: 7654.321 };
        assert_eq!(histogram.compute_summary(), Some(expected));
    }
}
