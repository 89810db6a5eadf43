use tiermem_proto::api::routing::Identity;

use super::*;
use crate::OwnershipCommand::{self, ConfirmStarts, RecordFingerprints, RecordStart};

/// How a boot differs from the previous one, which ran at the address `old`.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Restart,
    CopiedFiles,
    NewAddress,
    MovedFrom(&'static str),
    EmptyAtNewAddress,
}
use Change::*;

fn create_boot(change: Change, ownership: &ArchiveOwnership) -> BootIdentity {
    let mut directory = DirectoryIdentity::default();
    let fingerprint = (change != EmptyAtNewAddress).then(|| directory.compute_hash("old"));
    match change {
        Restart | NewAddress => {}
        CopiedFiles => (directory.attributes, directory.has_copied_files) = (vec![1], true),
        MovedFrom(endpoint) => directory.moved_from = Some(endpoint.to_owned()),
        EmptyAtNewAddress => directory.is_unregistered = true,
    }
    let registration = Some(Registration { endpoint: "old", peer_address: "old" });
    let stored = StoredIdentity {
        ownership,
        registration,
        fingerprint,
        is_founder: false,
        generations_row: BTreeMap::new(),
    };
    let address = if matches!(change, Restart | CopiedFiles) { "old" } else { "new" };
    BootIdentity::new(&directory, address, &stored)
}

fn create_ownership(commands: &[OwnershipCommand]) -> ArchiveOwnership {
    let mut ownership = ArchiveOwnership::default();
    commands.iter().for_each(|command| ownership.apply(command.clone()));
    ownership
}

const START: OwnershipCommand = RecordStart { id: 1, time_us: 0 };
const NEW_HISTORY: OwnershipCommand =
    RecordFingerprints { fingerprints: BTreeMap::new(), new_history_id: Some(7) };

enum Event {
    Apply(OwnershipCommand),
    LeaderDecision,
    Flush,
    FailedFlush,
    ActiveMessage,
    ControlGroupLoss,
}
use Event::*;

fn run_events(change: Change, events: &[Event]) -> (BootIdentity, ArchiveOwnership) {
    let mut ownership = ArchiveOwnership::default();
    let mut boot = create_boot(change, &ownership);
    for event in events {
        match event {
            Apply(command) => ownership.apply(command.clone()),
            LeaderDecision => drop(boot.record_leader_decision()),
            Flush | FailedFlush => {
                let plan = boot.plan_flush(&ownership, boot.has_leader_decision());
                if matches!(event, Flush) {
                    boot.complete_flush(plan);
                }
            }
            ActiveMessage => drop(boot.admit_shard_messages(true)),
            ControlGroupLoss => boot.record_control_group_loss(),
        }
    }
    (boot, ownership)
}

#[test]
fn data_shards_run_only_after_the_expected_events() {
    const CONFIRM: Event = Apply(ConfirmStarts(1));
    let cases: [(_, _, &[_], _); 11] = [
        ("no control leader", Restart, &[Flush], false),
        ("running cluster", Restart, &[LeaderDecision, Flush], true),
        ("running shard", Restart, &[ActiveMessage], true),
        ("lost control group", Restart, &[ControlGroupLoss], true),
        ("unconfirmed start", Restart, &[Apply(START), LeaderDecision, Flush], false),
        ("confirmed start", Restart, &[Apply(START), LeaderDecision, CONFIRM, Flush], true),
        (
            "failed flush",
            Restart,
            &[Apply(START), LeaderDecision, Flush, CONFIRM, FailedFlush],
            false,
        ),
        ("map of an earlier start", Restart, &[Apply(START), CONFIRM, Flush], false),
        ("copied files beside a running shard", CopiedFiles, &[ActiveMessage], false),
        ("copied files in a running cluster", CopiedFiles, &[LeaderDecision, Flush], true),
        (
            "unconfirmed start of a copy",
            NewAddress,
            &[Apply(NEW_HISTORY), Apply(START), LeaderDecision, Flush, ActiveMessage],
            false,
        ),
    ];
    for (case_name, change, events, expected) in cases {
        let (mut boot, _) = run_events(change, events);
        assert_eq!(boot.admit_shard_messages(false), expected, "case: {case_name}");
    }
}

