//! The actions of the cutover model.

use bytes::Bytes;
use tiermem_proto::{AgingTime, BootId, Epoch, FileId, Location, PayloadId, SegmentId};
use tiermem_shard::{
    Command, Commit, Cutover, GroupRelocation, LocationChange, NewPayload, ObjectKind, Operation,
    Outcome, Relocate, RequestKey, Schedule, SegmentFence, Slot, WriteOutcome, is_pack_released,
};

use super::state::{
    Attempt, HOLDER, PayloadCopy, Release, State, create_boot_id, create_group_key,
    list_local_copies,
};
use super::{CutoverModel, Rule};

const PAYLOAD_BYTES: u32 = 1;

/// The `Relocate` entries of an attempt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Adds the new locations.
    Stage,
    /// Adds the new locations, removes the old ones and sets the tier.
    Cutover,
    /// Removes the old locations.
    Release,
}

/// One step. Writes, attempts and releases are numbered in order of creation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    /// Fsyncs the payload of the next write on three nodes, and proposes its commit.
    StorePayload,
    /// Applies a proposed commit.
    Commit { write: usize },
    /// Applies the deletion of the group.
    DeleteGroup,
    /// Applies `BeginMigration` for the next attempt.
    Begin { is_demotion: bool },
    /// Copies the live payload to new segments, or sends the PUT of a pack.
    CopyPayload { attempt: usize },
    /// A PUT takes effect.
    PutPack { attempt: usize },
    /// Applies a `Relocate` entry.
    Relocate { attempt: usize, step: Step },
    /// Applies `CloseAttempts`.
    Close { attempt: usize },
    /// The pack loop or the orphan sweep finds the pack released, and sends a DELETE.
    SendDelete { attempt: usize },
    /// A DELETE takes effect.
    DeletePack { attempt: usize },
    /// Applies `ForgetPacks`.
    ForgetPack { attempt: usize },
    /// The holder begins a new boot with its current disk.
    RestartHolder,
    /// Applies the `Rejoin` entry of that boot.
    Rejoin,
    /// Applies `FinishSegmentCheck` for the rejoined boot.
    FinishSegmentCheck,
    /// The holder proposes to fence and release all its segments.
    ProposeRelease,
    /// Applies `ReleaseSegments`. The holder deletes the released segments at once.
    ApplyRelease { release: usize },
    /// In a variant, the holder deletes the segments without a reference.
    DeleteUnreferencedSegments,
    /// In a variant, an attempt deletes the old copies when it proposes its cutover.
    DeleteSources { attempt: usize },
}

impl CutoverModel {
    fn has_rule(&self, rule: Rule) -> bool {
        self.removed_rule != Some(rule)
    }

    /// The segment sequence number of an attempt. The lower numbers belong to the writes.
    fn get_attempt_sequence(&self, attempt: usize) -> u64 {
        u64::from(self.bounds.overwrites) + 1 + attempt as u64
    }

