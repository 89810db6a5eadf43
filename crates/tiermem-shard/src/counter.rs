//! Counters that summarize other rows. If the rows disagree, a subtraction fails and the replica
//! halts; a counter never wraps below zero.

use std::panic::Location;

use tiermem_storage::{Result, StorageError};

use crate::Usage;

pub(crate) trait Counter {
    fn decrease(&mut self, amount: Self) -> Result<()>;
}

impl Counter for u64 {
    #[track_caller]
    fn decrease(&mut self, amount: Self) -> Result<()> {
        let caller = Location::caller();
        *self = self.checked_sub(amount).ok_or_else(|| {
            StorageError::Invariant(format!(
                "the rows of a shard disagree: {caller} subtracts {amount} from a counter of {self}"
            ))
        })?;
        Ok(())
    }
}

impl Counter for Usage {
    #[track_caller]
    fn decrease(&mut self, amount: Self) -> Result<()> {
        self.fresh_bytes.decrease(amount.fresh_bytes)?;
        self.warm_bytes.decrease(amount.warm_bytes)?;
        self.cold_bytes.decrease(amount.cold_bytes)
    }
}
