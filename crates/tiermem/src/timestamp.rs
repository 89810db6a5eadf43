//! The times in options.

use anyhow::Result;
use chrono::DateTime;

/// Parses RFC 3339 into microseconds since the Unix epoch. A time without an offset is in UTC.
pub fn parse_unix_time_us(text: &str) -> Result<u64> {
    let time = DateTime::parse_from_rfc3339(&format!("{text}Z"))
        .or_else(|_| DateTime::parse_from_rfc3339(text))?;
    Ok(u64::try_from(time.timestamp_micros())?)
}
