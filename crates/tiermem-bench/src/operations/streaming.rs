//! Streams one large object, and measures the peak memory of the client and of the nodes.

use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use serde::Serialize;
use tiermem_client::Put;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::process::Child;
use tokio_util::io::StreamReader;

use super::cases::Dataset;
use super::interface::{Clients, Interface, NAMESPACE};
use crate::host::read_peak_memory;

pub const GROUP: &str = "stream";
const OBJECT: &str = "object";
const CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    Put,
    Get,
}

#[derive(Serialize)]
pub struct StreamRow {
    pub interface: Interface,
    pub direction: Direction,
    pub seconds: f64,
    /// For Rust, the client is the benchmark process.
    pub client_peak_bytes: u64,
    /// The maximum of all nodes.
    pub node_peak_bytes: u64,
}

/// An object of `chunk_count` MiB.
#[derive(Clone, Copy)]
pub struct LargeObject {
    pub dataset: Dataset,
    pub chunk_count: u64,
}

/// Lowers the peak resident set size of a process to its current one.
fn reset_peak_memory(pid: u32) -> Result<()> {
    let path = format!("/proc/{pid}/clear_refs");
    std::fs::write(&path, "5").with_context(|| format!("cannot write {path}"))
}

impl LargeObject {
    pub async fn measure_transfer(
        self,
        clients: &Clients,
        node_pids: &[u32],
        interface: Interface,
        direction: Direction,
    ) -> Result<StreamRow> {
        node_pids
            .iter()
            .chain([&std::process::id()])
            .try_for_each(|pid| reset_peak_memory(*pid))?;
        let start_time = Instant::now();
        let verb = format!("{direction:?}").to_lowercase();
        let client_peak_bytes = if interface == Interface::Rust {
            self.transfer_in_process(clients, direction).await?
        } else {
            let arguments = match interface {
                Interface::Cli => vec![verb, format!("{NAMESPACE}/{GROUP}/{OBJECT}")],
                _ => vec![verb, GROUP.into(), OBJECT.into()],
            };
            self.transfer_by_pipe(clients.spawn_process(interface, &arguments)?, direction).await?
        };
        let seconds = start_time.elapsed().as_secs_f64();
        let node_peaks = node_pids.iter().filter_map(|pid| read_peak_memory(*pid));
        let node_peak_bytes = node_peaks.max().context("no node is running")?;
        Ok(StreamRow { interface, direction, seconds, client_peak_bytes, node_peak_bytes })
    }

    async fn transfer_in_process(self, clients: &Clients, direction: Direction) -> Result<u64> {
        let (group, pid) = (clients.client.group(NAMESPACE, GROUP), std::process::id());
        if direction == Direction::Put {
            let chunks = stream::iter(0..self.chunk_count)
                .map(move |index| Ok(self.dataset.generate_value(index, CHUNK_BYTES)));
            group.commit().put_with(OBJECT, Put::from_stream(chunks)).await?;
            return read_peak_memory(pid).context("cannot read the peak memory");
        }
        let download = group.download(OBJECT).await?.context("the object is absent")?;
        let chunks = download.map(|chunk| chunk.map_err(std::io::Error::other));
        self.verify_chunks(StreamReader::new(chunks), pid).await
    }

    /// An exited process has no peak memory, so it is read after each chunk.
    async fn transfer_by_pipe(self, mut child: Child, direction: Direction) -> Result<u64> {
        let pid = child.id().expect("the process has not been awaited");
        let mut peak_bytes = 0;
        if direction == Direction::Put {
            let mut input = child.stdin.take().expect("the input is piped");
            for index in 0..self.chunk_count {
                input.write_all(&self.dataset.generate_value(index, CHUNK_BYTES)).await?;
                peak_bytes = read_peak_memory(pid).unwrap_or(peak_bytes);
            }
        } else {
            let output = child.stdout.take().expect("the output is piped");
            peak_bytes = self.verify_chunks(output, pid).await?;
        }
        let status = child.wait_with_output().await?.status;
        ensure!(status.success(), "the client of the streamed {direction:?} ended with {status}");
        Ok(peak_bytes)
    }

    /// Returns the peak memory of the process `pid`.
    async fn verify_chunks(self, mut reader: impl AsyncRead + Unpin, pid: u32) -> Result<u64> {
        let (mut chunk, mut peak_bytes) = (vec![0; CHUNK_BYTES], 0);
        for index in 0..self.chunk_count {
            peak_bytes = read_peak_memory(pid).unwrap_or(peak_bytes);
            let read = reader.read_exact(&mut chunk).await;
            read.with_context(|| format!("cannot read chunk {index} of the streamed object"))?;
            let is_correct = chunk == self.dataset.generate_value(index, CHUNK_BYTES);
            ensure!(is_correct, "wrong answer: chunk {index} of the streamed object differs");
        }
        ensure!(reader.read(&mut chunk).await? == 0, "wrong answer: the stream is too long");
        Ok(peak_bytes)
    }
}
