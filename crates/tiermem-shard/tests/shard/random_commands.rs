//! Compares the shard with the model under random commands, any of which may be applied late
//! or repeatedly. After each step, the invariants hold and no released file has a reference.

use std::collections::{BTreeMap, BTreeSet};

use api::trace_read::Start;
use proptest::prelude::{any, proptest};
use proptest::test_runner::{Config, RngSeed};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use tiermem_proto::codec::version::Feature;

use crate::fixture::*;
use crate::model::{Group, compute_commit, compute_page, compute_read};
use crate::trace_merges::{build_merge, build_merge_command};

const NAMESPACES: [&str; 2] = ["n", "n\0"];
const GROUPS: [&str; 3] = ["a", "a\0", "b"];
const NAMES: [&str; 5] = ["a", "a\0", "ab", "b", "é"];
const BOUNDS: [&str; 6] = ["", "", "", "a", "ab", "b"];

struct Simulation {
    random: StdRng,
    shard: Shard,
    groups: BTreeMap<GroupKey, Group>,
    results: BTreeMap<RequestKey, WriteOutcome>,
    proposals: Vec<Command>,
    /// Proposals that have not been applied yet.
    delayed: Vec<Command>,
    released_files: BTreeSet<FileId>,
    /// The current boot of each node, and the sequence number of its open segment.
    holders: BTreeMap<u32, (u8, u64)>,
    payload_count: u64,
    /// By the sequence number of each replacement or merged payload, the originals of its bytes.
    origins: BTreeMap<u64, Vec<ByteId>>,
    has_object_ttls: bool,
    has_merges: bool,
}

impl Simulation {
    fn choose_name(&mut self, names: &[&str]) -> String {
        (*names.choose(&mut self.random).unwrap()).to_owned()
    }

    fn choose_group(&mut self) -> GroupKey {
        create_key(&self.choose_name(&NAMESPACES), &self.choose_name(&GROUPS))
    }

    fn choose_length(&mut self) -> Option<u64> {
        *[None, None, Some(0), Some(1), Some(4), Some(u64::MAX)].choose(&mut self.random).unwrap()
    }

    fn choose_segments(&mut self, count: usize) -> Vec<Location> {
        // Short segments often lose all references, which lets a release overtake a delayed command.
        for (_, sequence) in self.holders.values_mut() {
            *sequence += u64::from(self.random.random_bool(0.3));
        }
        let holders = self.holders.iter().choose_multiple(&mut self.random, count).into_iter();
        holders.map(|(node, (boot, sequence))| locate_in_segment(*node, *boot, *sequence)).collect()
    }

    /// From cluster version 6 on, every second payload is compressed.
    fn create_payload(&self, logical_size: u32) -> NewPayload {
        let version = query::get_shard_extension(&*self.shard.snapshot()).unwrap().cluster_version;
        let payload = create_payload(self.payload_count, logical_size);
        match version.supports(Feature::COMPRESSION)
            && logical_size > 1
            && self.payload_count.is_multiple_of(2)
        {
            true => NewPayload { size: 1, uncompressed_size: Some(logical_size), ..payload },
            false => payload,
        }
    }

    /// Some lists exceed the budget of an inline deletion.
    fn create_payloads(&mut self) -> Vec<NewPayload> {
        let count = if self.random.random_bool(0.1) { 130 } else { self.random.random_range(0..3) };
        let locations = self.choose_segments(3);
        let create = |_| {
            self.payload_count += 1;
            let size = self.random.random_range(1..5);
            NewPayload { locations: locations.clone(), ..self.create_payload(size) }
        };
        (0..count).map(create).collect()
    }

    fn choose_ttl_us(&mut self) -> Option<u64> {
        (self.has_object_ttls && self.random.random()).then(|| self.random.random_range(1..40))
    }

    /// Creates a stamp or an expiry. Its time is the number of proposals.
    fn create_ttl_command(&mut self) -> Command {
        let (counter, time) =
            (self.shard.get_record().counter, TtlTime(self.proposals.len() as u64));
        match self.random.random() {
            true => Command::StampTtls { counter, time },
            false => Command::ExpireObjects { time, due_time: AgingTime(100) },
        }
    }

