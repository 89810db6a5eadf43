//! Remembers the payloads that recent commits have overwritten or deleted.
//!
//! The directory of a segment lists dead payloads too, and in a segment of state pages nearly all
//! are dead. Compaction skips those that are known here, which saves the leader a scan for each.
//! A payload that is not known here only costs that scan.

use std::hash::BuildHasher;

use foldhash::HashSet;
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use tiermem_proto::PayloadId;
use tiermem_shard::{Outcome, WriteOutcome};

/// Fills a hash table of 2^20 slots, which takes 9 MiB.
const GENERATION_LENGTH: usize = 900_000;

/// The hashes of payload IDs: the current generation, then the previous one.
#[derive(Default)]
pub struct DroppedPayloads(Mutex<[HashSet<u64>; 2]>);

fn hash_id(id: PayloadId) -> u64 {
    FixedState::default().hash_one(id)
}

impl DroppedPayloads {
    /// Records the payloads that the applied commands with `outcomes` have dropped.
    pub fn record_outcomes(&self, outcomes: &[Outcome]) {
        let mut generations = self.0.lock();
        for outcome in outcomes {
            let Outcome::Write(WriteOutcome::Applied { dropped_payloads, .. }) = outcome else {
                continue;
            };
            for id in dropped_payloads {
                if generations[0].len() >= GENERATION_LENGTH {
                    generations.swap(0, 1);
                    generations[0].clear();
                }
                generations[0].insert(hash_id(*id));
            }
        }
    }

    pub(crate) fn contains(&self, id: PayloadId) -> bool {
        let hash = hash_id(id);
        self.0.lock().iter().any(|hashes| hashes.contains(&hash))
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::BootId;

    use super::*;

    #[test]
    fn only_the_oldest_generation_is_forgotten() {
        let create_id =
            |sequence: usize| PayloadId { boot: BootId([1; 16]), sequence: sequence as u64 };
        let dropped = DroppedPayloads::default();
        let last = 2 * GENERATION_LENGTH;
        dropped.record_outcomes(&[Outcome::Write(WriteOutcome::Applied {
            receipt: Default::default(),
            is_new_group: false,
            dropped_payloads: (0..=last).map(create_id).collect(),
        })]);
        let sequences = [GENERATION_LENGTH - 1, GENERATION_LENGTH, last, last + 1];
        assert_eq!(sequences.map(|s| dropped.contains(create_id(s))), [false, true, true, false]);
    }
}
