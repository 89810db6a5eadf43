//! The IDs of the claims that have left `ArchiveOwnership::replaced_claims`.
//!
//! A delayed PUT can create any earlier claim again, so a history never forgets an ID. Each boot draws
//! consecutive IDs from a random first one, and therefore adds one range.

use serde::{Deserialize, Serialize};

/// A set of claim IDs, as the first ID and the length of each range.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredClaims(Vec<(u64, u64)>);

impl RetiredClaims {
    pub(crate) fn insert(&mut self, id: u64) {
        // The leadership can return to a boot, which then continues an earlier range.
        match self.0.iter_mut().rfind(|(first, length)| first.wrapping_add(*length) == id) {
            Some((_, length)) => *length += 1,
            None => self.0.push((id, 1)),
        }
    }

    /// Whether the set has `id`.
    pub fn contains(&self, id: u64) -> bool {
        self.0.iter().any(|(first, length)| id.wrapping_sub(*first) < *length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_boot_adds_one_range() {
        let (mut claims, ids) = (RetiredClaims::default(), [u64::MAX, 0, 7, 1, 8]);
        ids.into_iter().for_each(|id| claims.insert(id));
        assert_eq!(claims.0, [(u64::MAX, 3), (7, 2)]);
        for id in (0..10).chain(u64::MAX - 1..=u64::MAX) {
            assert_eq!(claims.contains(id), ids.contains(&id), "id={id}");
        }
    }
}
