//! Finds the packs behind delete markers, which an ordinary listing omits although their bytes exist.
//!
//! Only the HTTP layer knows the services and their buckets. It records the requests of an ordinary
//! listing, and each is then repeated as a listing of versions.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::client::HttpRequest;
use object_store::path::Path;
use reqwest::Url;
use tiermem_proto::{PackId, ShardId};
use tokio::time::timeout;

use super::{RequestKind, VersionError, VersionPage, VersionService, describe_failure};
use crate::pack::PackStore;
use crate::pack::format::{format_backup_prefix, format_shard_prefix, parse_pack_path};
use crate::{Result, StorageError};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

tokio::task_local! {
    /// The URL of the first page of each listing of the current call.
    static LISTINGS: RefCell<BTreeMap<Url, VersionService>>;
}

fn find_parameter(url: &Url, name: &str) -> Option<String> {
    url.query_pairs().find(|(key, _)| key == name).map(|(_, value)| value.into_owned())
}

/// Records `request` if it starts a listing within [`PackStore::list_packs_with_hidden`].
pub(super) fn record_listing(service: &VersionService, request: &HttpRequest) {
    let _ = LISTINGS.try_with(|listings| {
        if let Ok(url) = Url::parse(&request.uri().to_string())
            && find_parameter(&url, "list-type").is_some()
            && find_parameter(&url, "continuation-token").is_none()
        {
            listings.borrow_mut().insert(url, service.clone());
        }
    });
}

impl PackStore {
    /// As [`Self::list_packs`], with the packs behind delete markers. A sweep needs those, because no row names them.
    pub async fn list_packs_with_hidden(&self, shard: ShardId) -> Result<Vec<(PackId, u64)>> {
        self.list_with_hidden_below(&format_shard_prefix(self.cluster_id, shard), shard).await
    }

    /// As [`Self::list_packs_with_hidden`], for the objects of the backups that `shard` wrote.
    pub async fn list_backup_objects_with_hidden(
        &self,
        shard: ShardId,
    ) -> Result<Vec<(PackId, u64)>> {
        self.list_with_hidden_below(&format_backup_prefix(self.cluster_id, shard), shard).await
    }

    async fn list_with_hidden_below(
        &self,
        prefix: &Path,
        shard: ShardId,
    ) -> Result<Vec<(PackId, u64)>> {
        let list =
            async { (self.list_packs_below(prefix, shard).await, LISTINGS.with(RefCell::take)) };
        let (packs, listings) = LISTINGS.scope(RefCell::default(), list).await;
        let mut packs = packs?;
        for (url, service) in listings {
            // The check of the identity of the archive lists other prefixes.
            let key_prefix = find_parameter(&url, "prefix").unwrap_or_default();
            if !key_prefix.ends_with(&format!("{prefix}/")) {
                continue;
            }
            let listing = Box::pin(service.list_hidden_objects(&url, &key_prefix));
            let hidden = self.client.count_version_requests(listing).await;
            let hidden = hidden.map_err(|error| StorageError::Unavailable(error.to_string()))?;
            packs.extend(hidden.into_iter().filter_map(|(key, size)| {
                let path =
                    Path::parse(format!("{prefix}/{}", key.strip_prefix(&key_prefix)?)).ok()?;
                Some((parse_pack_path(self.cluster_id, shard, &path)?, size))
            }));
        }
        packs.sort_unstable();
        packs.dedup_by_key(|(pack, _)| *pack);
        Ok(packs)
    }
}

impl VersionService {
    /// Lists the keys and sizes of the nonempty objects below `key_prefix` whose current version is a
    /// delete marker. `url` selects the bucket.
    async fn list_hidden_objects(
        &self,
        url: &Url,
        key_prefix: &str,
    ) -> Result<BTreeMap<String, u64>, VersionError> {
        let is_versioned = || self.bucket.is_versioned.load(Ordering::Relaxed);
        let (mut sizes, mut hidden_keys) = (BTreeMap::new(), BTreeSet::new());
        let check = timeout(REQUEST_TIMEOUT, self.may_have_versioning(url));
        if !is_versioned() && !check.await.map_err(describe_failure)?? {
            return Ok(sizes);
        }
        let mut cursor = Vec::new();
        loop {
            let (mut page_url, _) = self.split_url(url);
            let parameters = [("prefix", key_prefix), ("versions", "")];
            page_url.query_pairs_mut().clear().extend_pairs(parameters).extend_pairs(&cursor);
            let request = timeout(REQUEST_TIMEOUT, self.send_request(RequestKind::List, &page_url));
            let body = match request.await.map_err(describe_failure)? {
                // A bucket that never had versioning needs neither the permission nor the API.
                Err(VersionError::Refused { .. }) if !is_versioned() => return Ok(BTreeMap::new()),
                result => result?,
            };
            let page: VersionPage =
                quick_xml::de::from_reader(&body[..]).map_err(describe_failure)?;
            let versions =
                page.version.into_iter().filter(|version| !version.is_latest && version.size > 0);
            sizes.extend(versions.map(|version| (version.key, version.size)));
            let markers = page.delete_marker.into_iter().filter(|marker| marker.is_latest);
            hidden_keys.extend(markers.map(|marker| marker.key));
            if !page.is_truncated {
                sizes.retain(|key, _| hidden_keys.contains(key));
                return Ok(sizes);
            }
            let mut next_cursor = vec![
                ("key-marker", page.next_key_marker),
                ("version-id-marker", page.next_version_id_marker),
            ];
            next_cursor.retain(|(_, value)| !value.is_empty());
            if next_cursor.is_empty() || next_cursor == cursor {
                return Err(describe_failure("a truncated listing has no new NextKeyMarker"));
            }
            cursor = next_cursor;
        }
    }
}
