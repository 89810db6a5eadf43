//! The reader against the model, and with files that a fault or an operator has changed.

mod torn_files;
mod writer;

use std::fs;
use std::path::Path;

use rand::SeedableRng;
use rand::rngs::SmallRng;

use self::writer::EngineWriter;
use super::files::FILE_HEADER;
use super::reader::read_logs;
use crate::log::tests::{SHARD, create_entries, generate_write, list_contract_cases};
use crate::log::{LogWrite, StoredLogs};
use crate::{Result, StorageError};

const FIRST_APPEND_FILE: &str = "0000000000000001.raftlog";
const FIRST_REWRITE_FILE: &str = "0000000000000001.rewrite";
/// Small files and rarely written groups make the engine copy entries and purge truncations.
const FILE_BYTES: u64 = 8 << 10;

/// Reads what a crash of the writer in `directory` would leave.
fn read_copy(directory: &Path) -> StoredLogs {
    let copy = tempfile::tempdir().unwrap();
    for file in fs::read_dir(directory).unwrap().map(|file| file.unwrap()) {
        fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
    }
    read_logs(copy.path()).unwrap()
}

/// Writes one batch of three entries for each of `syncs`.
fn create_log(syncs: &[bool]) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = EngineWriter::create(directory.path(), FILE_BYTES);
    for (start, is_synced) in (1..).step_by(3).zip(syncs) {
        let write = LogWrite::Append(create_entries(start..start + 3, 1));
        writer.write_batch(vec![(SHARD, write)], *is_synced);
    }
    directory
}

fn count_entries(directory: &Path) -> Result<usize> {
    Ok(read_logs(directory)?[&SHARD].entries.len())
}

#[test]
fn reader_meets_contract() {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = EngineWriter::create(directory.path(), FILE_BYTES);
    for (case_name, batch, expected) in list_contract_cases() {
        writer.write_batch(batch, true);
        assert_eq!(read_copy(directory.path()).remove(&SHARD), expected, "case: {case_name}");
    }
}

#[test]
fn reader_matches_the_model_across_purges() {
    let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(3));
    let mut writer = EngineWriter::create(directory.path(), FILE_BYTES);
    for term in 1..=1500 {
        writer.write_batch(vec![generate_write(random, &writer.model, term)], true);
        writer.engine.purge_expired_files().unwrap();
        if term % 50 == 0 {
            assert_eq!(read_copy(directory.path()), writer.model, "after write {term}");
        }
    }
    assert!(!directory.path().join(FIRST_APPEND_FILE).exists(), "no file was purged");
}

#[test]
fn damage_gives_corrupt_unless_it_is_a_torn_unsynced_write_and_no_byte_changes() {
    let cases = [
        ("header", 0, None),
        ("first batch", 200, None),
        ("last synced batch", 1600, None),
        ("unsynced batch", 2800, Some(6)),
    ];
    for (case_name, offset, expected_entry_count) in cases {
        let directory = create_log(&[true, true, false]);
        let path = directory.path().join(FIRST_APPEND_FILE);
        let mut content = fs::read(&path).unwrap();
        content[offset] ^= 1;
        fs::write(&path, &content).unwrap();
        let entry_count = match count_entries(directory.path()) {
            Ok(entry_count) => Some(entry_count),
            Err(StorageError::Corrupt(_)) => None,
            Err(error) => panic!("case {case_name}: {error:?}"),
        };
        assert_eq!(entry_count, expected_entry_count, "case: {case_name}");
        assert!(fs::read(&path).unwrap() == content, "case: {case_name}");
    }
}

