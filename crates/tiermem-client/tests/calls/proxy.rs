//! A TCP proxy in front of a mock node, which makes the node look dead, silent or slow.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// What happens to a set of connections.
#[derive(Clone, Default)]
struct Switches {
    cut: CancellationToken,
    freeze: CancellationToken,
    throttle: CancellationToken,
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
                let Switches { cut, freeze, throttle } = switches.lock().clone();
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(upstream).await.unwrap();
                    client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
                    tokio::select! {
                        biased;
                        () = cut.cancelled() => {}
                        () = freeze.cancelled() => cut.cancelled().await,
                        _ = relay_bytes(&mut client, &mut server, &throttle) => {}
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

    /// Limits the requests on all connections to 2 MB/s, now and in the future.
    pub fn throttle(&self) {
        self.switches.lock().throttle.cancel();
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

/// Runs until one side closes its connection.
async fn relay_bytes(
    client: &mut TcpStream,
    server: &mut TcpStream,
    throttle: &CancellationToken,
) -> std::io::Result<()> {
    let ((mut requests, mut to_client), (mut responses, mut to_server)) =
        (client.split(), server.split());
    let relay_requests = async {
        let mut buffer = vec![0; 20_000];
        while let length @ 1.. = requests.read(&mut buffer).await? {
            to_server.write_all(&buffer[..length]).await?;
            if throttle.is_cancelled() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
        Ok(())
    };
    tokio::select! {
        result = relay_requests => result,
        result = tokio::io::copy(&mut responses, &mut to_client) => result.map(drop),
    }
}
