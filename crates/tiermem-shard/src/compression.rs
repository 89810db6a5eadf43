//! The logical and stored sizes of payloads, groups and shards.
//!
//! The `size` of a payload and every stored [`Usage`] count stored bytes, so holders, migrations and
//! backups treat a compressed payload like any other. Objects, byte ranges and quotas count logical bytes.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tiermem_storage::Result;

use crate::counter::Counter;
use crate::writer::Writer;
use crate::{GroupRecord, NewPayload, PayloadRecord, Usage};

/// The logical bytes of some payloads less their stored bytes. It is encoded without field names.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "[u64; 3]", into = "[u64; 3]")]
pub struct Savings(pub Usage);

impl From<[u64; 3]> for Savings {
    fn from([fresh_bytes, warm_bytes, cold_bytes]: [u64; 3]) -> Self {
        Self(Usage { fresh_bytes, warm_bytes, cold_bytes })
    }
}

impl From<Savings> for [u64; 3] {
    fn from(Savings(usage): Savings) -> Self {
        [usage.fresh_bytes, usage.warm_bytes, usage.cold_bytes]
    }
}

impl Usage {
    /// The bytes of all three homes.
    pub fn sum_bytes(&self) -> u64 {
        self.fresh_bytes + self.warm_bytes + self.cold_bytes
    }

    /// Converts the stored bytes of payloads with `savings` to their logical bytes.
    pub fn to_logical(mut self, savings: Savings) -> Self {
        self += savings.0;
        self
    }
}

/// What some payloads contribute to the counters of their group and shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct PayloadTotals {
    pub usage: Usage,
    pub savings: Savings,
}

impl AddAssign for PayloadTotals {
    fn add_assign(&mut self, other: Self) {
        self.usage += other.usage;
        self.savings.0 += other.savings.0;
    }
}

impl NewPayload {
    /// The number of bytes that it contributes to its object.
    pub fn get_logical_size(&self) -> u32 {
        self.uncompressed_size.unwrap_or(self.size)
    }
}

impl PayloadRecord {
    /// The number of bytes that it contributes to its object.
    pub fn get_logical_size(&self) -> u32 {
        self.extension.uncompressed_size.unwrap_or(self.size)
    }

    pub(crate) fn get_totals(&self) -> PayloadTotals {
        let saved_bytes = self.get_logical_size().saturating_sub(self.size);
        PayloadTotals { usage: self.usage(), savings: Savings(self.assign_to_home(saved_bytes)) }
    }
}

impl GroupRecord {
    /// As `usage`, in logical bytes.
    pub fn get_logical_usage(&self) -> Usage {
        self.usage.to_logical(self.extension.savings)
    }

    /// The size of one copy of its values and records. If any of them is compressed, it may include
    /// index pages and uncollected payloads.
    pub fn estimate_stored_bytes(&self) -> u64 {
        match self.extension.savings == Savings::default() {
            true => self.logical_bytes,
            false => self.logical_bytes.min(self.usage.sum_bytes()),
        }
    }

    pub(crate) fn get_totals(&self) -> PayloadTotals {
        PayloadTotals { usage: self.usage, savings: self.extension.savings }
    }

    pub(crate) fn add_totals(&mut self, totals: PayloadTotals) {
        self.usage += totals.usage;
        self.extension.savings.0 += totals.savings.0;
    }

    #[track_caller]
    pub(crate) fn subtract_totals(&mut self, totals: PayloadTotals) -> Result<()> {
        self.usage.decrease(totals.usage)?;
        self.extension.savings.0.decrease(totals.savings.0)
    }
}

impl Writer<'_> {
    pub(crate) fn add_shard_totals(&mut self, totals: PayloadTotals) {
        self.shard.usage += totals.usage;
        self.extension.savings.0 += totals.savings.0;
    }

    #[track_caller]
    pub(crate) fn subtract_shard_totals(&mut self, totals: PayloadTotals) -> Result<()> {
        self.shard.usage.decrease(totals.usage)?;
        self.extension.savings.0.decrease(totals.savings.0)
    }
}
