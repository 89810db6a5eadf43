//! The certificate of one server, and the TLS configurations that present it.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::danger::ServerCertVerifier;
use rustls::client::{ResolvesClientCert, Resumption};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, NoClientAuth, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::version::TLS13;
use rustls::{CertificateError, ClientConfig, Error, ServerConfig, SignatureScheme};

use crate::files::check_private_file;
use crate::trust::{create_provider, parse_certificates};
use crate::watched::Watched;
use crate::{Acceptor, Connector, Secret, SecurityError, TrustStore};

/// A certificate chain with its key.
#[derive(Clone, Debug)]
pub struct Identity {
    certified_key: Arc<Watched<CertifiedKey>>,
    trust_store: TrustStore,
}

fn parse_certified_key(
    certificate: &str,
    key: &str,
    [certificate_origin, key_origin]: [impl Display; 2],
) -> Result<CertifiedKey, SecurityError> {
    let chain = parse_certificates(certificate, &certificate_origin)?;
    let key = PrivateKeyDer::from_pem_slice(key.as_bytes()).map_err(|_| {
        SecurityError::invalid(
            &key_origin,
            "does not hold an unencrypted private key in PEM format",
        )
    })?;
    CertifiedKey::from_der(chain, key, &create_provider()).map_err(|error| {
        SecurityError::invalid(
            key_origin,
            format!("is not a usable key of {certificate_origin}: {error}"),
        )
    })
}

