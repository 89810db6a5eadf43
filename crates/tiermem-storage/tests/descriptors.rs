//! The index and the log in a process that has no free file descriptors. The limit applies to the
//! whole process, so these tests have their own executable and run one at a time.

use std::fs::File;
use std::time::Duration;

use bytes::Bytes;
use raft::eraftpb::Entry;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tiermem_proto::ShardId;
use tiermem_storage::index::{Direction, Index, LsmIndex};
use tiermem_storage::log::{LogDirectory, LogOptions, LogStore, LogWrite};
use tiermem_storage::scheduler::Scheduler;
use tiermem_storage::{Result, StorageError, Tasks};
use tokio::sync::Mutex;

static PROCESS_LOCK: Mutex<()> = Mutex::const_new(());

/// Runs `test` on its own runtime, whose start and end must not meet the fault of another test.
fn run_exclusively(test: impl Future<Output = ()>) {
    let _lock = PROCESS_LOCK.blocking_lock();
    tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(test);
}

/// Opens files until only `free_count` descriptors remain.
fn occupy_descriptors(free_count: usize) -> Vec<File> {
    let limit = Rlimit { current: Some(256), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let mut files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    files.truncate(files.len() - free_count);
    files
}

/// Starts `operation` with `free_count` free descriptors, which it may wait for or refuse with
/// `Full`. It must succeed once all are free.
async fn run_during_shortage(free_count: usize, operation: impl AsyncFn() -> Result<()>) {
    let files = occupy_descriptors(free_count);
    let mut attempt = Box::pin(operation());
    let early_result = tokio::time::timeout(Duration::from_millis(200), &mut attempt).await;
    drop(files);
    let mut result = if let Ok(result) = early_result { result } else { attempt.await };
    if let Err(StorageError::Full(_)) = result {
        result = operation().await;
    }
    assert_eq!(result, Ok(()), "free_count: {free_count}");
}

#[test]
fn index_reads_need_no_descriptor() {
    run_exclusively(async {
        let (directory, tasks) = (tempfile::tempdir().unwrap(), Tasks::default());
        let index = LsmIndex::open(&directory, &tasks).unwrap();
        index.write(
            (0..5000).map(|key| (format!("{key:04}").into(), Some("value".into()))).collect(),
        );
        index.flush().await.unwrap();
        drop(index);

        let index = LsmIndex::open(&directory, &tasks).unwrap();
        let (_files, snapshot) = (occupy_descriptors(0), index.snapshot());
        assert_eq!(snapshot.get(b"2500"), Ok(Some("value".into())));
        let rows: Result<Vec<_>> = snapshot.scan(b"0", b"9", Direction::Forward).collect();
        assert_eq!(rows.unwrap().len(), 5000);
    });
}

/// Each `free_count` makes another call of `open` fail.
#[test]
fn index_writes_resume_after_a_shortage() {
    run_exclusively(async {
        let (directory, tasks) = (tempfile::tempdir().unwrap(), Tasks::default());
        for free_count in 0..8 {
            let index = LsmIndex::open(&directory, &tasks).unwrap();
            let row_count = index.snapshot().scan(b"0", b"9", Direction::Forward).flatten().count();
            assert_eq!(row_count, free_count);
            index.write(vec![(free_count.to_string().into(), Some("value".into()))]);
            run_during_shortage(free_count, async || index.flush().await).await;
            run_during_shortage(free_count, async || index.purge().await).await;
        }
        assert_eq!(tasks.get_failure(), None);
    });
}

#[test]
fn index_opens_after_a_failed_flush() {
    run_exclusively(async {
        let (directory, tasks) = (tempfile::tempdir().unwrap(), Tasks::default());
        for free_count in 0..8 {
            let index = LsmIndex::open(&directory, &tasks).unwrap();
            index.write(vec![("key".into(), Some("value".into()))]);
            let _files = occupy_descriptors(free_count);
            let result = index.flush().await;
            assert!(matches!(result, Ok(()) | Err(StorageError::Full(_))), "{result:?}");
            assert!(free_count > 0 || result.is_err());
        }
        LsmIndex::open(&directory, &tasks).unwrap();
    });
}

#[test]
fn log_needs_few_descriptors_and_resumes_after_a_shortage() {
    run_exclusively(async {
        let (path, scheduler) = (tempfile::tempdir_in("/dev/shm").unwrap(), Scheduler::default());
        let options = LogOptions { file_bytes: 8 << 10, nonce: 1 };
        let open_directory = || LogDirectory::open(path.path()).unwrap();
        let directory = open_directory();
        let log = directory.recover_log(options).await.unwrap();
        let data = Bytes::from(vec![7; 6 << 10]);
        let create_entry = |index| Entry { index, term: 1, data: data.clone(), ..Entry::default() };
        let mut entries = Vec::new();
        let run_writes = async {
            // `occupy_descriptors` leaves the process a limit of 256.
            while std::fs::read_dir(&path).unwrap().count() < 300 {
                let entry = create_entry(entries.len() as u64 + 1);
                entries.push(entry.clone());
                let position = log.append(vec![(ShardId(1), LogWrite::Append(vec![entry]))]);
                if entries.len() <= 6 {
                    let free_count = entries.len() % 3;
                    run_during_shortage(free_count, async || log.sync(position).await).await;
                    run_during_shortage(free_count, async || log.purge(&scheduler).await).await;
                }
                log.sync(position).await.unwrap();
            }
        };
        tokio::select! {
            biased;
            result = log.run_maintenance(&scheduler) => panic!("{result:?}"),
            () = run_writes => drop(directory),
        }
        let logs = open_directory().recover_log(options).await.unwrap().load().unwrap();
        assert!(logs[&ShardId(1)].entries == entries);
    });
}
