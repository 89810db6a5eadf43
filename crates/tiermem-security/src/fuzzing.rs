//! Fuzz tests of tokens and of the `Host` header.

use tiermem_fuzz::fuzz_text;

use crate::{Secret, Token, is_loopback_host};

#[test]
fn fuzz_token() {
    let secret = Secret::from("0a".repeat(32));
    let seeds = [None, Some("tenant")].map(|name| Token::new(name, 7, &secret).expose().to_owned());
    fuzz_text(&seeds, |text| {
        let Ok(token) = Token::parse(text, "the input") else { return false };
        assert_eq!(token.get_parts().tenant.unwrap_or(""), text.split('.').nth(1).unwrap());
        true
    });
}

#[test]
fn fuzz_host() {
    fuzz_text(&["localhost", "127.0.0.1", "[::1]"], is_loopback_host);
}