/// Checks that clients and peers accept the non-empty `chain` at `time`.
fn verify_chain(
    trust_store: &TrustStore,
    chain: &[CertificateDer<'_>],
    time: UnixTime,
) -> Result<(), Error> {
    trust_store.verify_server_cert(&chain[0], &chain[1..], &trust_store.server_name, &[], time)?;
    trust_store.verify_client_cert(&chain[0], &chain[1..], time).map(drop)
}

/// rustls reports the dates of a certificate only in its errors.
fn extract_expiry_time(result: Result<(), Error>) -> Option<UnixTime> {
    match result {
        Err(Error::InvalidCertificate(CertificateError::ExpiredContext { not_after, .. })) => {
            Some(not_after)
        }
        _ => None,
    }
}

impl Identity {
    /// An identity that this process has issued for itself.
    pub(crate) fn from_pem(
        trust_store: TrustStore,
        certificate: String,
        key: Secret,
    ) -> Result<Self, SecurityError> {
        let parse = move |_: &[String]| {
            parse_certified_key(&certificate, key.expose(), ["the issued certificate", "its key"])
        };
        let certified_key = Arc::new(Watched::new(Vec::new(), parse)?);
        verify_chain(&trust_store, &certified_key.get().cert, UnixTime::now())?;
        Ok(Self { certified_key, trust_store })
    }

    /// An identity that follows its files, as long as the peers would accept their content.
    pub(crate) fn watch(
        trust_store: TrustStore,
        certificate_path: PathBuf,
        key_path: PathBuf,
    ) -> Result<Self, SecurityError> {
        let (paths, verifier) =
            (vec![certificate_path.clone(), key_path.clone()], trust_store.clone());
        let certified_key = Watched::new(paths, move |texts| {
            check_private_file(&key_path)?;
            let origins = [certificate_path.display(), key_path.display()];
            let certified_key = parse_certified_key(&texts[0], &texts[1], origins)?;
            verify_chain(&verifier, &certified_key.cert, UnixTime::now()).map_err(|error| {
                let problem = format!(
                    "must be a current certificate from a CA in ca.pem, with the DNS name {:?} and \
                     the usages serverAuth and clientAuth: {error}",
                    verifier.server_name.to_str()
                );
                SecurityError::invalid(certificate_path.display(), problem)
            })?;
            Ok(certified_key)
        })?;
        Ok(Self { certified_key: Arc::new(certified_key), trust_store })
    }

    /// The Unix time in seconds at which the present certificate, an intermediate or their root expires.
    /// Of several roots that verify the chain, the one with the latest such time counts.
    pub fn get_expiry_time(&self) -> Option<u64> {
        let chain = &self.certified_key.get().cert;
        let roots = parse_certificates(&self.trust_store.get_pem(), "ca.pem").ok()?;
        let get_path_expiry = |root: &CertificateDer<'static>| {
            let trust_store = self.trust_store.select_root(root).ok()?;
            let find_expiry = |chain: &[CertificateDer<'_>], time| {
                extract_expiry_time(verify_chain(&trust_store, chain, time))
            };
            let mut time = UnixTime::since_unix_epoch(Duration::MAX);
            // rustls ignores the dates of a root, but OpenSSL does not.
            let root_expiry = find_expiry(std::slice::from_ref(root), time);
            // Each error names one expired certificate.
            while let Some(not_after) = find_expiry(chain, time).filter(|expiry| *expiry < time) {
                time = not_after;
            }
            verify_chain(&trust_store, chain, time).ok()?;
            Some(root_expiry.map_or(time, |expiry| expiry.min(time)))
        };
        roots.iter().filter_map(get_path_expiry).max().map(|time| time.as_secs())
    }

    /// An acceptor for clients, which prove their identity above TLS.
    pub fn create_acceptor(&self) -> Result<Acceptor, SecurityError> {
        Ok(self.build_server_config(Arc::new(NoClientAuth), &[&TLS13])?.into())
    }

    /// As [`Self::create_acceptor`], for gRPC. It offers HTTP/2, and also TLS 1.2, since the gRPC
    /// libraries of some languages have nothing newer.
    pub fn create_grpc_acceptor(&self) -> Result<Acceptor, SecurityError> {
        let mut config = self.build_server_config(Arc::new(NoClientAuth), rustls::ALL_VERSIONS)?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(config.into())
    }

    /// An acceptor that requires the certificate of a server of the cluster.
    pub fn create_mutual_acceptor(&self) -> Result<Acceptor, SecurityError> {
        let mut config = self.build_server_config(Arc::new(self.trust_store.clone()), &[&TLS13])?;
        // A resumed session skips the verification, so it would outlive the removal of a CA.
        config.session_storage = Arc::new(NoServerSessionStorage {});
        Ok(config.into())
    }

    fn build_server_config(
        &self,
        verifier: Arc<dyn ClientCertVerifier>,
        versions: &[&'static rustls::SupportedProtocolVersion],
    ) -> Result<ServerConfig, SecurityError> {
        let config = ServerConfig::builder_with_provider(create_provider())
            .with_protocol_versions(versions)?
            .with_client_cert_verifier(verifier)
            .with_cert_resolver(Arc::new(self.clone()));
        Ok(config)
    }

    /// A connector that presents the certificate.
    pub fn create_connector(&self) -> Result<Connector, SecurityError> {
        let mut config = ClientConfig::builder_with_provider(create_provider())
            .with_protocol_versions(&[&TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(self.trust_store.clone()))
            .with_client_cert_resolver(Arc::new(self.clone()));
        config.resumption = Resumption::disabled();
        Ok(config.into())
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.certified_key.get())
    }
}

impl ResolvesClientCert for Identity {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.certified_key.get())
    }

    fn has_certs(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use rcgen::{
        BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair, date_time_ymd,
    };

    use super::*;
    use crate::SERVER_NAME;

    fn create_parameters(name: &str, expiry_year: i32) -> CertificateParams {
        let mut parameters = CertificateParams::new([name.to_owned()]).unwrap();
        parameters.distinguished_name.push(DnType::CommonName, name);
        parameters.not_after = date_time_ymd(expiry_year, 1, 1);
        if name != SERVER_NAME {
            parameters.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        }
        parameters
    }

    #[test]
    fn expiry_time_is_the_earliest_of_the_chain_and_its_root() {
        for years in [[2100, 2200, 2300], [2200, 2100, 2300], [2200, 2300, 2100]] {
            let [leaf_key, intermediate_key, root_key] =
                [(); 3].map(|()| KeyPair::generate().unwrap());
            let unused_root = create_parameters("unused", 2090).self_signed(&leaf_key).unwrap();
            let root = create_parameters("root", years[2]);
            let roots = unused_root.pem() + &root.self_signed(&root_key).unwrap().pem();
            let intermediate = create_parameters("intermediate", years[1]);
            let signed = intermediate.signed_by(&intermediate_key, &Issuer::new(root, root_key));
            let leaf = create_parameters(SERVER_NAME, years[0])
                .signed_by(&leaf_key, &Issuer::new(intermediate, intermediate_key));
            let chain = leaf.unwrap().pem() + &signed.unwrap().pem();
            let key = Secret::from(leaf_key.serialize_pem());
            let identity =
                Identity::from_pem(TrustStore::from_pem(roots).unwrap(), chain, key).unwrap();
            let expected = date_time_ymd(2100, 1, 1).unix_timestamp() as u64;
            assert_eq!(identity.get_expiry_time(), Some(expected), "years={years:?}");
        }
    }
}
