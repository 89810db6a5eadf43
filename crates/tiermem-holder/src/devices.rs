//! The warnings about the archive and the NVMe tier of this node.

use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use tiermem_member::{Warning, Warnings};
use tiermem_placement::space::Pressure;
use tiermem_storage::StorageError;
use tiermem_storage::pack::{ArchiveHealth, ArchiveOperation};
use tiermem_storage::segment::SegmentStore;

use crate::store::PayloadStore;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const SERVICE_COUNT_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Writers refill the space that compaction frees, so the warning outlasts a short recovery.
const DISK_FULL_TTL: Duration = Duration::from_secs(10);

/// Each operation with its code, its effect on users and its S3 permission.
const ARCHIVE_OPERATIONS: [(ArchiveOperation, &str, &str, &str); 4] = [
    (
        ArchiveOperation::Read,
        "archive_read_failing",
        "reads from the archive fail, so cold data is unavailable",
        "s3:GetObject",
    ),
    (
        ArchiveOperation::Write,
        "archive_write_failing",
        "uploads to the archive fail, so new data stays on NVMe until that is full",
        "s3:PutObject",
    ),
    (
        ArchiveOperation::Delete,
        "archive_delete_failing",
        "deletions in the archive fail, so deleted data is not erased there",
        "s3:DeleteObject",
    ),
    (
        ArchiveOperation::List,
        "archive_list_failing",
        "listings of the archive fail, so missing and orphaned packs are not found",
        "s3:ListBucket",
    ),
];

/// Keeps the warnings of the devices current.
pub(crate) async fn run_device_checks(store: Arc<PayloadStore>) {
    let run_checks = async {
        loop {
            store.member.activity.sleep_until_tick(CHECK_INTERVAL).await;
            check_archive(store.packs.get_health(), &store.member.warnings);
            check_disk(&store.segments, store.member.config.nvme.capacity, &store.member.warnings);
        }
    };
    let wait_for_tick = || store.member.activity.sleep_until_tick(CHECK_INTERVAL);
    let run_probes = store.packs.run_availability_probes(store.member.id.0 as usize, wait_for_tick);
    tokio::join!(biased; run_checks, run_probes, check_service_count(&store));
}

/// Stops a node that has started with fewer archive services than the cluster uses.
async fn check_service_count(store: &PayloadStore) {
    let count @ 1.. = store.member.environment.archive_service_count else { return };
    let expected_count = loop {
        match store.packs.find_unmet_service_count().await {
            Ok(expected_count) => break expected_count.unwrap_or(0),
            Err(_) => tokio::time::sleep(SERVICE_COUNT_RETRY_DELAY).await,
        }
    };
    if count < expected_count {
        store.member.tasks.fail(StorageError::Fatal(format!(
            "--archive names {count} of the {expected_count} archive services that have the packs of \
             this cluster; list all of them, or copy all objects of the others to a listed one"
        )));
    }
}

fn check_archive(health: &ArchiveHealth, warnings: &Warnings) {
    for (operation, code, effect, permission) in ARCHIVE_OPERATIONS {
        let Some(error) = health.get_failure(operation) else {
            warnings.clear(code);
            continue;
        };
        let remedy = match error {
            StorageError::Full(_) => "raise the capacity of the archive, or delete data".into(),
            _ => format!(
                "check that the archive runs and is reachable from the node, and that the node's \
                 credentials are valid and allow {permission}"
            ),
        };
        warnings.set(Warning::new(code, format!("{effect}: {error}"), remedy));
    }
}

fn check_disk(segments: &SegmentStore, capacity: ByteSize, warnings: &Warnings) {
    let (used, available) = (ByteSize(segments.used_bytes()), ByteSize(segments.available_bytes()));
    let free_share = available.0 as f64 / (used + available).0.max(1) as f64;
    if Pressure::classify(1.0 - free_share) < Pressure::Critical {
        return;
    }
    let (cause, remedy) = match segments.is_limited_by_device() {
        true => (
            "the file system of the data directory is full",
            "free space on that file system or enlarge it, or add a node",
        ),
        false => (
            "the NVMe tier has reached nvme.capacity",
            "resolve any failure of uploads, raise nvme.capacity, add a node, or delete or unpin data",
        ),
    };
    let cause = format!(
        "{cause} ({used} of {capacity} used, {available} left for commits), and commits fail \
         once fewer than three nodes of a shard have space"
    );
    warnings.set(Warning::new("disk_full", cause, remedy).with_ttl(DISK_FULL_TTL));
}
