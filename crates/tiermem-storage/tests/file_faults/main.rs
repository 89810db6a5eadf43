//! The real index and log while each of their file operations fails in turn. No such failure may
//! count as damage, or lose a confirmed write. A fault applies to the whole process, so these tests
//! have their own executable and run one at a time.

mod disk_log;
mod injection;

use std::fs;
use std::path::Path;

use tempfile::TempDir;
use tiermem_storage::index::{Direction, Index, LsmIndex};
use tiermem_storage::{Result, StorageError, Tasks};
use tokio::sync::Mutex;

use self::injection::{Fault, start_injection, stop_injection};

static PROCESS_LOCK: Mutex<()> = Mutex::const_new(());

const WRITE_FUNCTIONS: &[&str] = &["write", "pwrite", "pwrite64"];
const FAULTS: [Fault; 8] = [
    Fault { errno: libc::ENOMEM, functions: &[], is_persistent: false },
    Fault { errno: libc::EIO, functions: &[], is_persistent: false },
    Fault { errno: libc::EACCES, functions: &[], is_persistent: true },
    Fault { errno: libc::ENOSPC, functions: &[], is_persistent: true },
    Fault { errno: libc::ENOSPC, functions: &[], is_persistent: false },
    Fault { errno: libc::ENOSPC, functions: WRITE_FUNCTIONS, is_persistent: true },
    Fault { errno: libc::ENFILE, functions: &["open64", "opendir"], is_persistent: false },
    Fault { errno: libc::EAGAIN, functions: &["pthread_create"], is_persistent: true },
];

/// The tests make thousands of syncs, so their files are in memory.
fn create_directory() -> TempDir {
    tempfile::tempdir_in(fs::canonicalize("/dev/shm").unwrap()).unwrap()
}

/// The files that a crash of the process would leave.
fn copy_directory(source: &Path) -> TempDir {
    fn copy_files(source: &Path, target: &Path) {
        fs::create_dir_all(target).unwrap();
        for file in fs::read_dir(source).unwrap().map(|file| file.unwrap()) {
            match file.file_type().unwrap().is_dir() {
                true => copy_files(&file.path(), &target.join(file.file_name())),
                false => drop(fs::copy(file.path(), target.join(file.file_name())).unwrap()),
            }
        }
    }
    let target = create_directory();
    copy_files(source, target.path());
    target
}

/// Runs `case` on a copy of `template`, once for each fault and each operation that it affects.
/// `case` must end the injection, and return what [`stop_injection`] has returned.
async fn run_with_faults(
    template: &Path,
    faults: &[Fault],
    case: impl AsyncFn(&Path, Fault) -> Option<String>,
) {
    for &fault in faults {
        for success_count in 0.. {
            // The runtime then has a thread for blocking calls, even if it cannot start another.
            tokio::task::spawn_blocking(|| ()).await.unwrap();
            let directory = copy_directory(template);
            start_injection(directory.path(), fault, success_count);
            if case(directory.path(), fault).await.is_none() {
                assert!(success_count > 0, "{fault:?} has affected no operation");
                break;
            }
        }
    }
}

/// Checks the class of an error, and returns whether the store must still be usable.
fn check_result(result: &Result<()>, fault: Fault, failure: &Option<String>) -> bool {
    let is_usable = matches!(result, Ok(()) | Err(StorageError::Full(_)));
    let may_stop = fault.functions != WRITE_FUNCTIONS && failure.is_some();
    let has_stopped = matches!(result, Err(StorageError::Fatal(_)));
    assert!(is_usable || (may_stop && has_stopped), "{failure:?}: {result:?}");
    is_usable
}

async fn flush_row(index: &LsmIndex, key: u8) -> Result<()> {
    index.write([0, key].map(|key| (vec![key].into(), Some(vec![7; 5000].into()))).into());
    index.flush().await
}

fn list_keys(index: &LsmIndex) -> Result<Vec<u8>> {
    index.snapshot().scan(&[0], &[255], Direction::Forward).map(|row| Ok(row?.0[0])).collect()
}

