//! The requests that the disk and the archive receive between two samples.

use std::fmt;

use serde::Serialize;
use tiermem_proto::api::ClusterStatus;

use super::monitor::Sample;
use crate::host::DeviceCounters;

/// The traffic of the block device, from all processes.
#[derive(Debug, Serialize)]
pub struct DeviceTraffic {
    read_bytes_per_second: f64,
    written_bytes_per_second: f64,
    discarded_bytes_per_second: f64,
    requests_per_second: f64,
    flushes_per_second: f64,
}

impl DeviceTraffic {
    /// Returns `None` if the servers are on other machines, or their directory has no block device.
    pub fn compute(start: &Sample, end: &Sample) -> Option<Self> {
        let (seconds, first, last) =
            ((end.time - start.time).as_secs_f64(), start.device?, end.device?);
        let compute_rate = |select: fn(DeviceCounters) -> u64| {
            select(last).saturating_sub(select(first)) as f64 / seconds
        };
        Some(Self {
            read_bytes_per_second: compute_rate(|counters| counters.read_bytes),
            written_bytes_per_second: compute_rate(|counters| counters.written_bytes),
            discarded_bytes_per_second: compute_rate(|counters| counters.discarded_bytes),
            requests_per_second: compute_rate(|counters| counters.request_count),
            flushes_per_second: compute_rate(|counters| counters.flush_count),
        })
    }
}

impl fmt::Display for DeviceTraffic {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "disk: {:.0} MB/s read, {:.0} written, {:.0} discarded; {:.0} requests/s, {:.0} flushes/s",
            self.read_bytes_per_second / 1e6,
            self.written_bytes_per_second / 1e6,
            self.discarded_bytes_per_second / 1e6,
            self.requests_per_second,
            self.flushes_per_second
        )
    }
}

/// The archive traffic of all reachable nodes, since their start or between two samples.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct ArchiveCounters {
    /// Requests of all kinds, with the retries and those for claims and markers.
    pub request_count: u64,
    pub pack_put_count: u64,
    /// The part of `request_count` that measures the latency. It does not depend on uploads.
    pub probe_count: u64,
    pub downloaded_bytes: u64,
}

impl ArchiveCounters {
    pub fn sum_nodes(status: &ClusterStatus) -> Self {
        let mut total = Self::default();
        for traffic in status.nodes.iter().filter_map(|node| node.archive_traffic) {
            total.request_count += traffic.get_requests
                + traffic.put_requests
                + traffic.delete_requests
                + traffic.list_requests
                + traffic.probe_requests
                + traffic.claim_requests;
            total.pack_put_count += traffic.put_requests;
            total.probe_count += traffic.probe_requests;
            total.downloaded_bytes += traffic.downloaded_bytes;
        }
        total
    }

    /// Returns `None` if a node has become unreachable, because the sum then lacks its counters.
    pub fn compute_increase(start: &Sample, end: &Sample) -> Option<Self> {
        let (first, last) = (start.archive, end.archive);
        (start.reachable_count == end.reachable_count).then_some(Self {
            request_count: last.request_count.checked_sub(first.request_count)?,
            pack_put_count: last.pack_put_count.checked_sub(first.pack_put_count)?,
            probe_count: last.probe_count.checked_sub(first.probe_count)?,
            downloaded_bytes: last.downloaded_bytes.checked_sub(first.downloaded_bytes)?,
        })
    }
}

impl fmt::Display for ArchiveCounters {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "archive: {:.2} requests for each of {} packs, of which {:.2} are latency probes; \
             {:.2} GB downloaded",
            self.request_count as f64 / self.pack_put_count.max(1) as f64,
            self.pack_put_count,
            self.probe_count as f64 / self.pack_put_count.max(1) as f64,
            self.downloaded_bytes as f64 / 1e9
        )
    }
}
