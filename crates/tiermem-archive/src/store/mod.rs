//! Durable objects in a local directory. All functions block. Invariants:
//! - An object is written and synced in the staging directory, then renamed. After a crash each
//!   key has a complete old or new object.
//! - A change becomes visible, and is acknowledged, only after its directory is synced.
//! - The lock of a key covers the precondition, the rename and the sync.
//! - After a failed directory sync the store refuses every request until it is opened again.

pub(crate) mod direct_writer;
#[cfg(test)]
mod fuzzing;
mod layout;
mod listing;
mod object_file;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;

use parking_lot::{MappedRwLockReadGuard, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use s3s::dto::{ETag, ETagCondition};
use tempfile::{NamedTempFile, TempPath};

use self::layout::Layout;
pub(crate) use self::listing::{ListPage, ListQuery};
pub(crate) use self::object_file::{Attributes, ObjectRecord};
use self::object_file::{append_record, format_file_name};
use crate::{ArchiveError, DEFAULT_BUCKET, Stats};

const KEY_LOCK_COUNT: usize = 1024;

type ObjectIndex = BTreeMap<String, Arc<ObjectRecord>>;
pub(crate) type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error("bucket {0:?} does not exist")]
    NoSuchBucket(String),
    #[error("key {0:?} does not exist")]
    NoSuchKey(String),
    #[error("bucket {0:?} is not empty")]
    BucketNotEmpty(String),
    #[error("bucket {DEFAULT_BUCKET:?} cannot be deleted")]
    DefaultBucket,
    #[error("key {0:?} does not meet the precondition of the request")]
    PreconditionFailed(String),
    #[error("required_bytes={required}, stored_bytes={stored}, capacity={capacity}")]
    Full { required: u64, stored: u64, capacity: u64 },
    #[error("a directory sync has failed; restart the archive")]
    Poisoned,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// The `If-Match` and `If-None-Match` headers of a write.
#[derive(Clone, Default)]
pub(crate) struct Precondition {
    pub if_match: Option<ETagCondition>,
    pub if_none_match: Option<ETagCondition>,
}

impl ObjectRecord {
    pub fn get_etag(&self) -> ETag {
        ETag::Strong(self.etag.clone())
    }

    pub fn matches(&self, condition: &ETagCondition) -> bool {
        condition.as_etag().is_none_or(|etag| etag.value() == self.etag)
    }
}

/// Bytes that count toward the capacity until this is dropped.
struct Reservation {
    stored_bytes: Arc<AtomicU64>,
    size: u64,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.stored_bytes.fetch_sub(self.size, SeqCst);
    }
}

/// The data of a future object. Dropping it deletes the file and frees its capacity.
pub(crate) struct StagedData {
    pub path: TempPath,
    reservation: Reservation,
}

impl StagedData {
    pub fn get_size(&self) -> u64 {
        self.reservation.size
    }
}

/// Where staged data is stored, and on which condition.
#[derive(Clone)]
pub(crate) struct Destination {
    pub bucket: String,
    pub key: String,
    pub precondition: Precondition,
}

struct Bucket {
    directory: PathBuf,
    objects: Mutex<ObjectIndex>,
}

impl Bucket {
    fn check_precondition(&self, key: &str, precondition: &Precondition) -> Result<()> {
        let Precondition { if_match, if_none_match } = precondition;
        match self.objects.lock().get(key) {
            None if if_match.is_some() => Err(StoreError::NoSuchKey(key.into())),
            Some(current)
                if if_match.as_ref().is_some_and(|etag| !current.matches(etag))
                    || if_none_match.as_ref().is_some_and(|etag| current.matches(etag)) =>
            {
                Err(StoreError::PreconditionFailed(key.into()))
            }
            _ => Ok(()),
        }
    }
}

/// Read-ahead would queue up to 8 MiB at once, ahead of the requests of the nodes that share the disk.
fn disable_read_ahead(file: File) -> io::Result<File> {
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::Random)?;
    Ok(file)
}

/// The lock order is: `buckets`, a key lock, the index of a bucket.
pub(crate) struct Store {
    layout: Layout,
    buckets: RwLock<BTreeMap<String, Bucket>>,
    key_locks: Vec<Mutex<()>>,
    key_hasher: RandomState,
    object_count: AtomicU64,
    stored_bytes: Arc<AtomicU64>,
    capacity: u64,
    is_poisoned: AtomicBool,
}

