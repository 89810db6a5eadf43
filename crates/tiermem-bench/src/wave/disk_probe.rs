//! Reads from the disk of a local cluster past its nodes, which tells a stall of the device from theirs.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use tiermem_storage::disk::{BLOCK_BYTES, DirectDisk, Disk, Durability, FileName};
use tokio_util::sync::CancellationToken;

use super::traffic::{Operation, OperationKind, OperationLog};

const READ_INTERVAL: Duration = Duration::from_millis(10);

/// Reads one block with `O_DIRECT` until `cancellation`. Without `data_directory`, it does nothing.
pub async fn measure_disk_reads(
    data_directory: Option<&Path>,
    cancellation: CancellationToken,
) -> Result<Vec<Operation>> {
    let Some(data_directory) = data_directory else { return Ok(Vec::new()) };
    let directory = tempfile::tempdir_in(data_directory)?;
    let (disk, name) = (DirectDisk::open(directory.path())?, FileName::Log(0));
    disk.create_file(name).await?;
    disk.write(name, 0, vec!["probe".into()], Durability::Synced).await?;
    let log = OperationLog::default();
    while !cancellation.is_cancelled() {
        let start_time = Instant::now();
        disk.read(name, 0, BLOCK_BYTES as usize).await?;
        log.record_operation(OperationKind::DiskRead, start_time, Instant::now());
        tokio::time::sleep(READ_INTERVAL).await;
    }
    Ok(log.take_operations())
}
