//! The recovery and the scrub of files that have changed.

use futures::future::try_join;

use super::*;
use crate::log::frame::{FileReader, FrameHeader, HEADER_BYTES, encode_frame};

fn create_data(index: u64) -> Vec<u8> {
    format!("entry {index:04} ").repeat(100).into_bytes()
}

/// Returns a log with `entry_count` entries in one frame each. Its marker covers none of them.
async fn create_log(entry_count: u64) -> Arc<SimulatedLog> {
    let log = create_prepared_log().await;
    for index in 1..=entry_count {
        log.sync(append_entry(&*log, index, &create_data(index))).await.unwrap();
    }
    log
}

fn flip_entry(files: &mut Files, index: u64) {
    let (name, offset) = find_bytes(files, &create_data(index)).unwrap();
    files.get_mut(&name).unwrap()[offset] ^= 1;
}

/// Returns `None` if the recovery reports damage.
async fn count_recovered_entries(files: Files) -> Option<usize> {
    match recover_files(files).await {
        Ok(log) => Some(count_entries(&log)),
        Err(StorageError::Corrupt(_)) => None,
        Err(error) => panic!("{error:?}"),
    }
}

#[tokio::test(start_paused = true)]
async fn later_frames_or_the_marker_tell_damage_from_a_torn_write() {
    let log = create_log(20).await;
    for is_marker_current in [false, true] {
        for index in 1..=20 {
            let mut files = read_files(&log).await;
            flip_entry(&mut files, index);
            let expected = (index == 20 && !is_marker_current).then_some(19);
            assert_eq!(count_recovered_entries(files).await, expected, "index={index}");
        }
        let _maintenance = start_maintenance(&log);
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn marker_follows_each_sync() {
    let log = create_prepared_log().await;
    let _maintenance = start_maintenance(&log);
    for index in 1..=3 {
        log.sync(append_entry(&*log, index, &create_data(index))).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let mut files = read_files(&log).await;
        flip_entry(&mut files, index);
        assert_eq!(count_recovered_entries(files).await, None, "index={index}");
    }
}

#[tokio::test(start_paused = true)]
async fn loss_of_a_file_is_damage_only_if_it_has_live_records() {
    let log = create_log(20).await;
    log.append(vec![(SHARD, LogWrite::TruncateBefore(2))]);
    log.log.sync_all().await.unwrap();
    log.log.update_marker().await.unwrap();
    let files = read_files(&log).await;
    for (name, content) in &files {
        let has_entries = find_bytes(&[(*name, content.clone())].into(), b"entry").is_some();
        for replacement in [None, Some(Vec::new()), Some(vec![0; content.len()])] {
            let mut files = files.clone();
            files.remove(name);
            files.extend(replacement.map(|content| (*name, content)));
            let expected = (!has_entries).then_some(19);
            assert_eq!(count_recovered_entries(files).await, expected, "{name}");
        }
    }
}

/// The next boot writes the entry of the torn frame again, at the same offset.
#[tokio::test(start_paused = true)]
async fn frame_behind_a_torn_one_never_returns() {
    let log = cut_power(&*create_log(1).await, 7);
    let write_entry = async |index| log.sync(append_entry(&*log, index, &create_data(index))).await;
    try_join(write_entry(2), write_entry(3)).await.unwrap();
    let mut files = read_files(&log).await;
    flip_entry(&mut files, 2);
    let log = recover_files(files).await.unwrap();
    assert_eq!(count_entries(&log), 1);
    log.sync(append_entry(&log, 2, &create_data(2))).await.unwrap();
    let files = read_files(&log).await;
    assert!(find_bytes(&files, &create_data(3)).is_some());
    assert_eq!(count_recovered_entries(files).await, Some(2));
}

/// `recover_files` syncs nothing, so its files are like those of a killed process.
#[tokio::test(start_paused = true)]
async fn recovered_frames_survive_a_power_loss() {
    let log = recover_files(read_files(&*create_log(3).await).await).await.unwrap();
    for seed in 0..20 {
        assert_eq!(count_entries(&*cut_power(&log, seed)), 3);
    }
}

#[tokio::test(start_paused = true)]
async fn scrub_finds_a_flip_of_any_byte_of_a_frame() {
    let (log, scheduler) = (create_log(2).await, Scheduler::default());
    let (disk, mut frame_bytes) = (log.get_disk(), 0);
    let assert_corrupt = async |case_name: String| {
        let result = log.log.scrub(&scheduler).await;
        assert!(matches!(result, Err(StorageError::Corrupt(_))), "{case_name}: {result:?}");
    };
    for (name, content) in read_files(&log).await {
        let FileName::Log(file_number) = name else { continue };
        let frames = FileReader { file_number, content: &content }.list_frames();
        let Some(last_frame) = frames.last() else { continue };
        let write_file = async |content: Vec<u8>| {
            disk.write(name, 0, vec![content.into()], Durability::Synced).await.unwrap();
        };
        for offset in 0..last_frame.end_offset {
            let mut damaged = content.clone();
            damaged[offset] ^= 4;
            write_file(damaged).await;
            assert_corrupt(format!("{name} at offset={offset}")).await;
        }
        disk.delete_file(name).await.unwrap();
        assert_corrupt(format!("{name} is missing")).await;
        disk.create_file(name).await.unwrap();
        assert_corrupt(format!("{name} is empty")).await;
        write_file(content.clone()).await;
        frame_bytes += last_frame.end_offset as u64;
    }
    assert!(frame_bytes > 2000);
    assert_eq!(log.scrub(&scheduler).await, Ok(frame_bytes));
}

/// The input is the records of a frame with a valid checksum, and also the bytes behind that frame.
#[test]
fn fuzz_log_recovery() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    let files = runtime.block_on(async {
        let log = create_log(1).await;
        log.purge(&Scheduler::default()).await.unwrap();
        for (_, batch, _) in list_contract_cases() {
            log.sync(log.append(batch)).await.unwrap();
        }
        read_files(&log).await
    });
    let seeds = files.iter().flat_map(|(name, content)| {
        let file_number = if let FileName::Log(number) = name { *number } else { 0 };
        FileReader { file_number, content }.list_frames().map(|frame| frame.records)
    });
    tiermem_fuzz::fuzz_bytes(&Vec::from_iter(seeds), move |input| {
        let header = FrameHeader { number: 1, first_file_number: 1, ..FrameHeader::default() };
        let mut content = [&[0; HEADER_BYTES], input].concat();
        encode_frame(&mut content, header, 1);
        content.extend(input);
        runtime.block_on(async {
            let files = [(FileName::Log(1), content), (FileName::Log(2), input.to_vec())];
            let Ok(log) = recover_files(files.into()).await else { return false };
            log.purge(&Scheduler::default()).await.unwrap();
            assert_eq!(cut_power(&log, 3).load(), log.load());
            true
        })
    });
}