impl Store {
    pub fn open(directory: &Path, capacity: u64) -> Result<Self, ArchiveError> {
        let (layout, mut buckets) = Layout::open(directory)?;
        let records = buckets.values_mut().flat_map(|bucket| bucket.objects.get_mut().values());
        let (object_count, stored_bytes) =
            records.fold((0, 0), |(count, bytes), record| (count + 1, bytes + record.size));
        Ok(Self {
            layout,
            buckets: buckets.into(),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| Mutex::default()).collect(),
            key_hasher: RandomState::new(),
            object_count: object_count.into(),
            stored_bytes: Arc::new(stored_bytes.into()),
            capacity,
            is_poisoned: false.into(),
        })
    }

    /// Fills in the storage fields of `counters`. It does not block.
    pub fn add_usage(&self, counters: Stats) -> Stats {
        Stats {
            object_count: self.object_count.load(SeqCst),
            stored_bytes: self.stored_bytes.load(SeqCst),
            capacity_bytes: self.capacity,
            ..counters
        }
    }

    fn check_health(&self) -> Result<()> {
        if self.is_poisoned.load(SeqCst) { Err(StoreError::Poisoned) } else { Ok(()) }
    }

    /// Runs `change` and makes it durable. Only a failed fsync poisons the store. `directory` is
    /// opened first, so that a lack of file descriptors leaves it unchanged.
    fn change_directory(
        &self,
        directory: &Path,
        change: impl FnOnce() -> io::Result<()>,
    ) -> Result<()> {
        let handle = File::open(directory)?;
        change()?;
        Ok(handle.sync_all().inspect_err(|_| self.is_poisoned.store(true, SeqCst))?)
    }

    fn get_bucket(&self, name: &str) -> Result<MappedRwLockReadGuard<'_, Bucket>> {
        self.check_health()?;
        RwLockReadGuard::try_map(self.buckets.read(), |buckets| buckets.get(name))
            .map_err(|_| StoreError::NoSuchBucket(name.into()))
    }

    fn lock_key(&self, key: &str) -> Result<MutexGuard<'_, ()>> {
        let guard = self.key_locks[self.key_hasher.hash_one(key) as usize % KEY_LOCK_COUNT].lock();
        self.check_health()?;
        Ok(guard)
    }

    pub fn check_bucket(&self, name: &str) -> Result<()> {
        self.get_bucket(name).map(drop)
    }

    /// The name and the modification time of each bucket.
    pub fn list_buckets(&self) -> Result<Vec<(String, SystemTime)>> {
        let describe = |(name, bucket): (&String, &Bucket)| {
            Ok((name.clone(), bucket.directory.metadata()?.modified()?))
        };
        self.buckets.read().iter().map(describe).collect()
    }

    /// An existing bucket is not an error.
    pub fn create_bucket(&self, name: &str) -> Result<()> {
        assert!(s3s::path::check_bucket_name(name), "s3s accepted bucket name {name:?}");
        let mut buckets = self.buckets.write();
        self.check_health()?;
        if !buckets.contains_key(name) {
            let directory = self.layout.buckets_directory.join(name);
            self.change_directory(&self.layout.buckets_directory, || fs::create_dir(&directory))?;
            buckets.insert(name.into(), Bucket { directory, objects: Mutex::default() });
        }
        Ok(())
    }

    pub fn delete_bucket(&self, name: &str) -> Result<()> {
        if name == DEFAULT_BUCKET {
            return Err(StoreError::DefaultBucket);
        }
        let mut buckets = self.buckets.write();
        self.check_health()?;
        let bucket = buckets.get(name).ok_or_else(|| StoreError::NoSuchBucket(name.into()))?;
        if !bucket.objects.lock().is_empty() {
            return Err(StoreError::BucketNotEmpty(name.into()));
        }
        self.change_directory(&self.layout.buckets_directory, || {
            fs::remove_dir(&bucket.directory)
        })?;
        buckets.remove(name);
        Ok(())
    }

    /// Checks early what [`Self::commit_object`] checks again.
    pub fn check_destination(&self, destination: &Destination) -> Result<()> {
        let Destination { bucket, key, precondition } = destination;
        self.get_bucket(bucket)?.check_precondition(key, precondition)
    }

    /// Creates a file to which the caller writes exactly `size` bytes. `replaced_bytes` of other
    /// staged data will be dropped in exchange.
    pub fn stage_data(&self, size: u64, replaced_bytes: u64) -> Result<(File, StagedData)> {
        let limit = self.capacity.saturating_add(replaced_bytes);
        let reserve =
            |stored: u64| stored.checked_add(size).filter(|total| size == 0 || *total <= limit);
        self.stored_bytes.fetch_update(SeqCst, SeqCst, reserve).map_err(|stored| {
            StoreError::Full { required: size, stored, capacity: self.capacity }
        })?;
        let reservation = Reservation { stored_bytes: self.stored_bytes.clone(), size };
        let (file, path) = NamedTempFile::new_in(&self.layout.staging_directory)?.into_parts();
        Ok((file, StagedData { path, reservation }))
    }

    /// Atomically and durably makes `staged` the object at `destination`.
    pub fn commit_object(
        &self,
        destination: Destination,
        staged: StagedData,
        etag: String,
        attributes: Attributes,
    ) -> Result<Arc<ObjectRecord>> {
        let Destination { bucket, key, precondition } = destination;
        let StagedData { path, mut reservation } = staged;
        let size = reservation.size;
        let record = ObjectRecord { key, size, etag, modified: SystemTime::now(), attributes };
        let mut file = File::options().append(true).open(&path)?;
        let actual_size = file.metadata()?.len();
        if actual_size != size {
            let message = format!("staged file {path:?} has {actual_size} bytes, expected {size}");
            return Err(io::Error::other(message).into());
        }
        append_record(&mut file, &record)?;
        file.sync_all()?;

        let bucket = self.get_bucket(&bucket)?;
        let _key_lock = self.lock_key(&record.key)?;
        bucket.check_precondition(&record.key, &precondition)?;
        let target = bucket.directory.join(format_file_name(&record.key));
        self.change_directory(&bucket.directory, || path.persist(target).map_err(|e| e.error))?;
        let record = Arc::new(record);
        let replaced = bucket.objects.lock().insert(record.key.clone(), record.clone());
        self.object_count.fetch_add(replaced.is_none().into(), SeqCst);
        // The new object keeps the reserved bytes, and those of the replaced one are freed.
        reservation.size = replaced.map_or(0, |replaced| replaced.size);
        Ok(record)
    }

    /// The data is at the start of the file, which stays valid if the object is replaced.
    pub fn open_object(&self, bucket: &str, key: &str) -> Result<(File, Arc<ObjectRecord>)> {
        let bucket = self.get_bucket(bucket)?;
        let _key_lock = self.lock_key(key)?;
        let record = bucket.objects.lock().get(key).cloned();
        let record = record.ok_or_else(|| StoreError::NoSuchKey(key.into()))?;
        match File::open(bucket.directory.join(format_file_name(key))) {
            // A client would retry any other error for ever, and never repair the lost object.
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Err(StoreError::NoSuchKey(key.into()))
            }
            // The next start ignores a truncated file too.
            Ok(file) if file.metadata()?.len() < record.size => {
                Err(StoreError::NoSuchKey(key.into()))
            }
            file => Ok((disable_read_ahead(file?)?, record)),
        }
    }

    /// An absent object is not an error, unless the precondition needs one.
    pub fn delete_object(
        &self,
        bucket: &str,
        key: &str,
        precondition: &Precondition,
    ) -> Result<()> {
        let bucket = self.get_bucket(bucket)?;
        let _key_lock = self.lock_key(key)?;
        bucket.check_precondition(key, precondition)?;
        // A damaged file is not in the index, but it still holds the data.
        let path = bucket.directory.join(format_file_name(key));
        match self.change_directory(&bucket.directory, || fs::remove_file(path)) {
            Err(StoreError::Io(error)) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?,
        }
        if let Some(record) = bucket.objects.lock().remove(key) {
            self.object_count.fetch_sub(1, SeqCst);
            self.stored_bytes.fetch_sub(record.size, SeqCst);
        }
        Ok(())
    }

    pub fn list_objects(&self, bucket: &str, query: &ListQuery) -> Result<ListPage> {
        Ok(listing::list_page(&self.get_bucket(bucket)?.objects.lock(), query))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn directory_that_cannot_be_opened_is_unchanged_and_does_not_poison_the_store() {
        let root = tempfile::tempdir().unwrap();
        let store = Store::open(root.path(), 1 << 20).unwrap();
        let result = store.change_directory(&root.path().join("absent"), || unreachable!());
        assert!(matches!(result, Err(StoreError::Io(_))));
        store.check_health().unwrap();
    }
}
