//! The cluster policy: the configuration values on which all nodes must agree.
//!
//! Invariant: the files of one or two nodes never decide a value. The first value of a key needs a
//! majority of the nodes, and a change needs all of them.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::VOTER_COUNT;

/// Text by dotted configuration key. This crate does not interpret it.
type Values = BTreeMap<String, String>;

/// The replicated policy.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct ClusterPolicy {
    /// The latest values on which the files agreed. It is empty until they agree on every key,
    /// which is also the state after an upgrade from format 3.
    pub file_values: Values,
    /// The values that an operator has set since. They take precedence.
    pub overrides: Values,
}

/// A change of the [`ClusterPolicy`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PolicyCommand {
    /// Records new values of the files. The later change wins, so their overrides end.
    AdoptFileValues(Values),
    /// Sets the override of each key, or removes it for `None`.
    Override(BTreeMap<String, Option<String>>),
}

impl ClusterPolicy {
    /// Whether the files have agreed on a first policy.
    pub fn is_decided(&self) -> bool {
        !self.file_values.is_empty()
    }

    /// The values that are in force.
    pub fn compute_effective_values(&self) -> Values {
        self.file_values.clone().into_iter().chain(self.overrides.clone()).collect()
    }

    /// Applies `command`.
    pub fn apply(&mut self, command: PolicyCommand) {
        match command {
            PolicyCommand::AdoptFileValues(values) => {
                for (key, value) in values {
                    if self.file_values.get(&key).is_some_and(|previous| *previous != value) {
                        self.overrides.remove(&key);
                    }
                    self.file_values.insert(key, value);
                }
            }
            PolicyCommand::Override(values) => {
                for (key, value) in values {
                    match value {
                        Some(value) => self.overrides.insert(key, value),
                        None => self.overrides.remove(&key),
                    };
                }
            }
        }
    }

    /// Counts the votes of `files`, which come from distinct nodes out of `node_count`.
    pub fn plan_adoption(&self, files: &[&Values], node_count: usize) -> Option<PolicyCommand> {
        let mut vote_counts = BTreeMap::<(&String, &String), usize>::new();
        for entry in files.iter().copied().flatten() {
            *vote_counts.entry(entry).or_default() += 1;
        }
        let keys: BTreeSet<_> = vote_counts.keys().map(|(key, _)| *key).collect();
        let mut changes = Values::new();
        for ((key, value), vote_count) in vote_counts {
            let current = self.file_values.get(key);
            let required_count = if current.is_some() { node_count } else { node_count / 2 + 1 };
            if current != Some(value) && vote_count >= required_count.max(VOTER_COUNT / 2 + 1) {
                changes.insert(key.clone(), value.clone());
            }
        }
        let is_complete = self.is_decided() || changes.len() == keys.len();
        (is_complete && !changes.is_empty()).then_some(PolicyCommand::AdoptFileValues(changes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_values(value: char) -> Values {
        [("shared".into(), "1".into()), ("key".into(), value.into())].into()
    }

    #[test]
    fn first_value_needs_a_majority_and_a_change_needs_all_nodes() {
        // (name, current value, the value in each reported file, node count, expected value)
        let cases = [
            ("first majority", None, "aaabb", 5, Some("a")),
            ("first majority, others absent", None, "aaa", 5, Some("a")),
            ("no majority for one key", None, "aabbc", 5, None),
            ("half", None, "aaa", 6, None),
            ("unanimous change", Some('a'), "bbbbb", 5, Some("b")),
            ("one node differs", Some('a'), "bbbbc", 5, Some("a")),
            ("one node has not reported", Some('a'), "bbbb", 5, Some("a")),
            ("only two nodes are up", Some('a'), "bb", 2, Some("a")),
        ];
        for (case_name, current, files, node_count, expected) in cases {
            let file_values = current.map(create_values).unwrap_or_default();
            let mut policy = ClusterPolicy { file_values, ..Default::default() };
            let files: Vec<_> = files.chars().map(create_values).collect();
            if let Some(command) = policy.plan_adoption(&Vec::from_iter(&files), node_count) {
                policy.apply(command);
            }
            let actual = policy.file_values.get("key").map(String::as_str);
            assert_eq!(
                (actual, policy.is_decided()),
                (expected, expected.is_some()),
                "{case_name}"
            );
        }
    }

    #[test]
    fn override_lasts_until_it_is_reset_or_the_files_change_its_key() {
        let set = |value: Option<&str>| {
            PolicyCommand::Override([("key".into(), value.map(String::from))].into())
        };
        let adopt = |value| PolicyCommand::AdoptFileValues(create_values(value));
        let steps = [
            (set(Some("x")), "x"),
            (adopt('a'), "x"),
            (adopt('a'), "x"),
            (set(None), "a"),
            (set(Some("y")), "y"),
            (adopt('b'), "b"),
        ];
        let mut policy = ClusterPolicy::default();
        for (command, expected) in steps {
            policy.apply(command.clone());
            assert_eq!(policy.compute_effective_values()["key"], expected, "after {command:?}");
        }
    }
}
