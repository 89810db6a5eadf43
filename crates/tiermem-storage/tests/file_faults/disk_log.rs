//! The recovery, the conversion, the writes and the purge of [`DiskLog`].

use std::time::Duration;

use tiermem_storage::log::{DiskLog, LogDirectory, LogOptions, LogStore};
use tiermem_storage::scheduler::Scheduler;

use super::*;

async fn open_log(path: &Path) -> Result<(DiskLog, LogDirectory)> {
    // Outside the runtime, the disk gets no AIO queue, whose requests would bypass the injection.
    let open_directory = || LogDirectory::open(path, || Ok(()));
    let directory = std::thread::scope(|scope| scope.spawn(open_directory).join().unwrap())?;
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
async fn converted_log_survives_a_failure_of_each_operation() {
    let _lock = PROCESS_LOCK.lock().await;
    let template = create_directory();
    append_entry(&EngineLog::open(&template).unwrap(), SHARD, 1).await.unwrap();
    // Another test opens the engine with each of the other faults.
    let functions = &["pwrite64", "fdatasync", "unlink"];
    let faults = [(libc::EIO, false), (libc::ENOSPC, true)].map(|(errno, is_persistent)| Fault {
        errno,
        functions,
        is_persistent,
    });
    check_each_fault(template.path(), 1, &faults).await;
    run_operations(&open_log(template.path()).await.unwrap().0, &mut 0).await.unwrap();
    assert!(!template.path().join("LOCK").exists(), "the files of format 5 are deleted");
    // Only the engine starts threads.
    let faults = Vec::from_iter(FAULTS.into_iter().filter(|fault| fault.errno != libc::EAGAIN));
    check_each_fault(template.path(), 3, &faults).await;
}
