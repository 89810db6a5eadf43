//! The request rates that S3 permits for each prefix. It reads no clock.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::time::{Duration, Instant};

use hyper::Uri;
use tiermem_config::EmulatorConfig;

use crate::faults::RequestKind;

/// An idle prefix accepts the requests of this time at once.
const BURST_DURATION: Duration = Duration::from_secs(1);

pub(crate) struct RequestLimiter {
    write_rate: Option<NonZeroU32>,
    read_rate: Option<NonZeroU32>,
    /// When the leaky bucket is empty, by prefix and by whether it counts writes.
    empty_times: HashMap<(String, bool), Instant>,
}

/// The bucket and the key up to its last slash. A listing has its `prefix` parameter as the key.
fn extract_prefix(uri: &Uri) -> String {
    let mut parameters = uri.query().unwrap_or_default().split('&');
    let location = match parameters.find_map(|parameter| parameter.strip_prefix("prefix=")) {
        Some(prefix) => format!("{}/{prefix}", uri.path().trim_end_matches('/')),
        None => uri.path().to_owned(),
    };
    let location = urlencoding::decode_binary(location.as_bytes());
    let length = location.iter().rposition(|byte| *byte == b'/').unwrap_or(0);
    String::from_utf8_lossy(&location[..length]).into_owned()
}

impl RequestLimiter {
    pub fn new(config: &EmulatorConfig) -> Self {
        Self {
            write_rate: config.prefix_writes_per_second,
            read_rate: config.prefix_reads_per_second,
            empty_times: HashMap::new(),
        }
    }

    /// Returns whether a request is within the limit of its prefix. A refused one does not count.
    pub fn try_admit_request(&mut self, kind: RequestKind, uri: &Uri, now: Instant) -> bool {
        let is_write = matches!(kind, RequestKind::Put | RequestKind::Delete);
        let rate = if is_write { self.write_rate } else { self.read_rate };
        let Some(rate) = rate else { return true };
        if self.empty_times.len() == self.empty_times.capacity() {
            self.empty_times.retain(|_, empty_time| *empty_time > now);
        }
        let empty_time = self.empty_times.entry((extract_prefix(uri), is_write)).or_insert(now);
        let next_empty_time = now.max(*empty_time) + Duration::from_secs(1) / rate.get();
        let is_admitted = next_empty_time <= now + BURST_DURATION;
        if is_admitted {
            *empty_time = next_empty_time;
        }
        is_admitted
    }
}

#[cfg(test)]
mod tests {
    use super::RequestKind::{Delete, Get, List, Put};
    use super::*;

    #[test]
    fn each_prefix_has_a_limit_for_writes_and_one_for_reads() {
        let mut limiter = RequestLimiter::new(&EmulatorConfig {
            prefix_writes_per_second: NonZeroU32::new(4),
            prefix_reads_per_second: NonZeroU32::new(10),
            ..EmulatorConfig::default()
        });
        // The time in ms, and the expected number of admissions among 20 equal requests.
        let steps = [
            (0, Put, "/bucket/first/key", 4),
            (0, Delete, "/bucket/first/other", 0),
            (0, Put, "/bucket/second/key", 4),
            (0, Get, "/bucket/first/key", 10),
            (500, List, "/bucket?list-type=2&prefix=first%2F", 5),
            (9000, Put, "/bucket/first/key", 4),
        ];
        let start_time = Instant::now();
        for (time_ms, kind, uri, expected) in steps {
            let (uri, now) = (Uri::from_static(uri), start_time + Duration::from_millis(time_ms));
            let count = (0..20).filter(|_| limiter.try_admit_request(kind, &uri, now)).count();
            assert_eq!(count, expected, "time_ms={time_ms}: {kind:?} {uri}");
        }
    }
}
