//! `import`. Each page of a group is one commit, conditional on the version before it.
//!
//! Invariants:
//! - Nothing is written until the whole export has been verified.
//! - A group that takes several calls holds a marker object until it is complete. The commit of a
//!   page also records the page count in the marker, so a rerun applies no page twice.
//! - A page with too many embeddings takes several commits. All but the last have only puts, which a
//!   rerun may repeat.
//! - The TTLs of objects start when the marker is deleted, so no expiry changes the version before that.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tiermem_client::api::{
    ExportEntry, ExportPage, GetOverridesRequest, NameRange, Overrides, RangeRead, SearchFields,
    SetOverridesRequest,
};
use tiermem_client::{
    Bytes, Client, CommitBuilder, Error, ErrorKind, Group, Kind, Put, REPLAY_LIMIT_BYTES, RequestId,
};
use tiermem_proto::limits::MAX_TOTAL_EMBEDDING_COUNT;
use tokio::sync::Semaphore;

use super::data_file::{self, DataReader, MAX_BUFFERED_PAGE_BYTES, Position, StoredGroup};
use super::manifest::Manifest;
use super::{
    Concurrency, MARKER_PREFIX, MAX_ATTEMPT_COUNT, create_progress_bar, format_group,
    get_error_kind, should_retry,
};
use crate::connection::Connection;
use crate::output::{format_bytes, format_error, print_diagnostic};

/// The limit for the data that all groups in transfer keep in memory.
const MAX_BUFFERED_BYTES: usize = 4 * REPLAY_LIMIT_BYTES;
const PAGE_COUNT_KEY: &str = "page_count";
const BYTE_COUNTER: &str = "{bytes}/{total_bytes}, {bytes_per_sec}";

/// The arguments of `import`.
#[derive(Args)]
pub struct ImportArguments {
    /// The directory of a complete export
    #[arg(value_name = "DIR")]
    input_directory: PathBuf,
    /// Import the export of one namespace under exactly this name
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
    /// Replace existing groups, and the overrides of existing namespaces
    #[arg(long)]
    overwrite: bool,
    /// Check the export and contact no cluster
    #[arg(long, conflicts_with_all = ["namespace", "overwrite"])]
    verify_only: bool,
    #[command(flatten)]
    concurrency: Concurrency,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Clone, Copy)]
enum Outcome {
    Imported,
    Existing,
    /// Another client has committed to the group while it was incomplete.
    Modified,
    /// The import of another export has left the group incomplete.
    Abandoned,
    /// The group is complete, but the cluster has no space for one of its targets.
    Unpinned,
}

/// The state that all groups share.
struct Importer {
    client: Client,
    arguments: ImportArguments,
    marker_name: String,
    buffered_bytes: Semaphore,
    progress: ProgressBar,
}

/// Verifies the groups of the data files, whose expected `ends` come from the manifest.
fn scan_groups<'a>(
    directory: &'a Path,
    ends: &'a [Position],
) -> impl Stream<Item = Result<(Arc<Path>, StoredGroup)>> + 'a {
    let scan_file = move |(index, end): (usize, &'a Position)| async move {
        let path: Arc<Path> = data_file::format_path(directory, index).into();
        let reader = DataReader::open(&path, Position::default(), u64::MAX).await?;
        anyhow::Ok(stream::try_unfold((path, reader), move |(path, mut reader)| async move {
            let group = reader.scan_group().await?;
            ensure!(
                group.is_some() || reader.position == *end,
                "{path:?} is damaged or truncated: it ends at {:?}, but the manifest has {end:?}",
                reader.position
            );
            Ok(group.map(|group| ((path.clone(), group), (path, reader))))
        }))
    };
    stream::iter(ends.iter().enumerate()).then(scan_file).try_flatten()
}

/// Returns the number of groups, the size of their data, and their namespaces.
async fn verify_export(
    directory: &Path,
    ends: &[Position],
) -> Result<(u64, u64, BTreeSet<String>)> {
    let progress =
        create_progress_bar("verifying", BYTE_COUNTER, ends.iter().map(|end| end.size).sum());
    let mut namespaces = BTreeSet::new();
    let totals = scan_groups(directory, ends).try_fold((0, 0), |(count, size), (_, group)| {
        progress.inc(group.boundaries[group.boundaries.len() - 1].size - group.boundaries[0].size);
        namespaces.insert(group.header.namespace);
        std::future::ready(Ok((count + 1, size + group.data_bytes)))
    });
    totals.await.map(|(count, size)| (count, size, namespaces))
}

