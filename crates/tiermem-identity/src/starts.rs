//! Records each start of the whole cluster, and decides from them which nodes may work together.
//!
//! A copy of the data directories begins with a start of all its nodes, whether or not it recognizes
//! itself as a copy. Each such start gets a random ID, so a directory that has run in a copy knows a
//! start that the original does not. Invariant: one or two nodes never bring a confirmed start to the
//! nodes that lack it. See `journal/design/cluster-copies.md`.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tiermem_proto::{NodeId, VOTER_COUNT};

/// The most nodes that may have a restored disk at the same time.
pub(crate) const MAX_RESTORED_COUNT: usize = VOTER_COUNT / 2;

/// The starts of the whole cluster that lead to a cluster map.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StartHistory {
    /// The random ID of each start, oldest first.
    pub(crate) ids: Vec<u32>,
    /// The number of starts that every control replica has had on its disk.
    pub confirmed_count: usize,
}

/// The latest start in a [`StartHistory`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartPosition {
    /// The number of starts.
    pub count: usize,
    id: u32,
}

impl StartHistory {
    /// The position of this history.
    pub fn get_position(&self) -> StartPosition {
        StartPosition { count: self.ids.len(), id: self.ids.last().copied().unwrap_or(0) }
    }

    /// Whether this history is at `position`, or has passed it.
    pub fn contains(&self, position: StartPosition) -> bool {
        position.count.checked_sub(1).is_none_or(|index| self.ids.get(index) == Some(&position.id))
    }
}

/// What each peer message tells about the starts that its sender knows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StartReport {
    position: StartPosition,
    /// See [`StartVerifier::required_count`].
    required_count: Option<usize>,
    /// The last position of the recipient, if the sender has had another start in its place.
    diverged_position: Option<StartPosition>,
}

/// What a node does with the message of a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StartVerdict {
    /// It processes the message.
    Accept,
    /// It drops the message. Further peers may show that one of the two only has an old disk.
    Defer,
    /// It drops the message, because the two have run in different copies of the cluster.
    Refuse,
    /// It drops the message, and exits if three nodes confirm that its directory has run in another
    /// copy. Their messages alone do not prove that, because they may precede the latest start.
    Exit,
}

/// Compares the stored starts of one boot with those of its peers.
#[derive(Debug)]
pub(crate) struct StartVerifier {
    /// The confirmed starts that a peer must have, until two peers have shown that they do.
    required_count: Option<usize>,
    agreeing_peers: BTreeSet<NodeId>,
    /// The peers that lack a required start, or have diverged.
    disagreeing_peers: BTreeSet<NodeId>,
    diverged_peers: BTreeMap<NodeId, StartPosition>,
}

impl StartVerifier {
    /// Begins with the history in the stored map of a node.
    pub fn new(stored: &StartHistory) -> Self {
        Self {
            required_count: Some(stored.confirmed_count),
            agreeing_peers: BTreeSet::new(),
            disagreeing_peers: BTreeSet::new(),
            diverged_peers: BTreeMap::new(),
        }
    }

    /// The report for a message to `recipient`. `history` is that of the current map.
    pub fn create_report(&self, history: &StartHistory, recipient: NodeId) -> StartReport {
        StartReport {
            position: history.get_position(),
            required_count: self.required_count,
            diverged_position: self.diverged_peers.get(&recipient).copied(),
        }
    }