    /// Repeats the `ExpireObjects` with `outcome` until no object is due, and applies that to the model.
    fn finish_expiry(&mut self, command: &Command, time: TtlTime, mut outcome: Outcome) {
        let mut changed_groups = BTreeSet::new();
        while let Outcome::ExpiredObjects(groups) = outcome {
            changed_groups.extend(groups.into_iter().map(|(group, _)| group));
            let extension = query::get_shard_extension(&*self.shard.snapshot()).unwrap();
            if extension.get_first_object_expiry_time().is_none_or(|first_time| first_time >= time)
            {
                break;
            }
            outcome = self.shard.apply(command.clone());
        }
        for (key, group) in &mut self.groups {
            assert_eq!(group.expire_objects(time), changed_groups.contains(key), "{key:?}");
            if changed_groups.remove(key) {
                let version = self.shard.get_group(key).unwrap().version;
                assert!(version > std::mem::replace(&mut group.version, version));
            }
        }
        assert_eq!(changed_groups, BTreeSet::new());
    }

    fn create_operation(&mut self) -> Operation {
        let name = self.choose_name(&NAMES);
        if self.has_object_ttls && self.random.random_bool(0.2) {
            return Operation::SetTtl { name, ttl_us: self.choose_ttl_us() };
        }
        let payloads = self.create_payloads();
        let is_trace_name = name.len() == 1;
        match self.random.random_range(0..25) {
            20 | 21 => Operation::Trim {
                name,
                bound: TrimBound::BeforeOffset(self.random.random_range(0..150)),
            },
            22 | 23 => {
                Operation::Trim { name, bound: TrimBound::KeepLast(self.random.random_range(0..6)) }
            }
            0 => {
                let [prefix, start, end] = [(); 3].map(|()| self.choose_name(&BOUNDS));
                Operation::DeleteRange { prefix, start, end }
            }
            1 | 2 => Operation::Delete { name },
            choice if is_trace_name == (choice == 3) => Operation::Put {
                metadata: [(name.clone(), self.payload_count.to_string())].into(),
                name,
                kind: ObjectKind::Blob,
                if_absent: self.random.random_bool(0.3),
                payloads,
                document: None,
                ttl_us: self.choose_ttl_us(),
            },
            choice => {
                let mut remaining: u32 = payloads.iter().map(NewPayload::get_logical_size).sum();
                let mut record_sizes = Vec::new();
                while remaining > 0 || self.random.random_bool(0.3) {
                    record_sizes.push(self.random.random_range(0..=remaining.min(6)));
                    remaining -= record_sizes.last().unwrap();
                }
                let initial_offset = (choice >= 19).then(|| self.random.random_range(0..50));
                Operation::Append { name, record_sizes, payloads, initial_offset }
            }
        }
    }

    fn create_commit(&mut self) -> Command {
        let (group, name) = (self.choose_group(), self.choose_name(&NAMES));
        let version = self.groups.get(&group).map_or(0, |group| group.version);
        let conditions = match self.random.random_range(0..12) {
            0 => vec![Condition::GroupVersion(version)],
            1 => vec![Condition::ObjectVersion(name, version)],
            2 => vec![Condition::TraceLength(name, self.random.random_range(0..2))],
            _ => Vec::new(),
        };
        let mut operations =
            Vec::from_iter(self.random.random_bool(0.05).then_some(Operation::DeleteGroup));
        operations.extend((0..self.random.random_range(0..5)).map(|_| self.create_operation()));
        let due_time = AgingTime(self.random.random_range(0..1000));
        Command::Commit(Commit {
            conditions,
            due_time,
            ..self.shard.build_commit(&group, operations)
        })
    }

