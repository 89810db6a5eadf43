//! Fuzz tests of what the client parses.

use crate::{format_request_id, parse_request_id};

#[test]
fn fuzz_request_id() {
    tiermem_fuzz::fuzz_text(&["0aF".repeat(16)], |text| {
        let Ok(request_id) = parse_request_id(text) else { return false };
        assert_eq!(format_request_id(request_id), text.to_ascii_lowercase());
        true
    });
}
