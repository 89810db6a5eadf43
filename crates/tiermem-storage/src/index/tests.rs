//! The contract of [`Index`] for both implementations, and the failures of the one on disk.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{StorageError, Tasks};

type Model = BTreeMap<Bytes, Bytes>;

/// Draws from 340 keys, many of which are prefixes of others.
fn generate_key(random: &mut SmallRng) -> Bytes {
    let length = random.random_range(1..=4);
    (0..length).map(|_| [0, 1, b'a', 0xFF][random.random_range(0..4)]).collect()
}

fn generate_batch(random: &mut SmallRng) -> WriteBatch {
    let mut writes = BTreeMap::new();
    for _ in 0..random.random_range(0..20) {
        let value = Bytes::from(vec![random.random(); random.random_range(0..200)]);
        writes.insert(generate_key(random), random.random_bool(0.7).then_some(value));
    }
    writes.into_iter().collect()
}

fn apply_to_model(model: &mut Model, batch: &WriteBatch) {
    for (key, value) in batch.iter().cloned() {
        match value {
            Some(value) => model.insert(key, value),
            None => model.remove(&key),
        };
    }
}

fn assert_matches_model(actual: &dyn IndexRead, model: &Model, random: &mut SmallRng) {
    let mut ranges = vec![(Bytes::new(), Bytes::from(vec![0xFF; 9]))];
    for _ in 0..10 {
        let key = generate_key(random);
        assert_eq!(actual.get(&key).unwrap().as_ref(), model.get(&key), "key {key:?}");
        ranges.push((key, generate_key(random)));
    }
    for (start, end) in ranges {
        let mut expected: Vec<_> = model.clone().into_iter().collect();
        expected.retain(|(key, _)| start <= key && *key < end);
        for direction in [Direction::Forward, Direction::Reverse] {
            let rows: Result<Vec<_>> = actual.scan(&start, &end, direction).collect();
            assert_eq!(rows.unwrap(), expected, "{direction:?} scan of {start:?}..{end:?}");
            expected.reverse();
        }
    }
}

/// Interleaves writes, flushes and crashes, and keeps old snapshots across them.
async fn check_contract<I: Index>(mut index: I, crash: impl Fn(I) -> I) {
    let random = &mut SmallRng::seed_from_u64(1);
    let (mut model, mut flushed_model) = (Model::new(), Model::new());
    let mut snapshots = Vec::new();
    for step in 1..=600 {
        let batch = generate_batch(random);
        apply_to_model(&mut model, &batch);
        index.write(batch);
        if random.random_bool(0.1) {
            index.flush().await.unwrap();
            flushed_model = model.clone();
        }
        if step % 150 == 0 {
            index = crash(index);
            model = flushed_model.clone();
        }
        assert_matches_model(&*index.snapshot(), &model, random);
        if step % 20 == 0 {
            snapshots.push((index.snapshot(), model.clone()));
        }
    }
    for (snapshot, model) in snapshots {
        assert_matches_model(&*snapshot, &model, random);
    }
}

#[tokio::test]
async fn memory_index_meets_contract() {
    check_contract(MemoryIndex::default(), |index| index.copy_durable_state()).await;
}

#[tokio::test]
async fn lsm_index_meets_contract() {
    let directory = tempfile::tempdir().unwrap();
    let open = || LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    check_contract(open(), |index| {
        drop(index);
        open()
    })
    .await;
}

/// Covers what the row table optimizes: rows that are created and deleted between flushes, eviction,
/// cached absences, and snapshots of any age, also while a flush runs.
#[tokio::test]
async fn row_table_matches_model_for_all_live_snapshots() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let random = &mut SmallRng::seed_from_u64(3);
    let (mut model, mut snapshots) = (Model::new(), Vec::new());
    for _ in 0..4000 {
        let snapshot = index.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        for (key, value) in generate_batch(random).into_iter().chain(generate_batch(random)) {
            let append_value = |buffer: &mut Vec<u8>| buffer.extend(value.iter().flatten());
            match value {
                None => transaction.delete(&key),
                Some(_) if model.contains_key(&key) => transaction.put_with(&key, append_value),
                Some(_) => transaction.create_with(&key, append_value),
            }
            apply_to_model(&mut model, &vec![(key, value)]);
        }
        let savepoint = transaction.create_savepoint();
        generate_batch(random).into_iter().for_each(|(key, _)| transaction.put(key, "discarded"));
        transaction.scan(&[0], &[0xFF], Direction::Forward).next();
        transaction.roll_back(savepoint);
        if random.random_bool(0.05) {
            assert_matches_model(&transaction, &model, random);
        }
        let changes = transaction.into_changes();
        drop(snapshot);
        index.write_changes(&[], &changes, Vec::new());
        match random.random_range(0..100) {
            0..2 => index.flush().await.unwrap(),
            2..5 => drop(futures::poll!(index.flush())),
            5..10 => snapshots.push((index.snapshot(), model.clone())),
            10..13 => snapshots.retain(|_| random.random_bool(0.3)),
            13..25 => {
                for (snapshot, model) in
                    [(index.snapshot(), model.clone())].iter().chain(&snapshots)
                {
                    assert_matches_model(&**snapshot, model, random);
                }
            }
            _ => {}
        }
    }
    index.flush().await.unwrap();
    drop(index);
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    assert_matches_model(&*index.snapshot(), &model, random);
}

