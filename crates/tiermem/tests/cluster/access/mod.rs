//! Credentials, tenants, tokens and quotas.

mod backups;
mod credentials;
mod isolation;
mod listeners;
mod quotas;
mod request_ids;
mod signed_tokens;
mod stale_maps;
mod tenant_deletion;
mod tokens;

use std::fmt::Debug;
use std::path::Path;

use tempfile::TempDir;
use tiermem_client::api::{CreateTokenRequest, PutTenantRequest};
use tiermem_client::{Client, ClientCredentials, ClientOptions, ErrorKind, Result, Token};
use tiermem_launcher::ClusterOptions;
use tiermem_security::{Credentials, SERVER_NAME};
use tonic::transport::{Certificate, Channel, ClientTlsConfig};

use crate::support::{TIMEOUT, TestCluster};

/// A cluster with credentials. Its `client` is an admin.
struct SecureCluster {
    cluster: TestCluster,
    credentials: Credentials,
    directory: TempDir,
}

impl SecureCluster {
    async fn start() -> Self {
        Self::start_with(|_| {}).await
    }

    async fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let credentials = Credentials::generate(directory.path()).unwrap();
        let cluster = TestCluster::start_with_options(|options| {
            options.credentials_directory = Some(directory.path().into());
            configure(options);
        });
        Self { cluster: cluster.await, credentials, directory }
    }

    fn get_directory(&self) -> &Path {
        self.directory.path()
    }

    /// Creates the tenant `name` without quotas, and a token for it.
    async fn create_tenant(&self, name: &str) -> Token {
        let admin = &self.cluster.client;
        let tenant = name.to_owned();
        let request = PutTenantRequest { name: tenant.clone(), create: true, ..Default::default() };
        admin.put_tenant(request).await.unwrap();
        admin.create_token(CreateTokenRequest { tenant, ..Default::default() }).await.unwrap()
    }

    fn connect(&self, token: Option<&Token>) -> Client {
        let ca_certificate = Some(self.credentials.get_trust_store().clone());
        self.connect_with(ClientCredentials { token: token.cloned(), ca_certificate })
    }

    fn connect_with(&self, credentials: ClientCredentials) -> Client {
        let credentials = Some(credentials);
        let options = ClientOptions { timeout: TIMEOUT, credentials, ..Default::default() };
        Client::new(&self.cluster.endpoints().join(","), options).unwrap()
    }

    /// A channel of a plain gRPC client to the node with `index`, which forwards its calls.
    async fn open_channel(&self, index: usize) -> Channel {
        let root = Certificate::from_pem(self.credentials.get_trust_store().get_pem());
        // Clients verify either the fixed name or the host.
        let name = [SERVER_NAME, "127.0.0.1"][index % 2];
        let tls = ClientTlsConfig::new().ca_certificate(root).domain_name(name);
        let uri = format!("https://{}", self.cluster.node(index).endpoint());
        Channel::from_shared(uri).unwrap().tls_config(tls).unwrap().connect().await.unwrap()
    }
}

/// Wraps `message` with `token` and further metadata `entries`.
fn create_request<T>(
    token: Option<&Token>,
    entries: &[(&'static str, &str)],
    message: T,
) -> tonic::Request<T> {
    let mut request = tonic::Request::new(message);
    let authorization = token.map(|token| format!("Bearer {}", token.expose()));
    let authorization = authorization.as_deref().map(|value| ("authorization", value));
    for (key, value) in entries.iter().copied().chain(authorization) {
        request.metadata_mut().insert(key, value.parse().unwrap());
    }
    request
}

#[track_caller]
fn expect_error(result: Result<impl Debug>, expected_kind: ErrorKind) -> String {
    let error = result.unwrap_err();
    assert_eq!(error.kind(), expected_kind, "{error}");
    error.message
}
