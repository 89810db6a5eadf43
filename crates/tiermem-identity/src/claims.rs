//! Decides which claims the control leader writes, deletes and records as foreign.
//!
//! Invariant: a claim ID is committed before its object is written, and a replaced claim is deleted
//! only after its successor exists. So a cluster always has a claim, and recognizes all its own.

use std::time::{Duration, Instant};

use crate::ArchiveOwnership;

/// A snapshot of a running cluster does not know the claim that the archive has after this time.
const CLAIM_LIFETIME: Duration = Duration::from_secs(300);

/// A listing of the claims, with the state that the map had before it. A later leader may publish a claim
/// that the listing lacks.
#[derive(Clone, Debug)]
pub struct ClaimListing {
    /// The state before the listing.
    pub ownership: ArchiveOwnership,
    /// The listed IDs.
    pub ids: Vec<u64>,
}

/// The listed claims other than the current one and its successors.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct ClaimClasses {
    /// Earlier claims of this history, which may be deleted.
    pub obsolete: Vec<u64>,
    /// The claims of other histories.
    pub foreign: Vec<u64>,
}

impl ClaimListing {
    /// Counts the listed claims of this history, other than retired ones.
    pub fn count_own_claims(&self) -> usize {
        self.ids.iter().filter(|id| self.ownership.has_claim(**id)).count()
    }

    /// Classifies `latest_ids`, the claims after the PUT of `claim`. `ownership` is the current state.
    pub fn classify_claims(
        &self,
        ownership: &ArchiveOwnership,
        claim: u64,
        latest_ids: &[u64],
    ) -> ClaimClasses {
        let has_published_claim =
            self.ownership.published_claim.is_some_and(|id| self.ids.contains(&id));
        let mut classes = ClaimClasses::default();
        for &id in latest_ids {
            // Without the published claim, a retired one is evidence of an outdated copy of the archive.
            let is_retired = has_published_claim
                && self.ownership.extension.retired_claims.contains(id)
                && !ownership.foreign_claims.contains(&id);
            // The earlier state lacks any successor of `claim` that a later leader has drawn.
            let is_predecessor = id != claim && (self.ownership.has_claim(id) || is_retired);
            if !ownership.has_claim(id) && !is_retired {
                classes.foreign.push(id);
            } else if is_predecessor && latest_ids.contains(&claim) {
                classes.obsolete.push(id);
            }
        }
        classes
    }
}

/// The claims that one boot has drawn. `Content` is the content of a claim without its time.
#[derive(Debug, Default)]
pub struct ClaimPlanner<Content> {
    /// When this boot last drew a claim, and the content for it. `None` asks for a new claim.
    replacement: Option<(Instant, Content)>,
    /// The ID of the claim that this boot drew last.
    drawn_claim_id: Option<u64>,
    next_claim_id: Option<u64>,
}

impl<Content: PartialEq> ClaimPlanner<Content> {
    /// Returns the current claim if it remains valid for `content`. `None` asks for a new one.
    pub fn select_claim(
        &self,
        listing: &ClaimListing,
        content: &Content,
        now: Instant,
    ) -> Option<u64> {
        let (id, (time, written)) = listing.ownership.claim.zip(self.replacement.as_ref())?;
        let is_current = if listing.ownership.published_claim == Some(id) {
            // Claims must not accumulate while the archive refuses their deletion.
            let is_expired = now >= *time + CLAIM_LIFETIME && listing.count_own_claims() == 1;
            listing.ids.contains(&id) && !is_expired && written == content
        } else {
            // A former leader that drew `id` may still write it and delete its predecessor.
            // A second writer would take that for another archive, and delete `id`.
            self.drawn_claim_id == Some(id)
        };
        is_current.then_some(id)
    }

    /// Returns an unused ID. Those of one boot are consecutive, so the map stores one range.
    pub fn draw_claim_id(&mut self, draw_random: impl FnOnce() -> u64) -> u64 {
        let id = self.next_claim_id.unwrap_or_else(draw_random);
        self.next_claim_id = Some(id.wrapping_add(1));
        id
    }

    /// Records that the control group has committed `id` as the claim for `content`.
    pub fn record_replacement(&mut self, id: u64, content: Content, now: Instant) {
        (self.replacement, self.drawn_claim_id) = (Some((now, content)), Some(id));
    }

    /// Makes [`Self::select_claim`] ask for a new claim.
    pub fn request_replacement(&mut self) {
        self.replacement = None;
    }

    /// The content of the latest claim of this boot, unless its replacement has been requested.
    pub fn get_content(&self) -> Option<&Content> {
        self.replacement.as_ref().map(|(_, content)| content)
    }
}

