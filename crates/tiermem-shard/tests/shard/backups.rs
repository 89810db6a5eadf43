//! The record of backups, and the packs that it pins.

use tiermem_proto::boundary::encode_after_group;
use tiermem_shard::backup::{Backup, BackupState, BackupStep, get_backups, has_foreign_rows};

use crate::fixture::*;

fn begin_backup(shard: &mut Shard) -> u64 {
    match shard.apply(Command::Backup(BackupStep::Begin)) {
        Outcome::Began(epoch) => epoch.0,
        other => panic!("BackupStep::Begin yielded {other:?}"),
    }
}

fn complete_backup(shard: &mut Shard, number: u64) -> Outcome {
    let backup = Backup { number, counter: shard.get_record().counter, ..Backup::default() };
    shard.apply(Command::Backup(BackupStep::Complete { backup, needs_sweep: false }))
}

pub fn create_backup(shard: &mut Shard) -> u64 {
    let number = begin_backup(shard);
    assert_eq!(complete_backup(shard, number), Outcome::Began(Epoch(number)));
    number
}

pub fn create_archived_group(shard: &mut Shard, group: &GroupKey) -> Location {
    shard.commit(group, vec![build_put("a", vec![create_payload(1, 5)])]);
    let epoch = shard.begin_migration(group);
    shard.relocate(&shard.build_relocation(epoch, group, &[locate_in_pack(epoch)], &[])).unwrap();
    shard.apply(Command::CloseAttempts(vec![epoch]));
    locate_in_pack(epoch)
}

pub fn is_pinned(shard: &Shard, location: Location) -> bool {
    let file = shard.get_file(location).unwrap();
    get_backups(&*shard.snapshot()).unwrap().pins_pack(location.pack().unwrap(), &file)
}

pub fn get_state(shard: &Shard) -> BackupState {
    query::get_shard_extension(&*shard.snapshot()).unwrap().backup_state
}

#[test]
fn pack_is_pinned_by_exactly_the_backups_that_may_refer_to_it() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    create_backup(&mut shard);
    let location = create_archived_group(&mut shard, &group);
    let (referring, concurrent) = (create_backup(&mut shard), begin_backup(&mut shard));
    shard.commit(&group, vec![Operation::DeleteGroup]);
    shard.apply(Command::Backup(BackupStep::Expire(vec![referring])));
    assert!(is_pinned(&shard, location));
    complete_backup(&mut shard, concurrent);
    create_backup(&mut shard);
    assert!(is_pinned(&shard, location));
    shard.apply(Command::Backup(BackupStep::Expire(vec![concurrent])));
    assert!(!is_pinned(&shard, location));
    shard.verify_batched_replay();
}

#[test]
fn only_changes_of_data_outdate_a_backup() {
    let (mut shard, group) = (Shard::new(), create_key("n", "g"));
    create_archived_group(&mut shard, &group);
    assert_eq!(get_state(&shard), BackupState::Never);
    create_backup(&mut shard);
    shard.apply(Command::CollectGarbage { request_floor_us: 1 });
    shard.apply(build_release(1, 1, 0, &[], &[]));
    assert_eq!(get_state(&shard), BackupState::Current);
    let deletion = shard.build_namespace_deletion("n");
    shard.apply(deletion);
    assert_eq!(get_state(&shard), BackupState::Outdated);

    let (deposed, number) = (begin_backup(&mut shard), begin_backup(&mut shard));
    assert_eq!(complete_backup(&mut shard, deposed), Outcome::Done);
    shard.apply(Command::Backup(BackupStep::Abandon(number)));
    assert_eq!(get_state(&shard), BackupState::Outdated);
}

#[test]
fn parent_of_a_split_pins_the_packs_of_its_child() {
    for half in [Half::Lower, Half::Upper] {
        let (mut shard, group) = (Shard::new(), create_key("n", "upper"));
        let location = create_archived_group(&mut shard, &group);
        let puts =
            (0..400).map(|index| build_put(&index.to_string(), vec![create_payload(index, 1)]));
        shard.commit(&group, puts.collect());
        create_backup(&mut shard);
        shard.apply(Command::KeepHalf { half, key: encode_after_group(&create_key("n", "lower")) });
        while has_foreign_rows(&*shard.snapshot()).unwrap() {
            shard.apply(Command::CollectGarbage { request_floor_us: 0 });
        }
        assert_eq!(shard.list_payloads(&group).is_empty(), half == Half::Lower);
        assert_eq!(is_pinned(&shard, location), half == Half::Lower);
        assert_eq!(get_state(&shard), BackupState::Outdated);
    }
}
