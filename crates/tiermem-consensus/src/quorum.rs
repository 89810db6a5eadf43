//! The quorum rule for elections, commits and reads.

use std::collections::{BTreeMap, BTreeSet};

use tiermem_proto::{Core, Membership, NodeId};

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
/// of both halves, in any recovery state, less the lost ones. With a core, the first form is
/// instead two active voters of the core, and a majority of each half in any recovery state.
pub fn compute_quorum_value(
    membership: &Membership,
    lost: &LostNodes,
    get_report: impl Fn(NodeId) -> Option<(RecoveryState, u64)>,
) -> u64 {
    compute_extended_quorum_value(membership, [membership.core], lost, false, get_report)
}

/// As [`compute_quorum_value`], for a quorum that is valid under each of `cores`: the applied one and
/// those of the unapplied entries. With `is_resuming`, any number of voters may be empty or lost.
pub fn compute_extended_quorum_value(
    membership: &Membership,
    cores: impl IntoIterator<Item = Option<Core>>,
    lost: &LostNodes,
    is_resuming: bool,
    get_report: impl Fn(NodeId) -> Option<(RecoveryState, u64)>,
) -> u64 {
    let get_value = |node: &NodeId, needs_active: bool| match get_report(*node) {
        Some((state, value))
            if (state == RecoveryState::Active || !needs_active) && !lost.contains_key(node) =>
        {
            value
        }
        _ => 0,
    };
    let compute_half_value = |half: &BTreeSet<NodeId>, needs_active| {
        compute_majority_value(half.iter().map(|node| get_value(node, needs_active)).collect())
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
    let halves = || membership.list_halves();
    let compute_active_value = |core: Option<Core>| {
        let value = halves().map(|half| compute_half_value(half, core.is_none())).min();
        let core_values = core.map(|core| core.map(|node| get_value(&node, true)).into());
        value.unwrap_or(0).min(core_values.map_or(u64::MAX, compute_majority_value))
    };
    let active = cores.into_iter().map(compute_active_value).min();
    active.max(halves().map(compute_unanimous_value).min()).unwrap_or(0)
}

/// The highest value that most of `values`, which is not empty, have reached.
fn compute_majority_value(mut values: Vec<u64>) -> u64 {
    values.sort_unstable_by(|left, right| right.cmp(left));
    values[values.len() / 2]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One character for each of the nodes 1, 2, ...: `A`ctive, `R`ecovering or `E`mpty with a
    /// report, `-` without one, `L`ost, or lost with accepted data loss (`X`).
    fn has_quorum(voters: &[u32], outgoing: &[u32], cores: &[Option<Core>], nodes: &str) -> bool {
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
        compute_extended_quorum_value(&membership, cores.iter().copied(), &lost, false, get_report)
            == 1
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
            assert_eq!(
                has_quorum(&[1, 2, 3, 4, 5], &[], &[None], nodes),
                expected,
                "nodes: {nodes}"
            );
        }
    }

    #[test]
    fn core_quorum_is_two_active_core_voters_and_a_third_voter() {
        let core = Some([1, 2, 3].map(NodeId));
        // The second result applies while the start or the end of the core is not applied.
        let cases = [
            ("AAA--", true, true),
            ("AA-A-", true, true),
            ("AAR--", true, false),
            ("AAE--", true, false),
            ("AA--R", true, false),
            ("AA---", false, false),
            ("AAL--", false, false),
            ("ARR--", false, false),
            ("A--AA", false, false),
            ("RRRRR", true, true),
            ("LLRRR", true, true),
        ];
        for (nodes, expected, expected_during_change) in cases {
            let actual = [&[core][..], &[core, None]]
                .map(|cores| has_quorum(&[1, 2, 3, 4, 5], &[], cores, nodes));
            assert_eq!(actual, [expected, expected_during_change], "nodes: {nodes}");
        }
    }

    #[test]
    fn joint_quorum_needs_both_halves() {
        let cases = [("-AAA--", true), ("AAA---", false), ("RRRRR-", false), ("LRRRRR", true)];
        for (nodes, expected) in cases {
            let actual = has_quorum(&[2, 3, 4, 5, 6], &[1, 2, 3, 4, 5], &[None], nodes);
            assert_eq!(actual, expected, "nodes: {nodes}");
        }
    }
}
