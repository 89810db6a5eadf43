//! The recovery of directories that a full device or an operator has changed.

use std::fs;
use std::path::Path;

use raft::eraftpb::Entry;
use tiermem_proto::ShardId;

use super::headers::FILE_HEADER;
use super::{EngineLog, LogWrite};
use crate::{Result, StorageError};

const FIRST_APPEND_FILE: &str = "0000000000000001.raftlog";

async fn append_entry(directory: &Path, index: u64) {
    let entry = Entry { index, term: 1, data: vec![7; 500].into(), ..Entry::default() };
    let batch = [(ShardId(1), LogWrite::Append(vec![entry]))];
    EngineLog::open(directory).unwrap().write(&batch, true).await.unwrap();
}

fn count_entries(directory: &Path) -> Result<usize> {
    Ok(EngineLog::open(directory)?.load()?[&ShardId(1)].entries.len())
}

#[tokio::test]
async fn file_of_a_failed_rotation_is_not_corruption() {
    let cases: [(&str, Option<&[u8]>); 5] = [
        ("rewrite", Some(b"")),
        ("rewrite", Some(&[0; 69])),
        ("raftlog", Some(&[0; 69])),
        ("raftlog", Some(FILE_HEADER)),
        ("raftlog", None),
    ];
    for (extension, content) in cases {
        let directory = tempfile::tempdir().unwrap();
        append_entry(directory.path(), 1).await;
        let [active_path, next_path] =
            [1, 2].map(|number| directory.path().join(format!("{number:016}.{extension}")));
        let active_content = fs::read(&active_path).unwrap();
        // A reused file has the batches of another file number.
        fs::write(next_path, content.unwrap_or(&active_content)).unwrap();
        fs::write(active_path, [active_content, vec![0; 4096]].concat()).unwrap();
        assert_eq!(count_entries(directory.path()), Ok(1), "{extension}: {content:?}");
        append_entry(directory.path(), 2).await;
        assert_eq!(count_entries(directory.path()), Ok(2), "{extension}: {content:?}");
    }
}

#[tokio::test]
async fn damaged_log_keeps_its_bytes() {
    for offset in [0, 300] {
        let directory = tempfile::tempdir().unwrap();
        append_entry(directory.path(), 1).await;
        let path = directory.path().join(FIRST_APPEND_FILE);
        let mut content = fs::read(&path).unwrap();
        content[offset] ^= 1;
        fs::write(&path, &content).unwrap();
        assert!(matches!(count_entries(directory.path()), Err(StorageError::Corrupt(_))));
        assert!(fs::read(&path).unwrap() == content, "offset={offset}");
    }
}

#[tokio::test]
async fn stray_file_is_ignored_or_named() {
    let cases = [
        ("0000000000000003 copy.raftlog", true),
        (".0000000000000001.raftlog.Xk29aQ", false),
        ("aääääääääääääääää", true),
    ];
    for (name, is_refused) in cases {
        let directory = tempfile::tempdir().unwrap();
        append_entry(directory.path(), 1).await;
        fs::write(directory.path().join(name), "").unwrap();
        match count_entries(directory.path()) {
            Err(StorageError::Fatal(message)) => assert!(message.contains(name), "{message}"),
            result => assert!(result == Ok(1) && !is_refused, "{name}: {result:?}"),
        }
        fs::remove_file(directory.path().join(name)).unwrap();
        assert_eq!(count_entries(directory.path()), Ok(1), "{name}");
    }
}
