//! Presents several archive services as one store, for the small objects that describe the cluster.
//!
//! Rendezvous hashing of the path selects the service of a new object. A read asks that service
//! first and then the others, and a delete or an empty object goes to all of them. Invariant: an object
//! is reported absent or empty only if no service has more.
//! Services may thus be added or listed in any order.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{FutureExt, join_all, try_join_all};
use futures::stream::{self, BoxStream, FuturesUnordered, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::retry::is_empty_object_error;

/// A read asks the other services after this long without an answer. One `PROGRESS_TIMEOUT` covers all of
/// them, so their latencies must not add up.
const FAN_OUT_DELAY: Duration = Duration::from_millis(500);

/// An extension of `PutOptions` that sends the object only to the service with this index.
#[derive(Clone)]
pub(super) struct ServiceIndex(pub usize);

/// Sorts `services` by their preference for `path`. The packs without a service ID are placed this way.
pub(super) fn rank_services<T>(services: &mut [T], path: &Path, get_index: impl Fn(&T) -> usize) {
    services.sort_by_cached_key(|service| {
        xxh3_64_with_seed(path.as_ref().as_bytes(), get_index(service) as u64)
    });
}

/// Presents `stores`, of which there is at least one, as one store.
pub fn stripe_stores(stores: Vec<Arc<dyn ObjectStore>>) -> Arc<dyn ObjectStore> {
    match &stores[..] {
        [] => panic!("stores is empty"),
        [store] => store.clone(),
        _ => Arc::new(StripedStore(stores.into())),
    }
}

#[derive(Clone, Debug)]
struct StripedStore(Arc<[Arc<dyn ObjectStore>]>);

impl StripedStore {
    /// The stores in the order of their preference for `path`.
    fn rank_stores(&self, path: &Path) -> Vec<&dyn ObjectStore> {
        let mut indexes: Vec<usize> = (0..self.0.len()).collect();
        rank_services(&mut indexes, path, |index| *index);
        indexes.into_iter().map(|index| &*self.0[index]).collect()
    }

    async fn delete_everywhere(self, path: Result<Path>) -> Result<Path> {
        let path = path?;
        let deletions = self.0.iter().map(async |store| match store.delete(&path).await {
            Err(Error::NotFound { .. }) => Ok(()),
            result => result,
        });
        try_join_all(deletions.collect::<Vec<_>>()).await?;
        Ok(path)
    }
}

impl fmt::Display for StripedStore {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} archive services", self.0.len())
    }
}

#[async_trait]
impl ObjectStore for StripedStore {
    async fn put_opts(&self, path: &Path, data: PutPayload, opts: PutOptions) -> Result<PutResult> {
        if let Some(&ServiceIndex(index)) = opts.extensions.get() {
            return self.0[index].put_opts(path, data, opts).await;
        }
        if data.content_length() > 0 {
            return self.rank_stores(path)[0].put_opts(path, data, opts).await;
        }
        // A node with another list may have sent the pack of a tombstone to any service.
        let puts = self.0.iter().map(|store| store.put_opts(path, data.clone(), opts.clone()));
        let rank_result = |result: &Result<PutResult>| match result {
            Ok(_) => 0,
            Err(Error::AlreadyExists { .. }) => 1,
            Err(_) => 2,
        };
        join_all(puts)
            .await
            .into_iter()
            .max_by_key(rank_result)
            .expect("there is at least one store")
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.rank_stores(path)[0].put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (mut reported_error, mut tombstone) = (None, None);
        let (stores, mut requests) = (self.rank_stores(path), FuturesUnordered::new());
        let send_get = |rank: usize| {
            stores[rank].get_opts(path, options.clone()).map(move |result| (rank, result))
        };
        requests.push(send_get(0));
        let first_result = timeout(FAN_OUT_DELAY, requests.next()).await.ok().flatten();
        // No request is sent before `requests` is polled again.
        requests.extend((1..stores.len()).map(send_get));
        let mut results = stream::iter(first_result).chain(requests);
        let mut received = BTreeMap::new();
        for rank in 0..stores.len() {
            let result = loop {
                if let Some(result) = received.remove(&rank) {
                    break result;
                }
                let (other_rank, result) = results.next().await.expect("each rank has a result");
                received.insert(other_rank, result);
            };
            match result {
                Ok(object) if object.meta.size > 0 => return Ok(object),
                Err(error) if !is_empty_object_error(&error) => {
                    if matches!(reported_error, None | Some(Error::NotFound { .. })) {
                        reported_error = Some(error);
                    }
                }
                result => tombstone = Some(result),
            }
        }
        match (tombstone, reported_error) {
            (Some(result), None | Some(Error::NotFound { .. })) => result,
            (_, error) => Err(error.expect("there is at least one store")),
        }
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        paths.then(move |path| this.clone().delete_everywhere(path)).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::select_all(self.0.iter().map(|store| store.list(prefix))).boxed()
    }

