//! Tracks whether the node behind one pipeline stream answers term queries in time. There is no I/O here.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

/// Added to twice the round-trip time, for the scheduling of both sides.
const OVERDUE_MARGIN: Duration = Duration::from_millis(2);

/// Whether a further term query on a connection would be answered within a round trip.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum QueryState {
    Responsive {
        round_trip_time: Duration,
    },
    /// The request for the stream, or a query, has been waiting for `delay`.
    Overdue {
        delay: Duration,
    },
    /// There is no stream.
    Closed {
        last_open_time: Option<Instant>,
    },
}

pub(crate) struct QueryLog {
    pub open_time: Instant,
    /// When each unanswered query was queued, oldest first.
    send_times: VecDeque<Instant>,
    /// The lowest one. `None` until the node has accepted the stream.
    round_trip_time: Option<Duration>,
}

impl QueryLog {
    pub fn new(open_time: Instant) -> Self {
        Self { open_time, send_times: VecDeque::new(), round_trip_time: None }
    }

    pub fn record_acceptance(&mut self, now: Instant) {
        self.round_trip_time = Some(now - self.open_time);
    }

    pub fn record_query(&mut self, now: Instant) {
        self.send_times.push_back(now);
    }

    /// A reply counts for the oldest query, so one that overtakes another does not lower the round-trip time.
    pub fn record_reply(&mut self, now: Instant) {
        let latency = self.send_times.pop_front().map_or(Duration::MAX, |time| now - time);
        self.round_trip_time = self.round_trip_time.map(|time| time.min(latency));
    }

    pub fn get_state(&self, now: Instant) -> QueryState {
        let Some(round_trip_time) = self.round_trip_time else {
            return QueryState::Overdue { delay: now - self.open_time };
        };
        match self.send_times.front().map(|time| now - *time) {
            Some(delay) if delay > 2 * round_trip_time + OVERDUE_MARGIN => {
                QueryState::Overdue { delay }
            }
            _ => QueryState::Responsive { round_trip_time },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_is_responsive_while_no_query_is_overdue() {
        let (start_time, convert_ms) = (Instant::now(), Duration::from_millis);
        let get_time = |time_ms| start_time + convert_ms(time_ms);
        let mut log = QueryLog::new(start_time);
        assert_eq!(log.get_state(get_time(1)), QueryState::Overdue { delay: convert_ms(1) });
        log.record_acceptance(get_time(9));
        log.record_query(get_time(10));
        log.record_query(get_time(12));
        log.record_reply(get_time(13));
        let expected = QueryState::Responsive { round_trip_time: convert_ms(3) };
        assert_eq!(log.get_state(get_time(20)), expected);
        assert_eq!(log.get_state(get_time(21)), QueryState::Overdue { delay: convert_ms(9) });
        log.record_reply(get_time(5000));
        assert_eq!(log.get_state(get_time(9000)), expected);
    }
}
