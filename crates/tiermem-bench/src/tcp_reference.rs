//! The plain TCP exchange with which latencies are compared: a request and a reply of given sizes
//! on an open connection, without TLS or any work.
//!
//! A request is its body length and the reply length, each a big-endian u32, and then the body.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;

use crate::cluster::run_until_signal;

/// A run waits for its exchanges, so one with a stopped machine must end.
const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_BODY_BYTES: usize = 1 << 20;
const BUFFER_BYTES: usize = 256 << 10;
static ZEROS: [u8; MAX_BODY_BYTES] = [0; MAX_BODY_BYTES];

/// The options of `tcp-reference`.
#[derive(Debug, clap::Args)]
pub struct ServerArguments {
    /// The address on which exchanges are answered, without any authentication
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
}

/// Answers exchanges until SIGINT or SIGTERM.
pub fn run_server(arguments: &ServerArguments) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(run_until_signal(async {
        let listener = TcpListener::bind(arguments.listen).await;
        serve_exchanges(listener.with_context(|| format!("cannot bind {}", arguments.listen))?)
            .await
    }))
}

/// Answers the exchanges of all connections of `listener`.
pub async fn serve_exchanges(listener: TcpListener) -> Result<()> {
    let mut connections = JoinSet::new();
    loop {
        connections.spawn(serve_connection(listener.accept().await?.0));
        while connections.try_join_next().is_some() {}
    }
}

async fn serve_connection(stream: TcpStream) -> Result<()> {
    let mut stream = prepare_stream(stream)?;
    loop {
        let (request_bytes, reply_bytes) = (stream.read_u32().await?, stream.read_u32().await?);
        discard_bytes(&mut stream, request_bytes).await?;
        let reply = ZEROS.get(..reply_bytes as usize).context("the reply is too large")?;
        stream.write_all(reply).await?;
    }
}

fn prepare_stream(stream: TcpStream) -> Result<BufReader<TcpStream>> {
    stream.set_nodelay(true)?;
    Ok(BufReader::with_capacity(BUFFER_BYTES, stream))
}

async fn discard_bytes(stream: &mut BufReader<TcpStream>, byte_count: u32) -> Result<()> {
    let expected = u64::from(byte_count);
    let actual = tokio::io::copy_buf(&mut stream.take(expected), &mut tokio::io::sink()).await?;
    ensure!(actual == expected, "the connection ended after {actual} of {expected} bytes");
    Ok(())
}

/// The connections to one server. Concurrent exchanges use separate ones.
pub struct ReferenceClient {
    address: String,
    idle_streams: Mutex<Vec<BufReader<TcpStream>>>,
}

impl ReferenceClient {
    pub fn new(address: String) -> Self {
        Self { address, idle_streams: Mutex::default() }
    }

    /// Sends `request_bytes`, and waits for a reply of `reply_bytes`.
    pub async fn exchange_bytes(&self, request_bytes: u32, reply_bytes: u32) -> Result<()> {
        let exchange =
            tokio::time::timeout(EXCHANGE_TIMEOUT, self.run_exchange(request_bytes, reply_bytes));
        exchange.await.with_context(|| {
            format!("{} has not replied within {EXCHANGE_TIMEOUT:?}", self.address)
        })?
    }

    async fn run_exchange(&self, request_bytes: u32, reply_bytes: u32) -> Result<()> {
        let idle_stream = self.idle_streams.lock().pop();
        let mut stream = match idle_stream {
            Some(stream) => stream,
            None => {
                prepare_stream(TcpStream::connect(&self.address).await.with_context(|| {
                    format!("cannot reach `tiermem-bench tcp-reference` at {}", self.address)
                })?)?
            }
        };
        let body = &ZEROS[..request_bytes as usize];
        let request = [&request_bytes.to_be_bytes(), &reply_bytes.to_be_bytes(), body].concat();
        stream.write_all(&request).await?;
        discard_bytes(&mut stream, reply_bytes).await?;
        self.idle_streams.lock().push(stream);
        Ok(())
    }
}
