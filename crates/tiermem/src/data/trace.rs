//! `append`, `tail` and `trim`.

use std::io::{self, IsTerminal};
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, stream};
use tiermem_client::api::trace_read::Start;
use tiermem_client::api::{ObjectRead, ReadRequest, Trace, TraceRead, WatchRequest, WatchResponse};
use tiermem_client::limits::{MAX_OPERATION_COUNT, MAX_RECORD_BYTES};
use tiermem_client::{Client, DataStream, ErrorKind, Follower, Group, Kind};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::time::timeout;
use tokio_util::io::StreamReader;

use crate::address::Address;
use crate::connection::Connection;
use crate::output::{
    StdoutClosed, escape_text, has_reader, print_diagnostic, print_line, write_stdout,
};
use crate::signal::listen_for_fatal_signals;

/// Lines of standard input are committed once they reach this size.
const BATCH_BYTES: usize = 1 << 20;
/// `tail` fails after this many streams in a row that end before their first record.
const MAX_PAGE_ATTEMPT_COUNT: u32 = 5;
const PAGE_RECORD_COUNT: u64 = 10_000;
/// Records are written to standard output once they reach this size, and at the end of a page.
const OUTPUT_BUFFER_BYTES: usize = 64 << 10;
/// A follower without records looks for the reader of its output at this interval.
const READER_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// The arguments of `append`.
#[derive(Args)]
pub struct AppendArguments {
    /// Trace to extend; it is created if it is absent
    #[arg(value_name = "NAMESPACE/GROUP/TRACE")]
    address: Address,
    /// Records to append in one commit [default: each line of standard input]
    #[arg(value_name = "RECORD")]
    records: Vec<String>,
    /// Append all of standard input as one record
    #[arg(long, conflicts_with = "records")]
    whole: bool,
    #[command(flatten)]
    connection: Connection,
}

impl AppendArguments {
    /// Appends the records and prints the offset of the first.
    pub async fn run(self) -> Result<()> {
        let (group, name) = self.address.resolve_object(&self.connection.create_client()?)?;
        if !self.records.is_empty() {
            return print_line(
                group.commit().append(name, self.records).await?.first_offsets[name],
            );
        }
        let mut input = BufReader::with_capacity(BATCH_BYTES, tokio::io::stdin());
        if self.whole {
            let mut record = Vec::new();
            let read = input.take(MAX_RECORD_BYTES + 1).read_to_end(&mut record).await;
            read.context("cannot read standard input")?;
            check_record(&record)?;
            return print_line(group.commit().append(name, [record]).await?.first_offsets[name]);
        }
        let (mut first_offset, mut line_count, mut pending_count) = (None, 0, 0);
        let interrupted = listen_for_fatal_signals()?;
        let append_lines = async {
            while let lines = read_batch(&mut input).await?
                && !lines.is_empty()
            {
                pending_count = lines.len();
                let result = group.commit().append(name, lines).await?;
                first_offset.get_or_insert(result.first_offsets[name]);
                line_count += std::mem::take(&mut pending_count);
            }
            anyhow::Ok(())
        };
        let result = tokio::select! {
            result = append_lines => result,
            signal = interrupted => match pending_count {
                0 => Err(signal.into()),
                _ => Err(signal).context(format!("the next {pending_count} may be appended too")),
            },
        };
        result.with_context(|| format!("stopped after appending {line_count} lines"))?;
        first_offset.map_or(Ok(()), print_line)
    }
}

fn check_record(record: &[u8]) -> Result<()> {
    ensure!(
        record.len() as u64 <= MAX_RECORD_BYTES,
        "a record has at least {} bytes, which exceeds the limit of {MAX_RECORD_BYTES}",
        record.len()
    );
    Ok(())
}

/// Returns the next line without its `\n`, or `None` at the end of `input`.
async fn read_line(input: impl AsyncBufRead + Unpin) -> Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    let read = input.take(MAX_RECORD_BYTES + 1).read_until(b'\n', &mut line).await;
    if read.context("cannot read standard input")? == 0 {
        return Ok(None);
    }
    line.pop_if(|byte| *byte == b'\n');
    check_record(&line)?;
    Ok(Some(line))
}

/// Waits for one line, and adds those that are already buffered.
async fn read_batch(input: &mut BufReader<tokio::io::Stdin>) -> Result<Vec<Vec<u8>>> {
    let mut lines = Vec::new();
    while let Some(line) = read_line(&mut *input).await? {
        lines.push(line);
        if !input.buffer().contains(&b'\n') || lines.len() as u64 == MAX_OPERATION_COUNT {
            break;
        }
    }
    Ok(lines)
}

