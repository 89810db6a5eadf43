//! Listings of groups and namespaces.

use std::collections::BTreeSet;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};

use crate::api::{ListGroupsRequest, ListNamespacesRequest, NamePage};
use crate::retry::{RetryState, Semantics};
use crate::shard_map::Target;
use crate::{Client, Error, Result, limits};
use futures::future::BoxFuture;

/// How many shards a listing of namespaces queries at once.
const SHARD_CONCURRENCY: usize = 32;

/// Names in ascending byte order, fetched one page at a time.
pub type NameStream = BoxStream<'static, Result<String>>;

impl Client {
    /// Lists the groups of `namespace` whose name starts with `prefix`.
    pub fn list_groups(&self, namespace: &str, prefix: &str) -> NameStream {
        let (client, namespace, prefix) = (self.clone(), namespace.to_owned(), prefix.to_owned());
        stream_pages(move |cursor| {
            let (client, namespace, prefix) = (client.clone(), namespace.clone(), prefix.clone());
            let request = ListGroupsRequest { namespace, prefix, cursor, ..Default::default() };
            async move { client.list_groups_page(request).await }
        })
    }

    /// Lists the namespaces whose name starts with `prefix`.
    pub fn list_namespaces(&self, prefix: &str) -> NameStream {
        self.stream_namespaces(ListNamespacesRequest {
            prefix: prefix.to_owned(),
            ..Default::default()
        })
    }

    /// Lists all namespaces, also those that have overrides but no groups.
    pub fn list_all_namespaces(&self) -> NameStream {
        self.stream_namespaces(ListNamespacesRequest { include_empty: true, ..Default::default() })
    }

    fn stream_namespaces(&self, request: ListNamespacesRequest) -> NameStream {
        let client = self.clone();
        stream_pages(move |cursor| {
            let (client, request) =
                (client.clone(), ListNamespacesRequest { cursor, ..request.clone() });
            async move { client.list_namespaces_page(request).await }
        })
    }

    /// Fetches one page of group names.
    pub fn list_groups_page(&self, request: ListGroupsRequest) -> BoxFuture<'_, Result<NamePage>> {
        Box::pin(async move {
            limits::validate_name("namespace", &request.namespace)?;
            limits::validate_bound("group", &request.prefix)?;
            tiermem_proto::tags::validate_listing(&request)?;
            limits::resolve_page_length(request.limit)?;
            let key = tiermem_proto::tags::encode_listing_start(self.get_tenant(), &request);
            let (request, state) = (&request, RetryState::new(Semantics::Read, None));
            self.call_unary(Target::Key(&key), state, |attempt| async move {
                attempt
                    .create_memory_stub()
                    .list_groups(attempt.wrap_message(request.clone()))
                    .await
            })
            .await
        })
    }

    /// Fetches one page of namespaces. Without `shard_id`, it merges the pages of all shards.
    pub fn list_namespaces_page(
        &self,
        request: ListNamespacesRequest,
    ) -> BoxFuture<'_, Result<NamePage>> {
        Box::pin(async move {
            limits::validate_bound("namespace", &request.prefix)?;
            limits::validate_bound("namespace", &request.cursor)?;
            let page_length = limits::resolve_page_length(request.limit)?;
            self.get_routing().await?;
            let mut shard_ids = self.router.list_shard_ids();
            if let Some(shard_id) = request.shard_id {
                if !shard_ids.contains(&shard_id) {
                    return Err(Error::invalid_argument(format!(
                        "shard_id {shard_id} does not exist"
                    )));
                }
                return self.list_shard_namespaces(shard_id, &request).await;
            }
            // Each page names the next shard, which reveals those that were split off in the meantime.
            let (mut queried_ids, mut pages) = (BTreeSet::new(), Vec::<NamePage>::new());
            while !shard_ids.is_empty() {
                queried_ids.extend(shard_ids.iter().copied());
                let round = stream::iter(shard_ids)
                    .map(|shard_id| self.list_shard_namespaces(shard_id, &request))
                    .buffer_unordered(SHARD_CONCURRENCY);
                pages.extend(round.try_collect::<Vec<_>>().await?);
                let next_ids = pages.iter().filter_map(|page| page.next_shard_id);
                shard_ids = next_ids.filter(|id| !queried_ids.contains(id)).collect();
            }
            Ok(merge_pages(pages, page_length))
        })
    }

    async fn list_shard_namespaces(
        &self,
        shard_id: u32,
        request: &ListNamespacesRequest,
    ) -> Result<NamePage> {
        let state = RetryState::new(Semantics::Read, None);
        self.call_unary(Target::Shard(shard_id), state, |attempt| async move {
            let request = ListNamespacesRequest { shard_id: Some(shard_id), ..request.clone() };
            attempt.create_memory_stub().list_namespaces(attempt.wrap_message(request)).await
        })
        .await
    }
}

/// Merges the pages of several shards. The result ends where the first incomplete page ends.
fn merge_pages(pages: Vec<NamePage>, page_length: usize) -> NamePage {
    let cursors = pages.iter().map(|page| &page.next_cursor).filter(|cursor| !cursor.is_empty());
    let mut next_cursor = cursors.min().cloned().unwrap_or_default();
    let mut names: Vec<String> = pages.into_iter().flat_map(|page| page.names).collect();
    names.retain(|name| next_cursor.is_empty() || *name <= next_cursor);
    names.sort_unstable();
    names.dedup();
    if names.len() > page_length {
        names.truncate(page_length);
        next_cursor.clone_from(&names[page_length - 1]);
    }
    NamePage { names, next_cursor, ..Default::default() }
}

fn stream_pages<F>(fetch_page: impl Fn(String) -> F + Send + 'static) -> NameStream
where
    F: Future<Output = Result<NamePage>> + Send + 'static,
{
    let pages = stream::try_unfold(Some(String::new()), move |cursor| {
        let page = cursor.map(&fetch_page);
        async move {
            let Some(page) = page else { return Ok::<_, Error>(None) };
            let NamePage { names, next_cursor, .. } = page.await?;
            let next_cursor = Some(next_cursor).filter(|cursor| !cursor.is_empty());
            Ok(Some((stream::iter(names).map(Ok), next_cursor)))
        }
    });
    pages.try_flatten().boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `names` is one name.
    fn create_page((names, next_cursor): (&str, &str)) -> NamePage {
        NamePage {
            names: names.chars().map(String::from).collect(),
            next_cursor: next_cursor.into(),
            ..Default::default()
        }
    }

    #[test]
    fn merged_page_skips_no_name() {
        let cases = [
            ("complete pages", [("ac", ""), ("bc", "")], ("abc", "")),
            ("incomplete page", [("ab", "b"), ("z", "")], ("ab", "b")),
            ("empty incomplete page", [("", "c"), ("ad", "d")], ("a", "c")),
            ("too many names", [("ace", "e"), ("bdf", "")], ("abc", "c")),
        ];
        for (case_name, pages, expected) in cases {
            let merged = merge_pages(pages.map(create_page).into(), 3);
            assert_eq!(merged, create_page(expected), "case: {case_name}");
        }
    }
}
