//! TLS 1.3 on the CA of a cluster, or plain TCP on loopback, behind one stream type.

use std::io;
use std::sync::Arc;

use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::{Resolver, SERVER_NAME, Socket};

/// A plain or an encrypted connection.
pub type Stream = Either<Socket, Box<TlsStream<Socket>>>;

fn get_server_name() -> ServerName<'static> {
    ServerName::try_from(SERVER_NAME).expect("SERVER_NAME is a DNS name")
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
pub struct Connector {
    tls: Option<TlsConnector>,
    /// Resolves the addresses of its connections.
    pub resolver: Resolver,
}

impl From<ClientConfig> for Connector {
    fn from(config: ClientConfig) -> Self {
        Self { tls: Some(Arc::new(config).into()), resolver: Resolver::default() }
    }
}

impl Connector {
    /// Connects to `address`, a `HOST:PORT`, and runs the handshake.
    pub async fn connect(&self, address: &str) -> io::Result<Stream> {
        let addresses = self.resolver.resolve_address(address).await?;
        let stream = Socket::new(TcpStream::connect(&addresses[..]).await?)?;
        let Some(connector) = &self.tls else { return Ok(Either::Left(stream)) };
        Ok(Either::Right(Box::new(connector.connect(get_server_name(), stream).await?.into())))
    }
}