/// Reads the offsets of the records that the trace `name` has.
async fn get_offsets(address: &Address, group: &Group, name: &str) -> Result<Range<u64>> {
    find_offsets(address, group, name).await?.ok_or_else(|| address.report_absent())
}

/// As [`get_offsets`], but returns `None` for an absent trace.
async fn find_offsets(address: &Address, group: &Group, name: &str) -> Result<Option<Range<u64>>> {
    let selection = ObjectRead { name: name.into(), metadata_only: true, ..Default::default() };
    let snapshot = group.read().object_with(selection).no_touch().await?;
    let Some(object) = snapshot.objects.get(name) else { return Ok(None) };
    ensure!(object.kind() == Kind::Trace, "'{address}' is not a trace; use `tiermem get`");
    Ok(Some(object.trace_start_offset..object.trace_length))
}

/// The arguments of `tail`.
#[derive(Args)]
pub struct TailArguments {
    /// Trace to read
    #[arg(value_name = "NAMESPACE/GROUP/TRACE")]
    address: Address,
    /// Number of records
    #[arg(short = 'n', long, default_value_t = 10)]
    count: u64,
    /// Print all records from this offset instead; 0 prints the whole trace
    #[arg(long, value_name = "OFFSET", conflicts_with = "count")]
    from: Option<u64>,
    /// Keep printing records as they are appended, and wait for an absent trace
    #[arg(short, long)]
    follow: bool,
    /// Leave the idle time and the tier of the group unchanged
    #[arg(long)]
    no_touch: bool,
    #[command(flatten)]
    connection: Connection,
}

impl TailArguments {
    /// Prints each record on a line, oldest first.
    pub async fn run(self) -> Result<()> {
        let client = self.connection.create_client()?;
        let (group, name) = self.address.resolve_object(&client)?;
        let offsets = find_offsets(&self.address, &group, name).await?;
        let request = ReadRequest {
            namespace: group.namespace().to_owned(),
            group: group.name().to_owned(),
            traces: vec![TraceRead { name: name.to_owned(), ..Default::default() }],
            no_touch: self.no_touch,
            ..ReadRequest::default()
        };
        let mut reader = TraceReader {
            client,
            address: &self.address,
            request,
            created_version: None,
            length: 0,
            offset: 0,
        };
        if offsets.is_none() {
            ensure!(self.follow, self.address.report_absent());
            print_diagnostic(format_args!("waiting for the trace '{}'", self.address));
            reader.offset = self.from.unwrap_or(0);
            return reader.follow_trace().await;
        }
        let Trace { start_offset, length: end_offset, .. } = reader.open_page(0).await?.0;
        reader.offset = match self.from {
            None => end_offset.saturating_sub(self.count).max(start_offset),
            Some(0) => start_offset,
            Some(offset) => offset,
        };
        while reader.offset < end_offset {
            reader.print_page(PAGE_RECORD_COUNT.min(end_offset - reader.offset)).await?;
        }
        if self.follow { reader.follow_trace().await } else { Ok(()) }
    }
}

/// Reads one trace page by page, and fails if another trace has taken its name.
struct TraceReader<'a> {
    client: Client,
    address: &'a Address,
    request: ReadRequest,
    /// That of the first page. A node of cluster version 4 reports none.
    created_version: Option<u64>,
    /// The highest length that a page has reported.
    length: u64,
    /// The offset of the next record to print.
    offset: u64,
}

