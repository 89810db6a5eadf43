//! The model checks with small bounds, and a counterexample for each removed rule.

use stateright::{Model, Path};
use tiermem_verify::model::cutover::{self, CutoverModel};
use tiermem_verify::model::membership::{self, MembershipModel};
use tiermem_verify::model::one_round::{self, OneRoundModel};
use tiermem_verify::model::restart::{self, RestartModel};
use tiermem_verify::model::{Report, SearchOrder, check_model, early_apply};

const THREAD_COUNT: usize = 2;
const RESTART_BOUNDS: restart::Bounds = restart::Bounds {
    elections: 1,
    entries: 1,
    restarts: 0,
    data_losses: 2,
    older_disks_only: false,
    replacement: false,
    core: false,
    initial_core: false,
    outgoing_core: false,
    initial_joint: false,
    client_reads: false,
};
const REPLACEMENT_BOUNDS: restart::Bounds =
    restart::Bounds { entries: 2, older_disks_only: true, replacement: true, ..RESTART_BOUNDS };
const CUTOVER_BOUNDS: cutover::Bounds =
    cutover::Bounds { attempts: 2, overwrites: 1, restarts: 0, releases: 1 };

fn check_restart(bounds: restart::Bounds, removed_rule: Option<restart::Rule>) -> Report {
    check_model(
        RestartModel::new(bounds, removed_rule).unwrap(),
        SearchOrder::BreadthFirst,
        THREAD_COUNT,
    )
}

fn check_cutover(bounds: cutover::Bounds, removed_rule: Option<cutover::Rule>) -> Report {
    check_model(CutoverModel { bounds, removed_rule }, SearchOrder::BreadthFirst, THREAD_COUNT)
}

/// Asserts that all `reports` are safe, and that one of them reaches each `sometimes` property.
fn assert_safe(reports: &[Report]) {
    for report in reports {
        assert!(report.counterexamples.is_empty(), "{report:#?}");
    }
    assert!(reports.iter().any(|report| report.unreached_properties.is_empty()), "{reports:#?}");
}

fn check_membership(removed_rule: Option<membership::Rule>) -> Report {
    let bounds = membership::Bounds { replacements: 3, no_split: false };
    let model = MembershipModel::new(bounds, removed_rule).unwrap();
    check_model(model, SearchOrder::BreadthFirst, THREAD_COUNT)
}

#[test]
fn successive_replacements_and_a_split_are_safe() {
    assert_safe(&[check_membership(None)]);
}

#[test]
fn each_removed_membership_rule_has_a_counterexample() {
    use membership::Rule::{ChildBeforeSnapshot, DeclarationFloor, LocalParent, MapFloor};
    for rule in [DeclarationFloor, MapFloor, ChildBeforeSnapshot, LocalParent] {
        assert!(!check_membership(Some(rule)).counterexamples.is_empty(), "rule: {rule:?}");
    }
}

#[test]
fn restart_rule_is_safe_with_two_data_losses() {
    let older_disks = restart::Bounds { older_disks_only: true, ..RESTART_BOUNDS };
    let bounds = [
        restart::Bounds { restarts: 1, ..RESTART_BOUNDS },
        restart::Bounds { entries: 2, ..older_disks },
        restart::Bounds { elections: 2, entries: 0, ..RESTART_BOUNDS },
    ];
    assert_safe(&bounds.map(|bounds| check_restart(bounds, None)));
}

#[test]
fn each_removed_restart_rule_has_a_counterexample() {
    use restart::{COMMITTED_ENTRIES_SURVIVE, NO_STALE_READ, ONE_LEADER_PER_TERM, Rule};
    let one_entry = restart::Bounds { data_losses: 1, older_disks_only: true, ..RESTART_BOUNDS };
    let two_elections = restart::Bounds { elections: 2, entries: 0, ..one_entry };
    let cases = [
        (Rule::RecoveringVote, one_entry, COMMITTED_ENTRIES_SURVIVE),
        (Rule::RecoveringVote, two_elections, ONE_LEADER_PER_TERM),
        (Rule::RecoveringAcknowledgement, one_entry, COMMITTED_ENTRIES_SURVIVE),
        (Rule::RecoveringReadConfirmation, one_entry, NO_STALE_READ),
        (Rule::TermIncrease, two_elections, ONE_LEADER_PER_TERM),
        (Rule::InstanceBinding, two_elections, ONE_LEADER_PER_TERM),
    ];
    for (rule, bounds, expected) in cases {
        let report = check_restart(bounds, Some(rule));
        assert!(report.counterexamples.contains_key(expected), "without {rule:?}: {report:#?}");
    }
}

