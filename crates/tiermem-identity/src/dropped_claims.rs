//! Decides about the claims that the survivors of an accepted loss in the control group have missed.
//!
//! The writer of such a claim is gone, unless the survivors are a snapshot of a running cluster. They
//! therefore adopt the claim only if nobody answers a challenge.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use crate::ArchiveOwnership;

/// What a claim states about its writer.
#[derive(Clone, Copy, Debug)]
pub struct ClaimOrigin {
    /// The writer knew that it was a copy.
    pub is_copy: bool,
    /// The identity of its cluster, from cluster version 5 on.
    pub identity: Option<u64>,
    /// The term of its latest accepted loss in the control group.
    pub resume_term: u64,
}

/// The latest accepted loss in the control group.
#[derive(Clone, Debug)]
pub struct AcceptedLoss {
    /// The identity of the cluster.
    pub identity: u64,
    /// The term in which the survivors have resumed.
    pub resume_term: u64,
    /// The claims that the archive had when an operator accepted this or an earlier loss.
    pub claim_ids: BTreeSet<u64>,
}

impl AcceptedLoss {
    /// Selects those of `claims` that the loss has dropped, or none if another history may be the owner.
    pub fn select_dropped_claims(
        &self,
        ownership: &ArchiveOwnership,
        mut claims: BTreeMap<u64, ClaimOrigin>,
    ) -> Vec<u64> {
        claims.retain(|_, claim| !claim.is_copy);
        // A known snapshot that has started together with this cluster writes claims of the same kind.
        let is_ambiguous = !ownership.foreign_claims.is_empty() && claims.len() > 1;
        claims.retain(|id, _| !ownership.has_claim(*id));
        let is_dropped = |(id, claim): (&u64, &ClaimOrigin)| {
            !ownership.foreign_claims.contains(id)
                // The writer of any other claim has run after the command, and may own the archive.
                && self.claim_ids.contains(id)
                && claim.identity == Some(self.identity)
                && claim.resume_term < self.resume_term
        };
        match !is_ambiguous && claims.iter().all(is_dropped) {
            true => claims.into_keys().collect(),
            false => Vec::new(),
        }
    }
}

/// The latest challenge of one boot.
#[derive(Debug, Default)]
pub struct ClaimChallenge {
    /// Each accepted loss has one challenge, because its answer is another claim of the same kind.
    resume_term: u64,
    claim_ids: Vec<u64>,
    deadline: Option<Instant>,
}

/// What the control leader does with the dropped claims.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChallengeVerdict {
    /// There are none, or their writer has answered the challenge.
    Ignore,
    /// It marks them as challenged, calls [`ClaimChallenge::record_challenge`], and waits.
    Challenge,
    /// Their writer may still answer.
    Wait,
    /// It adds them to its history.
    Adopt,
}

impl ClaimChallenge {
    /// Judges `claim_ids`, which the loss with `resume_term` has dropped.
    pub fn judge_claims(
        &self,
        resume_term: u64,
        claim_ids: &[u64],
        now: Instant,
    ) -> ChallengeVerdict {
        match () {
            () if claim_ids.is_empty() => ChallengeVerdict::Ignore,
            () if self.resume_term < resume_term => ChallengeVerdict::Challenge,
            () if self.claim_ids != claim_ids => ChallengeVerdict::Ignore,
            () if self.deadline.is_some_and(|deadline| now < deadline) => ChallengeVerdict::Wait,
            () => ChallengeVerdict::Adopt,
        }
    }

    /// Records that the archive has the challenges, which a running writer answers before `deadline`.
    pub fn record_challenge(&mut self, resume_term: u64, claim_ids: Vec<u64>, deadline: Instant) {
        *self = Self { resume_term, claim_ids, deadline: Some(deadline) };
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::ChallengeVerdict::{Adopt, Challenge, Ignore, Wait};
    use super::*;

    #[test]
    fn select_dropped_claims_returns_nothing_beside_a_possible_owner() {
        let loss = AcceptedLoss { identity: 7, resume_term: 5, claim_ids: [1, 2].into() };
        let dropped = ClaimOrigin { is_copy: false, identity: Some(7), resume_term: 0 };
        let cases: [(_, _, &[u64]); 5] = [
            ("second dropped claim", (2, dropped), &[1, 2]),
            ("claim of a copy", (3, ClaimOrigin { is_copy: true, ..dropped }), &[1]),
            ("claim from after the command", (3, dropped), &[]),
            ("claim of another history", (2, ClaimOrigin { identity: Some(8), ..dropped }), &[]),
            ("claim of other survivors", (2, ClaimOrigin { resume_term: 5, ..dropped }), &[]),
        ];
        for (case_name, other, expected) in cases {
            let actual =
                loss.select_dropped_claims(&Default::default(), [(1, dropped), other].into());
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }

    #[test]
    fn judge_claims_returns_expected_verdict() {
        let (mut challenge, start_time) = (ClaimChallenge::default(), Instant::now());
        let deadline = start_time + Duration::from_secs(10);
        challenge.record_challenge(5, vec![1], deadline);
        let cases: [(_, _, &[u64], _, _); 5] = [
            ("no dropped claim", 6, &[], deadline, Ignore),
            ("further loss", 6, &[1], deadline, Challenge),
            ("answered", 5, &[2], deadline, Ignore),
            ("not answered yet", 5, &[1], start_time, Wait),
            ("not answered", 5, &[1], deadline, Adopt),
        ];
        for (case_name, resume_term, ids, now, expected) in cases {
            assert_eq!(
                challenge.judge_claims(resume_term, ids, now),
                expected,
                "case: {case_name}"
            );
        }
    }
}
