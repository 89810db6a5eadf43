//! Reads and verifies every object in full, deleted ones included, in requests of bounded size.

use std::sync::Arc;

use anyhow::Result;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::model::{GroupModel, ObjectSizes, Selection};
use super::recorder::Tally;
use super::session::{ReadSelection, Session};
use super::{Groups, MAX_IN_FLIGHT_BYTES, UNTIMED_CONCURRENCY};
use crate::tasks::run_concurrently;

const MAX_READ_BYTES: u64 = 16 << 20;
const MAX_READ_ITEM_COUNT: usize = 1000;

/// Verifies all groups. No commit may be in flight.
pub async fn read_all_objects(session: &Arc<Session>, groups: &Groups) -> Result<Tally> {
    let shared = Arc::new((Mutex::new(Tally::default()), Semaphore::new(MAX_IN_FLIGHT_BYTES)));
    let reads = groups.list_groups().flat_map(|group| {
        let reads = plan_reads(&group.model.lock());
        reads.into_iter().map(move |read| (group.clone(), read))
    });
    let tasks = reads.map(|(group, (selection, byte_count))| {
        let (session, shared) = (session.clone(), shared.clone());
        async move {
            let (tally, in_flight_bytes) = &*shared;
            let _permit = in_flight_bytes.acquire_many(byte_count).await?;
            let completion = session.execute_read(None, &group, &selection).await;
            tally.lock().add_operation(completion.outcome, completion.payload_bytes);
            Ok(())
        }
    });
    run_concurrently(UNTIMED_CONCURRENCY, tasks).await?;
    Ok(*shared.0.lock())
}

/// Returns each read with its expected payload bytes.
fn plan_reads(model: &GroupModel) -> Vec<(ReadSelection, u32)> {
    let create_selection = |names, records| ReadSelection { names, records, no_touch: true };
    let (mut reads, mut payload_names, mut payload_sizes) = (Vec::new(), Vec::new(), Vec::new());
    for (name, sizes) in model.list_objects() {
        match sizes {
            ObjectSizes::Payload(size) => {
                payload_names.push(name.clone());
                payload_sizes.push(size);
            }
            ObjectSizes::Trace(sizes) => {
                // An empty trace takes one read too.
                let sizes = if sizes.is_empty() { vec![0] } else { sizes };
                for (range, byte_count) in split_pages(&sizes) {
                    let page = Selection::Page(range.start as u64..range.end as u64);
                    reads.push((create_selection(vec![name.clone()], page), byte_count));
                }
            }
        }
    }
    for (range, byte_count) in split_pages(&payload_sizes) {
        let names = payload_names[range].to_vec();
        reads.push((create_selection(names, Selection::Tail(0)), byte_count));
    }
    reads
}

/// Splits `sizes` into index ranges within the limits of one read, each with its sum.
fn split_pages(sizes: &[u32]) -> Vec<(std::ops::Range<usize>, u32)> {
    let mut pages: Vec<(std::ops::Range<usize>, u32)> = Vec::new();
    for (index, &size) in sizes.iter().enumerate() {
        match pages.last_mut() {
            Some((range, byte_count))
                if range.len() < MAX_READ_ITEM_COUNT
                    && u64::from(*byte_count + size) <= MAX_READ_BYTES =>
            {
                range.end += 1;
                *byte_count += size;
            }
            _ => pages.push((index..index + 1, size)),
        }
    }
    pages
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_cover_all_items_within_the_limits() {
        assert_eq!(split_pages(&[]), []);
        assert_eq!(split_pages(&[32; 1001]), [(0..1000, 32_000), (1000..1001, 32)]);
        assert_eq!(split_pages(&[32, 16 << 20, 0]), [(0..1, 32), (1..3, 16 << 20)]);
    }
}
