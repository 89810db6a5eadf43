//! Keeps web pages of other origins away from an HTTP listener.

use std::net::IpAddr;

use http::header::{HOST, ORIGIN};
use http::uri::Authority;
use http::{HeaderMap, Uri};

/// Refuses a request that a browser makes for a page of another origin.
///
/// Without credentials (`has_credentials` is false) the listener trusts whoever reaches loopback.
/// It then also refuses a `Host` that is not a loopback name, because DNS rebinding makes a remote
/// page the same origin under the name of that page. The error is the reason, for a 403 response.
pub fn check_browser_request(
    uri: &Uri,
    headers: &HeaderMap,
    has_credentials: bool,
) -> Result<(), &'static str> {
    let host_header = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let authority = uri.authority().or(host_header.as_ref());
    // Every browser sends a `Host`.
    let names_host = authority.is_some() || headers.contains_key(HOST);
    if !has_credentials
        && names_host
        && !authority.is_some_and(|authority| is_loopback_host(authority.host()))
    {
        return Err("the Host header must be localhost or a loopback address");
    }
    if let Some(origin) = headers.get(ORIGIN) {
        let origin = Uri::try_from(origin.as_bytes()).ok().filter(|uri| uri.scheme().is_some());
        if origin.is_none_or(|origin| origin.authority() != authority) {
            return Err("the Origin header names another origin");
        }
    }
    // A GET for an image or a script has no `Origin`.
    match headers.get("sec-fetch-site") {
        Some(site) if site != "same-origin" && site != "none" => {
            Err("the Sec-Fetch-Site header shows a request from another origin")
        }
        _ => Ok(()),
    }
}

/// Whether `host` names this machine without a DNS query.
pub fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host.eq_ignore_ascii_case("localhost")
        || address.is_ok_and(|address| address.to_canonical().is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_local_and_same_origin_requests_pass() {
        // Each case is the headers, and whether they pass without and with credentials.
        let cases: [(&[(&str, &str)], _); 11] = [
            (&[("host", "127.0.0.1:80")], (true, true)),
            (&[("host", "[::1]:80"), ("origin", "http://[::1]:80")], (true, true)),
            (&[("host", "localhost:80"), ("sec-fetch-site", "none")], (true, true)),
            (&[], (true, true)),
            (&[("host", "not a host")], (false, true)),
            (&[("host", "page.example:80"), ("origin", "http://page.example:80")], (false, true)),
            (&[("host", "127.0.0.1.page.example")], (false, true)),
            (&[("host", "localhost:80"), ("origin", "http://page.example")], (false, false)),
            (&[("host", "localhost:80"), ("origin", "http://localhost:81")], (false, false)),
            (&[("host", "localhost:80"), ("origin", "null")], (false, false)),
            (&[("host", "localhost:80"), ("sec-fetch-site", "same-site")], (false, false)),
        ];
        for (pairs, expected) in cases {
            let parse =
                |(name, value): &(&str, &str)| (name.parse().unwrap(), value.parse().unwrap());
            let headers: HeaderMap = pairs.iter().map(parse).collect();
            let check = |flag| check_browser_request(&Uri::default(), &headers, flag).is_ok();
            assert_eq!((check(false), check(true)), expected, "{pairs:?}");
        }
    }
}
