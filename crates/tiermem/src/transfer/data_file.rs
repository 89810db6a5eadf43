//! A data file: the `ExportPart` messages of whole groups, as length-delimited frames.
//!
//! Invariants:
//! - A frame ends with the CRC-32 of all messages of the file up to its own, so a changed, missing
//!   or reordered frame fails a check.
//! - A group counts only if its last page and all announced data are present.

use std::io::{self, SeekFrom};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use futures::{SinkExt, TryStreamExt};
use prost::Message;
use serde::{Deserialize, Serialize};
use tiermem_client::api::{ExportHeader, ExportPage, ExportPart, export_part::Part};
use tiermem_client::{Bytes, Kind, limits};
use tokio::fs::File;
use tokio::io::{AsyncReadExt, AsyncSeekExt, Take};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

use super::MARKER_PREFIX;
use super::manifest::select_format_version;

const LENGTH_BYTES: usize = 4;
const CHECKSUM_BYTES: usize = 4;
const BUFFER_BYTES: usize = 256 << 10;
/// A page with more data consists of one value.
pub const MAX_BUFFERED_PAGE_BYTES: u64 = limits::MAX_RECORD_BYTES;

/// A boundary between two frames.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The bytes before it.
    pub size: u64,
    /// The checksum of the messages before it.
    pub crc32: u32,
}

impl Position {
    fn advance(&mut self, message: &[u8]) {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.crc32);
        hasher.update(message);
        self.crc32 = hasher.finalize();
        self.size += (LENGTH_BYTES + message.len() + CHECKSUM_BYTES) as u64;
    }
}

/// The name of a data file depends only on its index.
pub fn format_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("data-{index:03}.bin"))
}

fn create_codec() -> LengthDelimitedCodec {
    LengthDelimitedCodec::builder().max_frame_length(limits::MAX_MESSAGE_BYTES).new_codec()
}

/// Whether the operating system caused `error`, and not the content of a file.
pub fn is_system_error(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.raw_os_error().is_some())
}

/// Checks the sizes in `page`, and returns the length of its data.
pub fn measure_page(page: &ExportPage) -> Result<u64> {
    for entry in &page.entries {
        let value_size = entry.size.checked_sub(entry.search_field_size.into());
        let value_size = value_size
            .with_context(|| format!("{:?} is smaller than its search fields", entry.name))?;
        limits::validate_object_size(&entry.name, value_size)?;
        if entry.ttl_us != 0 {
            limits::validate_object_ttl(&entry.name, entry.ttl_us)?;
        }
        let record_bytes: u64 = entry.record_sizes.iter().copied().map(u64::from).sum();
        let expected = if entry.kind() == Kind::Trace { entry.size } else { 0 };
        ensure!(
            record_bytes == expected,
            "the records of {:?} have {record_bytes} bytes, expected {expected}",
            entry.name
        );
    }
    let size = page.entries.iter().map(|entry| entry.size).sum();
    ensure!(
        size <= MAX_BUFFERED_PAGE_BYTES
            || matches!(&page.entries[..], [entry] if entry.kind() != Kind::Trace),
        "a page has {size} bytes, but more than {MAX_BUFFERED_PAGE_BYTES} must be a single value"
    );
    Ok(size)
}

/// Follows the parts of one group after its header, and checks their order.
#[derive(Default)]
pub struct GroupValidator {
    remaining_bytes: u64,
    has_last_page: bool,
    /// Whether a page has the marker of an import that has not finished.
    pub has_import_marker: bool,
    /// The oldest format version that has the fields of all entries.
    pub format_version: u64,
}

impl GroupValidator {
    /// Accepts the next part.
    pub fn check_part(&mut self, part: &Part) -> Result<()> {
        match part {
            Part::Page(page) if self.remaining_bytes == 0 && !self.has_last_page => {
                (self.remaining_bytes, self.has_last_page) = (measure_page(page)?, page.is_last);
                self.has_import_marker |=
                    page.entries.iter().any(|entry| entry.name.starts_with(MARKER_PREFIX));
                let versions = page.entries.iter().map(select_format_version);
                self.format_version = versions.fold(self.format_version, u64::max);
            }
            Part::Data(data) if data.len() as u64 <= self.remaining_bytes => {
                self.remaining_bytes -= data.len() as u64;
            }
            _ => bail!("unexpected part with {} bytes of a page remaining", self.remaining_bytes),
        }
        Ok(())
    }

    /// Whether the group has ended.
    pub fn is_complete(&self) -> bool {
        self.has_last_page && self.remaining_bytes == 0
    }
}

/// A verified group in a data file.
pub struct StoredGroup {
    /// Its first part.
    pub header: ExportHeader,
    /// The start of each page, and then the end of the group.
    pub boundaries: Vec<Position>,
    /// The size of all values and records.
    pub data_bytes: u64,
    /// Whether any object has a target.
    pub has_object_targets: bool,
    /// Whether any object has a TTL.
    pub has_object_ttls: bool,
    /// Whether it has no object.
    pub is_empty: bool,
    /// Whether it has the marker of an import that has not finished.
    pub has_import_marker: bool,
    /// The oldest format version that has the fields of all entries.
    pub format_version: u64,
}

/// Reads and verifies frames.
pub struct DataReader {
    path: PathBuf,
    frames: FramedRead<Take<File>, LengthDelimitedCodec>,
    /// The end of the last verified frame.
    pub position: Position,
}

