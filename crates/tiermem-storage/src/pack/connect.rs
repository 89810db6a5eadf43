//! Opens an S3 bucket.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpConnector;
use object_store::{ObjectStore, RetryConfig};
use object_store::{path::Path, prefix::PrefixStore};
use reqwest::Url;
use tiermem_security::Resolver;

use super::limiter::Lane;
use super::settings::{Settings, VIRTUAL_HOSTED_STYLE};
use super::upload_body::HttpClients;
use super::versions::{BucketAccess, VersionConnector};
use crate::{Result, StorageError};

/// Keeps the lookups of reqwest off the threads for disk operations.
#[derive(Clone, Default)]
struct ArchiveResolver {
    resolver: Resolver,
    /// The host of a bundled service, which replaces that in the URL.
    service_host: Option<String>,
}

impl reqwest::dns::Resolve for ArchiveResolver {
    fn resolve(&self, name: reqwest::dns::Name) -> reqwest::dns::Resolving {
        let Self { resolver, service_host } = self.clone();
        Box::pin(async move {
            let addresses = match service_host {
                Some(host) => {
                    Vec::from_iter(select_service_address(resolver.resolve_host(&host).await?))
                }
                None => resolver.resolve_host(name.as_str()).await?,
            };
            Ok(Box::new(addresses.into_iter()) as reqwest::dns::Addrs)
        })
    }
}

/// The one of the `addresses` of a host at which a server listens.
pub fn select_service_address(
    addresses: impl IntoIterator<Item = SocketAddr>,
) -> Option<SocketAddr> {
    addresses.into_iter().min_by_key(SocketAddr::is_ipv6)
}

/// The host name of a bundled service. It is resolved for each connection, because the service may move.
#[derive(Clone)]
pub struct ServiceHost {
    /// The name, without a port.
    pub name: String,
    /// Resolves `name`.
    pub resolver: Resolver,
}

impl From<ServiceHost> for ArchiveResolver {
    fn from(host: ServiceHost) -> Self {
        Self {
            resolver: host.resolver.with_max_address_age(Duration::MAX),
            service_host: Some(host.name),
        }
    }
}

/// Opens `url` (`s3://bucket/prefix`) with the `AWS_*` variables of the process. It sends no request.
pub fn connect(url: &str, endpoint: Option<&str>) -> Result<Arc<dyn ObjectStore>> {
    let variables = std::env::vars_os()
        .map(|(name, value)| (name.to_string_lossy().into(), value.to_string_lossy().into()));
    connect_with_variables(url, endpoint, variables)
}

/// As [`connect`], with `variables` in place of the environment.
///
/// If they name no credentials, requests to AWS itself use the instance role, and those to an
/// `endpoint` or `AWS_ENDPOINT_URL` are unsigned. A loopback endpoint never uses a proxy.
pub fn connect_with_variables(
    url: &str,
    endpoint: Option<&str>,
    variables: impl IntoIterator<Item = (String, String)>,
) -> Result<Arc<dyn ObjectStore>> {
    connect_with_resolver(url, endpoint, variables, ArchiveResolver::default())
}

/// Opens `url` on a bundled service without credentials. It uses no proxy and no `AWS_*` variable.
pub fn connect_plain_service(
    url: &str,
    address: SocketAddr,
    host: Option<ServiceHost>,
) -> Result<Arc<dyn ObjectStore>> {
    // Such a service refuses any other name in the header `Host`.
    let authority =
        host.as_ref().map_or(address.to_string(), |_| format!("localhost:{}", address.port()));
    let resolver = host.map(ArchiveResolver::from).unwrap_or_default();
    connect_with_resolver(url, Some(&format!("http://{authority}")), [], resolver)
}

fn connect_with_resolver(
    url: &str,
    endpoint: Option<&str>,
    variables: impl IntoIterator<Item = (String, String)>,
    resolver: ArchiveResolver,
) -> Result<Arc<dyn ObjectStore>> {
    install_crypto_provider();
    let settings = Settings::new(variables);
    let mut builder = settings.create_builder()?;
    let endpoint = endpoint
        .map(str::to_owned)
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
    let endpoint = endpoint.as_deref().map(parse_endpoint).transpose()?;
    settings.check_endpoint(endpoint.as_ref(), parse_bucket_url(url)?.0)?;
    let is_unsigned = settings.is_unsigned(endpoint.is_some())?;
    if is_unsigned {
        // The empty static key replaces the instance metadata provider.
        builder =
            builder.with_skip_signature(true).with_access_key_id("").with_secret_access_key("");
    }
    let Some(endpoint) = endpoint else {
        let connector = create_connector(|| settings.configure_client(false), resolver, url)?;
        return open_bucket(builder, connector, url, &settings, is_unsigned);
    };
    // The same client reaches the token service, which needs TLS.
    let is_plain_http = endpoint.scheme() == "http"
        && builder.get_config_value(&AmazonS3ConfigKey::RoleArn).is_none();
    let configure_client = || {
        let client = settings.configure_client(is_plain_http)?;
        Ok(if is_loopback(&endpoint) { client.no_proxy() } else { client })
    };
    let connector = create_connector(configure_client, resolver, endpoint.as_str())?;
    let builder = builder
        .with_config(AmazonS3ConfigKey::S3Endpoint, endpoint.as_str().trim_end_matches('/'))
        .with_allow_http(true);
    open_bucket(builder, connector, url, &settings, is_unsigned)
}

/// An S3 service with a private CA and static keys.
pub struct PrivateService<'a> {
    /// Where it listens.
    pub address: SocketAddr,
    /// It replaces the IP address of `address`.
    pub host: Option<ServiceHost>,
    /// The name in its certificate.
    pub server_name: &'a str,
    /// Verifies its certificate.
    pub tls_config: rustls::ClientConfig,
    /// The access key ID.
    pub key_id: &'a str,
    /// The secret access key.
    pub secret_key: &'a str,
}