    fn create_relocation(&mut self) -> Command {
        let group = self.choose_group();
        let epoch = self.shard.begin_migration(&group);
        let count = self.random.random_range(0..4);
        let mut added = self.choose_segments(count);
        added.extend(self.random.random_bool(0.5).then(|| locate_in_pack(epoch)));
        let mut relocate = self.shard.build_relocation(epoch, &group, &added, &[]);
        let removed_mask: u8 = self.random.random();
        let payloads = self.shard.list_payloads(&group);
        for (change, (_, payload)) in relocate.groups[0].changes.iter_mut().zip(payloads) {
            change.removed = payload.locations;
            change
                .removed
                .retain(|copy| removed_mask >> copy.holder().unwrap_or_default().0 & 1 == 1);
        }
        let due_time = AgingTime(self.random.random_range(0..1000));
        let schedule = Schedule {
            observed_version: self.groups.get(&group).map_or(0, |group| group.version),
            group,
            observed_access_time: AgingTime(100),
            observed_requirement: Default::default(),
            observed_move_count: 0,
            due_time: AgingTime::NEVER,
            due_time_if_changed: due_time,
            history: Default::default(),
        };
        let tier = *[DurableTier::Nvme, DurableTier::Archive].choose(&mut self.random).unwrap();
        relocate.groups[0].cutover = Some(Cutover { tier, hold_time: None, schedule });
        Command::Relocate(relocate)
    }

    /// Replaces the first trimmed payload of a random group, if it has one.
    fn create_replacement(&mut self) -> Option<Command> {
        let (group, snapshot) = (self.choose_group(), self.shard.snapshot());
        let record = self.shard.get_group(&group)?;
        let payloads =
            trimmed_payloads::list_trimmed_payloads(&*snapshot, (&group, &record), &mut None, 100);
        let (trace, old) = payloads.unwrap().into_iter().next()?;
        assert!(record.may_have_trimmed_payloads());
        let (old_id, trimmed_bytes) = (old.record.id, old.trimmed_bytes as u32);
        self.payload_count += 1;
        let bytes = list_bytes(old_id.sequence, trimmed_bytes..old.record.get_logical_size());
        self.record_origins(bytes);
        let suffix = NewPayload {
            locations: self.choose_segments(3),
            ..self.create_payload(old.record.get_logical_size() - trimmed_bytes)
        };
        let replacements = vec![trimmed_payloads::PayloadReplacement { trace, old_id, suffix }];
        Some(trimmed_payloads::create_replacement_command(replacements, AgingTime(100)))
    }

    /// Merges the runs among most payloads of a random group.
    fn create_merge(&mut self) -> Option<Command> {
        let group = self.choose_group();
        let (record, payloads) = (self.shard.get_group(&group)?, self.shard.list_payloads(&group));
        let mut candidates = trace_merging::MergeCandidates::default();
        for (slot, payload) in &payloads {
            candidates.add_payload(*slot, payload, self.random.random_bool(0.9));
        }
        let runs =
            trace_merging::plan_runs(&*self.shard.snapshot(), (&group, &record), &candidates);
        let runs = Some(runs.unwrap()).filter(|runs| !runs.is_empty())?;
        let (epoch, mut merges) = (self.shard.begin_migration(&group), Vec::new());
        let mut locations = self.choose_segments(1);
        locations.push(locate_in_pack(epoch));
        let sizes = BTreeMap::from_iter(payloads.iter().map(|(_, p)| (p.id, p.get_logical_size())));
        for run in runs {
            let sources = run.source_ids.iter();
            let bytes =
                Vec::from_iter(sources.flat_map(|id| list_bytes(id.sequence, 0..sizes[id])));
            self.payload_count += 1;
            let payload = self.create_payload(bytes.len() as u32);
            self.record_origins(bytes);
            merges.push(build_merge(run, NewPayload { locations: locations.clone(), ..payload }));
        }
        Some(build_merge_command(epoch, merges))
    }

    /// Records that the latest payload is a copy of `bytes`.
    fn record_origins(&mut self, bytes: Vec<ByteId>) {
        let origins = bytes.into_iter().map(|byte| self.find_origin(byte)).collect();
        self.origins.insert(self.payload_count, origins);
    }

    fn find_origin(&self, (sequence, offset): ByteId) -> ByteId {
        self.origins.get(&sequence).map_or((sequence, offset), |bytes| bytes[offset as usize])
    }

