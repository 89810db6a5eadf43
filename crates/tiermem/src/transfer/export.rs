//! `export`. Each worker appends whole groups to its own data file.
//!
//! The data files are the only record of progress. A rerun keeps their verified groups, removes
//! whatever follows them, and exports the other groups.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use clap::Args;
use futures::{StreamExt, TryStreamExt, future, stream};
use indicatif::ProgressBar;
use tiermem_client::api::{
    ExportGroupRequest, GetOverridesRequest, ListGroupsRequest, Overrides, export_part::Part,
};
use tiermem_client::{Client, ErrorKind};

use super::data_file::{self, DataReader, DataWriter, GroupValidator, Position};
use super::manifest::{self, Manifest};
use super::{
    Concurrency, MAX_ATTEMPT_COUNT, create_progress_bar, format_group, get_error_kind, should_retry,
};
use crate::connection::Connection;
use crate::output::{format_bytes, print_diagnostic};

/// The arguments of `export`.
#[derive(Args)]
pub struct ExportArguments {
    /// A new or empty directory, or that of an interrupted export
    #[arg(value_name = "DIR")]
    output_directory: PathBuf,
    /// Export only the namespace with exactly this name [default: all of the tenant]
    #[arg(long, value_name = "NAME")]
    namespace: Option<String>,
    #[command(flatten)]
    concurrency: Concurrency,
    #[command(flatten)]
    connection: Connection,
}

/// The state that all workers share.
struct Exporter {
    client: Client,
    /// The namespace and the name of each remaining group.
    groups: Vec<(String, String)>,
    next_index: AtomicUsize,
    group_count: AtomicU64,
    /// Includes the data of interrupted attempts.
    received_bytes: AtomicU64,
    format_version: AtomicU64,
    progress: ProgressBar,
}

impl ExportArguments {
    /// Starts or resumes the export.
    pub async fn run(self) -> Result<()> {
        let (start_time, client) = (Instant::now(), self.connection.create_client()?);
        let source_id = fetch_source_id(&client, self.namespace.as_deref()).await?;
        let (overrides, mut groups) = self.list_groups(&client).await?;
        let directory = &self.output_directory;
        let _lock = lock_directory(directory)?;
        let mut manifest = self.open_manifest(&client, source_id)?;
        let (mut ends, kept_groups) = scan_files(directory, &mut manifest).await?;
        groups.retain(|group| !kept_groups.contains(group));
        let kept_count = kept_groups.len();
        // The kept groups stay with the namespace overrides of the run that has exported them.
        let kept_namespaces: BTreeSet<_> = kept_groups.into_iter().map(|group| group.0).collect();
        manifest.overrides.retain(|name, _| kept_namespaces.contains(name));
        self.extend_ttls(&client, &mut manifest).await?;
        let overrides = overrides.into_iter().filter(|(name, _)| !kept_namespaces.contains(name));
        manifest.overrides.extend(overrides.map(|(name, value)| (name, value.into())));
        manifest.store(directory)?;

        let worker_count = groups.len().min(self.concurrency.group_count.into());
        ends.resize(ends.len().max(worker_count), Position::default());
        let counter = "{human_pos}/{human_len} groups, {msg}";
        let exporter = Arc::new(Exporter {
            client,
            progress: create_progress_bar("exporting", counter, groups.len() as u64),
            groups,
            next_index: AtomicUsize::default(),
            group_count: AtomicU64::default(),
            received_bytes: AtomicU64::default(),
            format_version: AtomicU64::default(),
        });
        let mut workers = Vec::new();
        for (index, end) in ends.into_iter().enumerate() {
            let path = data_file::format_path(directory, index);
            let writer = DataWriter::open(&path, end).await;
            let writer = writer.with_context(|| format!("cannot write {path:?}"))?;
            let worker = tokio::spawn(exporter.clone().run_worker(writer, index < worker_count));
            workers.push(async { worker.await? });
        }
        let ends = future::try_join_all(workers).await;
        exporter.progress.finish_and_clear();
        let ends = ends.with_context(|| {
            format!("the export to {directory:?} is incomplete; repeat the command to resume it")
        })?;
        self.extend_ttls(&exporter.client, &mut manifest).await?;
        check_source(
            directory,
            &manifest,
            &fetch_source_id(&exporter.client, self.namespace.as_deref()).await?,
        )?;
        manifest.source_id.clear();
        manifest.format_version =
            manifest.format_version.max(exporter.format_version.load(Relaxed));
        let file_bytes = ends.iter().map(|end| end.size).sum();
        manifest.files = Some(ends);
        manifest.store(directory)?;
        print_diagnostic(format_args!(
            "exported {} groups in {:.1?}, and kept {kept_count} from an earlier run; {directory:?} \
             has {}",
            exporter.group_count.load(Relaxed),
            start_time.elapsed(),
            format_bytes(file_bytes),
        ));
        Ok(())
    }