    pub(super) fn list_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let bounds = self.bounds;
        let has_rejoined = state.rejoined_boot == state.holder_boot;
        let conditional_actions = [
            (state.write_boots.len() <= bounds.overwrites.into(), Action::StorePayload),
            (true, Action::DeleteGroup),
            (state.attempts.len() < bounds.attempts.into(), Action::Begin { is_demotion: true }),
            (state.attempts.len() < bounds.attempts.into(), Action::Begin { is_demotion: false }),
            (state.holder_boot < bounds.restarts, Action::RestartHolder),
            (!has_rejoined, Action::Rejoin),
            (state.rejoined_boot > 0, Action::FinishSegmentCheck),
            (state.releases.len() < bounds.releases.into(), Action::ProposeRelease),
            (!self.has_rule(Rule::SegmentFence), Action::DeleteUnreferencedSegments),
        ];
        actions.extend(conditional_actions.into_iter().filter_map(select_enabled_action));
        actions.extend((0..state.write_boots.len()).map(|write| Action::Commit { write }));
        actions.extend((0..state.releases.len()).map(|release| Action::ApplyRelease { release }));
        for (attempt, record) in state.attempts.iter().enumerate() {
            let is_durable = record.copy.as_ref().is_some_and(|copy| copy.is_durable);
            let has_pack = record.is_demotion && record.copy.is_some();
            let may_delete = has_pack && !record.is_delete_sent && self.is_released(state, record);
            let may_copy = record.copy.is_none() && state.expected_payload.is_some();
            let deletes_early = !self.has_rule(Rule::ReleaseAfterCutover);
            let conditional_actions = [
                (may_copy, Action::CopyPayload { attempt }),
                (has_pack, Action::PutPack { attempt }),
                (is_durable, Action::Relocate { attempt, step: Step::Stage }),
                (is_durable, Action::Relocate { attempt, step: Step::Cutover }),
                (is_durable, Action::Relocate { attempt, step: Step::Release }),
                (true, Action::Close { attempt }),
                (may_delete, Action::SendDelete { attempt }),
                (record.is_delete_sent, Action::DeletePack { attempt }),
                (record.is_delete_sent, Action::ForgetPack { attempt }),
                (is_durable && deletes_early, Action::DeleteSources { attempt }),
            ];
            actions.extend(conditional_actions.into_iter().filter_map(select_enabled_action));
        }
    }

    fn is_released(&self, state: &State, attempt: &Attempt) -> bool {
        let file = state.get_file(FileId::Pack(attempt.get_pack()));
        match self.has_rule(Rule::PackFence) {
            true => is_pack_released(&state.get_shard(), attempt.get_pack(), file.as_ref()),
            false => file.is_none_or(|file| file.live_bytes == 0),
        }
    }

    pub(super) fn apply_action(&self, state: &mut State, action: Action) {
        match action {
            Action::StorePayload => {
                write_segments(state, state.write_boots.len() as u64);
                state.write_boots.push(state.holder_boot);
            }
            Action::Commit { write } => commit_write(state, write),
            Action::DeleteGroup => {
                if apply_commit(state, u8::MAX, Operation::DeleteGroup) {
                    state.expected_payload = None;
                    fence_attempts(state);
                }
            }
            Action::Begin { is_demotion } => begin_attempt(state, is_demotion),
            Action::CopyPayload { attempt } => self.copy_payload(state, attempt),
            Action::PutPack { attempt } => {
                let record = &mut state.attempts[attempt];
                state.files.insert(FileId::Pack(record.get_pack()));
                record.copy.as_mut().expect("the PUT was sent").is_durable = true;
            }
            Action::Relocate { attempt, step } => self.relocate_payload(state, attempt, step),
            Action::Close { attempt } => {
                state.attempts[attempt].is_fenced = true;
                let epoch = Epoch(state.attempts[attempt].epoch);
                state.apply_command(Command::CloseAttempts(vec![epoch]));
            }
            Action::SendDelete { attempt } => state.attempts[attempt].is_delete_sent = true,
            Action::DeletePack { attempt } => {
                state.files.remove(&FileId::Pack(state.attempts[attempt].get_pack()));
            }
            Action::ForgetPack { attempt } => {
                state.apply_command(Command::ForgetPacks(vec![state.attempts[attempt].get_pack()]));
            }
            Action::RestartHolder => state.holder_boot += 1,
            Action::Rejoin => state.rejoined_boot += 1,
            Action::FinishSegmentCheck => {
                let (boot, damaged) = (create_boot_id(state.rejoined_boot), Vec::new());
                state.apply_command(Command::FinishSegmentCheck { node: HOLDER, boot, damaged });
            }
            Action::ProposeRelease => {
                let candidates = state.list_segments().collect();
                state.releases.push(Release { boot: state.holder_boot, candidates });
            }
            Action::ApplyRelease { release } => self.release_segments(state, release),
            Action::DeleteUnreferencedSegments => {
                let is_unreferenced =
                    |id: &SegmentId| state.get_file(FileId::Segment(*id)).is_none();
                let segments = state.list_segments().filter(is_unreferenced).collect();
                delete_segments(state, segments);
            }
            Action::DeleteSources { attempt } => {
                for file in state.attempts[attempt].copy.iter().flat_map(|copy| &copy.sources) {
                    state.files.remove(file);
                }
            }
        }
    }

    fn copy_payload(&self, state: &mut State, attempt: usize) {
        let (slot, payload) = state.list_payloads().pop().expect("the group has a payload");
        let is_demotion = state.attempts[attempt].is_demotion;
        let targets = match is_demotion {
            true => vec![FileId::Pack(state.attempts[attempt].get_pack())],
            false => write_segments(state, self.get_attempt_sequence(attempt)),
        };
        state.attempts[attempt].copy = Some(PayloadCopy {
            version: slot.version,
            id: payload.id,
            sources: payload.locations.iter().map(|location| location.file).collect(),
            targets,
            is_durable: !is_demotion,
        });
    }

    fn relocate_payload(&self, state: &mut State, attempt: usize, step: Step) {
        let record = &state.attempts[attempt];
        let mut relocate = build_relocation(record, step);
        if !self.has_rule(Rule::EpochCheck) {
            // The check passes for an entry that always names the current epoch.
            relocate.epoch = state.get_group().map_or(relocate.epoch, |g| g.placement.epoch);
        }
        let get_placement = |state: &State| {
            (state.get_group().map(|group| group.placement.tier), state.list_payloads())
        };
        let fenced_placement = record.is_fenced.then(|| get_placement(state));
        state.apply_command(Command::Relocate(relocate));
        state.has_fenced_change |= fenced_placement.is_some_and(|old| old != get_placement(state));
    }

    /// The fence covers the candidates of the proposing boot, even those that a commit or an
    /// attempt is about to refer to. The segments that were not yet written are its exceptions.
    fn release_segments(&self, state: &mut State, release: usize) {
        let Release { boot, candidates } = state.releases[release].clone();
        let below_sequence = self.get_attempt_sequence(self.bounds.attempts.into());
        let boot = create_boot_id(boot);
        let exceptions = (0..below_sequence)
            .filter(|&sequence| !candidates.contains(&SegmentId { node: HOLDER, boot, sequence }));
        let fence = SegmentFence { boot, below_sequence, exceptions: exceptions.collect() };
        match state.apply_command(Command::ReleaseSegments { node: HOLDER, fence, candidates }) {
            Outcome::Released { segments, .. } => delete_segments(state, segments),
            other => panic!("ReleaseSegments had the outcome {other:?}"),
        }
    }
}

