//! The sync marker: a file with the number of a durable frame.
//!
//! A frame proves that earlier ones were durable. The marker proves it for the last frames, and after the
//! loss of a whole file. It is only a lower bound, so an invalid one is ignored. It exists only once the log
//! has a complete chain.

use std::time::Duration;

use tiermem_proto::codec;

use super::DiskLog;
use crate::disk::{BLOCK_BYTES, Disk, Durability, FileName};
use crate::{Result, StorageError};

/// The marker covers a frame this long after its sync.
const UPDATE_DELAY: Duration = Duration::from_millis(200);

fn encode_marker(durable_number: u64) -> Vec<u8> {
    let number = durable_number.to_le_bytes();
    [&number[..], &codec::compute_checksum(&number).to_le_bytes()].concat()
}

/// Returns 0 if the marker is invalid.
pub(super) async fn read_marker(disk: &dyn Disk) -> Result<u64> {
    let content = disk.read(FileName::LogMarker, 0, BLOCK_BYTES as usize).await?;
    let number = content.first_chunk().copied().map(u64::from_le_bytes);
    Ok(number.filter(|number| content.starts_with(&encode_marker(*number))).unwrap_or(0))
}

impl DiskLog {
    /// Records the durable position, so that the next start takes no damage before it for a torn write.
    pub async fn update_marker(&self) -> Result<()> {
        let _guard = self.marker_lock.lock().await;
        let (name, number) = (FileName::LogMarker, self.state.lock().durable.number);
        let buffers = vec![encode_marker(number).into()];
        match self.disk.overwrite(name, 0, buffers.clone()).await {
            Err(StorageError::NotFound(_)) => {
                self.disk.create_file(name).await?;
                self.disk.sync_directory().await?;
                self.disk.write(name, 0, buffers, Durability::Synced).await
            }
            result => result,
        }
    }

    pub(super) async fn run_marker_updates(&self) -> Result<()> {
        loop {
            self.durable_records.notified().await;
            tokio::time::sleep(UPDATE_DELAY).await;
            match self.update_marker().await {
                Err(error @ StorageError::Fatal(_)) => return Err(error),
                Err(error) => tracing::debug!(%error, "cannot update the marker of the Raft log"),
                Ok(()) => {}
            }
        }
    }
}