impl ImportArguments {
    /// Starts or resumes the import.
    pub async fn run(self) -> Result<()> {
        let (start_time, directory) = (Instant::now(), self.input_directory.clone());
        let manifest = Manifest::load(&directory)?;
        let ends = manifest.files.as_deref().with_context(|| {
            format!(
                "the export in {directory:?} is incomplete; repeat `tiermem export` to resume it"
            )
        })?;
        ensure!(
            self.namespace.is_none() || manifest.namespace.is_some(),
            "--namespace needs the export of one namespace, but {directory:?} holds the tenant {:?}",
            manifest.tenant
        );
        let (group_count, data_bytes, mut namespaces) = verify_export(&directory, ends).await?;
        if self.verify_only {
            let size = format_bytes(data_bytes);
            print_diagnostic(format_args!("verified {group_count} groups with {size} of data"));
            return Ok(());
        }
        let concurrency = self.concurrency.group_count.into();
        let importer = Arc::new(Importer {
            client: self.connection.create_client()?,
            arguments: self,
            marker_name: format!("{MARKER_PREFIX}{}", manifest.id),
            buffered_bytes: Semaphore::new(MAX_BUFFERED_BYTES),
            progress: create_progress_bar("importing", BYTE_COUNTER, data_bytes),
        });
        namespaces.extend(manifest.overrides.keys().cloned());
        let get_overrides = |name| manifest.overrides.get(name).map(|value| (*value).into());
        let unpinned_namespace_count = stream::iter(&namespaces)
            .map(|name| importer.import_namespace(name, get_overrides(name).unwrap_or_default()))
            .buffer_unordered(concurrency)
            .try_fold(0, |count, has_target| std::future::ready(Ok(count + u64::from(!has_target))))
            .await?;
        let import_group = |(path, stored)| {
            let task = tokio::spawn(importer.clone().import_group(path, stored));
            async { task.await? }
        };
        let outcomes =
            scan_groups(&directory, ends).map_ok(import_group).try_buffer_unordered(concurrency);
        let counts = outcomes.try_fold([0_u64; 5], |mut counts, outcome| {
            counts[outcome as usize] += 1;
            std::future::ready(Ok(counts))
        });
        let counts = counts.await;
        importer.progress.finish_and_clear();
        let [imported_count, existing_count, modified_count, abandoned_count, unpinned_count] =
            counts.context("the import is incomplete; repeat the command to resume it")?;
        print_diagnostic(format_args!(
            "imported {} groups in {:.1?}, and skipped {existing_count} that exist",
            imported_count + unpinned_count,
            start_time.elapsed()
        ));
        let incomplete_count = modified_count + abandoned_count;
        ensure!(
            incomplete_count == 0,
            "{incomplete_count} groups are incomplete; save what other clients wrote to them, delete \
             them, and repeat the command"
        );
        ensure!(unpinned_count == 0, "{unpinned_count} groups have their data, but lack a target");
        ensure!(
            unpinned_namespace_count == 0,
            "{unpinned_namespace_count} namespaces lack a target"
        );
        Ok(())
    }
}

impl Importer {
    fn map_namespace<'a>(&'a self, exported: &'a str) -> &'a str {
        self.arguments.namespace.as_deref().unwrap_or(exported)
    }

    fn print_warning(&self, message: String) {
        self.progress.suspend(|| print_diagnostic(format_args!("warning: {message}")));
    }

    /// `group` has the version of the last imported page, so another client's commit refuses the change.
    async fn set_overrides(
        &self,
        namespace: &str,
        group: Option<(&str, u64)>,
        Overrides { target, ttl_us }: Overrides,
    ) -> Result<()> {
        let request = SetOverridesRequest {
            namespace: namespace.to_owned(),
            group: group.map(|(name, _)| name.to_owned()),
            if_version: group.map(|(_, version)| version),
            target: Some(target.unwrap_or_default()),
            ttl_us: Some(ttl_us.unwrap_or_default()),
            ..Default::default()
        };
        Ok(self.client.set_overrides(request).await.map(drop)?)
    }

