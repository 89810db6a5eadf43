//! The recovery, the conversion, the writes and the purge of [`DiskLog`].

use std::time::Duration;

use raft::eraftpb::Entry;
use tiermem_proto::ShardId;
use tiermem_storage::log::{DiskLog, LogDirectory, LogOptions, LogStore, LogWrite};
use tiermem_storage::scheduler::Scheduler;

use super::*;

const SHARD: ShardId = ShardId(1);

struct EngineEntry;

impl raft_engine::MessageExt for EngineEntry {
    type Entry = Entry;

    fn index(entry: &Entry) -> u64 {
        entry.index
    }
}

/// Writes one entry, as the releases before format 6 did.
fn create_format_5_log(path: &Path) {
    let config = raft_engine::Config {
        dir: path.to_str().unwrap().into(),
        batch_compression_threshold: raft_engine::ReadableSize(0),
        ..Default::default()
    };
    let entry = Entry { index: 1, term: 1, data: vec![7; 20_000].into(), ..Entry::default() };
    let mut batch = raft_engine::LogBatch::default();
    batch.add_entries::<EngineEntry>(SHARD.0.into(), &[entry]).unwrap();
    raft_engine::Engine::open(config).unwrap().write(&mut batch, true).unwrap();
}

async fn open_log(path: &Path) -> Result<(DiskLog, LogDirectory)> {
    // Outside the runtime, the disk gets no AIO queue, whose requests would bypass the injection.
    let open_directory = || LogDirectory::open(path);
    let directory = std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, open_directory);
        thread.map_err(|error| StorageError::Fatal(error.to_string()))?.join().unwrap()
    })?;
    let options = LogOptions { file_bytes: 32 << 10, nonce: rand::random() };
    Ok((directory.recover_log(options).await?, directory))
}

/// Appends two entries and purges the log, while its maintenance runs.
async fn run_operations(log: &DiskLog, synced_index: &mut u64) -> Result<()> {
    let scheduler = Scheduler::default();
    let operations = async {
        for _ in 0..2 {
            let index = log.load()?[&SHARD].entries.len() as u64 + 1;
            let entry = Entry { index, term: 1, data: vec![7; 20_000].into(), ..Entry::default() };
            log.sync(log.append(vec![(SHARD, LogWrite::Append(vec![entry]))])).await?;
            *synced_index = index;
            // Paused time advances only once the maintenance has no file operation left.
            tokio::time::sleep(Duration::from_millis(300)).await;
        }
        log.purge(&scheduler).await
    };
    tokio::select! {
        biased;
        result = log.run_maintenance(&scheduler) => result,
        result = operations => result,
    }
}

async fn check_each_fault(template: &Path, initial_index: u64, faults: &[Fault]) {
    run_with_faults(template, faults, async |path, fault| {
        let (mut opened_log, mut synced_index) = (None, initial_index);
        let result = async {
            run_operations(&opened_log.insert(open_log(path).await?).0, &mut synced_index).await
        }
        .await;
        let failure = stop_injection();
        if check_result(&result, fault, &failure)
            && let Some((log, _)) = &opened_log
        {
            // A write that has started during the fault may still be in flight.
            check_result(&log.sync(log.append(Vec::new())).await, fault, &failure);
            assert_eq!(run_operations(log, &mut synced_index).await, Ok(()), "{failure:?}");
        }
        // Closing the log changes no file.
        drop(opened_log);
        let (log, _) = open_log(path).await.unwrap_or_else(|error| panic!("{failure:?}: {error}"));
        let entry_count = log.load().unwrap()[&SHARD].entries.len() as u64;
        assert!(entry_count >= synced_index, "{failure:?}: {entry_count} entries");
        failure
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn log_and_its_conversion_survive_a_failure_of_each_operation() {
    let _lock = PROCESS_LOCK.lock().await;
    let template = create_directory();
    create_format_5_log(template.path());
    run_with_faults(template.path(), &FAULTS, async |path, fault| {
        let result = open_log(path).await.map(drop);
        let failure = stop_injection();
        check_result(&result, fault, &failure);
        let (log, _) = open_log(path).await.unwrap_or_else(|error| panic!("{failure:?}: {error}"));
        assert_eq!(log.load().unwrap()[&SHARD].entries.len(), 1, "{failure:?}");
        failure
    })
    .await;
    run_operations(&open_log(template.path()).await.unwrap().0, &mut 0).await.unwrap();
    assert!(!template.path().join("LOCK").exists(), "the files of format 5 are deleted");
    // Only the engine starts threads.
    let faults = Vec::from_iter(FAULTS.into_iter().filter(|fault| fault.errno != libc::EAGAIN));
    check_each_fault(template.path(), 3, &faults).await;
}