#[tokio::test]
async fn scans_merge_many_runs_of_unflushed_keys() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let (random, mut model) = (&mut SmallRng::seed_from_u64(4), Model::new());
    for step in 1..=40_000u32 {
        let key = [&generate_key(random)[..], &step.to_be_bytes()].concat();
        let batch = vec![(key.into(), Some(Bytes::from_static(b"value")))];
        apply_to_model(&mut model, &batch);
        index.write(batch);
        if step % 9_999 == 0 {
            assert_matches_model(&*index.snapshot(), &model, random);
        }
    }
    index.flush().await.unwrap();
    assert_matches_model(&*index.snapshot(), &model, random);
}

#[tokio::test]
async fn scan_yields_an_item_for_each_unflushed_key_without_a_visible_row() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let create_row = |key: &'static str, value: &'static str| (key.into(), Some(value.into()));
    index.write(vec![create_row("a", "old")]);
    index.flush().await.unwrap();
    let snapshot = index.snapshot();
    index.write(vec![create_row("a", "new"), create_row("b", "new")]);
    let rows = snapshot.scan_with_tombstones(b"a", b"z", Direction::Forward).map(Result::unwrap);
    assert_eq!(Vec::from_iter(rows), [create_row("a", "old"), ("b".into(), None)]);
}

#[test]
fn transaction_and_keyspace_match_model() {
    let random = &mut SmallRng::seed_from_u64(2);
    let index = MemoryIndex::default();
    let neighbors = [&b"o\xFF"[..], b"q"].map(|key| (Bytes::from(key), Some(Bytes::new())));
    index.write(neighbors.to_vec());
    let mut model = Model::new();
    for _ in 0..100 {
        let keyspace = Keyspace::new(index.snapshot(), Bytes::from("p"));
        assert_matches_model(&keyspace, &model, random);
        let mut transaction = Transaction::new(&keyspace);
        for _ in 0..3 {
            let batch = generate_batch(random);
            apply_to_model(&mut model, &batch);
            for (key, value) in batch {
                match value {
                    Some(value) => transaction.put(key, value),
                    None => transaction.delete(key),
                }
            }
            assert_matches_model(&transaction, &model, random);
        }
        let batch = transaction.into_batch().into_iter();
        index.write(batch.map(|(key, value)| (keyspace.qualify(&key).into(), value)).collect());
    }
}

/// Asserts that all rows come from one batch, and returns its number.
fn read_batch_number(snapshot: &dyn IndexRead) -> u32 {
    let first = snapshot.get(&[0]).unwrap().unwrap();
    assert_eq!(snapshot.get(&[49]).unwrap().unwrap(), first);
    let rows = snapshot.scan(&[0], &[50], Direction::Forward);
    assert_eq!(rows.filter(|row| row.as_ref().unwrap().1 == first).count(), 50);
    u32::from_be_bytes(*first.first_chunk().unwrap())
}

#[test]
fn batches_stay_atomic_across_automatic_flushes() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let write_batch = |number: u32| {
        let value = Bytes::from(number.to_be_bytes().repeat(1024));
        // Overwrites do not fill the write buffer, so each batch also adds a row.
        let new_key = Bytes::from([&[50][..], &number.to_be_bytes()].concat());
        let rows = (0..50).map(|key| (Bytes::from(vec![key]), Some(value.clone())));
        index.write(rows.chain([(new_key, Some(vec![0; 64 << 10].into()))]).collect());
    };
    write_batch(0);
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut previous_number = 0;
            while !is_finished.load(Ordering::Relaxed) {
                let number = read_batch_number(&*index.snapshot());
                assert!(number >= previous_number, "{number} follows {previous_number}");
                previous_number = number;
            }
        });
        for number in (1..).take_while(|number| *number < 1000 || index.disk_bytes() == 0) {
            write_batch(number);
            std::thread::sleep(Duration::from_micros(200));
        }
        is_finished.store(true, Ordering::Relaxed);
    });
    drop(index);
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    assert!(read_batch_number(&*index.snapshot()) > 0);
}