/// Opens `url` on `service` without sending a request. It uses no proxy and no `AWS_*` variable.
pub fn connect_private(url: &str, service: PrivateService<'_>) -> Result<Arc<dyn ObjectStore>> {
    install_crypto_provider();
    let PrivateService { address, host, server_name, tls_config, key_id, secret_key } = service;
    let configure_client = || {
        let client =
            reqwest::Client::builder().no_proxy().tls_backend_preconfigured(tls_config.clone());
        Ok(if host.is_some() { client } else { client.resolve(server_name, address) })
    };
    let settings = Settings::new([]);
    let builder = (settings.create_builder()?)
        .with_endpoint(format!("https://{server_name}:{}", address.port()))
        .with_access_key_id(key_id)
        .with_secret_access_key(secret_key);
    let resolver = host.clone().map(ArchiveResolver::from).unwrap_or_default();
    let connector = create_connector(configure_client, resolver, &address.to_string())?;
    open_bucket(builder, connector, url, &settings, false)
}

fn install_crypto_provider() {
    // An error means that the process already has a provider.
    #[allow(deprecated, reason = "the alternative, aws-lc-rs, adds a native build dependency")]
    let _ = rustls::crypto::ring::default_provider().install_default();
}

fn open_bucket(
    builder: AmazonS3Builder,
    connector: impl HttpConnector,
    url: &str,
    settings: &Settings,
    is_unsigned: bool,
) -> Result<Arc<dyn ObjectStore>> {
    let (bucket_name, prefix) = parse_bucket_url(url)?;
    let endpoint = builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint);
    let endpoint = endpoint.as_deref().map(parse_endpoint).transpose()?;
    let endpoint_path = endpoint.as_ref().map_or("", |url| url.path().trim_end_matches('/'));
    let path = match settings.is_enabled(VIRTUAL_HOSTED_STYLE)? {
        true => endpoint_path.to_owned(),
        false => format!("{endpoint_path}/{bucket_name}"),
    };
    let bucket = Arc::new(BucketAccess {
        region: builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or("us-east-1".into()),
        path,
        is_request_payer: settings.is_request_payer()?,
        ..BucketAccess::default()
    });
    // `PackStore` owns the retries.
    let store = builder
        .with_bucket_name(bucket_name)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        .with_http_connector(VersionConnector { connector, bucket: bucket.clone() })
        .build()
        .map_err(|error| {
            StorageError::Fatal(format!(
                "cannot open archive.url {url:?} with the environment variables [{}]: {error}",
                settings.format_names()
            ))
        })?;
    if !is_unsigned {
        bucket.credentials.get_or_init(|| store.credentials().clone());
    }
    Ok(Arc::new(PrefixStore::new(store, prefix)))
}

fn parse_bucket_url(url: &str) -> Result<(&str, Path)> {
    let parsed = url.strip_prefix("s3://").and_then(|location| {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let is_valid_bucket = bucket.starts_with(|first: char| first.is_ascii_alphanumeric())
            && bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        is_valid_bucket.then_some((bucket, Path::parse(prefix).ok()?))
    });
    parsed.ok_or_else(|| {
        StorageError::Fatal(format!("archive.url is {url:?}, expected s3://BUCKET/PREFIX"))
    })
}

fn parse_endpoint(endpoint: &str) -> Result<Url> {
    let url = Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| {
        StorageError::Fatal(format!(
            "archive.endpoint is {endpoint:?}, expected http://HOST:PORT or https://HOST"
        ))
    })
}

fn create_connector(
    configure: impl Fn() -> Result<reqwest::ClientBuilder>,
    resolver: ArchiveResolver,
    target: &str,
) -> Result<HttpClients> {
    let create_client = || build_client(configure()?.dns_resolver(resolver.clone()), target);
    Ok(HttpClients { foreground: create_client()?, background: create_client()? })
}

fn build_client(builder: reqwest::ClientBuilder, target: &str) -> Result<reqwest::Client> {
    // After a 303, a PUT or DELETE would be repeated as a GET, whose success would count as its own.
    let builder = builder.redirect(reqwest::redirect::Policy::none()).http1_only();
    builder.pool_max_idle_per_host(Lane::ClientRead.get_max_connections()).build().map_err(
        |error| {
            StorageError::Fatal(format!("cannot create an HTTP client for {target:?}: {error}"))
        },
    )
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let address = host.parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|ip| ip.is_loopback() || ip.is_unspecified())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn invalid_locations_name_the_key_and_the_value() {
        let endpoint = "http://127.0.0.1:0";
        for url in ["", "bucket", "s3://", "s3:///prefix", "gs://bucket", "s3://bucket/../x"] {
            let message = connect(url, Some(endpoint)).unwrap_err().to_string();
            assert!(message.contains(&format!("archive.url is {url:?}")), "{message}");
        }
        for endpoint in ["", "127.0.0.1:0", "localhost:0", "ftp://127.0.0.1:0"] {
            let message = connect("s3://bucket", Some(endpoint)).unwrap_err().to_string();
            assert!(message.contains(&format!("archive.endpoint is {endpoint:?}")), "{message}");
        }
    }

    #[test]
    fn loopback_hosts_are_recognized() {
        let cases = [("localhost", true), ("127.0.0.9", true), ("[::1]", true), ("s3.test", false)];
        for (host, expected) in cases {
            let url = Url::parse(&format!("http://{host}")).unwrap();
            assert_eq!(is_loopback(&url), expected, "host: {host}");
        }
    }
}
