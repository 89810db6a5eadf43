//! The copy rule, and the classification of payloads by durable home.

use std::ops::AddAssign;

use tiermem_proto::fault::{Bug, is_planted};
use tiermem_proto::{FileId, Location, Membership};

use crate::{PayloadRecord, ShardRecord, Usage};

/// The number of local copies that a payload without an archive copy needs.
pub const LOCAL_COPY_COUNT: usize = 3;

/// Whether no two `locations` are on the same node, or both in the archive.
pub(crate) fn has_distinct_holders(locations: &[Location]) -> bool {
    locations.iter().enumerate().all(|(index, location)| {
        locations[..index].iter().all(|other| other.holder() != location.holder())
    })
}

/// Whether `locations` are exactly [`LOCAL_COPY_COUNT`] segments on distinct nodes.
pub(crate) fn has_local_copy_count(locations: &[Location]) -> bool {
    locations.len() == LOCAL_COPY_COUNT - usize::from(is_planted(Bug::TwoCopies))
        && locations.iter().all(|location| location.segment().is_some())
        && has_distinct_holders(locations)
}

/// Counts copies with distinct holders, up to [`LOCAL_COPY_COUNT`], which satisfies the copy rule.
/// An archive copy satisfies it alone.
pub(crate) fn measure_redundancy<'a>(locations: impl IntoIterator<Item = &'a Location>) -> usize {
    let weights = locations.into_iter().map(|location| match location.file {
        FileId::Segment(_) => 1,
        FileId::Pack(_) => LOCAL_COPY_COUNT,
    });
    weights.sum::<usize>().min(LOCAL_COPY_COUNT)
}

/// Adds copies. Each replaces the one on its node, or in the archive.
pub fn merge_locations(locations: &mut Vec<Location>, added: &[Location]) {
    for added in added {
        match locations.iter_mut().find(|location| location.holder() == added.holder()) {
            Some(location) => *location = *added,
            None => locations.push(*added),
        }
    }
}

/// Whether `location` is in the archive or on a member.
pub(crate) fn is_reachable(location: &Location, membership: &Membership) -> bool {
    location.holder().is_none_or(|node| membership.members.contains_key(&node))
}

/// Whether `location` is in the archive, or the current boot of its holder wrote or checked it.
/// Any other copy may have been lost with a disk.
pub(crate) fn is_confirmed(
    location: &Location,
    membership: &Membership,
    shard: &ShardRecord,
) -> bool {
    location.segment().is_none_or(|segment| {
        let is_current = |boot| membership.has_rejoined(segment.node, boot);
        is_current(segment.boot)
            || shard.checked_boots.get(&segment.node).copied().is_some_and(is_current)
    })
}

impl PayloadRecord {
    /// The share of this payload in the [`Usage`] of its group and shard.
    pub fn usage(&self) -> Usage {
        self.assign_to_home(self.size)
    }

    /// Returns a [`Usage`] with `byte_count` in the durable home of this payload.
    pub(crate) fn assign_to_home(&self, byte_count: u32) -> Usage {
        let has_archive_copy = self.locations.iter().any(|location| location.pack().is_some());
        let has_local_copy = self.locations.iter().any(|location| location.segment().is_some());
        let (size, empty) = (byte_count.into(), Usage::default());
        match (has_archive_copy, has_local_copy) {
            (false, _) => Usage { fresh_bytes: size, ..empty },
            (true, true) => Usage { warm_bytes: size, ..empty },
            (true, false) => Usage { cold_bytes: size, ..empty },
        }
    }
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.fresh_bytes += other.fresh_bytes;
        self.warm_bytes += other.warm_bytes;
        self.cold_bytes += other.cold_bytes;
    }
}
