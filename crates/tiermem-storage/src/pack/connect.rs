//! Opens an S3 bucket.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::client::{HttpClient, HttpConnector, ReqwestConnector};
use object_store::{ClientConfigKey, ClientOptions, ObjectStore, RetryConfig};
use object_store::{path::Path, prefix::PrefixStore};
use reqwest::Url;

use super::pacing::PacingConnector;
use crate::{Result, StorageError};

/// Supplies one configured client to `object_store`.
#[derive(Debug)]
struct FixedConnector(reqwest::Client);

impl HttpConnector for FixedConnector {
    fn connect(&self, _options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.0.clone()))
    }
}

/// Opens `url` (`s3://bucket/prefix`) without sending a request.
///
/// For AWS itself, the credentials come from the `AWS_*` environment variables or else from the
/// instance role. With an `endpoint`, or `AWS_ENDPOINT_URL`, they come only from the environment,
/// and requests are unsigned if it has none. A loopback endpoint never uses a proxy.
pub fn connect(url: &str, endpoint: Option<&str>) -> Result<Arc<dyn ObjectStore>> {
    install_crypto_provider();
    let mut builder = AmazonS3Builder::from_env();
    let endpoint = endpoint
        .map(str::to_owned)
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::S3Endpoint))
        .or_else(|| builder.get_config_value(&AmazonS3ConfigKey::Endpoint));
    builder = match endpoint {
        Some(endpoint) => configure_endpoint(&builder, &endpoint)?,
        None => {
            let upload_client = build_client(|| Ok(reqwest::Client::builder()), url)?;
            let connector = ReqwestConnector::default();
            builder.with_http_connector(PacingConnector { connector, upload_client })
        }
    };
    open_bucket(builder, url)
}

/// An S3 service with a private CA and static keys.
pub struct PrivateService<'a> {
    /// Where it listens.
    pub address: SocketAddr,
    /// The name in its certificate.
    pub server_name: &'a str,
    /// The only trusted root, in PEM format.
    pub ca_certificate: &'a str,
    /// The access key ID.
    pub key_id: &'a str,
    /// The secret access key.
    pub secret_key: &'a str,
}

/// Opens `url` on `service` without sending a request. It uses no proxy and no `AWS_*` variable.
pub fn connect_private(url: &str, service: PrivateService<'_>) -> Result<Arc<dyn ObjectStore>> {
    install_crypto_provider();
    let PrivateService { address, server_name, ca_certificate, key_id, secret_key } = service;
    let configure_client = || {
        let root = reqwest::Certificate::from_pem(ca_certificate.as_bytes())?;
        let client = reqwest::Client::builder().no_proxy().tls_certs_only([root]);
        Ok(client.resolve(server_name, address))
    };
    let builder = AmazonS3Builder::new()
        .with_endpoint(format!("https://{server_name}:{}", address.port()))
        .with_access_key_id(key_id)
        .with_secret_access_key(secret_key)
        .with_http_connector(create_connector(configure_client, &address.to_string())?);
    open_bucket(builder, url)
}

fn install_crypto_provider() {
    // An error means that the process already has a provider.
    #[allow(deprecated, reason = "the alternative, aws-lc-rs, adds a native build dependency")]
    let _ = rustls::crypto::ring::default_provider().install_default();
}

fn open_bucket(builder: AmazonS3Builder, url: &str) -> Result<Arc<dyn ObjectStore>> {
    let (bucket, prefix) = parse_bucket_url(url)?;
    // `PackStore` owns timeouts and retries. Signing the body would run SHA-256 over each pack on a
    // runtime thread. A new pack is not read back, so the service must verify a CRC of the upload.
    let store = builder
        .with_bucket_name(bucket)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "1h")
        .with_unsigned_payload(true)
        .with_checksum_algorithm(Checksum::CRC64NVME)
        .with_disable_bulk_delete(true)
        .build()
        .map_err(|error| {
            StorageError::Fatal(format!("cannot open archive.url {url:?}: {error}"))
        })?;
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

/// Takes only the region and static credentials from `environment`, so that no credential
/// service is ever contacted.
fn configure_endpoint(environment: &AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder> {
    use AmazonS3ConfigKey::{AccessKeyId, Region, SecretAccessKey, Token};
    let url = Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    let url = url.ok_or_else(|| {
        StorageError::Fatal(format!(
            "archive.endpoint is {endpoint:?}, expected http://HOST:PORT or https://HOST"
        ))
    })?;

    let mut builder = AmazonS3Builder::new().with_endpoint(endpoint).with_allow_http(true);
    let get_variable = |key| environment.get_config_value(&key).filter(|value| !value.is_empty());
    for key in [Region, AccessKeyId, SecretAccessKey, Token] {
        if let Some(value) = get_variable(key) {
            builder = builder.with_config(key, value);
        }
    }
    if get_variable(AccessKeyId).is_none() && get_variable(SecretAccessKey).is_none() {
        // The empty static key replaces the instance metadata provider.
        builder =
            builder.with_skip_signature(true).with_access_key_id("").with_secret_access_key("");
    }

    let configure_client = || {
        let mut client = reqwest::Client::builder();
        if is_loopback(&url) {
            client = client.no_proxy();
        }
        if url.scheme() == "http" {
            // Plain HTTP must work on a machine without a certificate store.
            client = client.tls_certs_only([]);
        }
        Ok(client)
    };
    Ok(builder.with_http_connector(create_connector(configure_client, endpoint)?))
}

/// Uploads have their own connections, because a connection stays on the runtime that opened it.
fn create_connector(
    configure: impl Fn() -> reqwest::Result<reqwest::ClientBuilder>,
    target: &str,
) -> Result<PacingConnector<FixedConnector>> {
    let connector = FixedConnector(build_client(&configure, target)?);
    Ok(PacingConnector { connector, upload_client: build_client(&configure, target)? })
}

fn build_client(
    configure: impl Fn() -> reqwest::Result<reqwest::ClientBuilder>,
    target: &str,
) -> Result<reqwest::Client> {
    configure().and_then(|builder| builder.http1_only().build()).map_err(|error| {
        StorageError::Fatal(format!("cannot create an HTTP client for {target:?}: {error}"))
    })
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