/// Why an operator may not forget a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForgetRefusal {
    /// A clone can never own the archive.
    IsClone,
    /// A copy can only take the ownership.
    IsCopy,
    /// No other history has the claim with this ID.
    UnknownClaim(u64),
}

impl ArchiveOwnership {
    /// Whether this history has published a claim, and `listed` is empty or has only its predecessors.
    pub fn lacks_current_claim(&self, listed: &[u64]) -> bool {
        let outdated_claims = self.list_outdated_claims();
        self.published_claim.is_some() && listed.iter().all(|id| outdated_claims.contains(id))
    }

    /// The claims to delete when an operator forgets `selected`, or takes the ownership with `None`.
    pub fn select_forgotten_claims(
        &self,
        selected: Option<u64>,
        is_clone: bool,
    ) -> Result<Vec<u64>, ForgetRefusal> {
        match selected {
            _ if is_clone => Err(ForgetRefusal::IsClone),
            None => Ok(self.foreign_claims.clone()),
            Some(_) if self.is_copy => Err(ForgetRefusal::IsCopy),
            Some(id) if self.foreign_claims.contains(&id) => Ok(vec![id]),
            Some(id) => Err(ForgetRefusal::UnknownClaim(id)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::OwnershipCommand::RotateClaim;

    /// The history has drawn the claims 1 to 100, of which 1 to 35 are retired.
    fn create_listing(published_claim: u64, ids: &[u64]) -> ClaimListing {
        let mut ownership = ArchiveOwnership::default();
        (1..=100).for_each(|id| ownership.apply(RotateClaim(id)));
        ownership.published_claim = Some(published_claim);
        ClaimListing { ownership, ids: ids.to_vec() }
    }

    #[test]
    fn select_claim_keeps_only_a_valid_claim() {
        // (name, drawn ID, published ID, listed IDs, content, age in seconds, expected)
        let cases: [(_, _, _, &[u64], _, _, _); 7] = [
            ("unchanged", 100, 100, &[100], "old", 299, Some(100)),
            ("expired", 100, 100, &[100], "old", 300, None),
            ("expired beside a predecessor", 100, 100, &[99, 100], "old", 300, Some(100)),
            ("changed cluster", 100, 100, &[100], "new", 0, None),
            ("deleted by another history", 100, 100, &[500], "old", 0, None),
            ("own unpublished claim", 100, 99, &[99], "old", 0, Some(100)),
            ("unpublished claim of another leader", 99, 99, &[99], "old", 0, None),
        ];
        let start_time = Instant::now();
        for (case_name, drawn_id, published_id, ids, content, age_s, expected) in cases {
            let mut planner = ClaimPlanner::default();
            planner.record_replacement(drawn_id, "old", start_time);
            let now = start_time + Duration::from_secs(age_s);
            let actual = planner.select_claim(&create_listing(published_id, ids), &content, now);
            assert_eq!(actual, expected, "case: {case_name}");
        }
    }

    #[test]
    fn classify_claims_returns_expected_classes() {
        let cases: [(_, [&[u64]; 3]); 6] = [
            ("predecessor", [&[99, 100], &[99], &[]]),
            ("failed PUT", [&[99], &[], &[]]),
            ("late PUT of a retired claim", [&[1, 99, 100], &[1, 99], &[]]),
            ("outdated archive", [&[1], &[], &[1]]),
            ("claim of a later leader", [&[100, 101], &[], &[]]),
            ("later claim of the original of a snapshot", [&[100, 102], &[], &[102]]),
        ];
        for (case_name, [ids, obsolete, foreign]) in cases {
            let listing = create_listing(99, ids);
            let mut ownership = listing.ownership.clone();
            ownership.apply(RotateClaim(101));
            let expected = ClaimClasses { obsolete: obsolete.to_vec(), foreign: foreign.to_vec() };
            assert_eq!(
                listing.classify_claims(&ownership, 100, ids),
                expected,
                "case: {case_name}"
            );
        }
    }

    #[test]
    fn select_forgotten_claims_returns_expected_result() {
        // (selected, is_copy, is_clone, expected)
        let cases = [
            (Some(1), false, false, Ok(vec![1])),
            (Some(3), false, false, Err(ForgetRefusal::UnknownClaim(3))),
            (Some(1), true, false, Err(ForgetRefusal::IsCopy)),
            (None, true, false, Ok(vec![1, 2])),
            (None, true, true, Err(ForgetRefusal::IsClone)),
        ];
        for (selected, is_copy, is_clone, expected) in cases {
            let state =
                ArchiveOwnership { foreign_claims: vec![1, 2], is_copy, ..Default::default() };
            assert_eq!(state.select_forgotten_claims(selected, is_clone), expected);
        }
    }
}
