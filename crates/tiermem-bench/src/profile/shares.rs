//! What the mean node does in one period.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use serde::Serialize;

use super::series::NodeSeries;

/// The requests of one operation, in their node.
#[derive(Debug, Serialize)]
struct RequestTimes {
    requests_per_second: f64,
    mean_ms: f64,
    /// The share of that time in each stage. Stages may overlap, and computing is in none.
    stage_shares: BTreeMap<String, f64>,
}

/// The means over some nodes. A map is empty, and a figure is 0, if their build does not report it.
#[derive(Debug, Serialize)]
pub struct TimeShares {
    period_s: Range<f64>,
    node_count: usize,
    node_cores: f64,
    /// The shares of all CPUs of the machine. They add up to 1.
    cpu_shares: BTreeMap<String, f64>,
    /// The share of the time in which any thread of the machine waited for a `cpu`, or for `io`.
    pressure_shares: BTreeMap<String, f64>,
    pub disk_busy_share: f64,
    disk_read_bytes_per_second: f64,
    disk_written_bytes_per_second: f64,
    compacted_bytes_per_second: f64,
    /// On the busiest network interface of the machine.
    sent_bytes_per_second: f64,
    received_bytes_per_second: f64,
    uploaded_bytes_per_second: f64,
    downloaded_bytes_per_second: f64,
    archive_requests_per_second: BTreeMap<String, f64>,
    abandoned_migrations_per_second: f64,
    /// The share of the time in which at least one background task was in each stage.
    pub background_wait_shares: BTreeMap<String, f64>,
    /// The mean number of calls and steps that wait for each resource of the admission control.
    queue_lengths: BTreeMap<String, f64>,
    rejections_per_second: BTreeMap<String, f64>,
    /// The steps of `tiermem_read_confirmations_total`.
    read_confirmations_per_second: BTreeMap<String, f64>,
    requests: BTreeMap<String, RequestTimes>,
    /// The requests above `monitoring.slow_request_threshold`.
    slow_requests: BTreeMap<String, RequestTimes>,
}

/// The increase of each counter in one second.
struct Rates<'a>(BTreeMap<&'a str, f64>);

impl Rates<'_> {
    fn get_rate(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    /// The positive rates whose name starts with `prefix`, divided by `divisor`, by the rest of the name.
    fn select_rates(&self, prefix: &str, divisor: f64) -> BTreeMap<String, f64> {
        let rates = self.0.iter().filter(|(_, rate)| **rate > 0.0);
        rates
            .filter_map(|(name, rate)| Some((name.strip_prefix(prefix)?.into(), rate / divisor)))
            .collect()
    }

    /// A tunnel and the interface below it carry the same bytes, so they must not be added.
    fn find_interface_rate(&self, prefix: &str) -> f64 {
        let mut rates = self.select_rates(prefix, 1.0);
        let loopback_rate = rates.remove("lo");
        rates.into_values().reduce(f64::max).or(loopback_rate).unwrap_or(0.0)
    }

    fn compute_cpu_shares(&self) -> BTreeMap<String, f64> {
        let total_us: f64 = self.select_rates("cpu_us/", 1.0).values().sum();
        let sum_shares =
            |names: &[&str]| names.iter().map(|name| self.get_rate(name) / total_us).sum();
        let mut shares = vec![
            ("node_user", sum_shares(&["process/user_us"])),
            ("node_kernel", sum_shares(&["process/system_us"])),
            ("interrupts", sum_shares(&["cpu_us/irq", "cpu_us/softirq"])),
            ("withheld_by_host", sum_shares(&["cpu_us/steal"])),
            ("idle", sum_shares(&["cpu_us/idle", "cpu_us/iowait"])),
        ];
        let remaining_share = 1.0 - shares.iter().map(|(_, share): &(_, f64)| share).sum::<f64>();
        shares.push(("other_processes", remaining_share.max(0.0)));
        shares
            .into_iter()
            .filter(|_| total_us > 0.0)
            .map(|(name, share)| (name.into(), share))
            .collect()
    }

    fn describe_requests(&self, class: &str) -> BTreeMap<String, RequestTimes> {
        let describe_operation = |(name, requests_per_second): (String, f64)| {
            let operation = name.strip_suffix("/count")?;
            let total_us = self.get_rate(&format!("{class}/{operation}/total_us"));
            let shares = self.select_rates(&format!("{class}/{operation}/"), total_us).into_iter();
            let stage_shares = shares.filter_map(|(name, share)| {
                Some((name.strip_suffix("_us").filter(|stage| *stage != "total")?.into(), share))
            });
            let (mean_ms, stage_shares) =
                (total_us / 1e3 / requests_per_second, stage_shares.collect());
            Some((operation.into(), RequestTimes { requests_per_second, mean_ms, stage_shares }))
        };
        self.select_rates(&format!("{class}/"), 1.0)
            .into_iter()
            .filter_map(describe_operation)
            .collect()
    }
}

