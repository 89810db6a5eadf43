//! `put` and `get`. Both stream in bounded memory.

use std::fs::File;
use std::io::Seek;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use futures::TryStreamExt;
use tiermem_client::api::{Embedding, ObjectRead};
use tiermem_client::{
    CommitBuilder, CommitResult, ErrorKind, Group, Kind, Put, REPLAY_LIMIT_BYTES, limits,
};

use super::output_file::save_download;
use super::search::parse_embedding;
use super::ttl::parse_object_ttl;
use crate::address::Address;
use crate::connection::Connection;
use crate::output::{print_diagnostic, print_line, write_stdout};

const MAX_UPLOAD_ATTEMPTS: usize = 5;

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
    /// Vector by which `search` finds the object, such as '[0.1, 0.2]'; repeatable
    #[arg(long, value_name = "JSON", value_parser = parse_embedding, allow_hyphen_values = true)]
    embedding: Vec<Embedding>,
    /// Text by which `search` finds the object
    #[arg(long, allow_hyphen_values = true)]
    text: Option<String>,
    /// JSON object for the filters of `search`
    #[arg(long, value_name = "JSON")]
    attributes: Option<String>,
    /// Delete the object after this time, such as 14d [default: remove an earlier TTL]
    #[arg(long, value_parser = parse_object_ttl)]
    ttl: Option<Duration>,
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
fn select_file(path: Option<&Path>) -> Option<&Path> {
    path.filter(|path| *path != Path::new("-"))
}

fn open_source(path: &Path, object_name: &str) -> Result<File> {
    let describe_failure = || format!("cannot read the file {path:?}");
    let file = File::open(path).with_context(describe_failure)?;
    let metadata = file.metadata().with_context(describe_failure)?;
    ensure!(!metadata.is_dir(), "{path:?} is a directory, not a file");
    limits::validate_object_size(object_name, metadata.len())?;
    Ok(file)
}

impl PutArguments {
    /// Stores the object and prints the new version of its group.
    pub async fn run(self) -> Result<()> {
        let (group, name) = self.address.resolve_object(&self.connection.create_client()?)?;
        let commit = |put| self.build_commit(&group, name, put, Kind::State);
        let result = match (&self.value, select_file(self.file.as_deref())) {
            (Some(value), _) => commit(Put::new(value.clone())).await?,
            (None, Some(path)) => self.upload_file(&group, name, path).await?,
            (None, None) => commit(Put::from_reader(tokio::io::stdin())).await?,
        };
        if !result.skipped.is_empty() {
            print_diagnostic(format_args!("'{}' exists and is unchanged", self.address));
        }
        print_line(result.version)
    }

    /// The client repeats an upload only within its replay limit. Beyond that, a regular file is
    /// opened again, so that a change of leader does not fail the command.
    async fn upload_file(&self, group: &Group, name: &str, path: &Path) -> Result<CommitResult> {
        let (mut attempt_count, mut request_id) = (0, None);
        loop {
            let mut file = open_source(path, name)?;
            let put = Put::from_reader(tokio::fs::File::from_std(file.try_clone()?));
            let mut commit = self.build_commit(group, name, put, Kind::Blob);
            if let Some(request_id) = request_id {
                commit = commit.request_id(request_id);
            }
            let error = match commit.await {
                Ok(result) => return Ok(result),
                Err(error) => error,
            };
            attempt_count += 1;
            // The limit counts encoded parts, which are slightly larger than their data.
            let replayable_bytes = (REPLAY_LIMIT_BYTES - limits::MAX_PAYLOAD_BYTES) as u64;
            let is_repeatable = attempt_count < MAX_UPLOAD_ATTEMPTS
                && matches!(error.kind(), ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
                && file.stream_position().is_ok_and(|position| position > replayable_bytes);
            if !is_repeatable {
                return Err(error.into());
            }
            print_diagnostic(format_args!("restarting the upload: {error}"));
            request_id = error.detail.request_id.or(request_id);
        }
    }

    fn build_commit(
        &self,
        group: &Group,
        name: &str,
        put: Put,
        default_kind: Kind,
    ) -> CommitBuilder {
        let mut put = put.kind(self.kind.unwrap_or(default_kind));
        for (key, value) in &self.metadata {
            put = put.metadata(key, value);
        }
        put =
            self.embedding.iter().fold(put, |put, embedding| put.embedding(&embedding.values[..]));
        put = self.text.iter().fold(put, Put::text);
        put = self.attributes.iter().fold(put, Put::attributes);
        put = self.ttl.into_iter().fold(put, Put::ttl);
        let put = if self.if_absent { put.if_absent() } else { put };
        let commit = group.commit().put_with(name, put);
        match self.if_version {
            Some(version) => commit.if_version(version),
            None => commit,
        }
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
    /// Write nothing, and exit with code 3, if the group still has this version
    #[arg(long, value_name = "VERSION")]
    if_changed_since: Option<u64>,
    /// Leave the idle time and the tier of the group unchanged
    #[arg(long)]
    no_touch: bool,
    #[command(flatten)]
    connection: Connection,
}

impl GetArguments {
    /// Copies the object to the output, which is not opened unless the object exists.
    pub async fn run(self) -> Result<()> {
        let Self { address, output, offset, length, if_changed_since, no_touch, connection } = self;
        let (group, name) = address.resolve_object(&connection.create_client()?)?;
        if let Some(version) = if_changed_since {
            ensure!(group.stat().await?.version != version, crate::output::Unchanged(version));
        }
        let selection = ObjectRead { name: name.to_owned(), offset, length, ..Default::default() };
        let download = group.download_with(selection, !no_touch).await?;
        let mut download = download.ok_or_else(|| address.report_absent())?;
        ensure!(
            download.object.kind() != Kind::Trace,
            "'{address}' is a trace; use `tiermem tail`"
        );
        let Some(path) = select_file(output.as_deref()) else {
            while let Some(chunk) = download.try_next().await.context("the output is incomplete")? {
                write_stdout(&chunk)?;
            }
            return Ok(());
        };
        save_download(download, path).await.with_context(|| format!("cannot write {path:?}"))
    }
}