    /// Creates a command, or changes the membership and returns an earlier command.
    fn create_command(&mut self) -> Command {
        let node = self.random.random_range(1..=5);
        let (boot, sequence) = self.holders[&node];
        let files = query::list_files(&*self.shard.snapshot(), None, usize::MAX).unwrap();
        assert!(files.is_sorted_by_key(|(file, _)| *file));
        let snapshot = self.shard.snapshot();
        let segments =
            (1..=5).flat_map(|node| query::list_segments(&*snapshot, NodeId(node)).unwrap());
        let segments = segments.map(|(id, record)| (FileId::Segment(id), record));
        let packs = query::list_packs(&*snapshot, None, usize::MAX).unwrap().into_iter();
        let packs = packs.map(|(id, record)| (FileId::Pack(id), record));
        assert_eq!(segments.chain(packs).collect::<Vec<_>>(), files);
        if self.has_object_ttls && self.random.random_bool(0.2) {
            return self.create_ttl_command();
        }
        if self.has_merges
            && self.random.random_bool(0.3)
            && let Some(command) = self.create_merge()
        {
            return command;
        }
        match self.random.random_range(0..48) {
            40.. => self.create_replacement().unwrap_or_else(|| self.create_commit()),
            0 => {
                let namespace = self.choose_name(&NAMESPACES);
                self.shard.build_namespace_deletion(&namespace)
            }
            1 => {
                let request_floor_us = self.shard.create_request().issue_time_us.saturating_sub(20);
                Command::CollectGarbage { request_floor_us }
            }
            2..=7 => self.create_relocation(),
            8 => {
                Command::CloseAttempts(self.shard.get_record().open_attempts.into_iter().collect())
            }
            9 => {
                let packs = files.iter().filter_map(|(file, _)| file.pack());
                Command::ForgetPacks(packs.collect())
            }
            10 => Command::MarkDamaged(
                files.choose(&mut self.random).map(|row| row.0).into_iter().collect(),
            ),
            11 => Command::FinishSegmentCheck {
                node: NodeId(node),
                boot: BootId([boot; 16]),
                damaged: Vec::new(),
            },
            12 => {
                let due_time = AgingTime(self.random.random_range(0..1000));
                Command::Touch(vec![Touch { group: self.choose_group(), time: due_time, due_time }])
            }
            24 | 25 => {
                let (group, time) =
                    (self.choose_group(), AgingTime(self.random.random_range(0..1000)));
                let slots = self.shard.list_payloads(&group).into_iter().map(|(slot, _)| slot);
                let slots = Some(slots.choose_multiple(&mut self.random, 5));
                Command::TouchPayloads(vec![parts::PayloadTouch {
                    probation_cutoff: AgingTime::NEVER,
                    group,
                    time,
                    slots,
                    requests_promotion: true,
                }])
            }
            13..=17 => {
                self.holders.insert(node, (boot, sequence + 1));
                let candidates: Vec<_> = (1..=boot)
                    .flat_map(|boot| {
                        (0..=sequence).map(move |sequence| locate_in_segment(node, boot, sequence))
                    })
                    .collect();
                build_release(
                    node,
                    boot,
                    sequence + 1,
                    &[self.random.random_range(0..4)],
                    &candidates,
                )
            }
            18..=23 if !self.proposals.is_empty() => {
                match self.random.random_range(0..12) {
                    0 => self.shard.remove_member(node),
                    1 => self.shard.rejoin(node, self.random.random_range(1..=boot)),
                    2 | 3 => {
                        self.holders.insert(node, (boot + 1, 0));
                        self.shard.rejoin(node, boot + 1);
                    }
                    _ => self
                        .holders
                        .iter()
                        .for_each(|(node, (boot, _))| self.shard.rejoin(*node, *boot)),
                }
                let delayed = self.random.random_bool(0.5).then(|| self.delayed.pop()).flatten();
                delayed.unwrap_or_else(|| self.proposals.choose(&mut self.random).unwrap().clone())
            }
            _ => self.create_commit(),
        }
    }