#[test]
fn start_and_end_of_a_core_are_safe_with_two_older_disks() {
    let older_disks = restart::Bounds { older_disks_only: true, ..RESTART_BOUNDS };
    let start = restart::Bounds { core: true, ..older_disks };
    let reports = [start, restart::Bounds { initial_core: true, ..start }]
        .map(|bounds| check_restart(bounds, None));
    assert!(reports[0].counterexamples.is_empty(), "{reports:#?}");
    assert_safe(&reports[1..]);
}

#[test]
fn each_removed_core_rule_has_a_counterexample() {
    use restart::Rule;
    let start =
        restart::Bounds { data_losses: 1, older_disks_only: true, core: true, ..RESTART_BOUNDS };
    let end = restart::Bounds { initial_core: true, core: false, ..start };
    let cases = [
        (Rule::CoreMajority, end),
        (Rule::ActiveCore, end),
        (Rule::ThirdVoter, restart::Bounds { elections: 0, data_losses: 2, ..end }),
        (Rule::AppendedCoreStart, restart::Bounds { entries: 2, ..start }),
        (Rule::AppliedCoreStart, start),
        (Rule::AppendedCoreEnd, restart::Bounds { entries: 2, ..end }),
        (Rule::AppliedCoreEnd, end),
    ];
    for (rule, bounds) in cases {
        assert!(!check_restart(bounds, Some(rule)).counterexamples.is_empty(), "rule: {rule:?}");
    }
}

#[test]
fn replacement_of_a_voter_is_safe() {
    let bounds = restart::Bounds { data_losses: 0, ..REPLACEMENT_BOUNDS };
    assert_safe(&[check_restart(bounds, None)]);
}

#[test]
fn core_is_safe_during_a_replacement() {
    let entry =
        restart::Bounds { entries: 1, data_losses: 1, initial_core: true, ..REPLACEMENT_BOUNDS };
    let exit = restart::Bounds { initial_joint: true, ..entry };
    let change = restart::Bounds { core: true, outgoing_core: true, data_losses: 0, ..exit };
    for bounds in [entry, exit, change] {
        let report = check_restart(bounds, None);
        assert!(report.counterexamples.is_empty(), "{bounds:?}: {report:#?}");
    }
}

/// The search for this counterexample takes millions of states, so the test replays it.
#[test]
fn tombstone_prevents_an_election_in_the_old_configuration() {
    use restart::Action::{Append, ApplyConfiguration, Campaign, Propose, Remove, Restart, Vote};
    use restart::{Disk, Rule};
    let commit_change = |entry| {
        let appends = [5, 4, 2, 3].map(|replica| Append { replica, election: 0, entry });
        [&[Propose { election: 0, changes_configuration: true }], &appends[..]].concat()
    };
    let vote = |replica| Vote { replica, election: 1 };
    let actions = [
        vec![Campaign { replica: 0, term: 2, applied_change: 0 }, vote(1)],
        commit_change(1),
        vec![ApplyConfiguration { election: 0 }],
        commit_change(2),
        [2, 3].map(|replica| Restart { replica, disk: Disk::Older }).to_vec(),
        vec![Remove, vote(2), vote(3), vote(4)],
    ]
    .concat();
    // Returns whether the property holds afterwards, or `None` if an action is not enabled.
    let replay_actions = |removed_rule, actions: &[restart::Action]| {
        let model = RestartModel::new(REPLACEMENT_BOUNDS, removed_rule).unwrap();
        let path = Path::from_actions(&model, model.init_states().pop().unwrap(), actions)?;
        let property = model.property(restart::COMMITTED_ENTRIES_SURVIVE);
        Some((property.condition)(&model, path.last_state()))
    };
    assert_eq!(replay_actions(Some(Rule::Tombstone), &actions), Some(false));
    assert_eq!(replay_actions(None, &actions[..actions.len() - 1]), Some(true));
    assert_eq!(replay_actions(None, &actions), None);
}

