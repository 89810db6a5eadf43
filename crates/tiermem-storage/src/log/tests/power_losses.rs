//! Power losses at random times, during concurrent writes,  rewrites, purges and scrubs.

use std::collections::BTreeSet;

use futures::future::join_all;
use rand::SeedableRng;

use super::*;

/// Its environment variable sets the number of seeds, for a longer run.
const SEED_COUNT_VARIABLE: &str = "TIERMEM_LOG_SEED_COUNT";

fn check_result<T>(result: Result<T>) {
    assert!(matches!(result, Ok(_) | Err(StorageError::Full(_))), "{:?}", result.err());
}

/// Runs random operations, and cancels some of them.
async fn run_operations(log: &SimulatedLog, seed: u64) {
    let (random, scheduler) = (&mut SmallRng::seed_from_u64(seed), Scheduler::default());
    loop {
        sleep(Duration::from_millis(random.random_range(0..4))).await;
        let timeout_ms = if random.random_bool(0.2) { random.random_range(0..8) } else { 10_000 };
        let (choice, term) = (random.random_range(0..2000), random.random_range(1..4));
        let position = log.append(vec![generate_write(random, &log.load().unwrap(), term)]);
        let operation = async {
            match choice {
                0 => check_result(log.purge(&scheduler).await),
                1..10 => check_result(log.scrub(&scheduler).await),
                10..15 => log.get_disk().set_out_of_space(true),
                15..300 => log.get_disk().set_out_of_space(false),
                300..305 => {
                    let data = vec![7; 3 * FILE_BYTES as usize / 2].into();
                    let entry = Entry { index: 1, term, data, ..Entry::default() };
                    log.append(vec![(ShardId(99), LogWrite::Append(vec![entry]))]);
                }
                _ => check_result(log.sync(position).await),
            }
        };
        let _ = tokio::time::timeout(Duration::from_millis(timeout_ms), operation).await;
    }
}

#[tokio::test(start_paused = true)]
async fn log_recovers_a_prefix_after_each_power_loss() {
    let seed_count = std::env::var(SEED_COUNT_VARIABLE).map_or(40, |text| text.parse().unwrap());
    let mut interrupted_steps = BTreeSet::new();
    for seed in 0..seed_count {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut log = Arc::new(SimulatedLog::new(seed, FILE_BYTES));
        for boot_index in 0..16 {
            let max_duration_ms = [5, 20, 100, 1500][random.random_range(0..4)];
            let duration = Duration::from_millis(random.random_range(0..max_duration_ms));
            let writers = join_all(random.random::<[u64; 3]>().map(|s| run_operations(&log, s)));
            let scheduler = Scheduler::default();
            let recover_copy = async {
                sleep(duration).await;
                let state = log.log.state.lock();
                let steps = [
                    ("rewrite", log.log.rewrite_lock.try_lock().is_err()),
                    ("change of files", log.log.directory_lock.try_lock().is_err()),
                    ("overlapping writes", state.sealed_number > state.durable.number + 1),
                ];
                drop(state);
                interrupted_steps.extend(steps.iter().filter(|step| step.1).map(|step| step.0));
                Arc::new(log.copy_durable_state(random.random()))
            };
            log = tokio::select! {
                biased;
                copy = recover_copy => copy,
                _ = writers => unreachable!(),
                result = log.run_maintenance(&scheduler), if boot_index > 1 => panic!("{result:?}"),
            };
            assert_eq!(take_violation(), None, "seed={seed}, boot_index={boot_index}");
        }
    }
    assert_eq!(interrupted_steps.len(), 3, "{interrupted_steps:?}");
}
