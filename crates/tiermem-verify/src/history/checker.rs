//! Checks a history against the guarantees.
//!
//! Linearizability against the model implies every guarantee, given a final read of each group.
//! The direct checks run first because they name the guarantee and the calls that broke it.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use porcupine_rs::Operation;

use super::model::GroupModel;
use super::ordering::assign_positions;
use super::{CORRUPT, Call, CommitOutcome, Event, RESTORED_VERSION, Snapshot, WriteId};

/// A broken guarantee.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The guarantee, such as "P3 trace order".
    pub guarantee: &'static str,
    /// The calls that show it.
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "violation of {}: {}", self.guarantee, self.evidence)
    }
}

impl std::error::Error for Violation {}

fn require(
    holds: bool,
    guarantee: &'static str,
    evidence: impl fmt::Debug,
) -> Result<(), Violation> {
    if holds { Ok(()) } else { Err(Violation { guarantee, evidence: format!("{evidence:?}") }) }
}

/// Checks the events of groups that were absent before the first one. Each group must end with a
/// read of its whole trace that began after all its other calls.
pub fn check_history(events: &[Event]) -> Result<(), Violation> {
    let mut groups: BTreeMap<&str, Vec<&Event>> = BTreeMap::new();
    for event in events {
        groups.entry(&event.group).or_default().push(event);
    }
    for events in groups.values_mut() {
        events.sort_by_key(|event| event.end);
        check_contents(events)?;
        check_snapshots(events)?;
        check_recency(events)?;
        check_final_read(events)?;
        check_linearizability(events)?;
    }
    Ok(())
}

fn list_reads<'a>(events: &'a [&'a Event]) -> impl Iterator<Item = (&'a Event, &'a Snapshot)> {
    events.iter().filter_map(|event| match &event.call {
        Call::Read { snapshot, .. } => Some((*event, snapshot)),
        Call::Commit(..) => None,
    })
}

/// Reads return intact bytes, each record once, and nothing of a refused commit.
fn check_contents(events: &[&Event]) -> Result<(), Violation> {
    let mut refused: BTreeMap<WriteId, &Event> = BTreeMap::new();
    for event in events {
        if let Call::Commit(commit, CommitOutcome::Refused | CommitOutcome::Conflict) = &event.call
        {
            refused.extend(commit.puts.values().chain(&commit.records).map(|id| (*id, *event)));
        }
    }
    for (read, snapshot) in list_reads(events) {
        for id in snapshot.objects.values().chain(&snapshot.records) {
            require(*id != CORRUPT, "P1 intact bytes", read)?;
            require(
                !refused.contains_key(id),
                "P5 refusal without effect",
                (refused.get(id), read),
            )?;
        }
        let distinct_count = snapshot.records.iter().collect::<BTreeSet<_>>().len();
        require(distinct_count == snapshot.records.len(), "P3 exactly-once appends", read)?;
    }
    Ok(())
}

/// Reads of one version agree with each other, and with the commit that made it.
fn check_snapshots(events: &[&Event]) -> Result<(), Violation> {
    let mut first_reads: BTreeMap<u64, (&Event, &Snapshot)> = BTreeMap::new();
    for (read, snapshot) in list_reads(events) {
        let (first_read, first) = *first_reads.entry(snapshot.version).or_insert((read, snapshot));
        require(first.objects == snapshot.objects, "P4 whole-group snapshots", (first_read, read))?;
    }
    for event in events {
        if let Call::Commit(commit, CommitOutcome::Applied { version, .. }) = &event.call
            && let Some((read, snapshot)) = first_reads.get(version)
        {
            let has_puts =
                commit.puts.iter().all(|(name, id)| snapshot.objects.get(name) == Some(id));
            require(has_puts, "P4 whole-group snapshots", (event, read))?;
            let newest = snapshot.records.iter().rev().zip(commit.records.iter().rev());
            require({ newest }.all(|(read, sent)| read == sent), "P3 trace order", (event, read))?;
        }
    }
    Ok(())
}

/// A read of an existing group is not older than a version that was known before it began.
fn check_recency(events: &[&Event]) -> Result<(), Violation> {
    let get_version = |event: &Event| match &event.call {
        Call::Read { snapshot, .. } if snapshot.version == RESTORED_VERSION => 0,
        Call::Read { snapshot, .. } => snapshot.version,
        Call::Commit(_, CommitOutcome::Applied { version, .. }) => *version,
        Call::Commit(..) => 0,
    };
    let mut newest_so_far: Vec<&Event> = Vec::new();
    for event in events {
        let previous = newest_so_far.last().filter(|last| get_version(last) >= get_version(event));
        newest_so_far.push(previous.unwrap_or(event));
    }
    for (read, snapshot) in list_reads(events).filter(|(_, snapshot)| snapshot.version != 0) {
        let earlier_count = events.partition_point(|event| event.end < read.start);
        if let Some(newest) = newest_so_far[..earlier_count].last() {
            require(snapshot.version >= get_version(newest), "P2 no stale reads", (newest, read))?;
        }
    }
    Ok(())
}