#[test]
fn three_older_disks_have_a_counterexample() {
    let bounds = restart::Bounds { data_losses: 3, older_disks_only: true, ..RESTART_BOUNDS };
    let report = check_restart(bounds, None);
    assert!(!report.counterexamples.is_empty(), "{report:#?}");
}

#[test]
fn bounds_beyond_the_capacity_are_refused() {
    let result = RestartModel::new(restart::Bounds { elections: 4, ..RESTART_BOUNDS }, None);
    assert_eq!(result.err().unwrap().to_string(), "elections=4 exceeds 3");
    let result = OneRoundModel::new(one_round::Bounds { losses: 3, ..Default::default() }, None);
    assert_eq!(result.err().unwrap().to_string(), "losses=3 exceeds 2");
}

#[test]
fn cutover_with_deletion_is_safe() {
    let bounds = [
        cutover::Bounds { overwrites: 0, ..CUTOVER_BOUNDS },
        cutover::Bounds { releases: 0, ..CUTOVER_BOUNDS },
        cutover::Bounds { attempts: 1, restarts: 1, ..CUTOVER_BOUNDS },
    ];
    assert_safe(&bounds.map(|bounds| check_cutover(bounds, None)));
}

#[test]
fn each_removed_cutover_rule_has_a_counterexample() {
    use cutover::{FENCED_ATTEMPTS_HAVE_NO_EFFECT, PAYLOADS_ARE_DURABLE, Rule};
    let cases = [
        (Rule::SegmentFence, PAYLOADS_ARE_DURABLE),
        (Rule::PackFence, PAYLOADS_ARE_DURABLE),
        (Rule::ReleaseAfterCutover, PAYLOADS_ARE_DURABLE),
        (Rule::EpochCheck, FENCED_ATTEMPTS_HAVE_NO_EFFECT),
    ];
    for (rule, expected) in cases {
        let report = check_cutover(CUTOVER_BOUNDS, Some(rule));
        assert!(report.counterexamples.contains_key(expected), "without {rule:?}: {report:#?}");
    }
}

#[test]
fn commit_in_one_round_is_safe_and_converges() {
    let no_faults = one_round::Bounds::default();
    let bounds = [
        one_round::Bounds { losses: 2, rollbacks: 2, elections: 1, power_cuts: 1, ..no_faults },
        one_round::Bounds { losses: 2, restarts: 1, ..no_faults },
        one_round::Bounds { power_cuts: 1, split: true, erasure: true, ..no_faults },
        one_round::Bounds { full_disks: 3, ..no_faults },
        one_round::Bounds { replacement: true, ..no_faults },
    ];
    let models = bounds.map(|bounds| OneRoundModel::new(bounds, None).unwrap());
    assert_safe(&models.map(|model| check_model(model, SearchOrder::DepthFirst, THREAD_COUNT)));
}

#[test]
fn commit_in_one_round_is_safe_with_older_disks_and_a_deposed_leader() {
    let rollbacks = one_round::Bounds { losses: 2, rollbacks: 2, ..Default::default() };
    let bounds = [
        one_round::Bounds { images: 1, ..rollbacks },
        one_round::Bounds { losses: 1, images: 1, erasure: true, ..rollbacks },
        one_round::Bounds { elections: 1, deposed_leader: true, ..rollbacks },
    ];
    let models = bounds.map(|bounds| OneRoundModel::new(bounds, None).unwrap());
    assert_safe(&models.map(|model| check_model(model, SearchOrder::DepthFirst, THREAD_COUNT)));
}

