use serde_json::json;

use super::*;
use crate::replay::trace::{Append, Put};

const TAIL: Selection = Selection::Tail(3);
type Observations = [(&'static str, Observation); 2];

/// Line 2 preloads the state `s`, and line 3 preloads two records of the trace `t`.
fn create_model() -> GroupModel {
    let mut model = GroupModel::default();
    let records = [
        json!({"namespace": "n", "group": "g", "object": "s", "kind": "state", "age_s": 0,
            "size": 32}),
        json!({"namespace": "n", "group": "g", "object": "t", "kind": "trace", "age_s": 0,
            "record_sizes": [32, 32]}),
    ];
    for (line, record) in (2..).zip(records) {
        model.add_preload(line, &serde_json::from_value(record).unwrap());
    }
    model
}

/// Overwrites `s` and appends one record to `t`.
fn create_commit() -> Commit {
    Commit {
        puts: vec![Put { object: "s".into(), kind: Kind::State, size: 32 }],
        appends: vec![Append { object: "t".into(), record_sizes: vec![32] }],
        deletes: vec![],
    }
}

fn apply_commit(model: &mut GroupModel, line: u64, commit: &Commit) {
    model.begin_commit(line, commit);
    model.acknowledge_commit();
}

fn observe_state(line: u64) -> (&'static str, Observation) {
    ("s", Observation::Payload { kind: Kind::State, write: WriteId { commit: line, index: 0 } })
}

fn observe_trace(length: u64, records: &[(u64, u64)]) -> (&'static str, Observation) {
    let first_offset = length - records.len() as u64;
    let records = records.iter().map(|&(commit, index)| WriteId { commit, index }).collect();
    ("t", Observation::Trace { length, first_offset, records })
}

fn observe_preload() -> Observations {
    [observe_state(2), observe_trace(2, &[(3, 0), (3, 1)])]
}

fn observe_first_commit(line: u64) -> Observations {
    [observe_state(line), observe_trace(3, &[(3, 0), (3, 1), (line, 0)])]
}

fn complete_read(model: &mut GroupModel, read: PendingRead, observations: &Observations) -> bool {
    let result = model.check_read(&read, model.get_latest_version(), &TAIL, observations);
    model.end_read(read);
    result.is_ok()
}

fn execute_read(model: &mut GroupModel, observations: &Observations) -> bool {
    let read = model.begin_read();
    complete_read(model, read, observations)
}

#[test]
fn read_older_than_an_acknowledged_commit_is_rejected() {
    let mut model = create_model();
    apply_commit(&mut model, 10, &create_commit());
    assert!(!execute_read(&mut model, &observe_preload()));
    assert!(execute_read(&mut model, &observe_first_commit(10)));
}

#[test]
fn read_older_than_a_completed_read_is_rejected() {
    let mut model = create_model();
    model.begin_commit(10, &create_commit());
    let concurrent_read = model.begin_read();
    assert!(execute_read(&mut model, &observe_preload()));
    assert!(execute_read(&mut model, &observe_first_commit(10)));
    assert!(!execute_read(&mut model, &observe_preload()));
    assert!(complete_read(&mut model, concurrent_read, &observe_preload()));
}

#[test]
fn read_newer_than_the_last_sent_commit_is_rejected() {
    let mut model = create_model();
    let read = model.begin_read();
    let max_version = model.get_latest_version();
    model.begin_commit(10, &create_commit());
    assert!(model.check_read(&read, max_version, &TAIL, &observe_first_commit(10)).is_err());
}

#[test]
fn read_that_matches_no_single_version_is_rejected() {
    let ([old_state, old_trace], [state, trace]) = (observe_preload(), observe_first_commit(10));
    let blob = Observation::Payload { kind: Kind::Blob, write: WriteId { commit: 10, index: 0 } };
    let cases = [
        ("old state", [old_state, trace.clone()]),
        ("old trace", [state.clone(), old_trace]),
        ("missing object", [("s", Observation::Absent), trace.clone()]),
        ("missing trace", [state.clone(), ("t", Observation::Absent)]),
        ("object never written", [("u", state.1.clone()), trace.clone()]),
        ("other kind", [("s", blob), trace]),
        ("missing record", [state.clone(), observe_trace(3, &[(3, 1), (10, 0)])]),
        ("duplicated record", [state.clone(), observe_trace(3, &[(3, 0), (10, 0), (10, 0)])]),
        ("reordered records", [state.clone(), observe_trace(3, &[(3, 1), (3, 0), (10, 0)])]),
        ("wrong length", [state, observe_trace(4, &[(3, 0), (3, 1), (10, 0)])]),
    ];
    for (case_name, observations) in cases {
        let mut model = create_model();
        model.begin_commit(10, &create_commit());
        assert!(!execute_read(&mut model, &observations), "case: {case_name}");
    }
}

#[test]
fn refused_commit_must_have_no_effect() {
    let mut model = create_model();
    model.begin_commit(10, &create_commit());
    let concurrent_read = model.begin_read();
    assert_eq!(model.refuse_commit(&create_commit()), Ok(()));
    assert!(!complete_read(&mut model, concurrent_read, &observe_first_commit(10)));
    assert!(execute_read(&mut model, &observe_preload()));

    model.begin_commit(11, &create_commit());
    assert!(execute_read(&mut model, &observe_first_commit(11)));
    assert!(model.refuse_commit(&create_commit()).is_err());
}

#[test]
fn deleted_trace_restarts_at_offset_zero() {
    let mut model = create_model();
    let delete = Commit { deletes: vec!["t".into()], ..Commit::default() };
    apply_commit(&mut model, 10, &delete);
    assert!(!execute_read(&mut model, &observe_preload()));
    assert!(execute_read(&mut model, &[observe_state(2), ("t", Observation::Absent)]));
    apply_commit(&mut model, 11, &create_commit());
    apply_commit(&mut model, 12, &create_commit());
    assert!(execute_read(&mut model, &[observe_state(12), observe_trace(2, &[(11, 0), (12, 0)])]));
    assert_eq!(model.objects["t"].records.len(), 2);
}

#[test]
fn revisions_are_kept_only_for_reads_in_flight() {
    let mut model = create_model();
    let slow_read = model.begin_read();
    (10..100).for_each(|line| apply_commit(&mut model, line, &create_commit()));
    assert!(complete_read(&mut model, slow_read, &observe_first_commit(10)));
    apply_commit(&mut model, 100, &create_commit());
    assert!(model.objects.values().all(|history| history.revisions.len() == 2));
}
