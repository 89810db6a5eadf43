//! Stores when the scrub must read each segment, so that a restart delays no read.
//!
//! The rows become durable with the next flush of the index. A crash thus only advances some reads.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tiermem_member::Member;
use tiermem_member::node_rows::{SEGMENT_SCRUB_PREFIX, encode_row};
use tiermem_proto::{SegmentId, codec};
use tiermem_storage::Result;
use tiermem_storage::index::{Direction, compute_prefix_end};
use tokio::time::Instant;

/// The segments that have a row.
#[derive(Default)]
pub(crate) struct StoredDeadlines(BTreeSet<SegmentId>);

fn encode_key(segment: SegmentId) -> Vec<u8> {
    [SEGMENT_SCRUB_PREFIX, &codec::encode(&segment)].concat()
}

impl StoredDeadlines {
    /// Returns the stored deadlines too. None is later than one `interval` from now.
    pub fn load(
        member: &Member,
        interval: Duration,
    ) -> Result<(Self, BTreeMap<SegmentId, Instant>)> {
        let (now, now_us) = (Instant::now(), member.get_unix_time_us());
        let (rows, mut deadlines) = (member.environment.index.snapshot(), BTreeMap::new());
        let end = compute_prefix_end(SEGMENT_SCRUB_PREFIX);
        for row in rows.scan(SEGMENT_SCRUB_PREFIX, &end, Direction::Forward) {
            let (key, value) = row?;
            let remaining =
                Duration::from_micros(codec::decode::<u64>(&value)?.saturating_sub(now_us));
            deadlines.insert(
                codec::decode(&key[SEGMENT_SCRUB_PREFIX.len()..])?,
                now + remaining.min(interval),
            );
        }
        Ok((Self(deadlines.keys().copied().collect()), deadlines))
    }

    /// Makes the rows those of the segments in `deadlines`. Of the existing rows, only that of
    /// `read_segment` is replaced.
    pub fn update_rows(
        &mut self,
        member: &Member,
        deadlines: &BTreeMap<SegmentId, Instant>,
        read_segment: Option<SegmentId>,
    ) {
        let removed = self.0.extract_if(.., |id| !deadlines.contains_key(id));
        let mut batch = Vec::from_iter(removed.map(|id| (encode_key(id).into(), None)));
        let (now, now_us) = (Instant::now(), member.get_unix_time_us());
        for (id, deadline) in deadlines {
            if self.0.insert(*id) || read_segment == Some(*id) {
                let deadline_us =
                    now_us.saturating_add(deadline.duration_since(now).as_micros() as u64);
                batch.push(encode_row(&encode_key(*id), &deadline_us));
            }
        }
        if !batch.is_empty() {
            member.environment.index.write(batch);
        }
    }
}