#[tokio::test]
async fn compaction_reclaims_overwritten_rows() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    for round in 0..40 {
        index.write(vec![(Bytes::from("key"), Some(Bytes::from(vec![round; 10_000])))]);
        index.flush().await.unwrap();
    }
    let wait = async {
        while list_files(&directory.path().join("tables")).len() > 8 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait).await.unwrap();
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let paths = std::fs::read_dir(directory).unwrap().map(|file| file.unwrap().path());
    paths.filter(|path| path.is_file()).collect()
}

#[tokio::test]
async fn damaged_files_give_corrupt() {
    fn flip_middle_bit(path: &Path) {
        let mut bytes = std::fs::read(path).unwrap();
        let position = bytes.len() / 2;
        bytes[position] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    type Damage = fn(&Path);
    let damages: [(&str, Damage); 3] = [
        ("bit flip", flip_middle_bit),
        ("truncation", |path| std::fs::write(path, b"abc").unwrap()),
        ("deletion", |path| std::fs::remove_file(path).unwrap()),
    ];
    for (damage_name, damage) in damages {
        for path_prefix in ["current", "v", "tables/"] {
            let directory = tempfile::tempdir().unwrap();
            let tasks = Tasks::default();
            let index = LsmIndex::open(directory.path(), &tasks).unwrap();
            let rows = (0..100).map(|key| (vec![key].into(), Some(vec![key; 1000].into())));
            index.write(rows.collect());
            index.flush().await.unwrap();
            drop(index);
            let files =
                [list_files(directory.path()), list_files(&directory.path().join("tables"))];
            for path in files.concat() {
                if path.strip_prefix(&directory).unwrap().to_str().unwrap().starts_with(path_prefix)
                {
                    damage(&path);
                }
            }
            let error = match LsmIndex::open(directory.path(), &tasks) {
                Err(error) => error,
                Ok(index) => {
                    let snapshot = index.snapshot();
                    let error = (0..100).find_map(|key| snapshot.get(&[key]).err());
                    assert!(error.is_some(), "{damage_name} of {path_prefix} was not detected");
                    tasks.wait_until_stopped().await.unwrap()
                }
            };
            let is_corrupt = matches!(error, StorageError::Corrupt(_));
            assert!(is_corrupt, "{damage_name} of {path_prefix}: {error:?}");
        }
    }
}

#[tokio::test]
async fn background_flush_is_charged_to_the_scheduler_and_urgent_flush_is_not() {
    let directory = tempfile::tempdir().unwrap();
    let index = LsmIndex::open(directory.path(), &Tasks::default()).unwrap();
    let scheduler = Scheduler::default();
    let write_rows = || {
        index
            .write((0..100).map(|key| (vec![key].into(), Some(vec![key; 30_000].into()))).collect())
    };
    let flushes = async {
        write_rows();
        index.flush().await.unwrap();
        assert_eq!(scheduler.get_status().admitted_bytes, 0);
        write_rows();
        index.flush_in_background().await.unwrap();
        index.close();
    };
    tokio::join!(biased; index.run_pacer(&scheduler), flushes);
    assert!(scheduler.get_status().admitted_bytes > 0);
}

#[tokio::test]
async fn stray_file_among_the_tables_is_named_and_is_not_corruption() {
    for (name, is_directory) in [(".3.Xk29aQ", false), ("00", false), ("77", true)] {
        let (directory, tasks) = (tempfile::tempdir().unwrap(), Tasks::default());
        drop(LsmIndex::open(&directory, &tasks).unwrap());
        let path = directory.path().join("tables").join(name);
        if is_directory { std::fs::create_dir(path) } else { std::fs::write(path, "") }.unwrap();
        let error = LsmIndex::open(&directory, &tasks).err().unwrap();
        assert!(matches!(&error, StorageError::Fatal(text) if text.contains(name)), "{error:?}");
    }
}