#[test]
fn each_removed_one_round_rule_has_a_counterexample() {
    use one_round::{
        Bounds, ERASURE_IS_FINAL, INTACT_LOG_IS_NOT_TRUNCATED, LEADER_CAN_READ, Rule,
        SHARD_CONVERGES, WRITE_HAS_THREE_COPIES,
    };
    let no_faults = Bounds::default();
    let restart = Bounds { restarts: 1, ..no_faults };
    let loss = Bounds { losses: 1, ..no_faults };
    let full_disk = Bounds { full_disks: 1, ..no_faults };
    let cases = [
        (Rule::PayloadWithEntry, no_faults, WRITE_HAS_THREE_COPIES),
        (Rule::AtomicCommitIndex, restart, INTACT_LOG_IS_NOT_TRUNCATED),
        (Rule::AcknowledgementAfterPayload, no_faults, WRITE_HAS_THREE_COPIES),
        (Rule::EntryRecovery, restart, WRITE_HAS_THREE_COPIES),
        (Rule::BootTruncation, loss, WRITE_HAS_THREE_COPIES),
        (Rule::Hedge, loss, SHARD_CONVERGES),
        (Rule::RecoveringHolder, Bounds { power_cuts: 1, ..no_faults }, SHARD_CONVERGES),
        (Rule::PinUntilLocated, no_faults, WRITE_HAS_THREE_COPIES),
        (Rule::PinUntilLogged, Bounds { erasure: true, ..no_faults }, WRITE_HAS_THREE_COPIES),
        (Rule::SearchByPayloadId, no_faults, LEADER_CAN_READ),
        (Rule::LogFallback, Bounds { full_disks: 3, ..no_faults }, SHARD_CONVERGES),
        (Rule::LogCopyRetention, full_disk, WRITE_HAS_THREE_COPIES),
        (
            Rule::LocateBeforeRemoval,
            Bounds { replacement: true, ..no_faults },
            WRITE_HAS_THREE_COPIES,
        ),
        (Rule::LocateBeforeSplit, Bounds { split: true, ..no_faults }, LEADER_CAN_READ),
        (Rule::ErasureAfterWrites, Bounds { erasure: true, ..full_disk }, ERASURE_IS_FINAL),
        (Rule::RecoveryAfterRollback, Bounds { rollbacks: 1, ..loss }, WRITE_HAS_THREE_COPIES),
        (
            Rule::TermCheck,
            Bounds { elections: 1, deposed_leader: true, ..no_faults },
            WRITE_HAS_THREE_COPIES,
        ),
    ];
    for (rule, bounds, expected) in cases {
        // With one thread, the property that is violated first does not depend on scheduling.
        let model = OneRoundModel::new(bounds, Some(rule)).unwrap();
        let report = check_model(model, SearchOrder::BreadthFirst, 1);
        assert!(report.counterexamples.contains_key(expected), "without {rule:?}: {report:#?}");
    }
}

#[test]
fn early_apply_is_safe_and_needs_each_of_its_rules() {
    use early_apply::{
        ANSWER_HAS_THREE_COPIES, BACKUP_IS_COMPLETE, Bounds, EarlyApplyModel, LOG_COVERS_INDEX,
        MEMORY_IS_BOUNDED, Rule, STATE_IS_LATEST_PREFIX,
    };
    let check_early_apply = |removed_rule| {
        let model = EarlyApplyModel::new(Bounds { entries: 3 }, removed_rule).unwrap();
        check_model(model, SearchOrder::BreadthFirst, 1)
    };
    assert_safe(&[check_early_apply(None)]);
    let cases = [
        (Rule::OwnWriteBeforeCount, ANSWER_HAS_THREE_COPIES),
        (Rule::StopAtBarrier, STATE_IS_LATEST_PREFIX),
        (Rule::IndexAfterLog, LOG_COVERS_INDEX),
        (Rule::AtomicRemoval, STATE_IS_LATEST_PREFIX),
        (Rule::RowsOutlastTerm, STATE_IS_LATEST_PREFIX),
        (Rule::StoredFlushPosition, LOG_COVERS_INDEX),
        (Rule::EarlyKeyLog, BACKUP_IS_COMPLETE),
        (Rule::Budget, MEMORY_IS_BOUNDED),
    ];
    for (rule, expected) in cases {
        let report = check_early_apply(Some(rule));
        assert!(report.counterexamples.contains_key(expected), "without {rule:?}: {report:#?}");
    }
}

