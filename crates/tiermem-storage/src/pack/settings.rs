//! The `AWS_*` environment variables. Invariant: a variable that configures S3 either takes effect on
//! every request, or is refused with an error that names it.

use std::collections::BTreeMap;

use itertools::Itertools;
use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey, Checksum};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::{Certificate, ClientBuilder, NoProxy, Proxy, Url};

use crate::{Result, StorageError};

const CHECKSUM_ALGORITHM: &str = "AWS_CHECKSUM_ALGORITHM";
const CHECKSUM_CALCULATION: &str = "AWS_REQUEST_CHECKSUM_CALCULATION";
const CA_BUNDLE: &str = "AWS_CA_BUNDLE";
const ENCRYPTION: &str = "AWS_SERVER_SIDE_ENCRYPTION";
const METADATA_DISABLED: &str = "AWS_EC2_METADATA_DISABLED";
pub(super) const VIRTUAL_HOSTED_STYLE: &str = "AWS_VIRTUAL_HOSTED_STYLE_REQUEST";
/// The variables of each source of credentials, in the order in which `object_store` prefers them.
const CREDENTIAL_SOURCES: [&[&str]; 5] = [
    &["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"],
    &["AWS_WEB_IDENTITY_TOKEN_FILE", "AWS_ROLE_ARN"],
    &["AWS_CONTAINER_CREDENTIALS_RELATIVE_URI"],
    &["AWS_CONTAINER_CREDENTIALS_FULL_URI", "AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE"],
    &["AWS_METADATA_ENDPOINT"],
];

/// The `AWS_*` variables that are not empty, without surrounding whitespace: a mounted secret often
/// ends with a newline.
pub(super) struct Settings(BTreeMap<String, String>);

fn create_error(name: &str, problem: impl std::fmt::Display) -> StorageError {
    StorageError::Fatal(format!("cannot use the environment variable {name}: {problem}"))
}

fn is_header_value(text: &str) -> bool {
    !text.contains(|character: char| character.is_control() || character == '\u{feff}')
}

impl Settings {
    pub fn new(variables: impl IntoIterator<Item = (String, String)>) -> Self {
        let trim_value = |(name, value): (String, String)| (name, value.trim().to_owned());
        let mut variables = BTreeMap::from_iter(variables.into_iter().map(trim_value));
        variables.retain(|name, value| name.starts_with("AWS_") && !value.is_empty());
        Self(variables)
    }

