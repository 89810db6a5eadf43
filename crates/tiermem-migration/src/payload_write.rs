//! An attempt without groups, for a background write of payloads that derive from stored ones.
//! Erasure waits for it as for a migration, so it brings back no data that is deleted meanwhile.

use std::ops::Deref;
use std::sync::Arc;

use tiermem_proto::{Epoch, Error, Result};
use tiermem_shard::{Command, Outcome};

use crate::engine::Engine;
use crate::leadership::Leadership;

/// Keeps housekeeping from closing an attempt.
pub(crate) struct PayloadWrite<Handle: Deref<Target = Engine>>(Handle, Epoch);

impl<Handle: Deref<Target = Engine>> PayloadWrite<Handle> {
    /// The write must read its sources after this call.
    pub async fn begin(engine: Handle) -> Result<Self> {
        let Outcome::Began(epoch) =
            engine.shard.propose(&Command::BeginMigration(Vec::new())).await?
        else {
            return Err(Error::internal("BeginMigration did not yield Began"));
        };
        engine.claims.lock().epochs.insert(epoch);
        Ok(Self(engine, epoch))
    }
}

impl<Handle: Deref<Target = Engine>> Drop for PayloadWrite<Handle> {
    fn drop(&mut self) {
        self.0.claims.lock().epochs.remove(&self.1);
    }
}

impl Leadership {
    /// Opens an attempt without groups, which ends when the result is dropped.
    pub async fn begin_payload_write(&self) -> Result<impl Send + use<>> {
        PayloadWrite::<Arc<Engine>>::begin(self.engine.clone()).await
    }
}