    fn apply_command(&mut self, command: Command) {
        let before = self.shard.get_record();
        let degraded_count = self.shard.audit().degraded_payload_count;
        match (&command, self.shard.apply_unverified(command.clone())) {
            (
                Command::Commit(Commit { request, .. }) | Command::DeleteNamespace { request, .. },
                Outcome::Write(outcome),
            ) => {
                if request.issue_time_us < before.request_floor_us {
                    assert_eq!(expect_refusal(outcome).kind(), ErrorKind::RequestExpired);
                } else if let Some(expected) = self.results.get(request) {
                    assert_eq!(&outcome, expected);
                } else {
                    self.check_write(&command, &outcome, before.counter + 1);
                    match outcome {
                        WriteOutcome::Applied { receipt, .. } => {
                            self.results.insert(*request, WriteOutcome::Duplicate(receipt))
                        }
                        WriteOutcome::StaleLocations(_) => None,
                        outcome => self.results.insert(*request, outcome),
                    };
                }
            }
            (&Command::StampTtls { counter, time }, _) => {
                self.groups.values_mut().for_each(|group| group.stamp_ttls(counter, time));
            }
            (&Command::ExpireObjects { time, .. }, outcome) => {
                self.finish_expiry(&command, time, outcome);
            }
            (_, Outcome::Released { segments, .. }) => {
                self.released_files.extend(segments.into_iter().map(FileId::Segment));
            }
            _ => {}
        }
        let new_degraded_count = self.shard.audit().degraded_payload_count;
        assert!(new_degraded_count <= degraded_count || matches!(command, Command::MarkDamaged(_)));
        let record = self.shard.get_record();
        for (file, row) in query::list_files(&*self.shard.snapshot(), None, usize::MAX).unwrap() {
            assert!(row.live_bytes == 0 || !self.released_files.contains(&file), "{file:?}");
            if matches!(file, FileId::Pack(pack) if is_pack_released(&record, pack, Some(&row))) {
                self.released_files.insert(file);
            }
        }
    }

    /// Checks the first execution of a write, and applies it to the model.
    fn check_write(&mut self, command: &Command, outcome: &WriteOutcome, version: u64) {
        let commit = match command {
            Command::Commit(commit) => commit,
            Command::DeleteNamespace { namespace, .. } => {
                assert!(matches!(outcome, WriteOutcome::Applied { .. }));
                return self.groups.retain(|key, _| key.decode_names()[1] != *namespace);
            }
            other => panic!("{other:?} is no write"),
        };
        match (compute_commit(self.groups.get(&commit.group).cloned(), commit, version), outcome) {
            (Ok((group, expected)), WriteOutcome::Applied { receipt, .. }) => {
                assert_eq!(*receipt, expected);
                self.groups.remove(&commit.group);
                self.groups.extend(group.map(|group| (commit.group.clone(), group)));
            }
            (Ok(_), WriteOutcome::StaleLocations(segments)) => assert!(!segments.is_empty()),
            (Err(kind), WriteOutcome::Refused(error)) => assert_eq!(error.kind(), kind),
            (expected, _) => {
                panic!("{commit:?} yielded {outcome:?}; expected error: {:?}", expected.err())
            }
        }
    }

    fn check_read(&mut self, key: &GroupKey) {
        let [prefix, start, end, cursor] = [(); 4].map(|()| self.choose_name(&BOUNDS));
        let position = self.choose_length();
        let request = api::ReadRequest {
            objects: vec![api::ObjectRead {
                name: self.choose_name(&NAMES),
                offset: self.choose_length().unwrap_or(0),
                length: self.choose_length(),
                metadata_only: self.random.random_bool(0.2),
                search_fields: false,
            }],
            ranges: vec![
                api::RangeRead { limit: 100, ..Default::default() },
                api::RangeRead {
                    range: Some(api::NameRange { prefix, start, end }),
                    reverse: self.random.random(),
                    limit: self.random.random_range(1..4),
                    cursor,
                    metadata_only: self.random.random(),
                },
            ],
            traces: vec![api::TraceRead {
                name: self.choose_name(&["a", "b"]),
                start: position.map(if self.random.random() { Start::Last } else { Start::Offset }),
                limit: self.choose_length(),
            }],
            ..Default::default()
        };
        let expected = compute_read(self.groups.get(key).unwrap_or(&Group::default()), &request);
        let mut actual = self.shard.read(key, &request).ok();
        for byte in actual.iter_mut().flat_map(|(_, data)| data) {
            *byte = self.find_origin(*byte);
        }
        // Trimmed records count in the size of their trace until they are collected.
        if let (Some((actual, _)), Some((expected, _))) = (&mut actual, &expected)
            && !erasure::get_garbage_queue(&*self.shard.snapshot()).unwrap().is_empty()
        {
            let actual = actual
                .objects
                .iter_mut()
                .chain(actual.ranges.iter_mut().flat_map(|r| &mut r.objects));
            let expected =
                expected.objects.iter().chain(expected.ranges.iter().flat_map(|r| &r.objects));
            for (actual, expected) in actual.zip(expected).filter(|(o, _)| o.trace_start_offset > 0)
            {
                actual.size = actual.size.min(expected.size);
            }
        }
        assert_eq!(actual, expected, "{key:?}: {request:?}");
    }