#[test]
fn seed_accepts_only_the_expected_new_addresses() {
    let (original, copy) = (create_ownership(&[]), create_ownership(&[NEW_HISTORY]));
    let owner = ArchiveOwnership { is_copy: false, ..copy.clone() };
    let cases = [
        ("identical snapshot", (Restart, &original), (NewAddress, &original), false),
        ("confirmed move", (Restart, &original), (MovedFrom("old"), &original), true),
        ("option of an earlier move", (Restart, &original), (MovedFrom("older"), &original), false),
        ("empty directory", (Restart, &original), (EmptyAtNewAddress, &original), true),
        ("move of all nodes", (NewAddress, &original), (NewAddress, &original), true),
        ("late node of that move", (Restart, &copy), (NewAddress, &original), true),
        ("late node after take-ownership", (Restart, &owner), (NewAddress, &original), false),
        ("copy of a copy", (Restart, &copy), (NewAddress, &copy), false),
        ("missed take-ownership", (Restart, &owner), (NewAddress, &copy), false),
        ("missed take-ownership, confirmed", (Restart, &owner), (MovedFrom("old"), &copy), true),
    ];
    for (case_name, (seed_change, seed_state), (change, state), expected) in cases {
        let (seed, sender) = (create_boot(seed_change, seed_state), create_boot(change, state));
        let (history, status) =
            (sender.describe_to_peer(state, NodeId(1)), sender.describe_copy_status(state));
        let actual = seed.accepts_new_address(seed_state, history, status);
        assert_eq!(actual, expected, "case: {case_name}");
    }
}

#[test]
fn unchanged_node_follows_only_the_expected_seeds() {
    let (original, copy) = (create_ownership(&[]), create_ownership(&[NEW_HISTORY]));
    let cases = [
        ("members", Restart, &original, [true, true, true]),
        ("moved cluster", Restart, &copy, [false, true, true]),
        ("confirmed moves", MovedFrom("old"), &original, [false, true, true]),
        ("identical snapshots", NewAddress, &original, [false, false, false]),
    ];
    let own = create_boot(Restart, &original).describe_to_peer(&original, NodeId(2));
    for (case_name, change, state, expected) in cases {
        let (seed, addresses) = (create_boot(change, state), ["a", "b", "c"]);
        let (peer, status) =
            (seed.describe_to_peer(state, NodeId(1)), seed.describe_copy_status(state));
        let mut votes = SeedVotes::new(addresses.map(String::from));
        let actual = addresses.map(|address| votes.judge_answer(address, own, peer, status));
        assert_eq!(actual, expected, "case: {case_name}");
    }
}

#[test]
fn third_peer_gets_the_expected_verdict() {
    let original = create_ownership(&[]);
    let snapshot = create_ownership(&[START, ConfirmStarts(1)]);
    let restarted = create_ownership(&[RecordStart { id: 2, time_us: 0 }, ConfirmStarts(1)]);
    let copy = create_ownership(&[NEW_HISTORY]);
    let drop_message =
        |is_foreign, needs_own_check| SenderVerdict::Drop { is_foreign, needs_own_check };
    let cases = [
        ("restart", Restart, &original, &original, SenderVerdict::Accept, false),
        ("old disk", Restart, &original, &restarted, drop_message(false, false), false),
        (
            "snapshot in a stopped original",
            Restart,
            &snapshot,
            &original,
            drop_message(false, true),
            true,
        ),
        (
            "snapshot in a restarted original",
            Restart,
            &snapshot,
            &restarted,
            drop_message(false, true),
            true,
        ),
        ("files of a drill", CopiedFiles, &copy, &original, drop_message(true, true), true),
    ];
    for (case_name, change, state, peer_state, expected, lacks_history) in cases {
        let (mut boot, peers) = (create_boot(change, state), [1, 2, 3].map(NodeId));
        let history = create_boot(Restart, peer_state).describe_to_peer(peer_state, NodeId(0));
        let verdicts = peers.map(|peer| boot.judge_sender(state, peer, history, || peers.into()));
        assert_eq!(verdicts[2], expected, "case: {case_name}");
        assert_eq!(peer_state.lacks_history_of(state, true), lacks_history, "case: {case_name}");
    }
}

#[test]
fn only_an_unchanged_node_leads_clients_into_a_new_history() {
    let events = [Apply(NEW_HISTORY), LeaderDecision, Flush];
    let cases: [(_, _, &[u64], &[u64]); 3] = [
        (Restart, 10, &[!10, 10], &[10]),
        (NewAddress, !10, &[!10], &[10]),
        (CopiedFiles, !10, &[!10], &[]),
    ];
    for (change, initial_id, previous_ids, resumed_ids) in cases {
        let (boot, ownership) = run_events(change, &[]);
        assert_eq!(boot.describe_to_client(&ownership, vec![10]).id, initial_id, "{change:?}");
        let (boot, ownership) = run_events(change, &events);
        let (previous_ids, resumed_ids) = (previous_ids.to_vec(), resumed_ids.to_vec());
        let expected = Identity { id: 11, may_be_copy: true, previous_ids, resumed_ids };
        assert_eq!(boot.describe_to_client(&ownership, vec![10, 11]), expected, "{change:?}");
    }
}