fn select_enabled_action((is_enabled, action): (bool, Action)) -> Option<Action> {
    is_enabled.then_some(action)
}

fn write_segments(state: &mut State, sequence: u64) -> Vec<FileId> {
    let copies = list_local_copies(state.holder_boot, sequence);
    let own_copies = copies.iter().filter(|location| location.holder() == Some(HOLDER));
    state.files.extend(own_copies.map(|location| location.file));
    copies.iter().map(|location| location.file).collect()
}

fn delete_segments(state: &mut State, segments: Vec<SegmentId>) {
    for segment in segments {
        state.files.remove(&FileId::Segment(segment));
    }
}

fn fence_attempts(state: &mut State) {
    state.attempts.iter_mut().for_each(|attempt| attempt.is_fenced = true);
}

fn begin_attempt(state: &mut State, is_demotion: bool) {
    let outcome = state.apply_command(Command::BeginMigration(vec![create_group_key()]));
    let Outcome::Began(Epoch(epoch)) = outcome else {
        panic!("BeginMigration had the outcome {outcome:?}");
    };
    fence_attempts(state);
    let is_fenced = state.expected_payload.is_none();
    state.attempts.push(Attempt {
        epoch,
        is_demotion,
        copy: None,
        is_fenced,
        is_delete_sent: false,
    });
}

fn commit_write(state: &mut State, write: usize) {
    let id = PayloadId { boot: BootId::default(), sequence: write as u64 };
    let locations = list_local_copies(state.write_boots[write], write as u64);
    let operation = Operation::Put {
        name: "o".to_owned(),
        kind: ObjectKind::State,
        metadata: Default::default(),
        if_absent: false,
        payloads: vec![NewPayload {
            id,
            size: PAYLOAD_BYTES,
            checksum: 0,
            locations,
            inline_data: None,
            uncompressed_size: None,
        }],
        document: None,
        ttl_us: None,
    };
    if apply_commit(state, write as u8, operation) {
        state.expected_payload = Some(id);
    }
}

/// Returns whether this command applied the commit.
fn apply_commit(state: &mut State, request_number: u8, operation: Operation) -> bool {
    let request = RequestKey { issue_time_us: 1, nonce: [request_number; 16] };
    let outcome = state.apply_command(Command::Commit(Commit {
        due_time: AgingTime::NEVER,
        ..Commit::new(request, create_group_key(), vec![operation])
    }));
    matches!(outcome, Outcome::Write(WriteOutcome::Applied { .. }))
}

fn build_relocation(attempt: &Attempt, step: Step) -> Relocate {
    let copy = attempt.copy.as_ref().expect("the attempt has copied a payload");
    let list_locations = |files: &[FileId], is_included: bool| {
        let files = files.iter().filter(|_| is_included);
        files.map(|file| Location { file: *file, offset: 0 }).collect::<Vec<_>>()
    };
    let change = LocationChange {
        slot: Slot { version: copy.version, ordinal: 0 },
        id: copy.id,
        added: list_locations(&copy.targets, step != Step::Release),
        removed: list_locations(&copy.sources, step != Step::Stage),
    };
    let cutover = (step == Step::Cutover).then(|| Cutover {
        tier: attempt.get_target_tier(),
        hold_time: None,
        schedule: Schedule {
            group: create_group_key(),
            observed_version: copy.version,
            observed_access_time: AgingTime(0),
            observed_requirement: Default::default(),
            observed_move_count: 0,
            due_time: AgingTime::NEVER,
            due_time_if_changed: AgingTime::NEVER,
            history: Bytes::new(),
        },
    });
    let packs = change.added.iter().filter_map(Location::pack);
    Relocate {
        extension: Default::default(),
        epoch: Epoch(attempt.epoch),
        pack_sizes: packs.map(|pack| (pack, PAYLOAD_BYTES.into())).collect(),
        groups: vec![GroupRelocation { group: create_group_key(), changes: vec![change], cutover }],
    }
}