    /// An existing namespace keeps its overrides, because a TTL would delete its other groups.
    /// Returns false if the cluster has no space for the exported target.
    async fn import_namespace(&self, exported_name: &str, overrides: Overrides) -> Result<bool> {
        let namespace = self.map_namespace(exported_name);
        let request = GetOverridesRequest { namespace: namespace.to_owned(), ..Default::default() };
        let current = self.client.get_overrides(request).await?;
        if current == overrides {
            return Ok(true);
        }
        let owner = format!("the namespace {namespace:?}");
        let has_groups = self.client.list_groups(namespace, "").try_next().await?.is_some();
        let exists = has_groups || current != Overrides::default();
        if overrides == Overrides::default() || exists && !self.arguments.overwrite {
            let effect =
                current.ttl_us.map_or("", |_| ", so its TTL applies to the imported groups");
            self.print_warning(format!("{owner} exists and keeps its overrides{effect}"));
            return Ok(true);
        }
        let describe_failure = || format!("cannot set the overrides of {namespace:?}");
        // Setting the same pin again fails if a group has grown since.
        let has_target = current.target == overrides.target;
        if !has_target {
            let result = self.set_overrides(namespace, None, overrides).await;
            if self.check_target(&owner, result).with_context(describe_failure)? {
                return Ok(true);
            }
        }
        let ttl_us = Some(overrides.ttl_us.unwrap_or_default());
        let request =
            SetOverridesRequest { namespace: namespace.into(), ttl_us, ..Default::default() };
        self.client.set_overrides(request).await.with_context(describe_failure)?;
        Ok(has_target)
    }

    async fn import_group(
        self: Arc<Self>,
        path: Arc<Path>,
        stored: StoredGroup,
    ) -> Result<Outcome> {
        let namespace = self.map_namespace(&stored.header.namespace);
        let group = self.client.group(namespace, &stored.header.group);
        let address = format_group(namespace, group.name());
        let buffered_bytes = stored.data_bytes.min(REPLAY_LIMIT_BYTES as u64);
        let _permit = self.buffered_bytes.acquire_many(buffered_bytes as u32).await?;
        let progress = Arc::new(GroupProgress::new(&self.progress, stored.data_bytes));
        let (mut attempt_count, mut replaced_version, mut unresolved_id) = (0, None, None);
        let outcome = loop {
            let result = self
                .attempt_import(
                    &group,
                    &path,
                    &stored,
                    &progress,
                    &mut replaced_version,
                    &mut unresolved_id,
                )
                .await;
            attempt_count += 1;
            if !should_retry(&result, attempt_count) {
                break result.with_context(|| format!("cannot import '{address}'"))?;
            }
        };
        progress.add_bytes(stored.data_bytes);
        match outcome {
            Outcome::Modified => {
                self.print_warning(format!("another client wrote to '{address}' during its import"))
            }
            Outcome::Abandoned => self.print_warning(format!(
                "the import of another export has left '{address}' incomplete"
            )),
            Outcome::Imported | Outcome::Existing | Outcome::Unpinned => {}
        }
        Ok(outcome)
    }

