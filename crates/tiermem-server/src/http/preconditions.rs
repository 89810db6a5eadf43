//! Entity tags, conditional requests and byte ranges, after RFC 9110. There is no I/O here.
//!
//! The entity tag of an object is its version in quotes. No version is reused, so the tag is strong.

use std::ops::Range;

use hyper::HeaderMap;
use hyper::header::HeaderValue;
use tiermem_proto::{Error, Result};

use super::call::{create_header_error, get_header};

const IF_MATCH: &str = "if-match";
const IF_NONE_MATCH: &str = "if-none-match";
/// No object has this version, so a condition on it fails.
const UNUSED_VERSION: u64 = u64::MAX;

pub(super) fn format_entity_tag(version: u64) -> HeaderValue {
    HeaderValue::try_from(format!("\"{version}\"")).expect("digits and quotes are valid")
}

/// Returns the version that the quoted `tag` names, or `None` if it is not quoted.
fn parse_entity_tag(tag: &str) -> Option<u64> {
    let content = tag.strip_prefix('"')?.strip_suffix('"').filter(|text| !text.contains('"'))?;
    Some(content.parse().ok().filter(|version| *version != 0).unwrap_or(UNUSED_VERSION))
}

/// The version that the object of a write must have; 0 requires that it is absent.
pub(super) fn parse_write_condition(headers: &HeaderMap) -> Result<Option<u64>> {
    match (get_header(headers, IF_MATCH)?, get_header(headers, IF_NONE_MATCH)?) {
        (None, None) => Ok(None),
        // A commit has no condition for "any version" or "one of these versions".
        (Some(tag), None) => parse_entity_tag(tag).map(Some).ok_or_else(|| {
            create_header_error(IF_MATCH, "one ETag with its quotes in a write, such as \"42\"")
        }),
        (None, Some("*")) => Ok(Some(0)),
        (None, Some(_)) => Err(create_header_error(IF_NONE_MATCH, "* in a write")),
        (Some(_), Some(_)) => {
            Err(Error::invalid_argument("a write takes If-Match or If-None-Match, but not both"))
        }
    }
}

/// Refuses a precondition on a resource without an entity tag, whose write would be unconditional.
pub(super) fn check_no_precondition(headers: &HeaderMap) -> Result<()> {
    if headers.contains_key(IF_MATCH) || headers.contains_key(IF_NONE_MATCH) {
        return Err(Error::invalid_argument(
            "If-Match and If-None-Match apply only to objects; use `if_version` in a commit",
        ));
    }
    Ok(())
}

#[derive(Clone, Copy)]
enum ByteRange {
    /// Both offsets are inclusive.
    Bounded {
        first: u64,
        last: u64,
    },
    Suffix {
        length: u64,
    },
}

impl ByteRange {
    /// Returns `None` for several ranges, another unit or invalid syntax, which select the whole object.
    fn parse(text: &str) -> Option<Self> {
        match text.strip_prefix("bytes=")?.split_once('-')? {
            ("", length) => Some(Self::Suffix { length: length.parse().ok()? }),
            (first, "") => Some(Self::Bounded { first: first.parse().ok()?, last: u64::MAX }),
            (first, last) => {
                let (first, last) = (first.parse().ok()?, last.parse().ok()?);
                (first <= last).then_some(Self::Bounded { first, last })
            }
        }
    }

    fn resolve(self, size: u64) -> Range<u64> {
        match self {
            Self::Bounded { first, last } => first..last.saturating_add(1).min(size),
            Self::Suffix { length } => size.saturating_sub(length)..size,
        }
    }
}

/// The answer to a read of an existing object.
#[derive(Debug, PartialEq)]
pub(super) enum Selection {
    PreconditionFailed,
    NotModified,
    Unsatisfiable,
    Whole,
    Partial(Range<u64>),
}

/// The headers of a read that select its answer.
pub(super) struct ReadConditions<'a> {
    if_match: Option<&'a str>,
    if_none_match: Option<&'a str>,
    if_range: Option<&'a str>,
    range: Option<ByteRange>,
}

