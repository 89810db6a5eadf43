//! A TCP proxy in front of a mock node, which makes the node look dead or silent.

use std::net::SocketAddr;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// What happens to a set of connections.
#[derive(Clone, Default)]
struct Switches {
    cut: CancellationToken,
    freeze: CancellationToken,
}

#[derive(Clone)]
pub struct Proxy {
    pub endpoint: String,
    /// Applies to the open connections and to new ones.
    switches: Arc<Mutex<Switches>>,
}

impl Proxy {
    pub async fn start(upstream: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = listener.local_addr().unwrap().to_string();
        let proxy = Self { endpoint, switches: Arc::default() };
        let switches = proxy.switches.clone();
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let Switches { cut, freeze } = switches.lock().clone();
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(upstream).await.unwrap();
                    client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
                    tokio::select! {
                        biased;
                        () = cut.cancelled() => {}
                        () = freeze.cancelled() => cut.cancelled().await,
                        _ = tokio::io::copy_bidirectional(&mut client, &mut server) => {}
                    }
                });
            }
        });
        proxy
    }

    /// Closes all connections, now and in the future.
    pub fn kill(&self) {
        self.switches.lock().cut.cancel();
    }

    /// Stops delivery on all connections, now and in the future.
    pub fn pause(&self) {
        self.switches.lock().freeze.cancel();
    }

    /// Closes the open connections.
    pub fn cut_connections(&self) {
        std::mem::take(&mut *self.switches.lock()).cut.cancel();
    }

    /// Stops delivery on the open connections, as a NAT that has dropped them does.
    pub fn freeze_connections(&self) {
        std::mem::take(&mut *self.switches.lock()).freeze.cancel();
    }
}