    fn check_listings(&mut self, namespace: &str) {
        let snapshot = self.shard.snapshot();
        let [prefix, cursor] = [(); 2].map(|()| self.choose_name(&["", "", "a", "n"]));
        let select = |names: BTreeSet<String>, limit| {
            let names =
                names.into_iter().filter(|name| name.starts_with(&prefix) && *name > cursor);
            let (names, next_cursor) = compute_page(names.collect(), limit);
            api::NamePage { names, next_cursor, ..Default::default() }
        };
        let keys = || self.groups.keys().map(GroupKey::decode_names);
        let page = query::list_namespaces(&*snapshot, "t", &prefix, &cursor, 1).unwrap();
        assert_eq!(page, select(keys().map(|[_, name, _]| name).collect(), 1));

        // A cursor may precede an empty last page while a deleted namespace is being collected.
        let (mut names, mut next_cursor) = (Vec::new(), Some(cursor.clone()));
        while let Some(cursor) = next_cursor {
            let page = query::list_groups(&*snapshot, "t", namespace, &prefix, &cursor, 2).unwrap();
            assert!(page.names.len() <= 2);
            names.extend(page.names);
            next_cursor = Some(page.next_cursor).filter(|cursor| !cursor.is_empty());
        }
        let groups = keys().filter(|names| names[1] == namespace).map(|[_, _, name]| name);
        assert_eq!(names, select(groups.collect(), usize::MAX).names);
    }
}

fn run_simulation(seed: u64, has_object_ttls: bool, has_merges: bool) {
    let mut simulation = Simulation {
        random: StdRng::seed_from_u64(seed),
        shard: Shard::new(),
        groups: BTreeMap::new(),
        results: BTreeMap::new(),
        proposals: Vec::new(),
        delayed: Vec::new(),
        released_files: BTreeSet::new(),
        holders: (1..=5).map(|node| (node, (1, 0))).collect(),
        payload_count: 0,
        origins: BTreeMap::new(),
        has_object_ttls,
        has_merges,
    };
    if has_object_ttls {
        simulation.shard.apply(Command::ActivateVersion(Feature::OBJECT_TTLS.get_first_version()));
    } else if seed.is_multiple_of(2) {
        simulation.shard.apply(Command::ActivateVersion(Feature::COMPRESSION.get_first_version()));
    }
    for _ in 0..200 {
        let command = simulation.create_command();
        simulation.proposals.push(command.clone());
        if simulation.random.random_bool(0.85) {
            simulation.apply_command(command);
        } else {
            simulation.delayed.push(command);
        }
        for namespace in NAMESPACES {
            simulation.check_listings(namespace);
            GROUPS.iter().for_each(|group| simulation.check_read(&create_key(namespace, group)));
        }
    }
    let Simulation { mut shard, .. } = simulation;
    shard.verify_batched_replay();
    for namespace in NAMESPACES {
        let command = shard.build_namespace_deletion(namespace);
        shard.apply(command);
    }
    shard.collect_garbage();
    assert_eq!((shard.audit(), shard.get_record().usage), Default::default());
}

proptest! {
    #![proptest_config(Config { cases: 48, max_shrink_iters: 0, rng_seed: RngSeed::Fixed(0), ..Default::default() })]

    #[test]
    fn shard_matches_the_model(seed in any::<u64>()) {
        run_simulation(seed, false, false);
    }

    #[test]
    fn shard_with_object_ttls_matches_the_model(seed in any::<u64>()) {
        run_simulation(seed, true, false);
    }

    #[test]
    fn shard_with_merges_matches_the_model(seed in any::<u64>()) {
        run_simulation(seed, true, true);
    }
}
