//! Fuzz tests of commands and index rows: whatever decodes changes a shard, which is then queried.

use std::time::Duration;

use bytes::Bytes;
use tiermem_fuzz::fuzz_bytes;
use tiermem_shard::erasure::ErasureStep;
use tiermem_storage::index::{IndexRead, Transaction};

use tiermem_proto::boundary::encode_after_group;

use crate::fixture::*;

/// A shard with objects, a trace, an archive copy, overrides and garbage, and one command of each
/// kind that is valid for it.
fn create_shard_and_commands() -> (Shard, Vec<Command>) {
    let mut shard = Shard::new();
    let (group, other_group) = (create_key("n", "g"), create_key("deleted", "g"));
    let build_operations = |sequence| {
        vec![
            build_put("state", vec![create_payload(sequence, 10)]),
            build_append("trace", vec![create_payload(sequence + 1, 20)]),
        ]
    };
    shard.commit(&group, build_operations(1));
    shard.commit(&other_group, build_operations(3));
    // Enough records for several chunk rows.
    for sequence in 10..20 {
        let (record_sizes, payloads) = (vec![1; 20], vec![create_payload(sequence, 20)]);
        shard.commit(
            &group,
            vec![Operation::Append {
                name: "trace".into(),
                record_sizes,
                payloads,
                initial_offset: None,
            }],
        );
    }
    let deletion = shard.build_namespace_deletion("deleted");
    shard.apply(deletion);
    let (time, node, boot) = (AgingTime(300), NodeId(1), BootId([1; 16]));
    let build_override = |shard: &mut Shard, address| {
        let (request, ttl) = (shard.create_request(), Some(Some(Duration::from_secs(1))));
        Command::SetOverrides(OverrideChange { request, address, target: None, ttl, time })
    };
    let namespace = OverrideAddress::Namespace { tenant: "t".into(), namespace: "n".into() };
    let namespace_override = build_override(&mut shard, namespace);
    shard.apply(namespace_override);
    let epoch = shard.begin_migration(&group);
    let pack = locate_in_pack(epoch);
    shard.relocate(&shard.build_relocation(epoch, &group, &[pack], &[])).unwrap();

    let record = shard.get_group(&group).unwrap();
    let schedule = Schedule {
        group: group.clone(),
        observed_version: record.version,
        observed_access_time: AgingTime(100),
        observed_requirement: Requirement::default(),
        observed_move_count: 0,
        due_time: time,
        due_time_if_changed: time,
        history: Bytes::new(),
    };
    let mut relocate = shard.build_relocation(epoch, &group, &[], &[1, 2, 3].map(locate_on_node));
    relocate.groups[0].cutover =
        Some(Cutover { tier: DurableTier::Archive, hold_time: None, schedule: schedule.clone() });
    let deletes = vec![
        Operation::Delete { name: "trace".into() },
        Operation::DeleteRange { prefix: "s".into(), start: "s".into(), end: "t".into() },
    ];
    let commits = [build_operations(5), deletes, vec![Operation::DeleteGroup]]
        .map(|operations| Command::Commit(shard.build_commit(&group, operations)));
    let mut commands = vec![
        shard.build_namespace_deletion("n"),
        build_override(&mut shard, OverrideAddress::Group(group.clone())),
        build_release(1, 1, 1, &[0], &[locate_on_node(1)]),
        Command::Touch(vec![Touch { group: group.clone(), time, due_time: time }]),
        Command::Schedule(vec![schedule]),
        Command::RecordDramEntries { groups: vec![group.clone()], time },
        Command::SetDramHold { group: group.clone(), is_held: true },
        Command::BeginMigration(vec![group.clone()]),
        Command::Relocate(relocate),
        Command::CloseAttempts(vec![epoch]),
        Command::Upload(tiermem_shard::uploads::UploadStep::Fence(Vec::from_iter(pack.pack()))),
        Command::ForgetPacks(pack.pack().into_iter().collect()),
        Command::MarkDamaged(vec![pack.file]),
        Command::FinishSegmentCheck { node, boot, damaged: Vec::new() },
        Command::SetExcludedHolders([node].into()),
        Command::SetPolicyFingerprint(1),
        Command::EnablePromptScheduling,
        Command::RaiseTtlStart { group: group.clone(), time: TtlTime(time.0) },
        Command::StampTtls { counter: record.version, time: TtlTime(time.0) },
        Command::CollectGarbage { request_floor_us: 2 },
        Command::Erasure(ErasureStep::ConfirmNode { node, count: 1 }),
        Command::KeepHalf { half: Half::Lower, key: encode_after_group(&group) },
        Command::ExpireObjects { time: TtlTime(1 << 40), due_time: time },
        Command::SetKindTargets { targets: KindTargets::default(), time },
        Command::Expire { groups: vec![(group, record.version)], time: TtlTime(1 << 40) },
    ];
    commands.extend(commits);
    (shard, commands)
}

