//! Keeps the planned steps of an export in an unnamed file, so that it needs no snapshot of the index.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use tiermem_proto::{Error, Result, api, codec};
use tiermem_shard::Slot;
use tiermem_shard::query::Slice;
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, AsyncWriteExt};

/// One step of an export.
pub(super) enum Step {
    Describe(api::ExportPage),
    /// The slices, and the payloads of those that are inline.
    Fetch(Vec<Slice>, BTreeMap<Slot, Bytes>),
}

/// A [`Step`] with its page and its payload records encoded.
#[derive(Serialize, Deserialize)]
enum EncodedStep {
    Describe(Bytes),
    Fetch(Vec<(Slot, Bytes, Range<u32>)>, BTreeMap<Slot, Bytes>),
}

impl Step {
    fn encode(self) -> EncodedStep {
        let encode_slice =
            |slice: Slice| (slice.slot, codec::encode(&slice.payload).into(), slice.range);
        match self {
            Self::Describe(page) => EncodedStep::Describe(page.encode_to_vec().into()),
            Self::Fetch(slices, payloads) => {
                EncodedStep::Fetch(slices.into_iter().map(encode_slice).collect(), payloads)
            }
        }
    }

    fn decode(step: EncodedStep) -> io::Result<Self> {
        let decode_slice = |(slot, payload, range): (_, Bytes, _)| {
            Ok(Slice { slot, payload: codec::decode(&payload).map_err(io::Error::other)?, range })
        };
        Ok(match step {
            EncodedStep::Describe(page) => Self::Describe(api::ExportPage::decode(page)?),
            EncodedStep::Fetch(slices, payloads) => Self::Fetch(
                slices.into_iter().map(decode_slice).collect::<io::Result<_>>()?,
                payloads,
            ),
        })
    }
}

fn describe_failure(error: io::Error) -> Error {
    Error::unavailable(format!("cannot keep the rows of the export in a temporary file: {error}"))
}

/// A queue of pages, all of which are written before the first is read.
pub(super) struct Spool {
    file: File,
    /// The pages that have not been read.
    page_count: u64,
}

impl Spool {
    pub async fn create(directory: PathBuf) -> Result<Self> {
        let create_file =
            async { tokio::task::spawn_blocking(|| tempfile::tempfile_in(directory)).await? };
        Ok(Self { file: create_file.await.map_err(describe_failure)?.into(), page_count: 0 })
    }

    pub async fn write_page(&mut self, steps: Vec<Step>) -> Result<()> {
        let body = codec::encode(&Vec::from_iter(steps.into_iter().map(Step::encode)));
        self.page_count += 1;
        let write_frame = async {
            self.file.write_u32(body.len() as u32).await?;
            self.file.write_u32(codec::compute_checksum(&body)).await?;
            self.file.write_all(&body).await?;
            self.file.flush().await
        };
        write_frame.await.map_err(describe_failure)
    }

    pub async fn rewind(&mut self) -> Result<()> {
        self.file.rewind().await.map(drop).map_err(describe_failure)
    }

    /// Returns `None` after the last page.
    pub async fn read_page(&mut self) -> Result<Option<Vec<Step>>> {
        let Some(page_count) = self.page_count.checked_sub(1) else { return Ok(None) };
        self.page_count = page_count;
        let read_frame = async {
            let (length, checksum) = (self.file.read_u32().await?, self.file.read_u32().await?);
            let mut body = Vec::new();
            (&mut self.file).take(length.into()).read_to_end(&mut body).await?;
            if codec::compute_checksum(&body) != checksum {
                return Err(io::Error::other("the checksum of a page does not match"));
            }
            let steps: Vec<EncodedStep> = codec::decode(&body).map_err(io::Error::other)?;
            steps.into_iter().map(Step::decode).collect()
        };
        read_frame.await.map(Some).map_err(describe_failure)
    }
}