#[tokio::test]
async fn index_survives_a_failure_of_each_operation() {
    let _lock = PROCESS_LOCK.lock().await;
    let template = create_directory();
    let index = LsmIndex::open(&template, &Tasks::default()).unwrap();
    flush_row(&index, 1).await.unwrap();
    drop(index);

    run_with_faults(template.path(), &FAULTS, async |directory, fault| {
        let (mut opened_index, mut last_key, tasks) = (None, 1, Tasks::default());
        let operations = async {
            let index = opened_index.insert(LsmIndex::open(directory, &tasks)?);
            assert_eq!(list_keys(index)?, [0, 1]);
            flush_row(index, 2).await?;
            last_key = 2;
            purge_index(index).await
        };
        let result = tokio::select! {
            result = operations => result,
            _ = tasks.wait_until_stopped() => Ok(()),
        };
        let failure = stop_injection();
        if check_result(&tasks.get_failure().map_or(result, Err), fault, &failure)
            && let Some(index) = &opened_index
        {
            match flush_row(index, last_key + 1).await {
                Ok(()) => last_key += 1,
                Err(error) => assert!(tasks.get_failure().is_some(), "{failure:?}: {error}"),
            }
        }
        drop(opened_index);
        let keys = LsmIndex::open(directory, &Tasks::default()).and_then(|index| list_keys(&index));
        let expected = Vec::from_iter(0..=last_key);
        assert!(
            keys.as_ref().is_ok_and(|keys| keys.starts_with(&expected)),
            "{failure:?}: {keys:?}"
        );
        failure
    })
    .await;
}

/// Each flush frees the replaced tables. The purge may still wait for their deletion afterwards.
async fn purge_index(index: &LsmIndex) -> Result<()> {
    let run_flushes = async {
        for _ in 0..5 {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            index.flush().await?;
        }
        Ok(())
    };
    tokio::select! {
        result = index.purge() => result,
        result = run_flushes => result,
    }
}

/// Only a compaction reads a table, so the flushes succeed while every compaction lacks space.
#[tokio::test]
async fn index_reopens_after_more_flushes_than_its_manifest_can_count() {
    let _lock = PROCESS_LOCK.lock().await;
    let directory = create_directory();
    let index = LsmIndex::open(&directory, &Tasks::default()).unwrap();
    flush_row(&index, 1).await.unwrap();
    let table = fs::read_dir(directory.path().join("tables")).unwrap().next().unwrap().unwrap();
    let fault = Fault { errno: libc::ENOSPC, functions: &[], is_persistent: true };
    start_injection(&table.path(), fault, 0);
    for _ in 0..300 {
        let result = flush_row(&index, 2).await;
        assert!(matches!(result, Ok(()) | Err(StorageError::Full(_))), "{result:?}");
    }
    drop(index);
    assert!(stop_injection().is_some());

    let index = LsmIndex::open(&directory, &Tasks::default()).unwrap();
    assert_eq!(list_keys(&index), Ok(vec![0, 1, 2]));
    let resume_flushes = async {
        while flush_row(&index, 3).await.is_err() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), resume_flushes).await.unwrap();
}

#[tokio::test]
async fn only_a_persistent_read_error_is_a_bad_sector() {
    let _lock = PROCESS_LOCK.lock().await;
    let directory = tempfile::tempdir().unwrap();
    let path = fs::canonicalize(&directory).unwrap();
    flush_row(&LsmIndex::open(&path, &Tasks::default()).unwrap(), 1).await.unwrap();
    for (errno, is_persistent, expected) in
        [(libc::EIO, true, true), (libc::EIO, false, false), (libc::ENOMEM, true, false)]
    {
        let fault = Fault { errno, functions: &["read", "pread64"], is_persistent };
        start_injection(&path.join("tables"), fault, 0);
        let error = LsmIndex::open(&path, &Tasks::default()).err().unwrap();
        start_injection(&path.join("tables"), fault, 0);
        let is_damaged = tiermem_storage::find_unreadable_file(&path).is_some();
        stop_injection();
        assert!(matches!(error, StorageError::Fatal(_)), "{error:?}");
        assert_eq!(tiermem_storage::names_media_error(&error.to_string()), errno == libc::EIO);
        assert_eq!(is_damaged, expected, "{fault:?}");
    }
}
