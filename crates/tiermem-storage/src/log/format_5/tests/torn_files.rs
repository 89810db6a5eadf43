//! The log after a power loss during a write or a purge, with files that mix their old and new bytes.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::{EngineWriter, FILE_BYTES, StoredLogs, generate_write, read_logs};
use crate::log::format_5::files::list_log_files;
use crate::log::format_5::reader::SYNC_MARKER_FILE;

const SECTOR_BYTES: usize = 512;

/// The content of each file, by name.
type Image = BTreeMap<String, Vec<u8>>;

fn read_image(directory: &Path) -> Image {
    let paths = list_log_files(directory).unwrap().into_iter().map(|(_, path)| path);
    let read_file = |path: std::path::PathBuf| {
        (path.file_name().unwrap().to_str().unwrap().to_owned(), fs::read(&path).unwrap())
    };
    paths.chain([directory.join(SYNC_MARKER_FILE)]).map(read_file).collect()
}

/// Returns the images before and after `run_step`. The second also has the deleted files with their last
/// content, because a rotation truncates a file before the step deletes it.
fn record_step(directory: &Path, run_step: impl FnOnce()) -> [Image; 2] {
    let (before, links) = (read_image(directory), tempfile::tempdir().unwrap());
    for name in before.keys() {
        fs::hard_link(directory.join(name), links.path().join(name)).unwrap();
    }
    run_step();
    let mut after = read_image(links.path());
    after.extend(read_image(directory));
    [before, after]
}

/// Returns a state between `before` and `after`, in which one changed file with `extension` is torn.
/// The earlier files are complete, because a rotation syncs them, and no file has been deleted yet.
fn tear_image(
    random: &mut SmallRng,
    [before, after]: [&Image; 2],
    extension: &str,
    tear_file: fn(&mut SmallRng, &mut Vec<u8>, &[u8]),
) -> Image {
    let is_changed =
        |name: &&String| name.ends_with(extension) && before.get(*name) != after.get(*name);
    let changed_names = Vec::from_iter(after.keys().filter(is_changed));
    let mut image = before.clone();
    let Some(&torn_name) = changed_names.choose(random) else { return image };
    for (name, content) in after {
        if name == torn_name {
            tear_file(random, image.entry(name.clone()).or_default(), content);
        } else if name != SYNC_MARKER_FILE && (name < torn_name || !name.ends_with(extension)) {
            image.insert(name.clone(), content.clone());
        }
    }
    image
}

/// Writes any subset of the sectors of `written` to `content`.
fn write_random_sectors(random: &mut SmallRng, content: &mut Vec<u8>, written: &[u8]) {
    content.resize(content.len().max(written.len()), 0);
    for (sector, written) in content.chunks_mut(SECTOR_BYTES).zip(written.chunks(SECTOR_BYTES)) {
        if random.random_bool(0.7) {
            sector[..written.len()].copy_from_slice(written);
        }
    }
}

/// Writes a prefix of `written` to `content`. A purge syncs each write, so it leaves no earlier gap.
fn write_random_prefix(random: &mut SmallRng, content: &mut Vec<u8>, written: &[u8]) {
    let end = written.iter().rposition(|byte| *byte != 0).map_or(0, |index| index + 1);
    let length = random.random_range(0..=end);
    let length = length - length % SECTOR_BYTES;
    content.resize(content.len().max(length), 0);
    content[..length].copy_from_slice(&written[..length]);
}

fn recover_image(image: &Image) -> StoredLogs {
    let directory = tempfile::tempdir().unwrap();
    for (name, content) in image {
        fs::write(directory.path().join(name), content).unwrap();
    }
    read_logs(directory.path()).unwrap()
}

#[test]
fn torn_write_is_recovered_completely_or_not_at_all() {
    let (directory, random) = (tempfile::tempdir().unwrap(), &mut SmallRng::seed_from_u64(0));
    let mut writer = EngineWriter::create(directory.path(), FILE_BYTES);
    let (mut kept_count, mut dropped_count) = (0, 0);
    for term in 1..=120 {
        let (before, previous_model) = (read_image(directory.path()), writer.model.clone());
        writer.write_batch(vec![generate_write(random, &previous_model, term)], true);
        let after = read_image(directory.path());
        let image = tear_image(random, [&before, &after], ".raftlog", write_random_sectors);
        let recovered = recover_image(&image);
        assert!(recovered == writer.model || recovered == previous_model, "term={term}");
        kept_count += u32::from(recovered != previous_model);
        dropped_count += u32::from(recovered != writer.model);
        if term % 40 == 0 {
            writer.engine.purge_manager().must_rewrite_append_queue(None, None);
        }
    }
    assert!(kept_count > 0 && dropped_count > 0, "{kept_count} kept, {dropped_count} dropped");
}

#[test]
fn torn_purge_loses_no_entry() {
    let directory = tempfile::tempdir().unwrap();
    let (path, random) = (directory.path(), &mut SmallRng::seed_from_u64(0));
    let mut writer = EngineWriter::create(path, FILE_BYTES);
    // From the second round on, only the rewrite files have the older entries.
    for term in 1..=4 {
        for _ in 0..40 {
            writer.write_batch(vec![generate_write(random, &writer.model, term)], true);
        }
        let manager = writer.engine.purge_manager();
        let steps = [
            record_step(path, || manager.must_rewrite_append_queue(None, None)),
            record_step(path, || manager.must_rewrite_rewrite_queue()),
        ];
        for [before, after] in &steps {
            assert!(before != after, "a step of the purge has changed no file in term {term}");
            for _ in 0..8 {
                let image = tear_image(random, [before, after], ".rewrite", write_random_prefix);
                assert_eq!(recover_image(&image), writer.model, "term={term}");
            }
        }
    }
}