/// Runs the queries that decode each table, and returns whether all succeeded.
fn run_queries(index: &dyn IndexRead) -> bool {
    let (group, end_time) = (create_key("n", "g"), AgingTime(u64::MAX));
    let request = api::ReadRequest {
        objects: vec![api::ObjectRead { name: "state".into(), ..Default::default() }],
        ranges: vec![api::RangeRead::default()],
        traces: [None, Some(api::trace_read::Start::Last(60))]
            .map(|start| api::TraceRead { name: "trace".into(), start, limit: None })
            .into(),
        ..Default::default()
    };
    let results = [
        query::plan_read(index, &group, &request).is_ok(),
        query::list_payloads(index, &group, Slot::default(), 100).is_ok(),
        query::list_group_records(index, None, 100).is_ok(),
        query::list_groups(index, "t", "n", "", "", 100).is_ok(),
        query::list_namespaces(index, "t", "", "", 100).is_ok(),
        query::list_due_groups(index, None, end_time, 100).is_ok(),
        query::list_expired_groups(index, TtlTime::NEVER, 100).is_ok(),
        query::list_dram_groups(index, None, 100).is_ok(),
        query::list_files(index, None, 100).is_ok(),
        query::has_garbage(index, 0).is_ok(),
        erasure::list_unredacted_results(index, &mut None, 100).is_ok(),
    ];
    !results.contains(&false)
}

#[test]
fn fuzz_shard_commands() {
    let (shard, mut commands) = create_shard_and_commands();
    commands.retain(|command| !matches!(command, Command::Commit(_)));
    // Only the recorded entries have positional commits. No byte may follow the first 50, of format 3.
    let recorded =
        crate::entries::decode_recorded_log().into_iter().map(|(entry, ..)| entry.to_vec());
    let commits = recorded.skip(50).filter(|entry| entry[0] == 0).step_by(40);
    let collection = encode_entry(&Command::CollectGarbage { request_floor_us: 0 });
    let entries = commands.iter().map(encode_entry).chain(commits);
    let seeds = Vec::from_iter(entries.map(|entry| [&[2], &entry[..], &collection].concat()));
    fuzz_bytes(&seeds, move |input| {
        let Ok(commands) = codec::decode::<Vec<Command>>(input) else { return false };
        let snapshot = shard.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        let commands = commands.into_iter().map(|command| Ok((&shard.membership, command)));
        apply_batch(&mut transaction, commands).is_ok() && run_queries(&transaction)
    });
}

#[test]
fn fuzz_tagged_commit() {
    let (shard, mut commands) = create_shard_and_commands();
    commands.retain(|command| matches!(command, Command::Commit(_)));
    commands.push(crate::entries::create_commit_with_all_fields());
    let seeds: Vec<_> = commands.iter().map(encode_entry).collect();
    fuzz_bytes(&seeds, move |input| {
        let Ok(command) = decode_entry(&Bytes::copy_from_slice(input)) else { return false };
        let snapshot = shard.snapshot();
        let mut transaction = Transaction::new(&*snapshot);
        apply(&mut transaction, &shard.membership, command).is_ok() && run_queries(&transaction)
    });
}

/// The input is a row, which replaces the row with its key or is added. No command is applied,
/// because `apply` assumes that no counter is near `u64::MAX`.
#[test]
fn fuzz_index_row() {
    let (shard, _) = create_shard_and_commands();
    let seeds: Vec<_> = (shard.list_rows().iter())
        .map(|(key, value)| [&[key.len() as u8][..], key, value].concat())
        .collect();
    fuzz_bytes(&seeds, move |input| {
        let row = input.split_first().and_then(|(length, row)| row.split_at_checked(*length as _));
        let Some((key, value)) = row else { return false };
        let snapshot = shard.snapshot();
        let mut index = Transaction::new(&*snapshot);
        index.put(key, value);
        run_queries(&index)
    });
}

/// Sets each byte of each row to zero in turn, which includes every small counter.
#[test]
fn counter_that_is_too_low_is_an_error() {
    let (shard, mut commands) = create_shard_and_commands();
    commands.push(Command::CollectGarbage { request_floor_us: 0 });
    let (snapshot, mut detected_count) = (shard.snapshot(), 0);
    for (key, value) in shard.list_rows() {
        for index in (0..value.len()).filter(|index| value[*index] != 0) {
            let mut changed_value = value.to_vec();
            changed_value[index] = 0;
            for command in &commands {
                let mut transaction = Transaction::new(&*snapshot);
                transaction.put(&key[..], &changed_value);
                // The version counter is no sum of other rows.
                if query::get_shard(&transaction).is_ok_and(|record| record.counter == 0) {
                    continue;
                }
                let result = apply(&mut transaction, &shard.membership, command.clone());
                detected_count +=
                    usize::from(result.is_err_and(|e| e.to_string().contains("disagree")));
            }
        }
    }
    assert!(detected_count > 0);
}
