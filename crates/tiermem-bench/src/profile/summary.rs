//! All figures of a wave that follow from the samples of the nodes.

use std::fmt;
use std::ops::Range;

use serde::Serialize;
use tiermem_config::Prices;

use super::progress::Progress;
use super::shares::TimeShares;
use super::stragglers::{
    Completion, NodeResult, explain_stragglers, format_duration, list_node_results,
};
use crate::archive_rate::ArchiveRate;
use crate::wave::WaveKind;

/// The rate at which one disk must give up data: 30% of 1.67 TB in an hour.
pub const GATE_BYTES_PER_SECOND: f64 = 139e6;

/// `docs/reference/benchmark-program.md` defines the keys.
#[derive(Debug, Serialize)]
pub struct WaveSummary {
    pub kind: WaveKind,
    pub wave_bytes: u64,
    /// Until the last node was done, or else until the last sample.
    pub period_s: Range<f64>,
    pub duration_s: Option<f64>,
    limit_s: f64,
    /// The two bounds of which `limit_s` is the higher.
    disk_limit_s: f64,
    archive_limit_s: Option<f64>,
    limit_ratio: Option<f64>,
    migration: Completion,
    /// Only a cooling wave frees a known amount on each node.
    freeing: Option<Completion>,
    migrated_share: f64,
    /// The share that had migrated before the wave was due. Above 0, the quiet period is not quiet.
    early_share: f64,
    freed_bytes: f64,
    freed_bytes_per_second: f64,
    min_node_bytes_per_second: f64,
    node_gate_bytes_per_second: f64,
    pub is_node_gate_passed: bool,
    written_bytes_per_freed_byte: Option<f64>,
    compacted_bytes_per_freed_byte: Option<f64>,
    downloaded_bytes_per_freed_byte: Option<f64>,
    uploaded_bytes_per_kept_byte: Option<f64>,
    quiet_uploaded_bytes_per_kept_byte: Option<f64>,
    pub cost_ratio: f64,
    /// At the start and at the end of `period_s`.
    fresh_ratios: Option<[f64; 2]>,
    /// The mean of the quiet period, and the value at the time of `cost_ratio`.
    garbage_bytes: [f64; 2],
    /// It is near 0 while compaction keeps up with the turns.
    quiet_garbage_bytes_per_second: f64,
    quiet_shares: TimeShares,
    /// Until 90% of the nodes were done.
    wave_shares: TimeShares,
    nodes: Vec<NodeResult>,
}

/// `None` unless both are positive.
fn divide(dividend: f64, divisor: f64) -> Option<f64> {
    (dividend > 0.0 && divisor > 0.0).then(|| dividend / divisor)
}

fn compute_upload_ratio(progress: &Progress, period: &Range<f64>) -> Option<f64> {
    let get_kept_bytes = |time_s| progress.sum_shards(time_s, |s| s.warm_bytes + s.cold_bytes);
    let rate = *progress.series.sum_rates(period).get("archive/uploaded_bytes")?;
    divide(
        rate * (period.end - period.start),
        get_kept_bytes(period.end) - get_kept_bytes(period.start),
    )
}

impl WaveSummary {
    /// The cost is that at `cost_time_s`, or at the end of the wave if that is later.
    pub fn new(
        progress: &Progress,
        archive_rate: Option<&ArchiveRate>,
        prices: &Prices,
        cost_time_s: f64,
    ) -> Self {
        let (schedule, series, cluster) =
            (progress.schedule, progress.series, progress.select_cluster());
        let (kind, start_s, last_sample_s) =
            (schedule.kind, progress.get_start_s(), series.get_end_s());
        let mut nodes = list_node_results(progress);
        let completion = Completion::new(nodes.iter().map(|node| node.duration_s));
        let create_period = |duration_s: Option<f64>| {
            start_s..duration_s.map_or(last_sample_s, |time| start_s + time)
        };
        let period_s = create_period(completion.last_s);
        let cost_time_s = cost_time_s.max(period_s.end);
        let wave_shares = TimeShares::new(series.0.values(), create_period(completion.p90_s));
        explain_stragglers(&mut nodes, progress, &wave_shares);

        let wave_bytes = progress.count_wave_bytes();
        let node_gate_bytes_per_second = GATE_BYTES_PER_SECOND / f64::from(schedule.nodes_per_disk);
        let disk_limit_s =
            cluster.count_wave_bytes() / node_gate_bytes_per_second / series.0.len() as f64;
        let archive_limit_s = archive_rate.map(|rate| wave_bytes as f64 / rate.get_wave_rate(kind));
        let limit_s = disk_limit_s.max(archive_limit_s.unwrap_or(0.0));
        let rates = nodes.iter().map(|node| node.bytes_per_second);
        let min_node_bytes_per_second = rates.fold(f64::NAN, f64::min);

        let freeing_end_s = cluster.find_freeing_time().unwrap_or(last_sample_s).max(period_s.end);
        let freed_bytes = cluster.get_freed_bytes(freeing_end_s);
        let [quiet_rates, freeing_rates] = [&schedule.quiet_period_s, &(start_s..freeing_end_s)]
            .map(|period| series.sum_rates(period));
        let compute_excess = |name: &str| {
            let excess_rate = freeing_rates.get(name)? - quiet_rates.get(name).unwrap_or(&0.0);
            (freed_bytes > 0.0).then(|| excess_rate * (freeing_end_s - start_s) / freed_bytes)
        };
        let quiet_start_s = schedule.quiet_period_s.start;
        let quiet_garbage_growth =
            cluster.get_garbage_bytes(start_s) - cluster.get_garbage_bytes(quiet_start_s);
        let fresh_ratios =
            [start_s, period_s.end].map(|time_s| progress.compute_fresh_ratio(time_s));
        Self {
            kind,
            wave_bytes,
            duration_s: completion.last_s,
            limit_s,
            disk_limit_s,
            archive_limit_s,
            limit_ratio: completion.last_s.map(|duration_s| duration_s / limit_s),
            migration: Completion::new(nodes.iter().map(|node| node.migration_s)),
            freeing: (kind == WaveKind::Cooling).then_some(completion),
            migrated_share: cluster.get_migrated_bytes(last_sample_s) / wave_bytes as f64,
            early_share: cluster.get_migrated_bytes(start_s - schedule.sample_interval_s)
                / wave_bytes as f64,
            freed_bytes,
            freed_bytes_per_second: freed_bytes / (freeing_end_s - start_s),
            min_node_bytes_per_second,
            node_gate_bytes_per_second,
            is_node_gate_passed: completion.last_s.is_some()
                && min_node_bytes_per_second >= node_gate_bytes_per_second,
            written_bytes_per_freed_byte: compute_excess("process/write_bytes"),
            compacted_bytes_per_freed_byte: compute_excess("compacted_bytes"),
            downloaded_bytes_per_freed_byte: compute_excess("archive/downloaded_bytes"),
            uploaded_bytes_per_kept_byte: compute_upload_ratio(progress, &period_s),
            quiet_uploaded_bytes_per_kept_byte: compute_upload_ratio(
                progress,
                &schedule.quiet_period_s,
            ),
            cost_ratio: progress.compute_cost_ratio(cost_time_s, prices),
            fresh_ratios: fresh_ratios[0].zip(fresh_ratios[1]).map(Into::into),
            garbage_bytes: [cluster.quiet_garbage_bytes, cluster.get_garbage_bytes(cost_time_s)],
            quiet_garbage_bytes_per_second: quiet_garbage_growth / (start_s - quiet_start_s),
            quiet_shares: TimeShares::new(series.0.values(), schedule.quiet_period_s.clone()),
            wave_shares,
            period_s,
            nodes,
        }
    }
}

