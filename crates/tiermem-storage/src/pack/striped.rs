//! Spreads packs over several archive services, for a cluster that one of them cannot serve.
//!
//! Rendezvous hashing of the path selects the service of a new object. A read asks that service
//! first and then the others, and a delete goes to all of them. Invariant: an object is reported
//! absent only if every service has said so. Services may thus be added or listed in any order.

use std::fmt;
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt};
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use xxhash_rust::xxh3::xxh3_64_with_seed;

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
        indexes.sort_by_key(|index| xxh3_64_with_seed(path.as_ref().as_bytes(), *index as u64));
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
        self.rank_stores(path)[0].put_opts(path, data, opts).await
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        options: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.rank_stores(path)[0].put_multipart_opts(path, options).await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let mut reported_error = None;
        for store in self.rank_stores(path) {
            match store.get_opts(path, options.clone()).await {
                Err(error) if matches!(reported_error, None | Some(Error::NotFound { .. })) => {
                    reported_error = Some(error);
                }
                Err(_) => {}
                result => return result,
            }
        }
        Err(reported_error.expect("there is at least one store"))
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
}
