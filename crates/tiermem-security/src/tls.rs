//! TLS 1.3 on the CA of a cluster, or plain TCP on loopback, behind one stream type.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ServerConfig};
use tokio::net::TcpStream;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::either::Either;

use crate::{Resolver, SERVER_NAME, Socket};

/// The next address of a host is tried after this long without an answer, as in RFC 8305.
const CONNECTION_ATTEMPT_DELAY: Duration = Duration::from_millis(250);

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
        let stream = Socket::new(connect_to_any(addresses).await?)?;
        let Some(connector) = &self.tls else { return Ok(Either::Left(stream)) };
        Ok(Either::Right(Box::new(connector.connect(get_server_name(), stream).await?.into())))
    }
}

/// Returns the first connection that succeeds. An address that drops packets does not hold up the others.
async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        tokio::select! {
            result = attempts.next() => match result {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = tokio::time::sleep(CONNECTION_ATTEMPT_DELAY), if addresses.len() > 0 => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn second_address_is_tried_while_the_first_drops_packets() {
        let (listener, socket) = loop {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let (socket, port) =
                (TcpSocket::new_v4().unwrap(), listener.local_addr().unwrap().port());
            if socket.bind(([127, 0, 0, 2], port).into()).is_ok() {
                break (listener, socket);
            }
        };
        let addresses = [socket.local_addr().unwrap(), listener.local_addr().unwrap()];
        // The kernel drops the handshakes that exceed the backlog.
        let _full_listener = socket.listen(0).unwrap();
        let _queued = TcpStream::connect(addresses[0]).await.unwrap();
        let connector =
            Connector { tls: None, resolver: Resolver::new(move |_| Ok(addresses.into())) };
        let address = format!("node:{}", addresses[0].port());
        let attempt = async { tokio::try_join!(connector.connect(&address), listener.accept()) };
        timeout(Duration::from_secs(60), attempt).await.unwrap().unwrap();
    }
}
