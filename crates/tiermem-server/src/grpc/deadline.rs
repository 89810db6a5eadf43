//! The deadline of a gRPC call.

use std::time::Duration;

use tiermem_proto::TIMEOUT_METADATA_KEY;
use tokio::time::Instant;
use tonic::metadata::MetadataMap;

/// The time at which the client stops waiting. A malformed timeout is ignored, as tonic does.
pub(crate) fn parse_deadline(metadata: &MetadataMap) -> Option<Instant> {
    let value = metadata.get("grpc-timeout").or_else(|| metadata.get(TIMEOUT_METADATA_KEY))?;
    Instant::now().checked_add(parse_timeout(value.to_str().ok()?)?)
}

pub(crate) fn parse_timeout(text: &str) -> Option<Duration> {
    let (count, unit) = text.split_at_checked(text.len().checked_sub(1)?)?;
    let unit = match unit {
        "H" => Duration::from_secs(3600),
        "M" => Duration::from_secs(60),
        "S" => Duration::from_secs(1),
        "m" => Duration::from_millis(1),
        "u" => Duration::from_micros(1),
        "n" => Duration::from_nanos(1),
        _ => return None,
    };
    Some(unit * count.parse().ok()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeouts_are_parsed_or_ignored() {
        let valid = [("200m", 200_000), ("199987u", 199_987), ("2S", 2_000_000), ("0n", 0)];
        for (text, expected_us) in valid {
            assert_eq!(parse_timeout(text), Some(Duration::from_micros(expected_us)), "{text}");
        }
        for text in ["", "m", "5", "-1S", "1.5S", "99999999999999999999H", "5µ"] {
            assert_eq!(parse_timeout(text), None, "{text}");
        }
    }
}
