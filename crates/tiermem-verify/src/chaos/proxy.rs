//! A TCP proxy in front of each peer port, which cuts links between nodes.
//!
//! A cut holds back data and the end of a stream, as dropped packets do. What was held back arrives
//! after the cut, as a retransmission does.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;
use std::sync::{Arc, OnceLock};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;

/// The magic, the protocol version and the length of the name that follows.
const HANDSHAKE_HEADER_BYTES: usize = 13;
const BUFFER_BYTES: usize = 64 << 10;

/// Pairs of node names.
pub(super) type Links = BTreeSet<(String, String)>;

/// The links that are cut.
#[derive(Clone, Debug, Default)]
pub(super) struct Cuts {
    /// No data flows from the first node to the second, on any connection.
    pub data: Links,
    /// No data flows in either direction on connections that the first node opened to the second.
    pub connections: Links,
    /// Connections that a cut affects are closed instead of stalled.
    pub closes_connections: bool,
}

/// The proxies of one cluster. Dropping it closes them.
#[derive(Default)]
pub(super) struct Network {
    cuts: watch::Sender<Cuts>,
    listeners: JoinSet<()>,
}

/// A listening proxy. It closes all connections until `target` is set.
pub(super) struct Proxy {
    pub address: String,
    pub target: Arc<OnceLock<String>>,
}

impl Network {
    /// Starts the proxy of the node `name`.
    pub async fn add_proxy(&mut self, name: String) -> io::Result<Proxy> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let proxy = Proxy { address: listener.local_addr()?.to_string(), target: Arc::default() };
        let (target, cuts) = (proxy.target.clone(), self.cuts.subscribe());
        self.listeners.spawn(async move {
            let mut connections = JoinSet::new();
            loop {
                let accepted = listener.accept().await;
                while connections.try_join_next().is_some() {}
                if let (Ok((stream, _)), Some(target)) = (accepted, target.get()) {
                    connections.spawn(relay(stream, name.clone(), target.clone(), cuts.clone()));
                }
            }
        });
        Ok(proxy)
    }

    /// Replaces all cuts.
    pub fn set_cuts(&self, cuts: Cuts) {
        self.cuts.send_replace(cuts);
    }
}

/// One direction of a connection.
struct Direction {
    cuts: watch::Receiver<Cuts>,
    connection: (String, String),
    flow: (String, String),
}

impl Direction {
    async fn wait_until_open(&mut self) -> io::Result<()> {
        let is_cut = |cuts: &Cuts| {
            cuts.data.contains(&self.flow) || cuts.connections.contains(&self.connection)
        };
        match self.cuts.wait_for(|cuts| cuts.closes_connections || !is_cut(cuts)).await {
            Ok(cuts) if !is_cut(&cuts) => Ok(()),
            _ => Err(io::ErrorKind::ConnectionReset.into()),
        }
    }

    async fn copy_data(
        mut self,
        mut reader: impl AsyncRead + Unpin,
        mut writer: impl AsyncWrite + Unpin,
    ) -> io::Result<()> {
        let mut buffer = vec![0; BUFFER_BYTES];
        loop {
            let result = reader.read(&mut buffer).await;
            self.wait_until_open().await?;
            match result? {
                0 => return Ok(()),
                length => writer.write_all(&buffer[..length]).await?,
            }
        }
    }
}

async fn relay(
    mut caller: TcpStream,
    callee_name: String,
    target: String,
    cuts: watch::Receiver<Cuts>,
) -> io::Result<()> {
    let mut header = [0; HANDSHAKE_HEADER_BYTES];
    caller.read_exact(&mut header).await?;
    let mut name = vec![0; header[HANDSHAKE_HEADER_BYTES - 1].into()];
    caller.read_exact(&mut name).await?;
    let connection = (String::from_utf8_lossy(&name).into_owned(), callee_name);
    let create_direction = |from: &String, to: &String| Direction {
        cuts: cuts.clone(),
        connection: connection.clone(),
        flow: (from.clone(), to.clone()),
    };
    let mut forward = create_direction(&connection.0, &connection.1);
    let backward = create_direction(&connection.1, &connection.0);

    forward.wait_until_open().await?;
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    callee.write_all(&[&header[..], &name].concat()).await?;
    let ((caller_reader, caller_writer), (callee_reader, callee_writer)) =
        (caller.split(), callee.split());
    tokio::select! {
        result = forward.copy_data(caller_reader, callee_writer) => result,
        result = backward.copy_data(callee_reader, caller_writer) => result,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn one_way_cut_holds_back_one_direction_until_it_ends() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
        let mut network = Network::default();
        let proxy = network.add_proxy("b".into()).await.unwrap();
        proxy.target.set(listener.local_addr().unwrap().to_string()).unwrap();
        let mut caller = TcpStream::connect(&proxy.address).await.unwrap();
        caller.write_all(b"tiermem\n\0\0\0\x01\x01a").await.unwrap();
        let (mut callee, _) = listener.accept().await.unwrap();
        callee.read_exact(&mut [0; HANDSHAKE_HEADER_BYTES + 1]).await.unwrap();

        network.set_cuts(Cuts { data: [("a".into(), "b".into())].into(), ..Cuts::default() });
        caller.write_u8(1).await.unwrap();
        callee.write_u8(2).await.unwrap();
        assert_eq!(caller.read_u8().await.unwrap(), 2);
        assert!(tokio::time::timeout(Duration::from_millis(100), callee.read_u8()).await.is_err());
        network.set_cuts(Cuts::default());
        assert_eq!(callee.read_u8().await.unwrap(), 1);
    }
}
