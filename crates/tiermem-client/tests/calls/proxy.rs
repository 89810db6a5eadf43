//! A TCP proxy in front of a mock node, which makes the node look dead, unresponsive or slow.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

/// What happens to a set of connections.
#[derive(Clone, Default)]
struct Switches {
    cut: CancellationToken,
    freeze: CancellationToken,
    throttle: CancellationToken,
    slow_link: CancellationToken,
    slow_download: CancellationToken,
}

#[derive(Clone)]
pub struct Proxy {
    pub endpoint: String,
    /// Applies to the open connections and to new ones.
    switches: Arc<Mutex<Switches>>,
    upstream: Arc<Mutex<SocketAddr>>,
}

impl Proxy {
    pub async fn start(upstream: SocketAddr) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let endpoint = listener.local_addr().unwrap().to_string();
        let upstream = Arc::new(Mutex::new(upstream));
        let proxy = Self { endpoint, switches: Arc::default(), upstream: upstream.clone() };
        let switches = proxy.switches.clone();
        tokio::spawn(async move {
            while let Ok((mut client, _)) = listener.accept().await {
                let switches = switches.lock().clone();
                let upstream = *upstream.lock();
                tokio::spawn(async move {
                    let mut server = TcpStream::connect(upstream).await.unwrap();
                    client.set_nodelay(true).and(server.set_nodelay(true)).unwrap();
                    tokio::select! {
                        biased;
                        () = switches.cut.cancelled() => {}
                        () = switches.freeze.cancelled() => switches.cut.cancelled().await,
                        _ = relay_bytes(&mut client, &mut server, &switches) => {}
                    }
                });
            }
        });
        proxy
    }

    /// Leads new connections to `endpoint`, as a changed DNS record does.
    pub fn redirect_connections(&self, endpoint: &str) {
        *self.upstream.lock() = endpoint.parse().unwrap();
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

    /// Limits both directions of all connections to 500 kB/s, now and in the future.
    pub fn limit_bandwidth(&self) {
        self.switches.lock().slow_link.cancel();
    }

    /// Limits the responses on all connections to 100 kB/s, now and in the future.
    pub fn limit_downloads(&self) {
        self.switches.lock().slow_download.cancel();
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
    Switches { throttle, slow_link, slow_download, .. }: &Switches,
) -> std::io::Result<()> {
    let ((requests, to_client), (responses, to_server)) = (client.split(), server.split());
    let relay_direction =
        async |mut source: ReadHalf<'_>, mut sink: WriteHalf<'_>, is_request: bool| {
            let mut buffer = vec![0; 20_000];
            while let length @ 1.. = source.read(&mut buffer).await? {
                sink.write_all(&buffer[..length]).await?;
                if slow_link.is_cancelled() {
                    tokio::time::sleep(Duration::from_micros(2 * length as u64)).await;
                } else if !is_request && slow_download.is_cancelled() {
                    tokio::time::sleep(Duration::from_micros(10 * length as u64)).await;
                } else if is_request && throttle.is_cancelled() {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            }
            Ok(())
        };
    tokio::select! {
        result = relay_direction(requests, to_server, true) => result,
        result = relay_direction(responses, to_client, false) => result,
    }
}
