//! The handle to one sibling group.

use std::time::Duration;

use crate::api::{
    CommitRequest, ExplainRequest, ExplainResponse, MoveRequest, ObjectRead, PrefetchRequest,
    PrefetchResponse, ReadRequest, SearchFields, SearchRequest, SetOverridesRequest, StatRequest,
};
use crate::download::check_value_kind;
use crate::{
    Bytes, Client, CommitBuilder, Download, Error, ReadBuilder, Result, SearchBuilder,
    StatResponse, Target, Tier, encode_ttl,
};

/// A sibling group: the unit of atomicity. The handle holds no state.
#[derive(Clone, Debug)]
pub struct Group {
    pub(crate) client: Client,
    namespace: String,
    name: String,
}

impl Group {
    pub(crate) fn new(client: Client, namespace: String, name: String) -> Self {
        Self { client, namespace, name }
    }

    /// The namespace of the group.
    pub fn namespace(&self) -> &str {
        &self.namespace
    }

    /// The name of the group.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Starts an atomic commit. Awaiting the builder sends it.
    pub fn commit(&self) -> CommitBuilder {
        let (namespace, group) = (self.namespace.clone(), self.name.clone());
        let request = CommitRequest { namespace, group, ..CommitRequest::default() };
        CommitBuilder::new(self.client.clone(), request)
    }

    /// Starts a read of one version. Awaiting the builder sends it.
    pub fn read(&self) -> ReadBuilder {
        ReadBuilder::new(self.client.clone(), self.create_read_request())
    }

    /// Starts a search of one version. Awaiting the builder sends it.
    pub fn search(&self) -> SearchBuilder {
        let (namespace, group) = (self.namespace.clone(), Some(self.name.clone()));
        SearchBuilder::new(
            self.client.clone(),
            SearchRequest { namespace, group, ..Default::default() },
        )
    }

    /// Reads the embeddings, the text and the attributes of an object, if it has any.
    pub async fn get_search_fields(&self, name: &str) -> Result<Option<SearchFields>> {
        let selection = ObjectRead { name: name.into(), search_fields: true, ..Default::default() };
        let snapshot = self.read().object_with(selection).await?;
        let object = snapshot.objects.get(name).filter(|object| !object.data.is_empty());
        let fields = object.map(|object| {
            SearchFields::decode_stored(object.data.clone(), object.write_time_correction_us)
        });
        fields.transpose().map_err(|error| {
            Error::internal(format!("the search fields of {name:?} do not decode: {error}"))
        })
    }

    /// Reads the value of one object, or `None` if it is absent. A trace is `InvalidArgument`.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>> {
        let object = self.read().object(name).await?.objects.remove(name);
        object.map(|object| check_value_kind(&object).map(|()| object.data)).transpose()
    }

    /// Streams one object in bounded memory. Returns `None` if it is absent.
    pub async fn download(&self, name: &str) -> Result<Option<Download>> {
        self.download_with(ObjectRead { name: name.to_owned(), ..Default::default() }, true).await
    }

    /// Streams the byte range that `selection` names. Without `touch`, placement is unaffected.
    pub async fn download_with(
        &self,
        selection: ObjectRead,
        touch: bool,
    ) -> Result<Option<Download>> {
        let request = ReadRequest {
            objects: vec![selection],
            no_touch: !touch,
            ..self.create_read_request()
        };
        Download::open(self.client.clone(), request).await
    }

    /// Describes the group; `version` is 0 if it is absent. It is not a touch.
    pub async fn stat(&self) -> Result<StatResponse> {
        let (namespace, group) = (self.namespace.clone(), self.name.clone());
        self.client.stat(StatRequest { namespace, group }).await
    }

    /// Reports where the group is, why, what it costs and when it moves. It is not a touch.
    pub async fn explain(&self) -> Result<ExplainResponse> {
        let (namespace, group) = (self.namespace.clone(), self.name.clone());
        self.client.explain(ExplainRequest { namespace, group }).await
    }

    /// Starts to promote the group, unless it is larger than `max_bytes`, by default 64 MiB.
    pub async fn prefetch(&self, max_bytes: Option<u64>) -> Result<PrefetchResponse> {
        let (namespace, group) = (self.namespace.clone(), Some(self.name.clone()));
        self.client.prefetch(PrefetchRequest { namespace, group, max_bytes }).await
    }

    /// Migrates the group and returns after the cutover. The placement holds until the next touch.
    pub async fn move_to(&self, tier: Tier) -> Result<()> {
        let (namespace, group) = (self.namespace.clone(), self.name.clone());
        self.client.move_group(MoveRequest { namespace, group, tier: tier.into() }).await.map(drop)
    }

    /// Sets or removes the latency target or pin of the group.
    pub async fn set_target(&self, target: Option<Target>) -> Result<()> {
        self.set_overrides(None, Some(target.unwrap_or_default()), None).await
    }

    /// Sets or removes the latency target or pin of one object. It outlives overwrites.
    pub async fn set_object_target(&self, name: &str, target: Option<Target>) -> Result<()> {
        self.set_overrides(Some(name.to_owned()), Some(target.unwrap_or_default()), None).await
    }

    /// Sets or removes the time from the latest commit to the deletion of the whole group.
    /// `Duration::MAX` exempts the group from the TTL of its namespace.
    pub async fn set_ttl(&self, ttl: Option<Duration>) -> Result<()> {
        self.set_overrides(None, None, Some(encode_ttl(ttl)?)).await
    }

    async fn set_overrides(
        &self,
        object: Option<String>,
        target: Option<Target>,
        ttl_us: Option<u64>,
    ) -> Result<()> {
        let (namespace, group) = (self.namespace.clone(), Some(self.name.clone()));
        let request =
            SetOverridesRequest { namespace, group, object, target, ttl_us, ..Default::default() };
        self.client.set_overrides(request).await.map(drop)
    }

    /// Deletes the group. An absent group is not an error.
    pub async fn delete(&self) -> Result<()> {
        self.commit().delete_group().await.map(drop)
    }

    fn create_read_request(&self) -> ReadRequest {
        let (namespace, group) = (self.namespace.clone(), self.name.clone());
        ReadRequest { namespace, group, ..ReadRequest::default() }
    }
}
