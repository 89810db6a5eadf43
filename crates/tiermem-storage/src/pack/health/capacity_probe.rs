//! Tests whether the archive is still full, without a further upload of a pack.

use std::time::Duration;

use bytes::Bytes;
use object_store::{PutOptions, PutPayload, path::Path};
use tokio::time::timeout;

use crate::pack::PackStore;
use crate::pack::retry::AttemptError;
use crate::pack::striped::AllServices;
use crate::{Result, StorageError};

/// A probe repeats one buffer of zeros with this size. If the refused size is unknown, it has one chunk.
const CHUNK_BYTES: usize = 64 << 10;
/// The timeout of a probe is this plus `TIMEOUT_PER_CHUNK` for each chunk.
const BASE_TIMEOUT: Duration = Duration::from_secs(15);
const TIMEOUT_PER_CHUNK: Duration = Duration::from_millis(125);

impl PackStore {
    /// With the extension of a pack, a deletion also removes the versions in a versioned bucket.
    fn format_capacity_probe_path(&self) -> Path {
        format!("{}/capacity-probe.pack", self.cluster_id).into()
    }

    /// Uploads `refused_bytes` zeros to each service, and returns whether one refuses them as full. A success
    /// restarts the full duration, and a refusal does not extend it. [`Self::delete_capacity_probe`] must follow.
    pub async fn upload_capacity_probe(&self, refused_bytes: usize) -> bool {
        let size = if refused_bytes == 0 { CHUNK_BYTES } else { refused_bytes };
        let chunk = Bytes::from(vec![0; CHUNK_BYTES]);
        let lengths = (0..size).step_by(CHUNK_BYTES).map(|offset| CHUNK_BYTES.min(size - offset));
        let body = PutPayload::from_iter(lengths.map(|length| chunk.slice(..length)));
        let mut options = PutOptions { attributes: Default::default(), ..self.put_options.clone() };
        options.extensions.insert(AllServices);
        let path = self.format_capacity_probe_path();
        let transfer_time = TIMEOUT_PER_CHUNK * (size / CHUNK_BYTES) as u32;
        let result =
            timeout(BASE_TIMEOUT + transfer_time, self.client.send_put(&path, body, &options))
                .await;
        if matches!(result, Ok(Ok(true))) {
            self.client.health.0.lock().full_period = None;
        }
        matches!(result, Ok(Err(AttemptError::Final(StorageError::Full(_)))))
    }

    /// Deletes the probe of any node. An absent probe is not an error.
    pub async fn delete_capacity_probe(&self) -> Result<()> {
        self.client.delete(&self.format_capacity_probe_path()).await
    }
}
