//! `put` and `get`. Both stream in bounded memory.

use std::fs::File;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::TryStreamExt;
use tiermem_client::api::ObjectRead;
use tiermem_client::{Kind, Put, limits};

use crate::address::Address;
use crate::connection::Connection;
use crate::output::{print_diagnostic, print_line, write_stdout};

/// The arguments of `put`.
#[derive(Args)]
pub struct PutArguments {
    /// Object to store
    #[arg(value_name = "NAMESPACE/GROUP/OBJECT")]
    address: Address,
    /// File to read [default: standard input]
    file: Option<PathBuf>,
    /// Store this text instead of a file
    #[arg(long, value_name = "TEXT", conflicts_with = "file", allow_hyphen_values = true)]
    value: Option<String>,
    /// Kind of the object [default: blob for a file, otherwise state]
    #[arg(long, value_parser = PossibleValuesParser::new(["state", "vector", "blob"]).map(parse_kind))]
    kind: Option<Kind>,
    /// Entry of user metadata; repeatable
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_metadata)]
    metadata: Vec<(String, String)>,
    /// Fail unless the group has this version; 0 requires that it is absent
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
    /// Keep the object if it exists
    #[arg(long)]
    if_absent: bool,
    #[command(flatten)]
    connection: Connection,
}

fn parse_kind(name: String) -> Kind {
    Kind::from_str_name(&format!("KIND_{}", name.to_uppercase())).expect("clap checks the name")
}

fn parse_metadata(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.to_owned(), value.to_owned()))
}

/// Treats `-` as the standard stream.
fn select_file(path: Option<PathBuf>) -> Option<PathBuf> {
    path.filter(|path| path != Path::new("-"))
}

async fn open_source(path: &Path, object_name: &str) -> Result<Put> {
    let describe_failure = || format!("cannot read the file {path:?}");
    let file = tokio::fs::File::open(path).await.with_context(describe_failure)?;
    let metadata = file.metadata().await.with_context(describe_failure)?;
    ensure!(!metadata.is_dir(), "{path:?} is a directory, not a file");
    limits::validate_object_size(object_name, metadata.len())?;
    Ok(Put::from_reader(file))
}

impl PutArguments {
    /// Stores the object and prints the new version of its group.
    pub async fn run(self) -> Result<()> {
        let (group, name) = self.address.resolve_object(&self.connection.create_client()?)?;
        let (put, default_kind) = match (self.value, select_file(self.file)) {
            (Some(value), _) => (Put::new(value), Kind::State),
            (None, Some(path)) => (open_source(&path, name).await?, Kind::Blob),
            (None, None) => (Put::from_reader(tokio::io::stdin()), Kind::State),
        };
        let mut put = put.kind(self.kind.unwrap_or(default_kind));
        for (key, value) in self.metadata {
            put = put.metadata(key, value);
        }
        let put = if self.if_absent { put.if_absent() } else { put };
        let mut commit = group.commit().put_with(name, put);
        if let Some(version) = self.if_version {
            commit = commit.if_version(version);
        }
        let result = commit.await?;
        if !result.skipped.is_empty() {
            print_diagnostic(format_args!("'{}' exists and is unchanged", self.address));
        }
        print_line(result.version)
    }
}

/// The arguments of `get`.
#[derive(Args)]
pub struct GetArguments {
    /// Object to read
    #[arg(value_name = "NAMESPACE/GROUP/OBJECT")]
    address: Address,
    /// File to write [default: standard output]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// First byte to read
    #[arg(long, value_name = "BYTES", default_value_t = 0)]
    offset: u64,
    /// Number of bytes to read [default: up to the end]
    #[arg(long, value_name = "BYTES")]
    length: Option<u64>,
    /// Leave the idle time and the tier of the group unchanged
    #[arg(long)]
    no_touch: bool,
    #[command(flatten)]
    connection: Connection,
}

impl GetArguments {
    /// Copies the object to the output, which is not opened unless the object exists.
    pub async fn run(self) -> Result<()> {
        let Self { address, output, offset, length, no_touch, connection } = self;
        let (group, name) = address.resolve_object(&connection.create_client()?)?;
        let selection = ObjectRead { name: name.to_owned(), offset, length, metadata_only: false };
        let download = group.download_with(selection, !no_touch).await?;
        let mut download = download.ok_or_else(|| address.report_absent())?;
        ensure!(
            download.object.kind() != Kind::Trace,
            "'{address}' is a trace; use `tiermem tail`"
        );
        let Some(path) = select_file(output) else {
            while let Some(chunk) = download.try_next().await.context("the output is incomplete")? {
                write_stdout(&chunk)?;
            }
            return Ok(());
        };
        let mut file = File::create(&path).with_context(|| format!("cannot create {path:?}"))?;
        let describe_failure = || format!("the file {path:?} is incomplete");
        while let Some(chunk) = download.try_next().await.with_context(describe_failure)? {
            file.write_all(&chunk).with_context(describe_failure)?;
        }
        Ok(())
    }
}
