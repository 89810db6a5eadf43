//! Notices that the control group has restarted, runs on copied directories, or has other addresses.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tiermem_proto::{BootId, NodeId, VOTER_COUNT};

const QUORUM_SIZE: usize = VOTER_COUNT / 2 + 1;

/// What a control replica tells its leader about its directory.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Fingerprint {
    pub(crate) boot: BootId,
    pub(crate) hash: u64,
    /// Decides for a cluster of format 3, whose map has no fingerprints.
    pub(crate) may_be_copy: bool,
    /// The boot has founded the cluster, or has heard from a leader that had compared fingerprints.
    pub(crate) has_run: bool,
}

/// What the control leader must commit after a comparison.
#[derive(Debug, PartialEq, Eq)]
pub struct ComparisonPlan {
    /// The fingerprints of the control replicas, if they differ from those in the map.
    pub fingerprints: Option<BTreeMap<NodeId, u64>>,
    /// The cluster begins a new history.
    pub is_new_copy: bool,
    /// All nodes have started.
    pub is_new_start: bool,
}

/// The fingerprints that one boot has collected as the control leader.
#[derive(Debug, Default)]
pub struct FingerprintComparison {
    /// Whether each member of the control group is lost.
    members: BTreeMap<NodeId, bool>,
    answers: BTreeMap<NodeId, Fingerprint>,
}

impl FingerprintComparison {
    /// Records the members of the control group, with the boot with which each has last rejoined.
    pub fn record_members(
        &mut self,
        boots: BTreeMap<NodeId, Option<BootId>>,
        is_lost: impl Fn(&NodeId) -> bool,
    ) {
        self.answers.retain(|id, answer| boots.get(id) == Some(&Some(answer.boot)));
        self.members = boots.keys().map(|id| (*id, is_lost(id))).collect();
    }

    /// The members that are not lost, and whose current boot has not answered.
    pub fn list_unknown_members(&self) -> Vec<NodeId> {
        let members = self.members.iter().filter(|(_, is_lost)| !**is_lost);
        members.map(|(id, _)| *id).filter(|id| !self.answers.contains_key(id)).collect()
    }

    /// Records the fingerprints of members.
    pub fn record_answers(&mut self, answers: impl IntoIterator<Item = (NodeId, Fingerprint)>) {
        self.answers.extend(answers);
    }

    /// Compares the answers with the `recorded` fingerprints of the map. `None` asks for more answers.
    ///
    /// A copy has only new boots, so a change after the first comparison is the replacement of a node.
    pub fn plan_commands(
        &self,
        recorded: Option<&BTreeMap<NodeId, u64>>,
        is_first_comparison: bool,
    ) -> Option<ComparisonPlan> {
        let is_new_copy = is_first_comparison && self.detect_copy(recorded)?;
        let mut fingerprints = recorded.filter(|_| !is_new_copy).cloned().unwrap_or_default();
        fingerprints.retain(|id, _| self.members.contains_key(id));
        fingerprints.extend(self.answers.iter().map(|(id, answer)| (*id, answer.hash)));
        let has_run = self.answers.values().any(|answer| answer.has_run);
        Some(ComparisonPlan {
            fingerprints: (recorded != Some(&fingerprints)).then_some(fingerprints),
            is_new_copy,
            is_new_start: is_new_copy || is_first_comparison && !has_run,
        })
    }

    /// Up to two restored or moved members beside an unchanged one are an ordinary fault.
    fn detect_copy(&self, recorded: Option<&BTreeMap<NodeId, u64>>) -> Option<bool> {
        let has_changed = |(id, answer): &(&NodeId, &Fingerprint)| match recorded {
            Some(recorded) => recorded.get(id).is_some_and(|hash| *hash != answer.hash),
            None => answer.may_be_copy,
        };
        let changed_count = self.answers.iter().filter(has_changed).count();
        (self.answers.len() >= QUORUM_SIZE || self.list_unknown_members().is_empty())
            .then_some(changed_count >= QUORUM_SIZE || changed_count == self.answers.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn first_comparison_returns_expected_decision() {
        // A member has restarted (r), changed (c), kept running (k), not answered (?), or is lost (l).
        // The result is `(is_new_copy, is_new_start)`.
        let cases = [
            ("restart", "rrrrr", Some((false, true))),
            ("new leader", "rrrrk", Some((false, false))),
            ("two restored nodes", "ccrrr", Some((false, true))),
            ("two restored nodes and two stopped ones", "cck??", Some((false, false))),
            ("three restored nodes", "ccckk", Some((true, true))),
            ("complete copy", "ccccc", Some((true, true))),
            ("copy of two nodes, with the others declared lost", "cclll", Some((true, true))),
            ("too few answers", "cc???", None),
        ];
        for (case_name, states, expected) in cases {
            let states = BTreeMap::from_iter((1..).map(NodeId).zip(states.chars()));
            let (mut comparison, boot) = (FingerprintComparison::default(), BootId::default());
            let boots = states.keys().map(|id| (*id, Some(boot))).collect();
            comparison.record_members(boots, |id| states[id] == 'l');
            for (id, state) in states.iter().filter(|(_, state)| "rck".contains(**state)) {
                let (hash, has_run) = (u64::from(*state == 'c'), *state == 'k');
                comparison.record_answers([(
                    *id,
                    Fingerprint { boot, hash, may_be_copy: false, has_run },
                )]);
            }
            let recorded = states.keys().map(|id| (*id, 0)).collect();
            let [first, later] = [true, false].map(|is_first_comparison| {
                let plan = comparison.plan_commands(Some(&recorded), is_first_comparison)?;
                Some((plan.is_new_copy, plan.is_new_start))
            });
            assert_eq!((first, later), (expected, Some((false, false))), "case: {case_name}");
        }
    }
}
