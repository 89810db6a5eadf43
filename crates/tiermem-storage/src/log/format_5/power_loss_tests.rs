//! The log after a power loss that followed the creation of its files.

use std::fs;
use std::path::Path;

use raft::eraftpb::Entry;
use tiermem_proto::ShardId;

use super::headers::VERSION_1_HEADER;
use super::{EngineLog, LogWrite};
use crate::StorageError;
use crate::scheduler::Scheduler;

const FIRST_REWRITE_FILE: &str = "0000000000000001.rewrite";
const FIRST_APPEND_FILE: &str = "0000000000000001.raftlog";

async fn append_entry(log: &EngineLog, index: u64) {
    let entry = Entry { index, term: 1, data: vec![7; 100].into(), ..Entry::default() };
    log.write(&[(ShardId(1), LogWrite::Append(vec![entry]))], true).await.unwrap();
}

async fn assert_intact(log: &EngineLog, entry_count: usize, case_name: &str) {
    let result = log.scrub(&Scheduler::default()).await;
    assert!(result.is_ok(), "{case_name}: {result:?}");
    assert_eq!(log.load().unwrap()[&ShardId(1)].entries.len(), entry_count, "{case_name}");
}

/// Appends to the log in `directory`, which has `entry_count` entries, restarts it and purges it.
async fn assert_usable(directory: &Path, entry_count: usize, case_name: &str) {
    for entry_count in entry_count + 1..entry_count + 3 {
        let log = EngineLog::open(directory).unwrap();
        append_entry(&log, entry_count as u64).await;
        assert_intact(&log, entry_count, case_name).await;
    }
    let log = EngineLog::open(directory).unwrap();
    log.purge().await.unwrap();
    assert_intact(&log, entry_count + 2, case_name).await;
}

#[tokio::test]
async fn unsynced_file_header_is_not_corruption() {
    let cases: [(&str, &[u8]); 4] = [
        ("empty", b""),
        ("only allocated", &[0; 69]),
        ("partial", &VERSION_1_HEADER[..20]),
        ("already recovered by format 3", VERSION_1_HEADER),
    ];
    for (case_name, content) in cases {
        let directory = tempfile::tempdir().unwrap();
        append_entry(&EngineLog::open(directory.path()).unwrap(), 1).await;
        fs::write(directory.path().join(FIRST_REWRITE_FILE), content).unwrap();
        assert_usable(directory.path(), 1, case_name).await;

        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FIRST_APPEND_FILE), content).unwrap();
        assert_usable(directory.path(), 0, case_name).await;
    }
}

#[tokio::test]
async fn damaged_header_before_rewritten_entries_is_corruption() {
    let directory = tempfile::tempdir().unwrap();
    let log = EngineLog::open(directory.path()).unwrap();
    append_entry(&log, 1).await;
    log.purge().await.unwrap();
    append_entry(&log, 2).await;
    drop(log);
    let paths = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let path = paths.filter(|path| path.extension() == Some("rewrite".as_ref())).max().unwrap();
    let mut content = fs::read(&path).unwrap();
    content[0] ^= 1;
    fs::write(&path, &content).unwrap();
    assert!(matches!(EngineLog::open(directory.path()), Err(StorageError::Corrupt(_))));
    assert_eq!(fs::read(&path).unwrap(), content);
}

#[tokio::test]
async fn purge_deletes_a_rewrite_file_before_a_gap() {
    for restarts in [false, true] {
        let directory = tempfile::tempdir().unwrap();
        let mut log = EngineLog::open(directory.path()).unwrap();
        let path = directory.path().join(FIRST_REWRITE_FILE);
        let content = fs::read(&path).unwrap();
        for index in 1..=3 {
            append_entry(&log, index).await;
            log.purge().await.unwrap();
        }
        assert!(!path.exists());
        fs::write(&path, content).unwrap();
        if restarts {
            drop(log);
            log = EngineLog::open(directory.path()).unwrap();
        }
        log.purge().await.unwrap();
        assert!(!path.exists(), "restarts={restarts}");
        assert_intact(&log, 3, "after the purge").await;
    }
}
