//! The scrub and the purge of the index and the log, on real files.

use std::path::{Path, PathBuf};

use bytes::Bytes;
use raft::eraftpb::Entry;
use tiermem_proto::ShardId;

use crate::index::{Index, LsmIndex};
use crate::log::{LogDirectory, LogOptions, LogStore, LogWrite};
use crate::scheduler::Scheduler;
use crate::{Result, StorageError, Tasks};

const MARKER: &[u8] = b"7Qx4Lm9ZpB2vKd8W";
const SURVIVOR: &[u8] = b"h3Rt6Ys1NcE5gJu0";

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { list_files(&path) } else { vec![path] }).collect()
}

fn find_file(directory: &Path, bytes: &[u8]) -> Option<PathBuf> {
    list_files(directory).into_iter().find(|path| {
        std::fs::read(path).is_ok_and(|file| file.windows(bytes.len()).any(|part| part == bytes))
    })
}

/// Damages `path` in several ways, each of which `scrub` must report, and restores it.
async fn assert_damage_is_found(
    path: &Path,
    offsets: impl IntoIterator<Item = usize>,
    scrub: impl AsyncFn() -> Result<u64>,
) {
    let original = std::fs::read(path).unwrap();
    let assert_corrupt = |result: Result<u64>, case: String| {
        assert!(matches!(result, Err(StorageError::Corrupt(_))), "{path:?}, {case}: {result:?}");
    };
    for offset in offsets {
        let mut content = original.clone();
        content[offset] ^= 4;
        std::fs::write(path, content).unwrap();
        assert_corrupt(scrub().await, format!("offset={offset}"));
    }
    std::fs::write(path, &original[..10]).unwrap();
    assert_corrupt(scrub().await, "truncated".into());
    std::fs::write(path, &original).unwrap();
    let moved_path = path.with_extension("moved");
    std::fs::rename(path, &moved_path).unwrap();
    assert_corrupt(scrub().await, "missing".into());
    std::fs::rename(moved_path, path).unwrap();
    assert!(scrub().await.unwrap() > 0);
}

#[tokio::test]
async fn index_scrub_finds_damage_in_tables_and_the_manifest() {
    let (directory, scheduler) = (tempfile::tempdir().unwrap(), Scheduler::default());
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let rows = (0..4000u32).map(|number| {
        let value: Bytes = (0..100).map(|_| rand::random::<u8>()).collect();
        (Bytes::from(format!("key-{number}")), Some(value))
    });
    index.write(rows.collect());
    // It also waits for the compactions, so that the files no longer change.
    index.purge().await.unwrap();
    index.close();
    let paths = list_files(directory.path());
    assert!(paths.len() >= 3, "{paths:?}");
    for path in paths {
        let length = path.metadata().unwrap().len() as usize;
        let offsets = [0, length / 2, length - 2];
        assert_damage_is_found(&path, offsets, async || index.scrub(&scheduler).await).await;
    }
}

#[tokio::test]
async fn scrubs_report_nothing_while_files_are_written_and_deleted() {
    let (directory, scheduler) = (tempfile::tempdir().unwrap(), Scheduler::default());
    let index = LsmIndex::open(directory.path().join("index"), &Tasks::default()).unwrap();
    let log_directory = LogDirectory::open(&directory.path().join("log")).unwrap();
    let log =
        log_directory.recover_log(LogOptions { file_bytes: 8 << 10, nonce: 1 }).await.unwrap();
    let write = async {
        for number in 1..=600u64 {
            let entry = Entry { index: number, data: vec![1; 2000].into(), ..Entry::default() };
            let writes = [LogWrite::Append(vec![entry]), LogWrite::TruncateBefore(number)];
            log.sync(log.append(writes.map(|write| (ShardId(1), write)).into())).await.unwrap();
            if number % 20 == 0 {
                index.write(vec![(Bytes::from_static(b"key"), Some(number.to_string().into()))]);
                index.flush().await.unwrap();
            }
        }
    };
    let scrub = async {
        loop {
            index.scrub(&scheduler).await.unwrap();
            log.scrub(&scheduler).await.unwrap();
        }
    };
    tokio::select! { () = write => {}, () = scrub => {}, result = log.run_maintenance(&scheduler) => panic!("{result:?}"), }
}

#[tokio::test]
async fn index_purge_removes_deleted_rows_once_no_snapshot_uses_them() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    index.write(vec![(MARKER.into(), Some(MARKER.into())), (SURVIVOR.into(), Some("kept".into()))]);
    index.flush().await.unwrap();
    let snapshot = index.snapshot();
    index.write(vec![(MARKER.into(), None)]);
    let mut purge = std::pin::pin!(index.purge());
    let timeout = std::time::Duration::from_millis(500);
    assert!(tokio::time::timeout(timeout, &mut purge).await.is_err());
    assert!(find_file(directory.path(), MARKER).is_some());
    drop(snapshot);
    purge.await.unwrap();
    assert_eq!(find_file(directory.path(), MARKER), None);
    index.close();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    assert_eq!(index.snapshot().get(SURVIVOR).unwrap().unwrap(), "kept");
    assert_eq!(index.snapshot().get(MARKER).unwrap(), None);
}