#[test]
fn file_of_a_failed_rotation_is_not_corruption() {
    let cases: [(&str, Option<&[u8]>); 5] = [
        ("rewrite", Some(b"")),
        ("rewrite", Some(&[0; 69])),
        ("raftlog", Some(&[0; 69])),
        ("raftlog", Some(FILE_HEADER)),
        ("raftlog", None),
    ];
    for (extension, content) in cases {
        let directory = create_log(&[true]);
        let [active_path, next_path] =
            [1, 2].map(|number| directory.path().join(format!("{number:016}.{extension}")));
        let active_content = fs::read(&active_path).unwrap();
        // A reused file has the batches of another file number.
        fs::write(next_path, content.unwrap_or(&active_content)).unwrap();
        fs::write(active_path, [active_content, vec![0; 4096]].concat()).unwrap();
        assert_eq!(count_entries(directory.path()), Ok(3), "{extension}: {content:?}");
    }
}

#[test]
fn stray_file_is_ignored_or_named() {
    let cases = [
        ("0000000000000003 copy.raftlog", true),
        (".0000000000000001.raftlog.Xk29aQ", false),
        ("aääääääääääääääää", true),
    ];
    for (name, is_refused) in cases {
        let directory = create_log(&[true]);
        fs::write(directory.path().join(name), "").unwrap();
        match count_entries(directory.path()) {
            Err(StorageError::Fatal(message)) => assert!(message.contains(name), "{message}"),
            result => assert!(result == Ok(3) && !is_refused, "{name}: {result:?}"),
        }
        fs::remove_file(directory.path().join(name)).unwrap();
        assert_eq!(count_entries(directory.path()), Ok(3), "{name}");
    }
}

#[test]
fn unsynced_file_header_is_not_corruption() {
    let version_1_header = [&FILE_HEADER[..FILE_HEADER.len() - 9], &[1]].concat();
    let cases: [(&str, &[u8]); 4] = [
        ("empty", b""),
        ("only allocated", &[0; 69]),
        ("partial", &version_1_header[..20]),
        ("already recovered by format 3", &version_1_header),
    ];
    for (case_name, content) in cases {
        let directory = create_log(&[true]);
        fs::write(directory.path().join(FIRST_REWRITE_FILE), content).unwrap();
        assert_eq!(count_entries(directory.path()), Ok(3), "case: {case_name}");

        let directory = tempfile::tempdir().unwrap();
        fs::write(directory.path().join(FIRST_APPEND_FILE), content).unwrap();
        assert_eq!(read_logs(directory.path()), Ok(StoredLogs::new()), "case: {case_name}");
    }
}

/// Writes three entries, and moves them to a new rewrite file. Also returns the deleted first one.
fn create_rewritten_log() -> (tempfile::TempDir, Vec<u8>) {
    let directory = tempfile::tempdir().unwrap();
    let mut writer = EngineWriter::create(directory.path(), FILE_BYTES);
    let first_content = fs::read(directory.path().join(FIRST_REWRITE_FILE)).unwrap();
    for index in 1..=3 {
        let write = LogWrite::Append(create_entries(index..index + 1, 1));
        writer.write_batch(vec![(SHARD, write)], true);
        writer.engine.purge_manager().must_rewrite_append_queue(None, None);
        writer.engine.purge_manager().must_rewrite_rewrite_queue();
    }
    (directory, first_content)
}

#[test]
fn damaged_header_before_rewritten_entries_is_corruption() {
    let (directory, _) = create_rewritten_log();
    let paths = fs::read_dir(directory.path()).unwrap().map(|file| file.unwrap().path());
    let path = paths.filter(|path| path.extension() == Some("rewrite".as_ref())).max().unwrap();
    let mut content = fs::read(&path).unwrap();
    content[0] ^= 1;
    fs::write(&path, &content).unwrap();
    assert!(matches!(read_logs(directory.path()), Err(StorageError::Corrupt(_))));
    assert_eq!(fs::read(&path).unwrap(), content);
}

#[test]
fn rewrite_file_before_a_gap_is_ignored() {
    let (directory, first_content) = create_rewritten_log();
    let path = directory.path().join(FIRST_REWRITE_FILE);
    assert!(!path.exists());
    fs::write(path, first_content).unwrap();
    assert_eq!(count_entries(directory.path()), Ok(3));
}
