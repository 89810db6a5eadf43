//! The streaming parser of trace format 1. Every error names its line.
//!
//! [`TraceReader`] checks each line and the order of record types and times in constant memory.
//! The rules that depend on the history of a group are checked in `validation`.

use std::collections::HashSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Lines};
use std::path::Path;

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Deserialize;

use crate::payload::MIN_PAYLOAD_BYTES;

const FORMAT_VERSION: u64 = 1;
const MAX_NAME_BYTES: usize = 64;
/// The largest value or record of a trace file.
pub const MAX_PAYLOAD_BYTES: u32 = 16 << 20;
const MAX_OPERATION_BYTES: u64 = 32 << 20;

/// The first line.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
pub struct Header {
    pub time_compression: u64,
    pub duration_us: u64,
    pub payload_seed: u64,
}

/// The address of a group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Deserialize)]
pub struct GroupName {
    pub namespace: String,
    pub group: String,
}

impl std::fmt::Display for GroupName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "{:?}/{:?}", self.namespace, self.group)
    }
}

/// The kind of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kind {
    State,
    Vector,
    Blob,
    Trace,
}

/// An object that exists at time 0. A trace has `record_sizes`, and any other kind has `size`.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Preload {
    #[serde(flatten)]
    pub group: GroupName,
    pub object: String,
    pub kind: Kind,
    pub age_s: u64,
    size: Option<u32>,
    record_sizes: Option<Vec<u32>>,
}

impl Preload {
    /// Returns the size of the payload, or of each record.
    pub fn get_sizes(&self) -> &[u32] {
        self.record_sizes.as_deref().unwrap_or(self.size.as_slice())
    }
}

/// The fields of every timed operation.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Operation<T> {
    pub time_us: u64,
    pub phase: String,
    #[serde(flatten)]
    pub group: GroupName,
    #[serde(flatten)]
    pub arguments: T,
}

/// The arguments of a read. The parser removes repeated names.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Read {
    pub objects: Vec<String>,
    pub trace_tail: u64,
}

/// The arguments of a commit.
#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
pub struct Commit {
    pub puts: Vec<Put>,
    pub appends: Vec<Append>,
    pub deletes: Vec<String>,
}

/// Creates or replaces an object.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Put {
    pub object: String,
    pub kind: Kind,
    pub size: u32,
}

/// Appends records to a trace.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Append {
    pub object: String,
    pub record_sizes: Vec<u32>,
}

impl Commit {
    /// Lists the objects that the commit names.
    pub fn list_objects(&self) -> impl Iterator<Item = &String> {
        let puts = self.puts.iter().map(|put| &put.object);
        puts.chain(self.appends.iter().map(|append| &append.object)).chain(&self.deletes)
    }

    /// Sums the sizes of all payloads and records.
    pub fn count_bytes(&self) -> u64 {
        self.list_sizes().map(u64::from).sum()
    }

    fn list_sizes(&self) -> impl Iterator<Item = u32> {
        let record_sizes = self.appends.iter().flat_map(|append| &append.record_sizes);
        self.puts.iter().map(|put| put.size).chain(record_sizes.copied())
    }
}

/// A line after the header.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
pub enum Record {
    Preload(Preload),
    Read(Operation<Read>),
    Commit(Operation<Commit>),
}

impl Record {
    /// Returns the group that the record addresses.
    pub fn get_group_mut(&mut self) -> &mut GroupName {
        match self {
            Self::Preload(Preload { group, .. })
            | Self::Read(Operation { group, .. })
            | Self::Commit(Operation { group, .. }) => group,
        }
    }
}

/// Yields each record with its line number; the header is line 1. Blank lines are skipped.
pub struct TraceReader<R> {
    pub header: Header,
    lines: Lines<R>,
    line_number: u64,
    previous_time_us: Option<u64>,
    namespace_prefix: String,
}

impl TraceReader<BufReader<File>> {
    /// Opens `path`, and prepends `namespace_prefix` to every namespace.
    pub fn open(path: &Path, namespace_prefix: &str) -> Result<Self> {
        let metadata = std::fs::metadata(path).context("cannot open the trace")?;
        ensure!(metadata.is_file(), "the trace must be a regular file, because it is read twice");
        let file = File::open(path).context("cannot open the trace")?;
        Self::new(BufReader::new(file), namespace_prefix)
    }
}

impl<R: BufRead> TraceReader<R> {
    /// Reads the header.
    pub fn new(input: R, namespace_prefix: &str) -> Result<Self> {
        let mut lines = input.lines();
        let text = lines.next().context("line 1: the header is missing")?.context("line 1")?;
        Ok(Self {
            header: parse_header(&text).context("line 1")?,
            lines,
            line_number: 1,
            previous_time_us: None,
            namespace_prefix: namespace_prefix.to_owned(),
        })
    }