    /// Returns the overrides of the selected namespaces, and their groups.
    async fn list_groups(
        &self,
        client: &Client,
    ) -> Result<(BTreeMap<String, Overrides>, Vec<(String, String)>)> {
        let namespaces = match &self.namespace {
            Some(namespace) => stream::iter([Ok(namespace.clone())]).boxed(),
            None => client.list_all_namespaces(),
        };
        let list_namespace = |namespace: String| async move {
            let request =
                GetOverridesRequest { namespace: namespace.clone(), ..Default::default() };
            let names = client.list_groups(&namespace, "").try_collect::<Vec<_>>();
            Ok((namespace, tokio::try_join!(client.get_overrides(request), names)?))
        };
        let mut listings =
            namespaces.map_ok(list_namespace).try_buffered(self.concurrency.group_count.into());
        let (mut all_overrides, mut groups) = (BTreeMap::new(), Vec::new());
        while let Some((namespace, (overrides, names))) = listings.try_next().await? {
            groups.extend(names.into_iter().map(|name| (namespace.clone(), name)));
            if overrides != Overrides::default() {
                all_overrides.insert(namespace, overrides);
            }
        }
        if let Some(namespace) = &self.namespace {
            let exists = !groups.is_empty() || !all_overrides.is_empty();
            ensure!(exists, "the namespace {namespace:?} does not exist");
        }
        Ok((all_overrides, groups))
    }

    /// Adopts each namespace TTL that is now longer than in `manifest`, or removed, because a group
    /// that is exported after that change may rely on it. A deleted namespace keeps its TTL.
    async fn extend_ttls(&self, client: &Client, manifest: &mut Manifest) -> Result<()> {
        let entries = manifest.overrides.iter_mut().filter(|(_, stored)| stored.ttl_us.is_some());
        let updates = entries.map(async |(namespace, stored)| {
            let request =
                GetOverridesRequest { namespace: namespace.clone(), ..Default::default() };
            if let Some(ttl_us) = client.get_overrides(request).await?.ttl_us {
                stored.ttl_us = stored.ttl_us.max(Some(ttl_us));
            } else if client.list_groups(namespace, "").try_next().await?.is_some() {
                stored.ttl_us = None;
            }
            anyhow::Ok(())
        });
        let updates = stream::iter(updates).buffered(self.concurrency.group_count.into());
        updates.try_collect::<()>().await?;
        manifest.overrides.retain(|_, stored| Overrides::from(*stored) != Overrides::default());
        Ok(())
    }

    /// Loads the manifest of an interrupted export, or creates one in an empty directory.
    fn open_manifest(&self, client: &Client, source_id: String) -> Result<Manifest> {
        let (directory, tenant) = (&self.output_directory, client.get_tenant());
        if !directory.join(manifest::FILE_NAME).exists() {
            for entry in fs::read_dir(directory)? {
                let name = entry?.file_name();
                ensure!(
                    name == manifest::TEMPORARY_FILE_NAME,
                    "{directory:?} is neither empty nor an export: it contains {name:?}"
                );
            }
            let manifest = Manifest {
                id: format!("{:032x}", rand::random::<u128>()),
                tenant: tenant.to_owned(),
                namespace: self.namespace.clone(),
                overrides: BTreeMap::new(),
                files: None,
                source_id,
                format_version: 0,
            };
            return manifest.store(directory).map(|()| manifest);
        }
        let manifest = Manifest::load(directory)?;
        ensure!(
            manifest.files.is_none(),
            "{directory:?} already holds a complete export; choose another directory"
        );
        ensure!(
            manifest.tenant == tenant && manifest.namespace == self.namespace,
            "{directory:?} holds an interrupted export of {} of tenant {:?}; resume it with the \
             same options, or choose another directory",
            manifest
                .namespace
                .map_or("all namespaces".into(), |name| format!("namespace {name:?}")),
            manifest.tenant,
        );
        check_source(directory, &manifest, &source_id)?;
        Ok(manifest)
    }
}

/// Identifies the cluster and the incarnation of the tenant. The listed namespace need not exist.
async fn fetch_source_id(client: &Client, namespace: Option<&str>) -> Result<String> {
    let namespace = namespace.unwrap_or("export").to_owned();
    let request = ListGroupsRequest { namespace, limit: 1, ..Default::default() };
    // The suffix excludes the incomplete manifests of earlier builds, which store no overrides.
    Ok(client.list_groups_page(request).await?.source_id + "+overrides")
}

fn check_source(directory: &Path, manifest: &Manifest, source_id: &str) -> Result<()> {
    ensure!(
        manifest.source_id == source_id,
        "the export in {directory:?} began in another cluster or copy, before a restore or an \
         upgrade, or with a deleted tenant {:?}; choose another directory",
        manifest.tenant
    );
    Ok(())
}