    /// Returns whether the target was set. A group that has grown since it was pinned may be too large.
    fn check_target(&self, owner: &str, result: Result<()>) -> Result<bool> {
        match result {
            Err(error) if get_error_kind(&error) == Some(ErrorKind::TierFull) => {
                self.print_warning(format!("{owner} lacks a target: {}", format_error(&error)));
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    /// `replaced_version` is that of the last known page, or else the version on which an earlier attempt may have
    /// committed. Any other version, even 0, may result from the commit of another client, so it is not replaced.
    /// `unresolved_id` is the request ID of a first page with an unknown outcome. Its version cannot resolve that,
    /// because a group has version 0 both before the page and after a deletion.
    async fn attempt_import(
        &self,
        group: &Group,
        path: &Path,
        stored: &StoredGroup,
        progress: &Arc<GroupProgress>,
        replaced_version: &mut Option<u64>,
        unresolved_id: &mut Option<RequestId>,
    ) -> Result<Outcome> {
        let markers = RangeRead {
            range: Some(NameRange { prefix: MARKER_PREFIX.into(), ..Default::default() }),
            limit: 1,
            metadata_only: true,
            ..Default::default()
        };
        let snapshot = group.read().metadata(&self.marker_name).range(markers).no_touch().await?;
        let mut version = snapshot.version;
        let committed_count: usize = match snapshot.objects.get(&self.marker_name) {
            Some(marker) if marker.version == version => {
                *replaced_version = Some(version);
                let count = marker.metadata.get(PAGE_COUNT_KEY).and_then(|text| text.parse().ok());
                count.with_context(|| format!("{:?} has no {PAGE_COUNT_KEY}", marker.name))?
            }
            _ if replaced_version.is_some_and(|replaced| replaced != version) => {
                return Ok(Outcome::Modified);
            }
            Some(_) => return Ok(Outcome::Modified),
            None if version == 0 || self.arguments.overwrite => 0,
            None if snapshot.ranges[0].objects.is_empty() => return Ok(Outcome::Existing),
            None => return Ok(Outcome::Abandoned),
        };
        let overrides = stored.header.overrides.filter(|value| *value != Overrides::default());
        // A commit that deletes a group and writes no object would leave it absent.
        let has_marker = snapshot.objects.contains_key(&self.marker_name);
        let mut needs_marker = has_marker
            || stored.boundaries.len() > 2
            || stored.is_empty
            || stored.has_object_targets
            || overrides.is_some();
        let time =
            SystemTime::UNIX_EPOCH + Duration::from_micros(stored.header.last_access_time_us);
        let begin_commit = |version| group.commit().if_version(version).last_access_time(time);

        let owner = format!("'{}'", format_group(group.namespace(), group.name()));
        let mut has_all_targets = true;
        // The targets of the last committed page may be missing, so the loop starts there.
        let pages = stored.boundaries.windows(2).enumerate();
        for (index, bounds) in pages.skip(committed_count.saturating_sub(1)) {
            let mut reader = DataReader::open(path, bounds[0], bounds[1].size).await?;
            let page = reader.read_page().await?;
            let batches = match index >= committed_count {
                true => read_batches(&page, reader, progress.clone()).await?,
                false => Vec::new(),
            };
            let batch_count = batches.len();
            needs_marker |= batch_count > 1;
            for (batch_index, batch) in batches.into_iter().enumerate() {
                let (mut commit, is_first) =
                    (begin_commit(version), (index, batch_index) == (0, 0));
                if is_first && version != 0 {
                    commit = commit.delete_group();
                }
                if needs_marker {
                    let page_count = index + usize::from(batch_index + 1 == batch_count);
                    let marker = Put::new("").metadata(PAGE_COUNT_KEY, page_count.to_string());
                    commit = commit.put_with(&self.marker_name, marker);
                    if stored.has_object_ttls {
                        commit = commit.defer_ttls();
                    }
                }
                if let Some(request_id) = unresolved_id.filter(|_| is_first && !has_marker) {
                    commit = commit.request_id(request_id);
                }
                let result = batch.send_commit(commit).await;
                let error = result.as_ref().err().and_then(|error| error.downcast_ref::<Error>());
                *unresolved_id =
                    error.and_then(|error| error.detail.request_id).filter(|_| is_first);
                match result.as_ref().err().map(get_error_kind) {
                    // Without a marker, a later attempt cannot tell this commit from another one.
                    Some(Some(ErrorKind::OutcomeUnknown)) if !needs_marker => {
                        ensure!(!self.arguments.overwrite, "{:#}", result.unwrap_err());
                    }
                    Some(Some(ErrorKind::OutcomeUnknown)) => {
                        replaced_version.get_or_insert(version);
                    }
                    _ => {}
                }
                version = *replaced_version.insert(result?);
            }
            for entry in page.entries.iter().filter(|entry| entry.target.is_some()) {
                let request = SetOverridesRequest {
                    namespace: group.namespace().to_owned(),
                    group: Some(group.name().to_owned()),
                    object: Some(entry.name.clone()),
                    target: entry.target,
                    if_version: Some(version),
                    ..Default::default()
                };
                let result = self.client.set_overrides(request).await.map(drop);
                has_all_targets &= self.check_target(&owner, result.map_err(Into::into))?;
            }
        }
        if let Some(overrides) = overrides {
            let set_overrides =
                |value| self.set_overrides(group.namespace(), Some((group.name(), version)), value);
            if !self.check_target(&owner, set_overrides(overrides).await)? {
                has_all_targets = false;
                set_overrides(Overrides { target: None, ..overrides }).await?;
            }
        }
        if needs_marker {
            // Once the marker has gone, only this ID can resolve an unknown outcome.
            let (request_id, mut attempt_count) = (self.client.create_request_id().await?, 1);
            let delete_marker =
                || begin_commit(version).delete(&self.marker_name).request_id(request_id);
            while let Err(error) = delete_marker().await {
                ensure!(error.kind() == ErrorKind::OutcomeUnknown, error);
                ensure!(attempt_count < MAX_ATTEMPT_COUNT, "{error}");
                attempt_count += 1;
            }
        }
        Ok(if has_all_targets { Outcome::Imported } else { Outcome::Unpinned })
    }
}

/// The writes of one commit.
#[derive(Default)]
struct Batch<'a> {
    puts: Vec<(&'a str, Put)>,
    appends: Vec<(&'a ExportEntry, Vec<Bytes>)>,
    embedding_count: u64,
}

impl Batch<'_> {
    /// Sends `commit` with these writes, and returns the version.
    async fn send_commit(self, mut commit: CommitBuilder) -> Result<u64> {
        for (name, put) in self.puts {
            commit = commit.put_with(name, put);
        }
        for (entry, records) in self.appends {
            commit = commit.append(&entry.name, records);
            if entry.start_offset > 0 {
                commit = commit.initial_offset(&entry.name, entry.start_offset);
            }
            if entry.ttl_us != 0 {
                commit = commit.set_ttl(&entry.name, Some(Duration::from_micros(entry.ttl_us)));
            }
        }
        Ok(commit.await?.version)
    }
}

/// Converts the entries of `page` and the data of `reader` to at least one batch. The last has all appends.
async fn read_batches(
    page: &ExportPage,
    reader: DataReader,
    progress: Arc<GroupProgress>,
) -> Result<Vec<Batch<'_>>> {
    let size = data_file::measure_page(page)?;
    let chunks = stream::try_unfold(reader, |mut reader| async {
        let data = reader.read_data().await;
        let data = data.map_err(|error| Error::invalid_argument(format_error(&error)))?;
        Ok(data.map(|data| (data, reader)))
    });
    let chunks = chunks.inspect_ok(move |data| progress.add_bytes(data.len() as u64));
    let (mut data, mut large_value) = if size > MAX_BUFFERED_PAGE_BYTES {
        let (mut chunks, mut start) = (Box::pin(chunks), Vec::new());
        let field_size = page.entries[0].search_field_size as usize;
        while start.len() < field_size {
            start.extend(chunks.try_next().await?.context("a page ends within search fields")?);
        }
        let remainder = stream::iter([Ok(start.split_off(field_size).into())]);
        (Bytes::from(start), Some(Put::from_stream(futures::StreamExt::chain(remainder, chunks))))
    } else {
        let data = Bytes::from(chunks.try_collect::<Vec<_>>().await?.concat());
        ensure!(data.len() as u64 == size, "a page has {} bytes, expected {size}", data.len());
        (data, None)
    };
    let (mut batches, mut batch, mut appends) = (Vec::new(), Batch::default(), Vec::new());
    for entry in &page.entries {
        if entry.kind() == Kind::Trace {
            let records = entry.record_sizes.iter().map(|size| data.split_to(*size as usize));
            appends.push((entry, records.collect()));
            continue;
        }
        let fields = data.split_to(entry.search_field_size as usize);
        let value_size = entry.size as usize - fields.len();
        let mut put = large_value.take().unwrap_or_else(|| Put::new(data.split_to(value_size)));
        if !fields.is_empty() {
            let fields = SearchFields::decode_stored(fields, entry.write_time_correction_us)
                .context("cannot decode search fields")?;
            let embedding_count = fields.embeddings.len() as u64;
            if batch.embedding_count + embedding_count > MAX_TOTAL_EMBEDDING_COUNT {
                batches.push(std::mem::take(&mut batch));
            }
            batch.embedding_count += embedding_count;
            put = put.search_fields(SearchFields { allow_mixed_dimensions: true, ..fields });
        }
        if entry.ttl_us != 0 {
            put = put.ttl(Duration::from_micros(entry.ttl_us));
        }
        let put = entry.metadata.iter().fold(put, |put, (key, value)| put.metadata(key, value));
        batch.puts.push((&entry.name, put.kind(entry.kind())));
    }
    batches.push(Batch { appends, ..batch });
    Ok(batches)
}

/// Advances the bar by at most the size of one group, however often its pages are sent.
struct GroupProgress {
    bar: ProgressBar,
    remaining_bytes: std::sync::Mutex<u64>,
}

impl GroupProgress {
    fn new(bar: &ProgressBar, size: u64) -> Self {
        Self { bar: bar.clone(), remaining_bytes: size.into() }
    }

    fn add_bytes(&self, size: u64) {
        let mut remaining_bytes = self.remaining_bytes.lock().expect("no holder panics");
        let size = size.min(*remaining_bytes);
        *remaining_bytes -= size;
        self.bar.inc(size);
    }
}
