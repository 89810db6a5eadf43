//! One method for each call of the Rust client. Each copies its arguments and returns a promise.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use napi::bindgen_prelude::{Either, ToNapiValue, within_runtime_if_available};
use napi::{Env, Result};
use napi_derive::napi;
use tiermem_client::locks::Mutex;
use tiermem_client::{
    ClientCredentials, ClientOptions, Error, Token, TokenRights, api, format_request_id,
    parse_request_id,
};

use crate::arguments::{
    Commit, NameRange, ObjectRead, OverrideAddress, Read, Search, SearchFields, Target,
    import_integer,
};
use crate::call::{Call, Failure, export_result, start_call};
use crate::results::{
    CommitResult, Explanation, GroupStat, NamePage, Overrides, SearchResult, Snapshot, StoredObject,
};
use crate::transfer::Download;
use crate::watch::{Appender, Cancellation, Follower};

/// A namespace and a group.
type Address = (String, String);

/// `variables` replaces the environment of the process, because a worker thread has its own.
fn create_client(
    endpoints: &str,
    token: Option<String>,
    ca_certificate: Option<String>,
    variables: &HashMap<String, String>,
) -> tiermem_client::Result<tiermem_client::Client> {
    let token = token.map(|token| Token::parse(&token, "token")).transpose()?;
    let ca_certificate_path = ca_certificate.as_ref().map(Path::new);
    let read_variable = |name: &str| variables.get(name).map(Into::into);
    let credentials = ClientCredentials::resolve_from(token, ca_certificate_path, read_variable)?;
    let options = ClientOptions { credentials: Some(credentials), ..ClientOptions::default() };
    tiermem_client::Client::new(endpoints, options)
}

#[napi]
pub struct Client {
    timeout: Duration,
    /// `None` after `close`.
    shared: Arc<Mutex<Option<tiermem_client::Client>>>,
}

impl Client {
    fn get_client(&self) -> tiermem_client::Result<tiermem_client::Client> {
        let client = self.shared.lock().as_ref().map(|client| client.with_timeout(self.timeout));
        client.ok_or_else(|| Error::invalid_argument("the client is closed"))
    }

    fn run_call<'env, T, F>(
        &self,
        env: &'env Env,
        call: impl FnOnce(tiermem_client::Client) -> F,
    ) -> Result<Call<'env, T>>
    where
        T: ToNapiValue + Send + 'static,
        F: Future<Output = tiermem_client::Result<T>> + Send + 'static,
    {
        let future = self.get_client().map(call).map(Box::pin);
        start_call(env, async { future?.await })
    }
}

#[napi]
impl Client {
    #[napi(constructor)]
    pub fn new(
        endpoints: String,
        timeout_us: f64,
        token: Option<String>,
        ca_certificate: Option<String>,
        variables: Vec<(String, String)>,
    ) -> Result<Self> {
        let variables = HashMap::from_iter(variables);
        let client = create_client(&endpoints, token, ca_certificate, &variables)
            .map_err(|error| napi::Error::from_reason(error.message))?;
        let timeout = Duration::from_micros(import_integer(timeout_us));
        Ok(Self { timeout, shared: Arc::new(Mutex::new(Some(client))) })
    }

    #[napi]
    pub fn with_timeout(&self, timeout_us: f64) -> Client {
        let timeout = Duration::from_micros(import_integer(timeout_us));
        Self { timeout, shared: self.shared.clone() }
    }

    #[napi]
    pub fn close(&self) {
        self.shared.lock().take();
    }