impl DataReader {
    /// Reads the frames from `start` up to the offset `end`, or to the end of the file.
    pub async fn open(path: &Path, start: Position, end: u64) -> Result<Self> {
        let mut file = File::open(path).await.with_context(|| format!("cannot open {path:?}"))?;
        file.seek(SeekFrom::Start(start.size)).await?;
        let length = end - start.size;
        let capacity = length.min(BUFFER_BYTES as u64) as usize;
        let frames = FramedRead::with_capacity(file.take(length), create_codec(), capacity);
        Ok(Self { path: path.to_owned(), frames, position: start })
    }

    fn describe_failure(&self, error: anyhow::Error) -> anyhow::Error {
        let problem = if is_system_error(&error) { "unreadable" } else { "damaged or truncated" };
        error.context(format!("{:?} is {problem} at offset {}", self.path, self.position.size))
    }

    async fn decode_part(&mut self) -> Result<Option<Part>> {
        let Some(frame) = self.frames.try_next().await? else { return Ok(None) };
        let mut message = frame.freeze();
        let length = message.len().checked_sub(CHECKSUM_BYTES).context("the frame is too short")?;
        let (stored_checksum, mut end) = (message.split_off(length), self.position);
        end.advance(&message);
        ensure!(stored_checksum[..] == end.crc32.to_be_bytes(), "the checksum does not match");
        self.position = end;
        Ok(Some(ExportPart::decode(message)?.part.context("the frame has an unknown part")?))
    }

    /// Reads the page at the position of the reader.
    pub async fn read_page(&mut self) -> Result<ExportPage> {
        match self.decode_part().await.map_err(|error| self.describe_failure(error))? {
            Some(Part::Page(page)) => Ok(page),
            _ => bail!("{:?} has changed since its verification", self.path),
        }
    }

    /// Reads the next data of a page, or `None` at the end of the reader.
    pub async fn read_data(&mut self) -> Result<Option<Bytes>> {
        match self.decode_part().await.map_err(|error| self.describe_failure(error))? {
            Some(Part::Data(data)) => Ok(Some(data)),
            None => Ok(None),
            _ => bail!("{:?} has changed since its verification", self.path),
        }
    }

    /// Verifies the next group, or returns `None` at the end of the reader.
    pub async fn scan_group(&mut self) -> Result<Option<StoredGroup>> {
        self.decode_group().await.map_err(|error| self.describe_failure(error))
    }

    async fn decode_group(&mut self) -> Result<Option<StoredGroup>> {
        let Some(part) = self.decode_part().await? else { return Ok(None) };
        let Part::Header(header) = part else { bail!("the group has no header") };
        let mut group = StoredGroup {
            header,
            boundaries: Vec::new(),
            data_bytes: 0,
            has_object_targets: false,
            has_object_ttls: false,
            is_empty: true,
            has_import_marker: false,
            format_version: 0,
        };
        let mut validator = GroupValidator::default();
        while !validator.is_complete() {
            let start = self.position;
            let part = self.decode_part().await?.context("the file ends within a group")?;
            validator.check_part(&part)?;
            if let Part::Page(page) = part {
                group.boundaries.push(start);
                group.data_bytes += validator.remaining_bytes;
                group.has_object_targets |= page.entries.iter().any(|entry| entry.target.is_some());
                group.has_object_ttls |= page.entries.iter().any(|entry| entry.ttl_us != 0);
                group.is_empty &= page.entries.is_empty();
            }
        }
        group.boundaries.push(self.position);
        group.has_import_marker = validator.has_import_marker;
        group.format_version = validator.format_version;
        Ok(Some(group))
    }
}

/// Appends frames.
pub struct DataWriter {
    frames: FramedWrite<File, LengthDelimitedCodec>,
    /// The end of the last frame.
    pub position: Position,
}

impl DataWriter {
    /// Opens or creates a file, and removes everything after `position`.
    pub async fn open(path: &Path, position: Position) -> Result<Self> {
        let file = File::options().append(true).create(true).mode(0o600).open(path).await?;
        file.set_len(position.size).await?;
        let mut frames = FramedWrite::new(file, create_codec());
        frames.set_backpressure_boundary(BUFFER_BYTES);
        Ok(Self { frames, position })
    }

    /// Buffers one frame.
    pub async fn write_part(&mut self, part: Part) -> Result<()> {
        let message = ExportPart { part: Some(part) };
        let mut frame = Vec::with_capacity(message.encoded_len() + CHECKSUM_BYTES);
        message.encode(&mut frame)?;
        self.position.advance(&frame);
        frame.extend(self.position.crc32.to_be_bytes());
        Ok(self.frames.feed(Bytes::from(frame)).await?)
    }

    /// Removes everything after `position`.
    pub async fn truncate(&mut self, position: Position) -> Result<()> {
        SinkExt::<Bytes>::flush(&mut self.frames).await?;
        self.position = position;
        Ok(self.frames.get_ref().set_len(position.size).await?)
    }

    /// Makes the file durable, and returns its end.
    pub async fn finish(mut self) -> Result<Position> {
        SinkExt::<Bytes>::flush(&mut self.frames).await?;
        self.frames.get_ref().sync_all().await?;
        Ok(self.position)
    }
}