impl TraceReader<'_> {
    /// Selects up to `limit` records from `offset`. A page without records is no touch.
    async fn open_page(&mut self, limit: u64) -> Result<(Trace, DataStream)> {
        let mut request = self.request.clone();
        request.no_touch |= limit == 0;
        request.traces[0].start = Some(Start::Offset(self.offset));
        request.traces[0].limit = Some(limit);
        let (mut header, data) = self.client.read_stream(request).await?;
        let trace = header.traces.pop().ok_or_else(|| self.address.report_absent())?;
        self.check_identity(trace.created_version, trace.length >= self.length)?;
        self.length = trace.length;
        Ok((trace, data))
    }

    fn check_identity(&mut self, created_version: u64, is_continuous: bool) -> Result<()> {
        let is_same = created_version == 0
            || *self.created_version.get_or_insert(created_version) == created_version;
        ensure!(is_same && is_continuous, "the trace '{}' was replaced", self.address);
        Ok(())
    }

    /// Prints the records from `offset` as they are appended. It skips trimmed ones with a warning.
    async fn follow_trace(&mut self) -> Result<()> {
        loop {
            let request = WatchRequest {
                namespace: self.request.namespace.clone(),
                group: self.request.group.clone(),
                trace: Some(self.request.traces[0].name.clone()),
                offset: self.offset,
                ..Default::default()
            };
            let mut follower = Follower::new(self.client.clone(), request)?;
            let error = loop {
                match timeout(READER_CHECK_INTERVAL, follower.receive_page()).await {
                    Ok(Ok(page)) => self.print_followed_page(page).await?,
                    Ok(Err(error)) => break error,
                    Err(_) => ensure!(has_reader(io::stdout()), StdoutClosed),
                }
            };
            if error.kind() != ErrorKind::Conflict
                || self.open_page(0).await?.0.start_offset <= self.offset
            {
                return Err(error.into());
            }
        }
    }

    async fn print_followed_page(&mut self, page: WatchResponse) -> Result<()> {
        let WatchResponse { records, first_offset, created_version, .. } = page;
        ensure!(
            created_version != 0 || self.created_version.is_none() || self.offset > self.length,
            self.address.report_absent()
        );
        self.check_identity(created_version, true)?;
        let record_sizes = records.iter().map(|record| record.len() as u32).collect();
        let trace = Trace { first_offset, records, record_sizes, ..Default::default() };
        Ok(self.print_records(trace, stream::empty().boxed()).await??)
    }

    /// Prints up to `limit` records, or fewer if the stream is interrupted after the first one.
    async fn print_page(&mut self, limit: u64) -> Result<()> {
        let (first_offset, mut attempt_count) = (self.offset, 1);
        loop {
            let (trace, data) = self.open_page(limit).await?;
            match self.print_records(trace, data).await? {
                Err(_) if self.offset > first_offset => return Ok(()),
                Err(_) if attempt_count < MAX_PAGE_ATTEMPT_COUNT => attempt_count += 1,
                result => return Ok(result?),
            }
        }
    }

    /// The inner error is that of the stream. It holds at most one streamed record and the output
    /// buffer in memory.
    async fn print_records(&mut self, trace: Trace, data: DataStream) -> Result<io::Result<()>> {
        if trace.first_offset > self.offset {
            let (first, last) = (self.offset, trace.first_offset - 1);
            print_diagnostic(format_args!(
                "warning: the records {first} to {last} have been trimmed"
            ));
        }
        self.offset = trace.first_offset;
        let inline_data = stream::iter(trace.records).map(Ok);
        let mut data = StreamReader::new(inline_data.chain(data).map_err(io::Error::other));
        let (mut output, is_terminal) = (Vec::new(), io::stdout().is_terminal());
        for size in trace.record_sizes {
            let mut record = vec![0; size as usize];
            if let Err(error) = data.read_exact(&mut record).await {
                return write_stdout(&output).map(|()| Err(error));
            }
            if is_terminal {
                record = escape_text(&String::from_utf8_lossy(&record)).into_bytes();
            }
            output.append(&mut record);
            output.push(b'\n');
            self.offset += 1;
            if output.len() >= OUTPUT_BUFFER_BYTES {
                write_stdout(&output)?;
                output.clear();
            }
        }
        write_stdout(&output).map(Ok)
    }
}

/// The arguments of `trim`.
#[derive(Args)]
pub struct TrimArguments {
    /// Trace to trim
    #[arg(value_name = "NAMESPACE/GROUP/TRACE")]
    address: Address,
    /// Remove the records below this offset
    #[arg(long, value_name = "OFFSET", required_unless_present = "keep", conflicts_with = "keep")]
    before: Option<u64>,
    /// Remove all but this many of the newest records
    #[arg(long, value_name = "COUNT")]
    keep: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl TrimArguments {
    /// Trims the trace and prints the offset at which it now starts.
    pub async fn run(self) -> Result<()> {
        let (group, name) = self.address.resolve_object(&self.connection.create_client()?)?;
        // A commit would accept a mistyped name, and change the version of the group.
        get_offsets(&self.address, &group, name).await?;
        match self.keep {
            Some(record_count) => group.commit().trim_to_last(name, record_count).await?,
            None => group.commit().trim_before(name, self.before.unwrap_or(0)).await?,
        };
        print_line(get_offsets(&self.address, &group, name).await?.start)
    }
}