fn check_final_read(events: &[&Event]) -> Result<(), Violation> {
    let Some((last, earlier)) = events.split_last() else { return Ok(()) };
    let is_final = matches!(last.call, Call::Read { tail: None, .. })
        && earlier.last().is_none_or(|previous| previous.end < last.start);
    require(is_final, "P1 final read of every group", last)
}

fn check_linearizability(events: &[&Event]) -> Result<(), Violation> {
    let operations: Vec<Operation<GroupModel>> = std::iter::zip(events, assign_positions(events))
        .filter(|(event, _)| !matches!(event.call, Call::Commit(_, CommitOutcome::Refused)))
        .map(|(event, position)| Operation {
            client_id: None,
            call_time: event.start,
            return_time: match event.call {
                Call::Commit(_, CommitOutcome::Unknown) => i64::MAX,
                _ => event.end,
            },
            op: (event.call.clone(), event.start..event.end, position),
            metadata: None,
        })
        .collect();
    let evidence = format_args!("group {:?} has no legal order of its calls", events[0].group);
    require(porcupine_rs::check_operations(&operations), "P1-P4 linearizability", evidence)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Commit;

    /// Puts and appends `id`.
    fn commit(id: WriteId, if_version: Option<u64>, outcome: CommitOutcome) -> Call {
        let puts = BTreeMap::from([(0, id)]);
        Call::Commit(Commit { if_version, puts, records: vec![id], ..Commit::default() }, outcome)
    }

    fn applied(version: u64) -> CommitOutcome {
        CommitOutcome::Applied { version, first_offset: None }
    }

    fn read(version: u64, object: Option<WriteId>, records: &[WriteId]) -> Call {
        let objects = object.map(|id| (0, id)).into_iter().collect();
        let snapshot = Snapshot { version, objects, first_offset: 0, records: records.to_vec() };
        Call::Read { tail: None, snapshot }
    }

    /// Appends the record 2 and trims the record before it, and then reads `records`.
    fn trim_and_read(first_offset: u64, records: &[WriteId]) -> Vec<Call> {
        let commit = Commit { records: vec![2], kept_record_count: Some(1), ..Commit::default() };
        let snapshot = Snapshot {
            version: 7,
            objects: [(0, 1)].into(),
            first_offset,
            records: records.to_vec(),
        };
        vec![Call::Commit(commit, applied(7)), Call::Read { tail: None, snapshot }]
    }

    /// Without fixed positions, the search would try each subset of these calls.
    #[test]
    fn checker_orders_many_concurrent_calls() {
        let put =
            |id| Call::Commit(Commit { puts: [(0, id)].into(), ..Commit::default() }, applied(id));
        let deletion = Commit { deletes_group: true, ..Commit::default() };
        let mut calls = vec![Call::Commit(deletion, applied(0))];
        for id in (1..=20).rev() {
            let conflict = commit(100 + id, Some(id % 2), CommitOutcome::Conflict);
            calls.extend([put(id), read(id, Some(id), &[]), read(0, None, &[]), conflict]);
        }
        for (final_read, is_legal) in [
            (read(20, Some(20), &[]), true),
            (read(0, None, &[]), true),
            (read(21, Some(20), &[]), false),
        ] {
            let create_event = |start, end, call| Event { group: "g".into(), start, end, call };
            let events = (0..).zip(&calls).map(|(i, call)| create_event(i, 1000 + i, call.clone()));
            let events = Vec::from_iter(events.chain([create_event(2000, 2001, final_read)]));
            assert_eq!(check_history(&events).is_ok(), is_legal, "{:?}", events.last());
        }
    }

    #[test]
    fn commit_without_operations_creates_its_group() {
        let cases = [
            (CommitOutcome::Unknown, 5, true),
            (CommitOutcome::Unknown, 0, true),
            (applied(5), 5, true),
            (applied(5), 0, false),
            (applied(0), 0, false),
            (CommitOutcome::Refused, 5, false),
        ];
        for (outcome, version, is_legal) in cases {
            let calls =
                [(0, Call::Commit(Commit::default(), outcome)), (2, read(version, None, &[]))];
            let events =
                calls.map(|(start, call)| Event { group: "g".into(), start, end: start + 1, call });
            assert_eq!(check_history(&events).is_ok(), is_legal, "{events:?}");
        }
    }

    #[test]
    fn checker_accepts_only_expiries_after_the_ttl() {
        let set_ttl = |ttl_us, version| {
            let ttls_us = [(0, ttl_us)].into();
            Call::Commit(Commit { ttls_us, ..Commit::default() }, applied(version))
        };
        let conflict = || commit(2, Some(6), CommitOutcome::Conflict);
        let (expired, live) = (|version| read(version, None, &[1]), |v| read(v, Some(1), &[1]));
        // The TTL can end at the time 110.
        let cases = [
            (vec![(100, live(6)), (200, expired(7))], true),
            (vec![(200, live(6))], true),
            (vec![(100, expired(7))], false),
            (vec![(200, expired(6))], false),
            (vec![(200, live(7))], false),
            (vec![(200, expired(7)), (210, live(8))], false),
            (vec![(200, conflict()), (210, expired(7))], true),
            (vec![(100, conflict()), (210, expired(7))], false),
            (vec![(200, conflict()), (210, live(6))], false),
            (vec![(100, set_ttl(None, 8)), (200, expired(9))], false),
            (vec![(200, set_ttl(None, 8)), (210, expired(8))], true),
            (vec![(100, set_ttl(Some(200), 8)), (200, expired(9))], false),
            (vec![(50, expired(RESTORED_VERSION)), (100, live(6))], true),
            (vec![(50, read(RESTORED_VERSION, None, &[])), (100, live(6))], false),
        ];
        for (calls, is_legal) in cases {
            let first_calls = [(0, commit(1, None, applied(5))), (10, set_ttl(Some(100), 6))];
            let create_event =
                |(start, call)| Event { group: "g".into(), start, end: start + 1, call };
            let events = Vec::from_iter(first_calls.into_iter().chain(calls).map(create_event));
            assert_eq!(check_history(&events).is_ok(), is_legal, "{events:?}");
        }
    }

    #[test]
    fn checker_names_the_broken_guarantee() {
        use CommitOutcome::{Conflict, Refused, Unknown};
        let first = || commit(1, None, applied(5));
        let cases = [
            (vec![commit(2, Some(5), applied(7)), read(7, Some(2), &[1, 2])], None),
            (
                vec![commit(2, None, Unknown), read(5, Some(1), &[1]), read(9, Some(2), &[1, 2])],
                None,
            ),
            (vec![commit(2, None, Unknown), read(5, Some(1), &[1])], None),
            (vec![read(5, Some(CORRUPT), &[1])], Some("P1 intact bytes")),
            (trim_and_read(1, &[2]), None),
            (trim_and_read(0, &[2]), Some("P1-P4 linearizability")),
            (trim_and_read(0, &[1, 2]), Some("P1-P4 linearizability")),
            (trim_and_read(2, &[]), Some("P1-P4 linearizability")),
            (vec![], Some("P1 final read of every group")),
            (vec![read(0, None, &[])], Some("P1-P4 linearizability")),
            (
                vec![commit(2, Some(5), Conflict), read(5, Some(1), &[1])],
                Some("P1-P4 linearizability"),
            ),
            (
                vec![commit(2, None, applied(7)), read(7, Some(2), &[2])],
                Some("P1-P4 linearizability"),
            ),
            (vec![commit(2, None, applied(7)), read(5, Some(1), &[1])], Some("P2 no stale reads")),
            (vec![read(5, Some(1), &[1, 1])], Some("P3 exactly-once appends")),
            (vec![commit(2, None, applied(7)), read(7, Some(2), &[2, 1])], Some("P3 trace order")),
            (
                vec![commit(2, None, applied(7)), read(7, Some(1), &[1, 2])],
                Some("P4 whole-group snapshots"),
            ),
            (
                vec![commit(2, None, Refused), read(7, Some(2), &[1, 2])],
                Some("P5 refusal without effect"),
            ),
        ];
        for (calls, expected) in cases {
            let events: Vec<Event> = (0..)
                .zip(std::iter::once(first()).chain(calls))
                .map(|(index, call)| Event {
                    group: "g".into(),
                    start: 2 * index,
                    end: 2 * index + 1,
                    call,
                })
                .collect();
            let violation = check_history(&events).err();
            assert_eq!(violation.map(|violation| violation.guarantee), expected, "{events:?}");
        }
    }
}
