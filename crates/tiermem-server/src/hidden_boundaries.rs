//! Keeps the group names in the shard boundaries of a deleted tenant from the next tenant of its name,
//! and those of other namespaces from a token that is limited to one.
//!
//! The routing of that tenant has no group names for such a namespace, so its clients let a node
//! forward their calls. The cursor of a listing names the next shard by its ID.

use std::collections::BTreeSet;

use tiermem_control::ClusterMap;
use tiermem_proto::boundary::{
    decode_group_name, get_divided_scope, hide_group_name, resolve_in_namespace,
};
use tiermem_proto::tags::TagCursor;
use tiermem_proto::{GroupKey, api};

/// Starts a cursor that has the ID of a shard in place of the group name in its start key.
const ALIAS_PREFIX: &str = "\0tiermem-shard-boundary\0";

/// Removes the group names from all boundaries of each namespace in which one predates `tenant`, or
/// that is not `only_namespace`.
pub(crate) fn hide_boundaries(
    map: &ClusterMap,
    tenant: &str,
    only_namespace: Option<&str>,
    routing: &mut api::Routing,
) {
    let prefix = only_namespace.map(|namespace| GroupKey::encode_prefix(tenant, namespace, ""));
    let old_shards = map.list_shards_predating(tenant);
    let scopes: BTreeSet<_> =
        old_shards.filter_map(|(_, shard)| get_divided_scope(&shard.range.start)).collect();
    for shard in &mut routing.shards {
        for boundary in [&mut shard.start_key, &mut shard.end_key] {
            let is_foreign =
                prefix.as_ref().is_some_and(|key| resolve_in_namespace(boundary, key).is_none());
            if is_foreign || get_divided_scope(boundary).is_some_and(|scope| scopes.contains(scope))
            {
                *boundary = hide_group_name(boundary);
            }
        }
    }
}

/// The hidden group names in the boundaries of one namespace, each with its alias.
#[derive(Default)]
pub(crate) struct CursorAliases {
    aliases: Vec<(String, String)>,
    is_tag_listing: bool,
}

impl CursorAliases {
    /// Finds the boundaries that predate `tenant` in the namespace of `request`.
    pub fn new(map: &ClusterMap, tenant: &str, request: &api::ListGroupsRequest) -> Self {
        let prefix = GroupKey::encode_prefix(tenant, &request.namespace, "");
        let old_shards = map.list_shards_predating(tenant);
        let aliases = old_shards.filter_map(|(id, shard)| {
            resolve_in_namespace(&shard.range.start, &prefix)?;
            Some((decode_group_name(&shard.range.start)?, format!("{ALIAS_PREFIX}{id}")))
        });
        Self { aliases: aliases.collect(), is_tag_listing: request.tags.is_some() }
    }

    /// Replaces a hidden name in the `cursor` of a response.
    pub fn hide_name(&self, cursor: &mut String) {
        self.aliases.iter().for_each(|(name, alias)| self.replace_bound(cursor, name, alias));
    }

    /// Replaces an alias in the `cursor` of a request.
    pub fn restore_name(&self, cursor: &mut String) {
        self.aliases.iter().for_each(|(name, alias)| self.replace_bound(cursor, alias, name));
    }

    fn replace_bound(&self, cursor: &mut String, old: &str, new: &str) {
        match TagCursor::decode(cursor).filter(|_| self.is_tag_listing) {
            Some(decoded) if decoded.shard_cursor == old => {
                *cursor = TagCursor { shard_cursor: new.to_owned(), ..decoded }.encode();
            }
            None if cursor == old => *cursor = new.to_owned(),
            _ => {}
        }
    }
}
