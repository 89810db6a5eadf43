//! Request IDs and their text form.

use rand::TryRngCore;
use rand::rngs::OsRng;

use crate::{Error, RequestId, Result};

/// Reads from the operating system, because forked processes would share the state of a
/// thread-local generator.
pub(crate) fn generate_nonce() -> u128 {
    let mut nonce = [0; 16];
    OsRng.try_fill_bytes(&mut nonce).expect("the operating system provides random bytes");
    u128::from_le_bytes(nonce)
}

pub(crate) fn generate_request_id(issue_time_us: u64) -> RequestId {
    let nonce = generate_nonce();
    RequestId { issue_time_us, nonce_high: (nonce >> 64) as u64, nonce_low: nonce as u64 }
}

/// Formats `request_id` as 48 hexadecimal digits.
pub fn format_request_id(request_id: RequestId) -> String {
    let RequestId { issue_time_us, nonce_high, nonce_low } = request_id;
    format!("{issue_time_us:016x}{nonce_high:016x}{nonce_low:016x}")
}

/// Parses the result of [`format_request_id`].
pub fn parse_request_id(text: &str) -> Result<RequestId> {
    if text.len() != 48 || !text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        let message = format!("request_id {text:?} is not 48 hexadecimal digits");
        return Err(Error::invalid_argument(message));
    }
    let [issue_time_us, nonce_high, nonce_low] = [0, 16, 32].map(|start| {
        u64::from_str_radix(&text[start..start + 16], 16).expect("the digits were checked")
    });
    Ok(RequestId { issue_time_us, nonce_high, nonce_low })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_form_round_trips_and_rejects_other_text() {
        let request_id = generate_request_id(7);
        assert_eq!(parse_request_id(&format_request_id(request_id)), Ok(request_id));
        for text in [String::new(), "0".repeat(47), "g".repeat(48), "é".repeat(24)] {
            assert!(parse_request_id(&text).is_err(), "text: {text:?}");
        }
    }
}
