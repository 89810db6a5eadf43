//! Deletes the markers that later ones have made obsolete, with one listing for many of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, stream};
use tokio::time::sleep;

use crate::claims::CHECK_INTERVAL;
use crate::{ClaimManager, get_ownership};

/// The markers of this many advances of a writer share one listing for their deletion.
const MAX_OBSOLETE_COUNT: u64 = 16;
/// The last two recorded markers of a writer are never deleted.
const KEPT_COUNT: u64 = 2;
const WRITER_CONCURRENCY: usize = 16;

/// A writer whose obsolete markers may remain.
struct TrackedWriter {
    numbers: Vec<u64>,
    /// Its highest number at the latest deletion, or when it was first seen.
    cleaned_number: u64,
}

fn find_max_number(numbers: &[u64]) -> u64 {
    numbers.iter().copied().max().unwrap_or(0)
}

pub(super) async fn run_collection(manager: Arc<ClaimManager>) {
    let (packs, mut writers) = (&manager.store.packs, BTreeMap::<u64, TrackedWriter>::new());
    loop {
        // The nodes receive these markers during the pause.
        let (_, recorded) = packs.get_recorded_markers();
        sleep(CHECK_INTERVAL).await;
        packs.delete_abandoned_markers().await;
        let may_delete = manager.has_decided_history();
        // A copy keeps the markers of its original, whose numbers do not rise in its map.
        if !may_delete || get_ownership(&manager).is_copy {
            writers.retain(|id, _| recorded.contains_key(id));
        }
        for (id, numbers) in &recorded {
            let cleaned_number = find_max_number(numbers);
            let writer =
                writers.entry(*id).or_insert(TrackedWriter { numbers: Vec::new(), cleaned_number });
            writer.numbers.clone_from(numbers);
        }
        if !may_delete {
            continue;
        }
        let mut due_writers = Vec::new();
        writers.retain(|id, TrackedWriter { numbers, cleaned_number }| {
            let (number, is_recorded) = (find_max_number(numbers), recorded.contains_key(id));
            if number > if is_recorded { *cleaned_number + MAX_OBSOLETE_COUNT } else { KEPT_COUNT }
            {
                due_writers.push((*id, numbers.clone()));
                *cleaned_number = number;
            }
            is_recorded
        });
        // The next listing finds the markers of a current writer whose deletion has failed.
        let delete_markers = |(id, numbers): (u64, Vec<u64>)| async move {
            let _ = packs.delete_markers_before(id, &numbers).await;
        };
        stream::iter(due_writers).for_each_concurrent(WRITER_CONCURRENCY, delete_markers).await;
    }
}
