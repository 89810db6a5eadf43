//! Which certificates identify a server of the cluster.

use std::ffi::OsString;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{WebPkiServerVerifier, verify_server_name};
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{ParsedCertificate, WebPkiClientVerifier};
use rustls::{
    ClientConfig, DigitallySignedStruct, DistinguishedName, Error, RootCertStore, SignatureScheme,
};

use crate::SecurityError;
use crate::watched::Watched;

/// A name in the certificate of every server. Clients and peers verify this name and not a host,
/// so they reach a node at any address.
pub const SERVER_NAME: &str = "tiermem";
/// Replaces [`SERVER_NAME`] in that check, for a CA that also serves other clusters.
const SERVER_NAME_VARIABLE: &str = "TIERMEM_SERVER_NAME";

/// The certificates that servers issue are valid from 1975 to 4096. They are checked at a time in
/// that range, because a machine whose clock was reset to 1970 must connect too.
fn clamp_time(now: UnixTime) -> UnixTime {
    UnixTime::since_unix_epoch(Duration::from_secs(now.as_secs().clamp(1 << 28, 1 << 35)))
}

#[allow(deprecated, reason = "the post-quantum provider needs cmake to build")]
pub(crate) fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

pub(crate) fn parse_certificates(
    text: &str,
    origin: impl Display,
) -> Result<Vec<CertificateDer<'static>>, SecurityError> {
    let certificates =
        CertificateDer::pem_slice_iter(text.as_bytes()).collect::<Result<Vec<_>, _>>();
    certificates
        .ok()
        .filter(|certificates| !certificates.is_empty())
        .ok_or_else(|| SecurityError::invalid(origin, "does not hold a certificate in PEM format"))
}

struct Roots {
    pem: String,
    server_verifier: Arc<WebPkiServerVerifier>,
    client_verifier: Arc<dyn ClientCertVerifier>,
}

impl Roots {
    fn parse(pem: &str, origin: &str) -> Result<Self, SecurityError> {
        Self::new(parse_certificates(pem, origin)?, pem, origin)
    }

    fn new(
        certificates: Vec<CertificateDer<'_>>,
        pem: &str,
        origin: &str,
    ) -> Result<Self, SecurityError> {
        let create_error =
            |error: &dyn Display| SecurityError::invalid(origin, format!("is unusable: {error}"));
        let mut roots = RootCertStore::empty();
        for certificate in certificates {
            roots.add(certificate).map_err(|error| create_error(&error))?;
        }
        let roots = Arc::new(roots);
        let server = WebPkiServerVerifier::builder_with_provider(roots.clone(), create_provider());
        let client = WebPkiClientVerifier::builder_with_provider(roots, create_provider());
        Ok(Self {
            pem: pem.to_owned(),
            server_verifier: server.build().map_err(|error| create_error(&error))?,
            client_verifier: client.build().map_err(|error| create_error(&error))?,
        })
    }
}

/// Accepts the certificates that chain to one of its CAs and have the server name of the cluster.
#[derive(Clone, Debug)]
pub struct TrustStore {
    roots: Arc<Watched<Roots>>,
    pub(crate) server_name: ServerName<'static>,
}

impl TrustStore {
    /// Trusts all certificates in the PEM file at `path`, and follows the changes of that file.
    pub fn watch(path: &Path) -> Result<Self, SecurityError> {
        Self::watch_from(path, |name| std::env::var_os(name))
    }

    /// As [`Self::watch`], with the environment that `read_variable` returns.
    pub(crate) fn watch_from(
        path: &Path,
        read_variable: impl Fn(&str) -> Option<OsString>,
    ) -> Result<Self, SecurityError> {
        let origin = path.display().to_string();
        let roots = Watched::new(vec![path.into()], move |texts| Roots::parse(&texts[0], &origin))?;
        Self::new(roots, read_variable(SERVER_NAME_VARIABLE))
    }

    /// Trusts all certificates in `pem`.
    pub fn from_pem(pem: String) -> Result<Self, SecurityError> {
        let roots = Watched::new(Vec::new(), move |_| Roots::parse(&pem, "the CA certificate"))?;
        Self::new(roots, std::env::var_os(SERVER_NAME_VARIABLE))
    }

    fn new(roots: Watched<Roots>, name: Option<OsString>) -> Result<Self, SecurityError> {
        let name = name.and_then(|name| name.into_string().ok()).filter(|name| !name.is_empty());
        let name = name.unwrap_or_else(|| SERVER_NAME.into());
        let server_name = ServerName::try_from(name.clone()).map_err(|_| {
            SecurityError::invalid(SERVER_NAME_VARIABLE, format!("is {name:?}, not a DNS name"))
        })?;
        Ok(Self { roots: Arc::new(roots), server_name })
    }

    /// A store that verifies with `root` alone, and has no PEM text.
    pub(crate) fn select_root(
        &self,
        root: &CertificateDer<'static>,
    ) -> Result<Self, SecurityError> {
        let root = root.clone();
        let roots =
            Watched::new(Vec::new(), move |_| Roots::new(vec![root.clone()], "", "ca.pem"))?;
        Ok(Self { roots: Arc::new(roots), server_name: self.server_name.clone() })
    }

    /// The present CA certificates, in PEM format.
    pub fn get_pem(&self) -> String {
        self.roots.get().pem.clone()
    }

    /// The TLS configuration of a client without a certificate.
    pub fn create_client_config(&self) -> ClientConfig {
        ClientConfig::builder_with_provider(create_provider())
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self.clone()))
            .with_no_client_auth()
    }
}

/// The methods that both verifier traits have.
macro_rules! delegate_signature_methods {
    ($verifier:ident) => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.roots.get().$verifier.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.roots.get().$verifier.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.roots.get().$verifier.supported_verify_schemes()
        }
    };
}

impl ServerCertVerifier for TrustStore {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _requested_name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let verifier = &self.roots.get().server_verifier;
        verifier.verify_server_cert(
            certificate,
            intermediates,
            &self.server_name,
            ocsp_response,
            clamp_time(now),
        )
    }

    delegate_signature_methods!(server_verifier);
}

impl ClientCertVerifier for TrustStore {
    /// The CA of an operator also signs for other services, so a peer needs the server name too.
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        verify_server_name(&ParsedCertificate::try_from(certificate)?, &self.server_name)?;
        self.roots.get().client_verifier.verify_client_cert(
            certificate,
            intermediates,
            clamp_time(now),
        )
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    delegate_signature_methods!(client_verifier);
}