fn format_ratio(ratio: Option<f64>) -> String {
    ratio.map_or("-".into(), |ratio| format!("{ratio:.2}"))
}

impl fmt::Display for WaveSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} wave of {:.2} GB on {} nodes; {:.1}% migrated, {:.1}% before it was due",
            self.kind,
            self.wave_bytes as f64 / 1e9,
            self.nodes.len(),
            self.migrated_share * 100.0,
            self.early_share * 100.0
        )?;
        let mut write_row = |title: &str, text: String| writeln!(formatter, "  {title:<26}{text}");
        let gate_mb = self.node_gate_bytes_per_second / 1e6;
        let (duration, ratio) = (format_duration(self.duration_s), format_ratio(self.limit_ratio));
        write_row("duration", format!("{duration}; over the limit: {ratio}"))?;
        let archive_limit = match self.archive_limit_s {
            Some(limit_s) => format!("{limit_s:.1} s at the measured rate of the archive"),
            None => "the rate of the archive is not measured".into(),
        };
        write_row(
            "limit",
            format!(
                "{:.1} s: {:.1} s at {gate_mb:.0} MB/s a node; {archive_limit}",
                self.limit_s, self.disk_limit_s
            ),
        )?;
        write_row("nodes have migrated", self.migration.to_string())?;
        self.freeing
            .iter()
            .try_for_each(|freeing| write_row("nodes have freed", freeing.to_string()))?;
        let verdict = if self.is_node_gate_passed { "passes" } else { "MISSES" };
        let min_mb = self.min_node_bytes_per_second / 1e6;
        write_row(
            "slowest node",
            format!("{min_mb:.1} MB/s, which {verdict} the gate of {gate_mb:.1}"),
        )?;
        let (freed_gb, freed_mb) = (self.freed_bytes / 1e9, self.freed_bytes_per_second / 1e6);
        write_row("freed", format!("{freed_gb:.2} GB at {freed_mb:.0} MB/s"))?;
        let [written, compacted, downloaded, uploaded, quiet_uploaded] = [
            self.written_bytes_per_freed_byte,
            self.compacted_bytes_per_freed_byte,
            self.downloaded_bytes_per_freed_byte,
            self.uploaded_bytes_per_kept_byte,
            self.quiet_uploaded_bytes_per_kept_byte,
        ]
        .map(format_ratio);
        write_row(
            "bytes for each freed one",
            format!("written {written}, compacted {compacted}, downloaded {downloaded}"),
        )?;
        write_row(
            "uploaded over kept bytes",
            format!("{uploaded}; before the wave {quiet_uploaded}"),
        )?;
        if let Some([start, end]) = self.fresh_ratios {
            write_row(
                "fresh over expected bytes",
                format!("{start:.2} at the start, {end:.2} at the end"),
            )?;
        }
        let [quiet_gb, final_gb] = self.garbage_bytes.map(|bytes| bytes / 1e9);
        write_row(
            "cost ratio",
            format!(
                "{:.3}; garbage {final_gb:.2} GB, and {quiet_gb:.2} GB before the wave",
                self.cost_ratio
            ),
        )?;
        let growth_mb = self.quiet_garbage_bytes_per_second / 1e6;
        write_row("quiet growth of garbage", format!("{growth_mb:.0} MB/s"))?;
        writeln!(formatter, "the last nodes")?;
        let mut stragglers = self.nodes.iter().filter(|node| node.cause.is_some());
        stragglers.try_for_each(|node| writeln!(formatter, "  {node}"))?;
        write!(
            formatter,
            "quiet, {}wave until 90% are done, {}",
            self.quiet_shares, self.wave_shares
        )
    }
}
