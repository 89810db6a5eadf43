//! Tags, by which a listing finds groups without a scan of their namespace.

use crate::api::ListGroupsRequest;
use crate::limits::{self, validate_bound};
use crate::{Error, Result};

/// An object whose name starts with this prefix tags its group with the rest of the name.
pub const TAG_PREFIX: &str = ".tiermem-tag/";

/// The position of a listing by tags, which goes through the shards of a namespace in key order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct TagCursor {
    /// The last tag that the listing has covered in the current shard.
    pub tag: String,
    /// The last group that it has covered for `tag`.
    pub group: String,
    /// The current shard owns the groups directly after this name.
    pub shard_cursor: String,
}

impl TagCursor {
    /// Encodes the cursor for `NamePage::next_cursor`.
    pub fn encode(&self) -> String {
        let Self { tag, group, shard_cursor } = self;
        format!("{}:{}:{tag}{group}{shard_cursor}", tag.len(), group.len())
    }

    /// Decodes a result of [`Self::encode`], or the empty cursor of a first page.
    pub fn decode(cursor: &str) -> Option<Self> {
        if cursor.is_empty() {
            return Some(Self::default());
        }
        let (tag_length, remainder) = cursor.split_once(':')?;
        let (group_length, remainder) = remainder.split_once(':')?;
        let (tag, remainder) = remainder.split_at_checked(tag_length.parse().ok()?)?;
        let (group, shard_cursor) = remainder.split_at_checked(group_length.parse().ok()?)?;
        Some(Self { tag: tag.into(), group: group.into(), shard_cursor: shard_cursor.into() })
    }
}

/// Checks the cursor and the tag filters of `request`.
pub fn validate_listing(request: &ListGroupsRequest) -> Result<()> {
    let Some(tags) = &request.tags else { return validate_bound("group", &request.cursor) };
    if request.unmarked {
        return Err(Error::invalid_argument("set tags or unmarked, but not both"));
    }
    let TagCursor { tag, group, shard_cursor } = TagCursor::decode(&request.cursor)
        .ok_or_else(|| Error::invalid_argument("cursor is not from a listing by tags"))?;
    [&tags.prefix, &tags.start, &tags.end, &tag]
        .iter()
        .try_for_each(|t| validate_bound("tag", t))?;
    [group, shard_cursor].iter().try_for_each(|name| validate_bound("group", name))
}

/// As [`limits::encode_listing_start`], also for a listing by tags.
pub fn encode_listing_start(tenant: &str, request: &ListGroupsRequest) -> Vec<u8> {
    let tag_cursor = request.tags.as_ref().and(TagCursor::decode(&request.cursor));
    let cursor = tag_cursor.map_or_else(|| request.cursor.clone(), |cursor| cursor.shard_cursor);
    limits::encode_listing_start(tenant, &ListGroupsRequest { cursor, ..request.clone() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cursor_round_trips_and_refuses_other_text() {
        let cursor =
            TagCursor { tag: "1:é".into(), group: ":\0".into(), shard_cursor: "9".into() };
        assert_eq!(TagCursor::decode(&cursor.encode()), Some(cursor));
        for text in ["group", "1:", "9:0:short", "1:0:é", "-1:0:"] {
            assert_eq!(TagCursor::decode(text), None, "case: {text}");
        }
    }
}