/// Creates `directory` if necessary, and excludes other exports until the result is dropped.
fn lock_directory(directory: &Path) -> Result<File> {
    let created = tiermem_proto::durable_fs::create_directory(directory, 0o700);
    let handle = created.and_then(|()| File::open(directory));
    let handle = handle.with_context(|| format!("cannot create the directory {directory:?}"))?;
    handle.try_lock().with_context(|| format!("another export may be writing to {directory:?}"))?;
    Ok(handle)
}

fn warn_of_incomplete_import(namespace: &str, group: &str) {
    print_diagnostic(format_args!(
        "warning: '{}' is incomplete, because its import has not finished",
        format_group(namespace, group)
    ));
}

/// Returns the end of the last intact group in each data file, and the groups up to there. It repeats
/// the warnings about those groups, because a script may keep only the output of the successful run.
/// It raises `format_version` of `manifest` to that of each.
async fn scan_files(
    directory: &Path,
    manifest: &mut Manifest,
) -> Result<(Vec<Position>, BTreeSet<(String, String)>)> {
    let (mut ends, mut groups) = (Vec::new(), BTreeSet::new());
    let paths = (0..).map(|index| data_file::format_path(directory, index));
    for path in paths.take_while(|path| path.exists()) {
        let mut end = Position::default();
        let mut reader = DataReader::open(&path, end, u64::MAX).await?;
        loop {
            let group = match reader.scan_group().await {
                Ok(Some(group)) => group,
                Err(error) if data_file::is_system_error(&error) => return Err(error),
                Ok(None) | Err(_) => break,
            };
            if group.has_import_marker {
                warn_of_incomplete_import(&group.header.namespace, &group.header.group);
            }
            manifest.format_version = manifest.format_version.max(group.format_version);
            groups.insert((group.header.namespace, group.header.group));
            end = reader.position;
        }
        ends.push(end);
    }
    Ok((ends, groups))
}

impl Exporter {
    /// A worker that is not active only syncs the file of an earlier run.
    async fn run_worker(
        self: Arc<Self>,
        mut writer: DataWriter,
        is_active: bool,
    ) -> Result<Position> {
        while is_active
            && let Some((namespace, group)) = self.groups.get(self.next_index.fetch_add(1, Relaxed))
        {
            let request = ExportGroupRequest {
                namespace: namespace.clone(),
                group: group.clone(),
                format_version: super::manifest::FORMAT_VERSION as u32,
            };
            let result = self.export_group(&request, &mut writer).await;
            result
                .with_context(|| format!("cannot export '{}'", format_group(namespace, group)))?;
            self.progress.inc(1);
        }
        writer.finish().await
    }

    /// Appends the group, unless it was deleted after the listing.
    async fn export_group(
        &self,
        request: &ExportGroupRequest,
        writer: &mut DataWriter,
    ) -> Result<()> {
        let (start, mut attempt_count) = (writer.position, 0);
        loop {
            let result = self.copy_parts(request, writer).await;
            attempt_count += 1;
            match result {
                Ok(()) => {
                    self.group_count.fetch_add(1, Relaxed);
                    return Ok(());
                }
                Err(error) if get_error_kind(&error) == Some(ErrorKind::NotFound) => {
                    // The error may be about the tenant, so only a successful read proves absence.
                    let group = self.client.group(&request.namespace, &request.group);
                    let is_absent = group.read().no_touch().await?.version == 0;
                    writer.truncate(start).await?;
                    if is_absent {
                        return Ok(());
                    }
                    ensure!(attempt_count < MAX_ATTEMPT_COUNT, error);
                }
                _ if should_retry(&result, attempt_count) => writer.truncate(start).await?,
                Err(error) => return Err(error),
            }
        }
    }

    async fn copy_parts(
        &self,
        request: &ExportGroupRequest,
        writer: &mut DataWriter,
    ) -> Result<()> {
        let mut parts = self.client.export_group(request.clone()).await?;
        let header = parts.try_next().await?.filter(|part| matches!(part, Part::Header(_)));
        writer.write_part(header.context("the stream of the node has no header")?).await?;
        let mut validator = GroupValidator::default();
        while let Some(part) = parts.try_next().await? {
            validator.check_part(&part)?;
            if let Part::Data(data) = &part {
                let size = data.len() as u64;
                let received_bytes = self.received_bytes.fetch_add(size, Relaxed) + size;
                self.progress.set_message(format_bytes(received_bytes));
            }
            writer.write_part(part).await?;
        }
        ensure!(validator.is_complete(), "the stream of the node ends within the group");
        self.format_version.fetch_max(validator.format_version, Relaxed);
        if validator.has_import_marker {
            self.progress.suspend(|| warn_of_incomplete_import(&request.namespace, &request.group));
        }
        Ok(())
    }
}
