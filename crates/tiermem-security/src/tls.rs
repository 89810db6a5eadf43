//! TLS 1.3 on the CA of a cluster, or plain TCP on loopback, behind one stream type.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::ServerCertVerifier;
use rustls::crypto::CryptoProvider;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use rustls::version::TLS13;
use rustls::{ClientConfig, RootCertStore, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::{Secret, SecurityError, Socket};

/// A name in the certificate of every server. The CA belongs to one cluster, so clients verify this
/// name, and reach a node at any address.
pub const SERVER_NAME: &str = "tiermem";

/// The certificates of a cluster are valid from 1975 to 4096, so their dates restrict nothing. They
/// are checked at this fixed time, because a machine whose clock was reset to 1970 must connect too.
const VALIDATION_TIME: UnixTime = UnixTime::since_unix_epoch(Duration::from_secs(2_000_000_000));

#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(VALIDATION_TIME)
    }
}

/// A plain or an encrypted connection.
pub type Stream = Either<Socket, Box<TlsStream<Socket>>>;

/// The certificate and key of one process, in PEM format.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Signed by the CA of the cluster.
    pub certificate: String,
    /// The private key.
    pub key: Secret,
    pub(crate) ca_certificate: String,
}

#[allow(deprecated, reason = "the post-quantum provider needs cmake to build")]
fn create_provider() -> Arc<CryptoProvider> {
    Arc::new(rustls::crypto::ring::default_provider())
}

fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name")
}

fn decode_pem<T: PemObject>(text: &str) -> Result<T, SecurityError> {
    T::from_pem_slice(text.as_bytes())
        .map_err(|_| SecurityError::invalid("a certificate or key", "is not in PEM format"))
}

fn convert_verifier_error(error: rustls::server::VerifierBuilderError) -> SecurityError {
    SecurityError::invalid("the CA certificate", format!("is unusable: {error}"))
}

impl Identity {
    fn create_roots(&self) -> Result<Arc<RootCertStore>, SecurityError> {
        let mut roots = RootCertStore::empty();
        roots.add(decode_pem(&self.ca_certificate)?)?;
        Ok(Arc::new(roots))
    }

    fn decode_chain(
        &self,
    ) -> Result<(Vec<CertificateDer<'static>>, PrivateKeyDer<'static>), SecurityError> {
        Ok((vec![decode_pem(&self.certificate)?], decode_pem(self.key.expose())?))
    }

    /// Checks that clients of the CA accept the certificate.
    pub(crate) fn verify(&self) -> Result<(), SecurityError> {
        let verifier =
            WebPkiServerVerifier::builder_with_provider(self.create_roots()?, create_provider());
        let verifier = verifier.build().map_err(convert_verifier_error)?;
        let certificate = decode_pem(&self.certificate)?;
        verifier.verify_server_cert(&certificate, &[], &get_server_name(), &[], VALIDATION_TIME)?;
        Ok(())
    }

    /// An acceptor for clients, which prove their identity above TLS.
    pub fn create_acceptor(&self) -> Result<Acceptor, SecurityError> {
        Ok(self.build_server_config(WebPkiClientVerifier::no_client_auth(), &[&TLS13])?.into())
    }

    /// As [`Self::create_acceptor`], for gRPC. It offers HTTP/2, and also TLS 1.2, since the gRPC
    /// libraries of some languages have nothing newer.
    pub fn create_grpc_acceptor(&self) -> Result<Acceptor, SecurityError> {
        let verifier = WebPkiClientVerifier::no_client_auth();
        let mut config = self.build_server_config(verifier, rustls::ALL_VERSIONS)?;
        config.alpn_protocols = vec![b"h2".to_vec()];
        Ok(config.into())
    }

    /// An acceptor that requires a client certificate of the CA.
    pub fn create_mutual_acceptor(&self) -> Result<Acceptor, SecurityError> {
        let verifier =
            WebPkiClientVerifier::builder_with_provider(self.create_roots()?, create_provider());
        let verifier = verifier.build().map_err(convert_verifier_error)?;
        Ok(self.build_server_config(verifier, &[&TLS13])?.into())
    }

    fn build_server_config(
        &self,
        verifier: Arc<dyn rustls::server::danger::ClientCertVerifier>,
        versions: &[&'static rustls::SupportedProtocolVersion],
    ) -> Result<ServerConfig, SecurityError> {
        let (chain, key) = self.decode_chain()?;
        let config = ServerConfig::builder_with_details(create_provider(), Arc::new(FixedTime))
            .with_protocol_versions(versions)?
            .with_client_cert_verifier(verifier)
            .with_single_cert(chain, key)?;
        Ok(config)
    }

    /// A connector that presents the certificate.
    pub fn create_connector(&self) -> Result<Connector, SecurityError> {
        let (chain, key) = self.decode_chain()?;
        let config = ClientConfig::builder_with_details(create_provider(), Arc::new(FixedTime))
            .with_protocol_versions(&[&TLS13])?
            .with_root_certificates(self.create_roots()?)
            .with_client_auth_cert(chain, key)?;
        Ok(Connector(Some(Arc::new(config).into())))
    }
}

/// The server side of a handshake. The default uses no TLS.
#[derive(Clone, Default)]
pub struct Acceptor(Option<TlsAcceptor>);

impl From<ServerConfig> for Acceptor {
    fn from(config: ServerConfig) -> Self {
        Self(Some(Arc::new(config).into()))
    }
}

impl Acceptor {
    /// Runs the handshake. Call it in the task of the connection, under a timeout.
    pub async fn accept(&self, stream: TcpStream) -> io::Result<Stream> {
        let stream = Socket::new(stream)?;
        let Some(acceptor) = &self.0 else { return Ok(Either::Left(stream)) };
        Ok(Either::Right(Box::new(acceptor.accept(stream).await?.into())))
    }
}

/// The client side of a handshake. The default uses no TLS.
#[derive(Clone, Default)]
pub struct Connector(Option<TlsConnector>);

impl Connector {
    /// Connects to `address`, a `HOST:PORT`, and runs the handshake.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        let stream = TcpStream::connect(address).await?;
        let stream = Socket::new(stream)?;
        let Some(connector) = &self.0 else { return Ok(Either::Left(stream)) };
        Ok(Either::Right(Box::new(connector.connect(get_server_name(), stream).await?.into())))
    }
}