    #[napi]
    pub fn create_request_id<'env>(&self, env: &'env Env) -> Result<Call<'env, String>> {
        self.run_call(env, async |client| client.create_request_id().await.map(format_request_id))
    }

    #[napi]
    pub fn commit<'env>(
        &self,
        env: &'env Env,
        address: Address,
        commit: Commit<'_>,
    ) -> Result<Call<'env, CommitResult>> {
        self.run_call(env, |client| {
            let builder = commit.fill_builder(client.group(address.0, address.1).commit());
            async { builder?.await.map(Into::into) }
        })
    }

    #[napi]
    pub fn read<'env>(
        &self,
        env: &'env Env,
        address: Address,
        read: Read,
    ) -> Result<Call<'env, Snapshot>> {
        let request = api::ReadRequest { namespace: address.0, group: address.1, ..read.into() };
        self.run_call(env, async |client| client.read(request).await.map(Into::into))
    }

    #[napi]
    pub fn read_many<'env>(
        &self,
        env: &'env Env,
        addresses: Vec<Address>,
        read: Read,
    ) -> Result<Call<'env, Vec<Snapshot>>> {
        let request = api::ReadRequest::from(read);
        let copy_request =
            |(namespace, group)| api::ReadRequest { namespace, group, ..request.clone() };
        let requests = addresses.into_iter().map(copy_request).collect();
        self.run_call(env, async |client| {
            Ok(client.read_many(requests).await?.into_iter().map(Into::into).collect())
        })
    }

    #[napi]
    pub fn search<'env>(&self, env: &'env Env, search: Search) -> Result<Call<'env, SearchResult>> {
        let request = search.into();
        self.run_call(env, async |client| client.search(request).await.map(Into::into))
    }

    #[napi]
    pub fn get_search_fields<'env>(
        &self,
        env: &'env Env,
        address: Address,
        name: String,
    ) -> Result<Call<'env, Option<SearchFields>>> {
        self.run_call(env, async move |client| {
            Ok(client.group(address.0, address.1).get_search_fields(&name).await?.map(Into::into))
        })
    }

    #[napi]
    pub fn open_download<'env>(
        &self,
        env: &'env Env,
        address: Address,
        selection: ObjectRead,
        touch: bool,
    ) -> Result<Call<'env, Option<(StoredObject, Download)>>> {
        self.run_call(env, async move |client| {
            let group = client.group(address.0, address.1);
            let download = group.download_with(selection.into(), touch).await?;
            Ok(download.map(|download| (download.object.clone().into(), download.into())))
        })
    }

    #[napi]
    pub fn follow(
        &self,
        address: Address,
        name: String,
        cursor: Option<String>,
    ) -> Either<Follower, Failure> {
        let group = self.get_client().map(|client| client.group(address.0, address.1));
        export_result(
            group.and_then(|group| group.follow(&name, cursor.as_deref())).map(Into::into),
        )
    }

    #[napi]
    pub fn open_appender(
        &self,
        address: Address,
        name: String,
        max_delay_us: f64,
    ) -> Either<Appender, Failure> {
        let max_delay = Duration::from_micros(import_integer(max_delay_us));
        let open =
            || self.get_client()?.group(address.0, address.1).open_appender(&name, max_delay);
        export_result(within_runtime_if_available(open).map(Into::into))
    }

    #[napi]
    pub fn wait_for_change<'env>(
        &self,
        env: &'env Env,
        address: Address,
        after_version: f64,
        max_wait_us: f64,
        cancellation: &Cancellation,
    ) -> Result<Call<'env, Option<f64>>> {
        let (cancellation, max_wait) =
            (cancellation.clone(), Duration::from_micros(import_integer(max_wait_us)));
        self.run_call(env, async move |client| {
            let group = client.group(address.0, address.1);
            let wait = group.wait_for_change(import_integer(after_version), max_wait);
            Ok(cancellation.run_call(wait).await?.map(|version| version as f64))
        })
    }

    #[napi]
    pub fn stat<'env>(&self, env: &'env Env, address: Address) -> Result<Call<'env, GroupStat>> {
        let request = api::StatRequest { namespace: address.0, group: address.1 };
        self.run_call(env, async |client| client.stat(request).await.map(Into::into))
    }

    #[napi]
    pub fn explain<'env>(
        &self,
        env: &'env Env,
        address: Address,
    ) -> Result<Call<'env, Explanation>> {
        let request = api::ExplainRequest { namespace: address.0, group: address.1 };
        self.run_call(env, async |client| client.explain(request).await.map(Into::into))
    }

    #[napi]
    pub fn move_group<'env>(
        &self,
        env: &'env Env,
        address: Address,
        tier: i32,
    ) -> Result<Call<'env, ()>> {
        let request = api::MoveRequest { namespace: address.0, group: address.1, tier };
        self.run_call(env, async |client| client.move_group(request).await.map(drop))
    }

    #[napi]
    pub fn prefetch<'env>(
        &self,
        env: &'env Env,
        namespace: String,
        group: Option<String>,
        max_bytes: Option<f64>,
    ) -> Result<Call<'env, Vec<String>>> {
        let request =
            api::PrefetchRequest { namespace, group, max_bytes: max_bytes.map(import_integer) };
        self.run_call(env, async |client| Ok(client.prefetch(request).await?.groups))
    }

    #[napi]
    pub fn set_overrides<'env>(
        &self,
        env: &'env Env,
        address: OverrideAddress,
        target: Option<Target>,
        ttl_us: Option<f64>,
    ) -> Result<Call<'env, ()>> {
        let OverrideAddress { namespace, group, object } = address;
        let (target, ttl_us) = (target.map(Into::into), ttl_us.map(import_integer));
        let request = api::SetOverridesRequest {
            namespace,
            group,
            object,
            target,
            ttl_us,
            ..Default::default()
        };
        self.run_call(env, async |client| client.set_overrides(request).await.map(drop))
    }

    #[napi]
    pub fn get_overrides<'env>(
        &self,
        env: &'env Env,
        address: OverrideAddress,
    ) -> Result<Call<'env, Overrides>> {
        let OverrideAddress { namespace, group, object } = address;
        let request = api::GetOverridesRequest { namespace, group, object };
        self.run_call(env, async |client| client.get_overrides(request).await.map(Into::into))
    }

    #[napi]
    pub fn list_groups<'env>(
        &self,
        env: &'env Env,
        namespace: String,
        prefix: String,
        tags: Option<NameRange>,
        unmarked: bool,
        cursor: String,
    ) -> Result<Call<'env, NamePage>> {
        let tags = tags.map(Into::into);
        let request =
            api::ListGroupsRequest { namespace, prefix, cursor, limit: 0, tags, unmarked };
        self.run_call(env, async |client| client.list_groups_page(request).await.map(Into::into))
    }

    #[napi]
    pub fn list_namespaces<'env>(
        &self,
        env: &'env Env,
        prefix: String,
        cursor: String,
    ) -> Result<Call<'env, NamePage>> {
        let request = api::ListNamespacesRequest { prefix, cursor, ..Default::default() };
        self.run_call(env, async |client| Ok(client.list_namespaces_page(request).await?.into()))
    }

    #[napi]
    pub fn delete_namespace<'env>(
        &self,
        env: &'env Env,
        namespace: String,
        request_id: Option<String>,
    ) -> Result<Call<'env, ()>> {
        self.run_call(env, async move |client| {
            let request_id = request_id.as_deref().map(parse_request_id).transpose()?;
            let request = api::DeleteNamespaceRequest { namespace, request_id, call_id: 0 };
            client.delete_namespace(request).await.map(drop)
        })
    }

    #[napi]
    pub fn erase<'env>(
        &self,
        env: &'env Env,
        timeout_us: f64,
    ) -> Result<Call<'env, (Option<String>, Vec<String>)>> {
        let timeout = Duration::from_micros(import_integer(timeout_us));
        self.run_call(env, async move |client| {
            let response = client.erase_within(timeout, |_| {}).await?;
            Ok((tiermem_client::format_boundary_warning(&response), response.lost_nodes))
        })
    }

    #[napi]
    pub fn sign_token<'env>(
        &self,
        env: &'env Env,
        namespace: Option<String>,
        read_namespaces: Vec<String>,
        read_only: bool,
        lifetime_us: f64,
    ) -> Result<Call<'env, String>> {
        let rights = TokenRights { namespace, read_namespaces, read_only };
        let lifetime = Duration::from_micros(import_integer(lifetime_us));
        self.run_call(env, async move |client| {
            Ok(client.sign_token(rights, lifetime).await?.expose().into())
        })
    }

    #[napi]
    pub fn revoke_signed_tokens<'env>(
        &self,
        env: &'env Env,
        namespace: String,
    ) -> Result<Call<'env, Vec<String>>> {
        self.run_call(env, async move |client| client.revoke_signed_tokens(&namespace).await)
    }

    #[napi]
    pub fn create_token<'env>(
        &self,
        env: &'env Env,
        tenant: String,
        namespace: Option<String>,
        lifetime_us: Option<f64>,
        label: String,
    ) -> Result<Call<'env, String>> {
        let mut request = api::CreateTokenRequest { label, ..Default::default() };
        if namespace.is_some() || lifetime_us.is_some() {
            let lifetime_us = lifetime_us.map(import_integer);
            request.limited = Some(api::LimitedToken { tenant, namespace, lifetime_us });
        } else {
            request.tenant = tenant;
        }
        self.run_call(env, async |client| Ok(client.create_token(request).await?.expose().into()))
    }
}