    fn get_value(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    /// Parses a boolean variable with the spellings that `object_store` accepts.
    pub fn get_flag(&self, name: &str) -> Result<Option<bool>> {
        let parse = |value: &str| match &*value.to_ascii_lowercase() {
            "1" | "true" | "on" | "yes" | "y" => Ok(true),
            "0" | "false" | "off" | "no" | "n" => Ok(false),
            _ => Err(create_error(name, format_args!("it is {value:?}, expected true or false"))),
        };
        self.get_value(name).map(parse).transpose()
    }

    pub fn is_enabled(&self, name: &str) -> Result<bool> {
        Ok(self.get_flag(name)? == Some(true))
    }

    /// Whether the requester accepts the charges of the bucket.
    pub fn is_request_payer(&self) -> Result<bool> {
        let name = "AWS_REQUEST_PAYER";
        let is_named = self.get_value(name).is_some_and(|v| v.eq_ignore_ascii_case("requester"));
        Ok(is_named || self.is_enabled(name)?)
    }

    /// The names of all variables, for an error that does not say which of them is invalid.
    pub fn format_names(&self) -> String {
        self.0.keys().join(", ")
    }

    /// Whether requests carry no signature. With an endpoint, the instance metadata service is
    /// contacted only if a variable names it.
    pub fn is_unsigned(&self, has_endpoint: bool) -> Result<bool> {
        if self.is_enabled("AWS_SKIP_SIGNATURE")? {
            return Ok(true);
        }
        let is_set = |name: &&str| self.0.contains_key(*name);
        for names in CREDENTIAL_SOURCES {
            let (present, missing): (Vec<_>, Vec<_>) = names.iter().copied().partition(is_set);
            match (present.first(), missing.first()) {
                (Some(name), Some(other)) => {
                    return Err(create_error(name, format_args!("{other} is not set")));
                }
                (Some(_), None) => return Ok(false),
                (None, _) => {}
            }
        }
        let remedy = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or unset it";
        if let Some(name) = ["AWS_PROFILE", "AWS_SHARED_CREDENTIALS_FILE"].into_iter().find(is_set)
        {
            return Err(create_error(name, format_args!("nodes do not read profiles; {remedy}")));
        }
        if !has_endpoint && self.is_enabled(METADATA_DISABLED)? {
            let problem = format_args!("the instance role is the only credential; {remedy}");
            return Err(create_error(METADATA_DISABLED, problem));
        }
        Ok(has_endpoint)
    }

    /// Refuses the variables that contradict the address of the service.
    pub fn check_endpoint(&self, endpoint: Option<&Url>, bucket: &str) -> Result<()> {
        let Some(endpoint) = endpoint else {
            let name = "AWS_USE_FIPS_ENDPOINT";
            return match self.is_enabled(name)? {
                true => Err(create_error(name, "set archive.endpoint to the FIPS endpoint")),
                false => Ok(()),
            };
        };
        if endpoint.scheme() == "http" && self.get_flag("AWS_ALLOW_HTTP")? == Some(false) {
            return Err(create_error("AWS_ALLOW_HTTP", "it is false, but the endpoint uses http"));
        }
        let has_bucket =
            endpoint.domain().is_some_and(|host| host.starts_with(&format!("{bucket}.")));
        if self.is_enabled(VIRTUAL_HOSTED_STYLE)? && !has_bucket {
            let problem = format_args!("the host of the endpoint must start with \"{bucket}.\"");
            return Err(create_error(VIRTUAL_HOSTED_STYLE, problem));
        }
        Ok(())
    }

    /// Creates a builder with every variable applied.
    pub fn create_builder(&self) -> Result<AmazonS3Builder> {
        let roots = object_store::Certificate::from_pem_bundle(&self.read_ca_bundle()?);
        let roots = roots.map_err(|error| create_error(CA_BUNDLE, error))?.into_iter();
        // `PackStore` owns the timeouts.
        let options = ClientOptions::new().with_timeout_disabled();
        let options = roots.fold(options, ClientOptions::with_root_certificate);
        let mut builder = AmazonS3Builder::new().with_client_options(options);
        // Without a checksum header, the signature of the body costs a SHA-256 of each pack.
        if let Some(checksum) = self.select_checksum()? {
            builder = builder.with_checksum_algorithm(checksum).with_unsigned_payload(true);
        }
        for (name, value) in &self.0 {
            match (name.as_str(), name.to_ascii_lowercase().parse()) {
                (CHECKSUM_ALGORITHM | CHECKSUM_CALCULATION | CA_BUNDLE | METADATA_DISABLED, _) => {}
                (_, Ok(key)) => {
                    self.check_variable(name, key, value).map_err(|e| create_error(name, e))?;
                    builder = builder.with_config(key, value);
                }
                // A misspelled encryption setting would store packs without the intended key.
                _ if name.starts_with("AWS_SSE") || name.starts_with("AWS_SERVER_SIDE") => {
                    return Err(create_error(name, "no such encryption setting exists"));
                }
                _ => tracing::warn!(name, "the archive client ignores this environment variable"),
            }
        }
        Ok(builder)
    }

    fn check_variable(
        &self,
        name: &str,
        key: AmazonS3ConfigKey,
        value: &str,
    ) -> Result<(), String> {
        use ClientConfigKey::*;
        let require_encryption = |kind: &str| match self.get_value(ENCRYPTION) {
            Some(actual) if actual.starts_with(kind) => Ok(()),
            _ => Err(format!("it has no effect without {ENCRYPTION}={kind}")),
        };
        match (name, key) {
            // Any value but a certificate may become part of an HTTP header.
            _ if key != AmazonS3ConfigKey::Client(ProxyCaCertificate)
                && !is_header_value(value) =>
            {
                Err("it has a line break, a control character or a byte order mark".into())
            }
            // `object_store` reads this file at each refresh, and sends its content as it is.
            (_, AmazonS3ConfigKey::ContainerAuthorizationTokenFile)
                if std::fs::read_to_string(value).is_ok_and(|token| !is_header_value(&token)) =>
            {
                Err(format!("{value:?} must hold only the token, without a line break"))
            }
            ("AWS_SSE_KMS_KEY_ID" | "AWS_SSE_BUCKET_KEY_ENABLED", _) => {
                require_encryption("aws:kms")
            }
            ("AWS_SSE_CUSTOMER_KEY_BASE64", _) => require_encryption("sse-c"),
            (_, AmazonS3ConfigKey::ConditionalPut) if value != "etag" => {
                Err(format!("it is {value:?}, but every upload needs If-None-Match"))
            }
            (_, AmazonS3ConfigKey::Client(ProxyCaCertificate | ProxyExcludes))
                if self.get_value("AWS_PROXY_URL").is_none() =>
            {
                Err("it has no effect without AWS_PROXY_URL".into())
            }
            (_, AmazonS3ConfigKey::Client(key)) => match key {
                AllowHttp | AllowInvalidCertificates | NoSystemCertificates | UserAgent => Ok(()),
                ProxyUrl | ProxyCaCertificate | ProxyExcludes => Ok(()),
                _ => {
                    Err("nodes manage their own connections, timeouts and headers; unset it".into())
                }
            },
            _ => Ok(()),
        }
    }

    fn select_checksum(&self) -> Result<Option<Checksum>> {
        let get_lowercase = |name| self.get_value(name).map(str::to_ascii_lowercase);
        let refuse = |name, value: &str, expected| {
            Err(create_error(name, format_args!("it is {value:?}, expected {expected}")))
        };
        let default = match get_lowercase(CHECKSUM_CALCULATION).as_deref() {
            None | Some("when_supported") => Some(Checksum::CRC64NVME),
            Some("when_required") => None,
            Some(value) => {
                return refuse(CHECKSUM_CALCULATION, value, "when_supported or when_required");
            }
        };
        match get_lowercase(CHECKSUM_ALGORITHM).as_deref() {
            None => Ok(default),
            Some("crc64nvme") => Ok(Some(Checksum::CRC64NVME)),
            Some("sha256") => Ok(Some(Checksum::SHA256)),
            Some("none") => Ok(None),
            Some(value) => refuse(CHECKSUM_ALGORITHM, value, "crc64nvme, sha256 or none"),
        }
    }

    /// Returns the PEM certificates of `AWS_CA_BUNDLE`, or nothing if it is not set.
    fn read_ca_bundle(&self) -> Result<Vec<u8>> {
        let Some(path) = self.get_value(CA_BUNDLE) else { return Ok(Vec::new()) };
        let bundle = std::fs::read(path).map_err(|error| {
            create_error(CA_BUNDLE, format_args!("cannot read {path:?}: {error}"))
        })?;
        match Certificate::from_pem_bundle(&bundle) {
            Ok(roots) if !roots.is_empty() => Ok(bundle),
            _ => Err(create_error(CA_BUNDLE, format_args!("{path:?} has no PEM certificate"))),
        }
    }

    /// Configures an HTTP client as `object_store` configures its own from the same variables.
    pub fn configure_client(&self, is_plain_http: bool) -> Result<ClientBuilder> {
        let parse_roots = |name, bundle: &[u8]| {
            Certificate::from_pem_bundle(bundle).map_err(|error| create_error(name, error))
        };
        let mut roots = parse_roots(CA_BUNDLE, &self.read_ca_bundle()?)?;
        let mut client = reqwest::Client::builder()
            .tls_danger_accept_invalid_certs(self.is_enabled("AWS_ALLOW_INVALID_CERTIFICATES")?);
        if let Some(user_agent) = self.get_value("AWS_USER_AGENT") {
            client = client.user_agent(user_agent);
        }
        let proxy_url = self.get_value("AWS_PROXY_URL");
        if let Some(url) = proxy_url {
            let proxy =
                Proxy::all(url).map_err(|e| create_error("AWS_PROXY_URL", e.without_url()))?;
            let exclusions = self.get_value("AWS_PROXY_EXCLUDES").and_then(NoProxy::from_string);
            client = client.proxy(proxy.no_proxy(exclusions));
            let name = "AWS_PROXY_CA_CERTIFICATE";
            roots.extend(parse_roots(name, self.get_value(name).unwrap_or_default().as_bytes())?);
        }
        // Plain HTTP must work on a machine without a certificate store.
        let needs_tls = !is_plain_http || proxy_url.is_some_and(|url| url.starts_with("https:"));
        Ok(match needs_tls && !self.is_enabled("AWS_DISABLE_SYSTEM_CERTIFICATES")? {
            true => client.tls_certs_merge(roots),
            false => client.tls_certs_only(roots),
        })
    }
}