    /// Judges the `report` of `peer`. `list_control_peers` returns the control replicas other than
    /// this node that are not lost.
    pub fn verify_report(
        &mut self,
        history: &StartHistory,
        peer: NodeId,
        report: StartReport,
        list_control_peers: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> StartVerdict {
        let (own_count, peer_count) = (history.ids.len(), report.position.count);
        let has_diverged = peer_count <= own_count && !history.contains(report.position);
        match has_diverged {
            true => self.diverged_peers.insert(peer, report.position),
            false => self.diverged_peers.remove(&peer),
        };
        let is_peer_behind = self.required_count.is_some_and(|count| peer_count < count);
        if self.required_count.is_some() {
            let (control_peers, disagrees) = (list_control_peers(), has_diverged || is_peer_behind);
            update_set(&mut self.disagreeing_peers, peer, disagrees);
            update_set(&mut self.agreeing_peers, peer, !disagrees && peer_count <= own_count);
            // A peer without a required count speaks for the two nodes that have agreed with it.
            let has_cluster_diverged = report.required_count.is_none()
                && (has_diverged || report.diverged_position == Some(history.get_position()));
            let disagreeing_count = self.disagreeing_peers.intersection(&control_peers).count();
            if has_cluster_diverged || disagrees && disagreeing_count > MAX_RESTORED_COUNT {
                return StartVerdict::Exit;
            }
            if self.agreeing_peers.len() >= MAX_RESTORED_COUNT.min(control_peers.len()) {
                self.required_count = None;
            }
        }
        if has_diverged {
            StartVerdict::Refuse
        } else if is_peer_behind || report.required_count.is_some_and(|count| own_count < count) {
            StartVerdict::Defer
        } else {
            StartVerdict::Accept
        }
    }
}

fn update_set(nodes: &mut BTreeSet<NodeId>, node: NodeId, is_member: bool) {
    match is_member {
        true => nodes.insert(node),
        false => nodes.remove(&node),
    };
}

#[cfg(test)]
mod tests {
    use super::StartVerdict::{Accept, Defer, Exit, Refuse};
    use super::*;

    /// Each character of `ids` is one confirmed start.
    fn create_history(ids: &str) -> StartHistory {
        StartHistory { ids: ids.chars().map(u32::from).collect(), confirmed_count: ids.len() }
    }

    fn list_peers(count: u32) -> BTreeSet<NodeId> {
        (1..=count).map(NodeId).collect()
    }

    #[test]
    fn restarted_node_returns_expected_verdicts() {
        // (name, own starts, control peer count, the starts of the peers 1, 2, ... with the verdicts)
        let cases: [(_, _, _, &[_]); 7] = [
            (
                "two old disks",
                "ab",
                4,
                &[("a", Defer), ("ab", Accept), ("ab", Accept), ("", Accept)],
            ),
            ("own old disk", "a", 4, &[("ab", Defer), ("ab", Defer), ("ab", Defer)]),
            ("stopped original", "a", 4, &[("a", Accept), ("", Defer), ("", Defer), ("", Exit)]),
            ("restarted original", "a", 4, &[("b", Refuse), ("b", Refuse), ("b", Exit)]),
            ("two drilled peers", "bc", 4, &[("a", Refuse), ("a", Refuse), ("bc", Accept)]),
            ("old nodes outside the control group", "a", 2, &[("", Defer); 5]),
            ("two survivors", "a", 1, &[("a", Accept), ("", Accept)]),
        ];
        for (case_name, own, control_peer_count, peers) in cases {
            let history = create_history(own);
            let mut verifier = StartVerifier::new(&history);
            for (peer, (ids, expected)) in (1..).map(NodeId).zip(peers) {
                let other = create_history(ids);
                let report = StartVerifier::new(&other).create_report(&other, NodeId(0));
                let actual = verifier
                    .verify_report(&history, peer, report, || list_peers(control_peer_count));
                assert_eq!(actual, *expected, "case: {case_name}, peer: {peer}");
            }
        }
    }

    #[test]
    fn node_with_a_shorter_history_exits_only_if_that_history_was_refused() {
        let (original, drilled) = (create_history("bc"), create_history("a"));
        let mut running = StartVerifier { required_count: None, ..StartVerifier::new(&original) };
        let report = StartVerifier::new(&drilled).create_report(&drilled, NodeId(1));
        assert_eq!(running.verify_report(&original, NodeId(0), report, || list_peers(4)), Refuse);
        let report = running.create_report(&original, NodeId(0));
        for (history, expected) in [(drilled, Exit), (create_history("b"), Accept)] {
            let mut verifier = StartVerifier::new(&history);
            assert_eq!(
                verifier.verify_report(&history, NodeId(1), report, || list_peers(4)),
                expected
            );
        }
    }
}
