//! `manifest.json`: the format version, the scope, and the end of each data file.
//!
//! Invariant: `files` is set only after all data files are durable.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tiermem_client::Target;
use tiermem_client::api::{ExportEntry, Overrides, target};

use super::data_file::Position;

/// The name of the manifest in the directory of an export.
pub const FILE_NAME: &str = "manifest.json";
/// A killed export may leave this file.
pub const TEMPORARY_FILE_NAME: &str = "manifest.json.tmp";
const FORMAT_NAME: &str = "tiermem-export";
/// Version 1 has no trimmed traces, version 2 no search fields, version 3 no corrections of write times,
/// and version 4 no TTLs of objects. Their readers would misread those.
pub const FORMAT_VERSION: u64 = 5;
const MIN_WRITTEN_FORMAT_VERSION: u64 = 3;

/// The oldest version that can hold `entry`. A complete export has no newer one than its entries need, so
/// that older programs can import it.
pub fn select_format_version(entry: &ExportEntry) -> u64 {
    match entry {
        ExportEntry { ttl_us: 1.., .. } => 5,
        ExportEntry { write_time_correction_us: 0, .. } => MIN_WRITTEN_FORMAT_VERSION,
        _ => 4,
    }
}

/// The description of an export.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// Random. An import marks its unfinished groups with it.
    pub id: String,
    /// The source tenant.
    pub tenant: String,
    /// `None` for all namespaces of the tenant.
    pub namespace: Option<String>,
    /// By namespace, for those that have any.
    pub overrides: BTreeMap<String, StoredOverrides>,
    /// The end of each data file; `None` while the export is incomplete.
    pub files: Option<Vec<Position>>,
    /// The `NamePage::source_id` of the source, while the export is incomplete.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub source_id: String,
    /// The highest [`select_format_version`] in the data files. It is stored outside the checksum.
    #[serde(skip)]
    pub format_version: u64,
}

/// [`Overrides`] in JSON.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StoredOverrides {
    latency_us: Option<u64>,
    pin: Option<i32>,
    /// `None` if the groups do not expire.
    pub ttl_us: Option<u64>,
}

impl From<Overrides> for StoredOverrides {
    fn from(Overrides { target, ttl_us }: Overrides) -> Self {
        let (latency_us, pin) = match target.and_then(|target| target.value) {
            Some(target::Value::LatencyUs(latency_us)) => (Some(latency_us), None),
            Some(target::Value::Pin(tier)) => (None, Some(tier)),
            None => (None, None),
        };
        Self { latency_us, pin, ttl_us }
    }
}

impl From<StoredOverrides> for Overrides {
    fn from(StoredOverrides { latency_us, pin, ttl_us }: StoredOverrides) -> Self {
        let value = latency_us.map(target::Value::LatencyUs).or(pin.map(target::Value::Pin));
        Self { target: value.map(|value| Target { value: Some(value) }), ttl_us }
    }
}

impl Manifest {
    /// Reads and verifies the manifest in `directory`.
    pub fn load(directory: &Path) -> Result<Self> {
        let path = directory.join(FILE_NAME);
        let text = fs::read(&path).with_context(|| format!("cannot read {path:?}"))?;
        let describe_damage = || format!("{path:?} is damaged or truncated");
        let document: Value = serde_json::from_slice(&text).with_context(describe_damage)?;
        let (format, version) = (&document["format"], &document["version"]);
        ensure!(
            format == FORMAT_NAME && matches!(version.as_u64(), Some(1..=FORMAT_VERSION)),
            "{path:?} has format {format} and version {version}, but this program reads format \
             {FORMAT_NAME:?} and versions 1 to {FORMAT_VERSION}"
        );
        let manifest = Self::deserialize(&document["export"]).with_context(describe_damage)?;
        let is_intact = document["crc32"] == manifest.compute_checksum()?;
        ensure!(is_intact, "{}: the checksum does not match", describe_damage());
        Ok(manifest)
    }

    /// Replaces the manifest in `directory` atomically and durably.
    pub fn store(&self, directory: &Path) -> Result<()> {
        // An older program that resumed the export would complete it with its own version.
        let version = match self.files {
            None => FORMAT_VERSION,
            Some(_) => self.format_version.max(MIN_WRITTEN_FORMAT_VERSION),
        };
        let document = json!({
            "format": FORMAT_NAME,
            "version": version,
            "crc32": self.compute_checksum()?,
            "export": self,
        });
        let (temporary_path, path) =
            (directory.join(TEMPORARY_FILE_NAME), directory.join(FILE_NAME));
        tiermem_proto::durable_fs::replace_file(
            &path,
            &temporary_path,
            &format!("{document:#}\n"),
            0o600,
        )
        .with_context(|| format!("cannot write {path:?}"))
    }

    fn compute_checksum(&self) -> Result<u32> {
        Ok(crc32fast::hash(&serde_json::to_vec(self)?))
    }
}