    fn list_with_offset(
        &self,
        prefix: Option<&Path>,
        offset: &Path,
    ) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::select_all(self.0.iter().map(|store| store.list_with_offset(prefix, offset)))
            .boxed()
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        let listings = self.0.iter().map(|store| store.list_with_delimiter(prefix));
        let mut listings = try_join_all(listings).await?;
        let mut merged = listings.pop().expect("there is at least one store");
        for listing in listings {
            merged.common_prefixes.extend(listing.common_prefixes);
            merged.objects.extend(listing.objects);
        }
        merged.common_prefixes.sort();
        merged.common_prefixes.dedup();
        Ok(merged)
    }

    /// Packs are never copied, and the two paths may belong to different services.
    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(Error::NotImplemented { operation: "copy_opts".into(), implementer: self.to_string() })
    }
}

#[cfg(test)]
mod tests {
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::super::retry::PROGRESS_TIMEOUT;
    use super::*;

    #[tokio::test]
    async fn objects_are_spread_and_stay_reachable_after_the_list_changes() {
        let mut stores: Vec<Arc<dyn ObjectStore>> =
            (0..4).map(|_| Arc::new(InMemory::new()) as _).collect();
        let paths: Vec<Path> = (0..90).map(|index| format!("packs/{index}").into()).collect();
        let first_three = stripe_stores(stores[..3].to_vec());
        for path in &paths {
            first_three.put(path, path.to_string().into()).await.unwrap();
        }
        for store in &stores[..3] {
            assert!((15..45).contains(&store.list(None).count().await));
        }
        stores.reverse();
        let all = stripe_stores(stores);
        assert_eq!(all.list(Some(&"packs".into())).count().await, paths.len());
        for path in &paths {
            assert_eq!(all.get(path).await.unwrap().bytes().await.unwrap(), path.to_string());
            all.delete(path).await.unwrap();
            assert!(matches!(first_three.head(path).await, Err(Error::NotFound { .. })));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn latencies_of_slow_services_do_not_add_up() {
        let config =
            ThrottleConfig { wait_get_per_call: Duration::from_secs(3), ..Default::default() };
        for holder_index in [None, Some(0), Some(1), Some(2)] {
            let stores = [(); 3].map(|()| {
                Arc::new(ThrottledStore::new(InMemory::new(), config)) as Arc<dyn ObjectStore>
            });
            let (all, path) = (stripe_stores(stores.to_vec()), Path::from("pack"));
            if let Some(index) = holder_index {
                stores[index].put(&path, "value".into()).await.unwrap();
            }
            let result =
                timeout(PROGRESS_TIMEOUT, all.get(&path)).await.expect("the GET has timed out");
            assert_eq!(result.is_ok(), holder_index.is_some(), "holder_index={holder_index:?}");
        }
    }

    #[tokio::test]
    async fn tombstone_reaches_a_pack_on_any_service() {
        for index in 0..2 {
            let stores = [(); 2].map(|()| Arc::new(InMemory::new()) as Arc<dyn ObjectStore>);
            let (all, path) = (stripe_stores(stores.to_vec()), Path::from("pack"));
            stores[index].put(&path, "value".into()).await.unwrap();
            let fence =
                all.put_opts(&path, PutPayload::new(), object_store::PutMode::Create.into());
            assert!(matches!(fence.await, Err(Error::AlreadyExists { .. })));
            assert_eq!(all.head(&path).await.unwrap().size, 5);
            assert_eq!(all.get_range(&path, 0..5).await.unwrap(), "value");
            all.put(&path, PutPayload::new()).await.unwrap();
            assert_eq!(stores[index].head(&path).await.unwrap().size, 0);
        }
    }
}