impl<'a> ReadConditions<'a> {
    pub fn parse(headers: &'a HeaderMap) -> Result<Self> {
        Ok(Self {
            if_match: get_header(headers, IF_MATCH)?,
            if_none_match: get_header(headers, IF_NONE_MATCH)?,
            if_range: get_header(headers, "if-range")?,
            range: get_header(headers, "range")?.and_then(ByteRange::parse),
        })
    }

    /// The bytes to read before the size and the version of the object are known.
    pub fn predict_range(&self) -> Range<u64> {
        match self.range {
            None => 0..u64::MAX,
            Some(ByteRange::Suffix { .. }) => 0..0,
            Some(range) => range.resolve(u64::MAX),
        }
    }

    pub fn select_answer(&self, version: u64, size: u64) -> Selection {
        let is_current = |tag: &str| parse_entity_tag(tag) == Some(version);
        let has_match = |list: &str, weak_prefix: &str| {
            let mut tags = list.split(',').map(str::trim);
            list == "*" || tags.any(|tag| is_current(tag.strip_prefix(weak_prefix).unwrap_or(tag)))
        };
        if self.if_match.is_some_and(|list| !has_match(list, "")) {
            return Selection::PreconditionFailed;
        }
        if self.if_none_match.is_some_and(|list| has_match(list, "W/")) {
            return Selection::NotModified;
        }
        let range = self.range.filter(|_| self.if_range.is_none_or(is_current));
        match range.map(|range| range.resolve(size)) {
            None => Selection::Whole,
            Some(range) if range.is_empty() => Selection::Unsatisfiable,
            Some(range) => Selection::Partial(range),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Selection::*;
    use super::*;

    type Headers<'a> = &'a [(&'a str, &'a str)];

    fn create_headers(pairs: Headers<'_>) -> HeaderMap {
        pairs.iter().map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
    }

    #[test]
    fn read_of_version_7_with_10_bytes_selects_expected_answer() {
        let cases: [(Headers<'_>, _); 16] = [
            (&[], Whole),
            (&[("range", "bytes=2-4")], Partial(2..5)),
            (&[("range", "bytes=2-")], Partial(2..10)),
            (&[("range", "bytes=9-18446744073709551615")], Partial(9..10)),
            (&[("range", "bytes=-3")], Partial(7..10)),
            (&[("range", "bytes=-30")], Partial(0..10)),
            (&[("range", "bytes=-0")], Unsatisfiable),
            (&[("range", "bytes=10-")], Unsatisfiable),
            (&[("range", "bytes=4-2")], Whole),
            (&[("range", "bytes=0-1,4-5")], Whole),
            (&[("range", "bytes=2-"), ("if-range", "\"7\"")], Partial(2..10)),
            (&[("range", "bytes=2-"), ("if-range", "\"6\"")], Whole),
            (&[("if-match", "\"6\", \"7\"")], Whole),
            (&[("if-match", "W/\"7\"")], PreconditionFailed),
            (&[("if-match", "*"), ("if-none-match", "W/\"7\"")], NotModified),
            (&[("if-none-match", "\"6\"")], Whole),
        ];
        for (pairs, expected) in cases {
            let headers = create_headers(pairs);
            let actual = ReadConditions::parse(&headers).unwrap().select_answer(7, 10);
            assert_eq!(actual, expected, "headers: {pairs:?}");
        }
    }

    #[test]
    fn write_condition_is_converted_or_refused() {
        let cases: [(Headers<'_>, _); 11] = [
            (&[], Some(None)),
            (&[("if-match", "\"7\"")], Some(Some(7))),
            (&[("if-match", "\"0\"")], Some(Some(UNUSED_VERSION))),
            (&[("if-match", "\"other\"")], Some(Some(UNUSED_VERSION))),
            (&[("if-none-match", "*")], Some(Some(0))),
            (&[("if-match", "7")], None),
            (&[("if-match", "*")], None),
            (&[("if-match", "\"6\", \"7\"")], None),
            (&[("if-match", "\"6\""), ("if-match", "\"7\"")], None),
            (&[("if-none-match", "\"7\"")], None),
            (&[("if-match", "\"7\""), ("if-none-match", "*")], None),
        ];
        for (pairs, expected) in cases {
            let actual = parse_write_condition(&create_headers(pairs)).ok();
            assert_eq!(actual, expected, "headers: {pairs:?}");
        }
    }
}