    fn parse_record(&mut self, text: &str) -> Result<Record> {
        let mut record = parse_json(text)?;
        match &mut record {
            Record::Preload(preload) => {
                ensure!(self.previous_time_us.is_none(), "a preload record follows an operation");
                check_preload(preload)?;
            }
            Record::Read(Operation { time_us, arguments: read, .. }) => {
                self.check_time(*time_us)?;
                read.objects.iter().try_for_each(|name| check_name("object", name))?;
                read.objects.sort_unstable();
                read.objects.dedup();
            }
            Record::Commit(Operation { time_us, arguments: commit, .. }) => {
                self.check_time(*time_us)?;
                check_commit(commit)?;
            }
        }
        let group = record.get_group_mut();
        check_name("namespace", &group.namespace)?;
        check_name("group", &group.group)?;
        group.namespace.insert_str(0, &self.namespace_prefix);
        Ok(record)
    }

    fn check_time(&mut self, time_us: u64) -> Result<()> {
        let previous = self.previous_time_us.replace(time_us).unwrap_or(0);
        ensure!(time_us >= previous, "time_us={time_us} is below the previous time_us={previous}");
        let duration_us = self.header.duration_us;
        ensure!(time_us < duration_us, "time_us={time_us} is not below duration_us={duration_us}");
        Ok(())
    }
}

impl<R: BufRead> Iterator for TraceReader<R> {
    type Item = Result<(u64, Record)>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            self.line_number += 1;
            let record = match self.lines.next()? {
                Ok(text) if text.trim().is_empty() => continue,
                Ok(text) => self.parse_record(&text),
                Err(error) => Err(error.into()),
            };
            let line = self.line_number;
            return Some(
                record.map(|record| (line, record)).with_context(|| format!("line {line}")),
            );
        }
    }
}

/// Parses one line. The position that `serde_json` reports would always say "line 1".
fn parse_json<T: serde::de::DeserializeOwned>(text: &str) -> Result<T> {
    serde_json::from_str(text)
        .map_err(|error| anyhow!(error.to_string().replace(" at line 1 column ", " at column ")))
}

fn parse_header(text: &str) -> Result<Header> {
    let fields: serde_json::Value = parse_json(text)?;
    ensure!(fields["type"] == "header", "type is {}, expected \"header\"", fields["type"]);
    let version = &fields["format_version"];
    ensure!(*version == FORMAT_VERSION, "format_version is {version}, expected {FORMAT_VERSION}");
    parse_json(text)
}

fn check_name(field: &str, name: &str) -> Result<()> {
    ensure!(
        name.is_ascii() && (1..=MAX_NAME_BYTES).contains(&name.len()),
        "the {field} name {name:?} must have 1 to {MAX_NAME_BYTES} ASCII characters"
    );
    Ok(())
}

fn check_size(size: u32) -> Result<()> {
    ensure!(
        (MIN_PAYLOAD_BYTES as u32..=MAX_PAYLOAD_BYTES).contains(&size),
        "size {size} is outside the range of {MIN_PAYLOAD_BYTES} to {MAX_PAYLOAD_BYTES} bytes"
    );
    Ok(())
}

fn check_preload(preload: &Preload) -> Result<()> {
    check_name("object", &preload.object)?;
    match (preload.kind == Kind::Trace, preload.size.is_some(), preload.record_sizes.is_some()) {
        (true, false, true) | (false, true, false) => {}
        (true, ..) => bail!("a preload of kind trace needs record_sizes and no size"),
        (false, ..) => bail!("a preload of kind {:?} needs size and no record_sizes", preload.kind),
    }
    preload.get_sizes().iter().copied().try_for_each(check_size)
}

fn check_commit(commit: &Commit) -> Result<()> {
    let mut names = HashSet::new();
    for name in commit.list_objects() {
        check_name("object", name)?;
        ensure!(names.insert(name), "the commit names object {name:?} more than once");
    }
    if let Some(put) = commit.puts.iter().find(|put| put.kind == Kind::Trace) {
        bail!("the put of object {:?} has kind trace; a trace takes appends", put.object);
    }
    commit.list_sizes().try_for_each(check_size)?;
    let byte_count = commit.count_bytes();
    ensure!(
        byte_count <= MAX_OPERATION_BYTES,
        "the commit writes {byte_count} bytes, which exceeds the limit of {MAX_OPERATION_BYTES}"
    );
    Ok(())
}
