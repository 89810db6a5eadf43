//! Finds the successor of an unresponsive leader in the term reports of one read. It is only a hint for
//! the next attempt, which otherwise waits for `STALL_THRESHOLD` and a probe.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tiermem_proto::{NodeId, VOTER_COUNT};

use crate::api::TermReport;

/// Returns once two followers have reported the same term of another leader than `leader_id`. A deposed
/// leader has at most one. Each of `replies` has the ID of its node.
pub(crate) async fn wait_for_successor<Reply: Future<Output = Option<TermReport>>>(
    leader_id: u32,
    replies: impl Iterator<Item = (u32, Reply)>,
) -> NodeId {
    let find_term = |(node_id, reply): (u32, Reply)| async move {
        reply.await?.term.filter(|term| ![leader_id, node_id].contains(&term.leader_id))
    };
    let (mut replies, mut terms) =
        (FuturesUnordered::from_iter(replies.map(find_term)), Vec::new());
    while let Some(reply) = replies.next().await {
        let Some(term) = reply else { continue };
        terms.push(term);
        if terms.iter().filter(|other| **other == term).count() >= VOTER_COUNT / 2 {
            return NodeId(term.leader_id);
        }
    }
    std::future::pending().await
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::api::ShardTerm;

    #[test]
    fn successor_needs_two_followers() {
        // The leaders that the nodes 2 to 5 report; 0 is a refusal.
        let cases = [
            ([1, 1, 1, 1], None),
            ([2, 2, 2, 0], Some(2)),
            ([0, 2, 2, 0], Some(2)),
            ([2, 2, 1, 1], None),
            ([3, 2, 5, 4], None),
            ([0, 0, 0, 0], None),
        ];
        for (leader_ids, expected) in cases {
            let replies = leader_ids.map(|leader_id| {
                let term = (leader_id > 0).then_some(ShardTerm { leader_id, ..Default::default() });
                std::future::ready(term.map(|_| TermReport { term, ..Default::default() }))
            });
            let successor = wait_for_successor(1, (2..).zip(replies)).now_or_never();
            assert_eq!(successor, expected.map(NodeId), "leader_ids={leader_ids:?}");
        }
    }
}
