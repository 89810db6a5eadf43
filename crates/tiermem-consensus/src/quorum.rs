//! The quorum rule for elections, commits and reads.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{Membership, NodeId};

use crate::RecoveryState;

/// The most voters of a group that may be empty or lost without a loss of acknowledged entries.
pub const MAX_MISSING_VOTERS: usize = 2;

/// The nodes that an operator declared lost, and whether data loss is accepted in the group.
pub type LostNodes = BTreeMap<NodeId, bool>;

/// Computes the highest value that a quorum has reached, or 0. The value is a log index, a read
/// round, or 1 for a vote. `get_report` returns what a voter has reported, and in which recovery
/// state.
///
/// A quorum is a majority of active voters in each half of the configuration, or else all voters
/// of both halves, in any recovery state, less the lost ones.
pub fn compute_quorum_value(
    membership: &Membership,
    lost: &LostNodes,
    get_report: impl Fn(NodeId) -> Option<(RecoveryState, u64)>,
) -> u64 {
    compute_resuming_quorum_value(membership, lost, false, get_report)
}

/// As [`compute_quorum_value`]. With `is_resuming`, any number of voters may be empty or lost.
pub(crate) fn compute_resuming_quorum_value(
    membership: &Membership,
    lost: &LostNodes,
    is_resuming: bool,
    get_report: impl Fn(NodeId) -> Option<(RecoveryState, u64)>,
) -> u64 {
    let compute_active_value = |half: &BTreeSet<NodeId>| {
        let mut values: Vec<u64> = (half.iter())
            .filter(|node| !lost.contains_key(node))
            .filter_map(|node| get_report(*node))
            .filter_map(|(recovery_state, value)| {
                (recovery_state == RecoveryState::Active).then_some(value)
            })
            .collect();
        values.sort_unstable_by(|left, right| right.cmp(left));
        values.get(half.len() / 2).copied().unwrap_or(0)
    };
    let compute_unanimous_value = |half: &BTreeSet<NodeId>| {
        let (mut value, mut missing_count, mut is_loss_accepted) = (None, 0, is_resuming);
        for node in half {
            if let Some(accepted) = lost.get(node) {
                missing_count += 1;
                is_loss_accepted |= accepted;
                continue;
            }
            let Some((recovery_state, reported)) = get_report(*node) else { return 0 };
            missing_count += usize::from(recovery_state == RecoveryState::Empty);
            value = Some(reported.min(value.unwrap_or(u64::MAX)));
        }
        value.filter(|_| missing_count <= MAX_MISSING_VOTERS || is_loss_accepted).unwrap_or(0)
    };
    let halves = || [&membership.voters, &membership.outgoing_voters].into_iter();
    let active = halves().filter(|half| !half.is_empty()).map(compute_active_value).min();
    let unanimous = halves().filter(|half| !half.is_empty()).map(compute_unanimous_value).min();
    active.max(unanimous).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One character for each of the nodes 1, 2, ...: `A`ctive, `R`ecovering or `E`mpty with a
    /// report, `-` without one, `L`ost, or lost with accepted data loss (`X`).
    fn has_quorum(voters: &[u32], outgoing: &[u32], nodes: &str) -> bool {
        let membership = Membership {
            voters: voters.iter().copied().map(NodeId).collect(),
            outgoing_voters: outgoing.iter().copied().map(NodeId).collect(),
            ..Membership::default()
        };
        let lost = (1..).zip(nodes.chars()).filter(|(_, state)| "LX".contains(*state));
        let lost = lost.map(|(id, state)| (NodeId(id), state == 'X')).collect();
        let get_report = |node: NodeId| match nodes.as_bytes()[node.0 as usize - 1] {
            b'A' => Some((RecoveryState::Active, 1)),
            b'R' => Some((RecoveryState::Recovering, 1)),
            b'E' => Some((RecoveryState::Empty, 1)),
            _ => None,
        };
        compute_quorum_value(&membership, &lost, get_report) == 1
    }

    #[test]
    fn quorum_is_three_active_voters_or_all_voters() {
        let cases = [
            ("AAA--", true),
            ("AARR-", false),
            ("RRRRR", true),
            ("RRREE", true),
            ("RREEE", false),
            ("RRRLL", true),
            ("RRELL", false),
            ("RR-LL", false),
            ("AALLL", false),
            ("AALLX", true),
            ("XXXXX", false),
        ];
        for (nodes, expected) in cases {
            assert_eq!(has_quorum(&[1, 2, 3, 4, 5], &[], nodes), expected, "nodes: {nodes}");
        }
    }

    #[test]
    fn joint_quorum_needs_both_halves() {
        let cases = [("-AAA--", true), ("AAA---", false), ("RRRRR-", false), ("LRRRRR", true)];
        for (nodes, expected) in cases {
            let actual = has_quorum(&[2, 3, 4, 5, 6], &[1, 2, 3, 4, 5], nodes);
            assert_eq!(actual, expected, "nodes: {nodes}");
        }
    }
}
