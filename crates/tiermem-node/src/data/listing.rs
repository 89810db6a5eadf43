//! Builds a page of group names whose cursor names no deleted data.

use tiermem_proto::tags::{TagCursor, encode_listing_start};
use tiermem_proto::{GroupKey, api};
use tiermem_shard::{query, tags};
use tiermem_storage::Result;
use tiermem_storage::index::{IndexRead, Keyspace};

/// Lists up to `limit` groups. A query stops after a bounded number of deleted rows, with the last
/// one as its cursor. That row may belong to a deleted tenant, so the node continues from it itself.
pub(super) async fn list_group_page(
    rows: &Keyspace,
    tenant: &str,
    mut request: api::ListGroupsRequest,
    limit: usize,
) -> Result<api::NamePage> {
    let mut names = Vec::new();
    loop {
        let page = query_page(rows, tenant, &request, limit - names.len())?;
        names.extend(page.names);
        names.dedup();
        request.cursor = page.next_cursor;
        if names.len() == limit || !is_cursor_deleted(rows, tenant, &request)? {
            return Ok(api::NamePage { names, next_cursor: request.cursor, ..Default::default() });
        }
        tokio::task::yield_now().await;
    }
}

fn query_page(
    rows: &dyn IndexRead,
    tenant: &str,
    request: &api::ListGroupsRequest,
    limit: usize,
) -> Result<api::NamePage> {
    let api::ListGroupsRequest { namespace, prefix, cursor, .. } = request;
    match &request.tags {
        Some(range) => tags::list_tagged_groups(rows, tenant, request, range, limit),
        None if request.unmarked => tags::list_unmarked_groups(rows, tenant, request, limit),
        None => query::list_groups(rows, tenant, namespace, prefix, cursor, limit),
    }
}

/// Whether `request` continues in this shard, after a group or a tag that does not exist.
fn is_cursor_deleted(
    rows: &dyn IndexRead,
    tenant: &str,
    request: &api::ListGroupsRequest,
) -> Result<bool> {
    let start = encode_listing_start(tenant, request);
    if request.cursor.is_empty() || !query::get_shard(rows)?.range.contains(&start) {
        return Ok(false);
    }
    let encode = |name: &str| GroupKey::new(tenant, &request.namespace, name);
    Ok(match request.tags.as_ref().and(TagCursor::decode(&request.cursor)) {
        Some(cursor) => !tags::has_tag(rows, &encode(&cursor.group), &cursor.tag)?,
        None => query::get_group(rows, &encode(&request.cursor))?.is_none(),
    })
}