impl TimeShares {
    /// Leaves out the nodes without two samples in `period_s`.
    pub fn new<'a>(nodes: impl IntoIterator<Item = &'a NodeSeries>, period_s: Range<f64>) -> Self {
        let node_rates =
            Vec::from_iter(nodes.into_iter().filter_map(|n| n.compute_rates(&period_s)));
        let (node_count, mut rates) = (node_rates.len(), Rates(BTreeMap::new()));
        for (name, rate) in node_rates.into_iter().flatten() {
            *rates.0.entry(name).or_default() += rate / node_count as f64;
        }
        Self {
            period_s,
            node_count,
            node_cores: rates.get_rate("process/total_us") / 1e6,
            cpu_shares: rates.compute_cpu_shares(),
            pressure_shares: rates.select_rates("pressure_us/", 1e6),
            disk_busy_share: rates.get_rate("disk_busy_us") / 1e6,
            disk_read_bytes_per_second: rates.get_rate("process/read_bytes"),
            disk_written_bytes_per_second: rates.get_rate("process/write_bytes"),
            compacted_bytes_per_second: rates.get_rate("compacted_bytes"),
            sent_bytes_per_second: rates.find_interface_rate("sent_bytes/"),
            received_bytes_per_second: rates.find_interface_rate("received_bytes/"),
            uploaded_bytes_per_second: rates.get_rate("archive/uploaded_bytes"),
            downloaded_bytes_per_second: rates.get_rate("archive/downloaded_bytes"),
            archive_requests_per_second: rates.select_rates("archive_requests/", 1.0),
            abandoned_migrations_per_second: rates.get_rate("abandoned_migrations"),
            background_wait_shares: rates.select_rates("background_us/", 1e6),
            queue_lengths: rates.select_rates("queue_us/", 1e6),
            rejections_per_second: rates.select_rates("rejections/", 1.0),
            read_confirmations_per_second: rates.select_rates("read_confirmations/", 1.0),
            requests: rates.describe_requests("requests"),
            slow_requests: rates.describe_requests("slow_requests"),
        }
    }

    /// The share of the CPU time that the host of the virtual machine has withheld.
    pub fn get_withheld_share(&self) -> f64 {
        self.cpu_shares.get("withheld_by_host").copied().unwrap_or(0.0)
    }
}

/// Lists the `values` from `min_value` on, the largest first.
fn format_values(
    values: &BTreeMap<String, f64>,
    min_value: f64,
    format: fn(f64) -> String,
) -> String {
    let mut values = Vec::from_iter(values.iter().filter(|(_, value)| **value >= min_value));
    values.sort_by(|left, right| right.1.total_cmp(left.1));
    let texts = values.iter().map(|(name, value)| format!("{name} {}", format(**value)));
    if values.is_empty() { "-".into() } else { Vec::from_iter(texts).join(", ") }
}

fn format_shares(shares: &BTreeMap<String, f64>) -> String {
    format_values(shares, 0.005, |share| format!("{:.0}%", share * 100.0))
}

fn format_rates(rates: &BTreeMap<String, f64>) -> String {
    format_values(rates, 0.005, |rate| format!("{rate:.2}"))
}

impl fmt::Display for TimeShares {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Range { start, end } = self.period_s;
        writeln!(
            formatter,
            "from {start:.0} s to {end:.0} s, the mean of {} nodes",
            self.node_count
        )?;
        let mut write_row = |title: &str, text: String| writeln!(formatter, "  {title:<26}{text}");
        let cpu_shares = format_shares(&self.cpu_shares);
        write_row("computing", format!("{:.2} cores; of all CPUs: {cpu_shares}", self.node_cores))?;
        let [read, written, compacted, sent, received, uploaded, downloaded] = [
            self.disk_read_bytes_per_second,
            self.disk_written_bytes_per_second,
            self.compacted_bytes_per_second,
            self.sent_bytes_per_second,
            self.received_bytes_per_second,
            self.uploaded_bytes_per_second,
            self.downloaded_bytes_per_second,
        ]
        .map(|rate| rate / 1e6);
        write_row("sending, MB/s", format!("{sent:.1} sent, {received:.1} received"))?;
        let busy_percent = self.disk_busy_share * 100.0;
        write_row(
            "disk, MB/s",
            format!(
                "{read:.1} read, {written:.1} written, {compacted:.1} compacted; busy {busy_percent:.0}%"
            ),
        )?;
        let requests = format_rates(&self.archive_requests_per_second);
        write_row(
            "archive, MB/s",
            format!("{uploaded:.1} up, {downloaded:.1} down; requests/s: {requests}"),
        )?;
        write_row("any thread waits for", format_shares(&self.pressure_shares))?;
        write_row("any migration waits for", format_shares(&self.background_wait_shares))?;
        write_row(
            "abandoned migrations/s",
            format!("{:.1}", self.abandoned_migrations_per_second),
        )?;
        write_row("length of queues", format_rates(&self.queue_lengths))?;
        write_row("rejections/s", format_rates(&self.rejections_per_second))?;
        write_row("read confirmations/s", format_rates(&self.read_confirmations_per_second))?;
        for (prefix, requests) in [("", &self.requests), ("slow ", &self.slow_requests)] {
            for (operation, RequestTimes { requests_per_second, mean_ms, stage_shares }) in requests
            {
                let shares = format_shares(stage_shares);
                write_row(
                    &format!("{prefix}{operation}"),
                    format!("{requests_per_second:.2}/s of {mean_ms:.2} ms in the node: {shares}"),
                )?;
            }
        }
        Ok(())
    }
}