#[test]
fn client_quorum_is_safe_with_restarts_cores_and_replacements() {
    let reads = restart::Bounds { client_reads: true, ..RESTART_BOUNDS };
    let older_disk = restart::Bounds { data_losses: 1, older_disks_only: true, ..reads };
    let joint = restart::Bounds { replacement: true, initial_joint: true, ..older_disk };
    let core = restart::Bounds { initial_core: true, core: true, ..older_disk };
    let replacement = restart::Bounds { entries: 2, data_losses: 0, replacement: true, ..reads };
    assert_safe(&[reads, joint, core, replacement].map(|bounds| check_restart(bounds, None)));
    for (rule, bounds) in [
        (restart::Rule::RecoveringReadConfirmation, older_disk),
        (restart::Rule::OwnCommitBeforeRead, older_disk),
        (restart::Rule::PlainClientQuorum, replacement),
    ] {
        let report = check_restart(bounds, Some(rule));
        assert!(report.counterexamples.contains_key(restart::NO_STALE_READ), "rule: {rule:?}");
    }
}

#[test]
fn term_queries_are_safe_and_need_each_of_their_rules() {
    use tiermem_verify::model::term_queries::{NO_STALE_READ, Rule, TermQueryModel};
    let check_term_queries = |removed_rule| {
        check_model(TermQueryModel { removed_rule }, SearchOrder::BreadthFirst, THREAD_COUNT)
    };
    assert_safe(&[check_term_queries(None)]);
    for rule in <Rule as clap::ValueEnum>::value_variants() {
        let report = check_term_queries(Some(*rule));
        assert!(
            report.counterexamples.contains_key(NO_STALE_READ),
            "without {rule:?}: {report:#?}"
        );
    }
}

#[test]
fn holes_are_safe_and_need_each_of_their_rules() {
    use tiermem_verify::model::holes::{
        Bounds, DAMAGE_IS_FOUND, ERASURE_IS_COMPLETE, HOLE_IS_NO_DAMAGE, HoleModel,
        NEEDED_COPY_EXISTS, READ_KEEPS_ITS_COPY, ROLLBACK_CAN_READ, Rule, SURVIVOR_KEEPS_ITS_COPY,
    };
    let check_holes = |removed_rule| {
        check_model(
            HoleModel { bounds: Bounds { entries: 5 }, removed_rule },
            SearchOrder::BreadthFirst,
            1,
        )
    };
    let model = HoleModel { bounds: Bounds { entries: 4 }, removed_rule: None };
    assert_safe(&[check_model(model, SearchOrder::DepthFirst, 1)]);
    let cases = [
        (Rule::Fence, NEEDED_COPY_EXISTS),
        (Rule::Range, NEEDED_COPY_EXISTS),
        (Rule::InheritedFence, NEEDED_COPY_EXISTS),
        (Rule::UnlocatedPayloads, NEEDED_COPY_EXISTS),
        (Rule::StoredState, SURVIVOR_KEEPS_ITS_COPY),
        (Rule::Audit, NEEDED_COPY_EXISTS),
        (Rule::Hold, READ_KEEPS_ITS_COPY),
        (Rule::RecordBeforeHole, HOLE_IS_NO_DAMAGE),
        (Rule::RecordInsteadOfZeros, DAMAGE_IS_FOUND),
        (Rule::RewriteForErasure, ERASURE_IS_COMPLETE),
        (Rule::Version, ROLLBACK_CAN_READ),
    ];
    for (rule, expected) in cases {
        let report = check_holes(Some(rule));
        assert!(report.counterexamples.contains_key(expected), "without {rule:?}: {report:#?}");
    }
}
