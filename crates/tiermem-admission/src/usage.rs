//! What a tenant has used of one node.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

/// A quantity that a [`UsageAccount`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UsageKind {
    /// Authorized calls.
    Requests,
    /// Calls that the admission control has rejected.
    Rejections,
    /// The duration of the polls and computations of its connections.
    CpuNanoseconds,
    /// The time for which its calls and steps have waited for their admission.
    QueueNanoseconds,
    /// The bytes from its clients.
    ReceivedBytes,
    /// The bytes to its clients.
    SentBytes,
    /// The payload bytes that its calls have read from the NVMe tier of any node.
    NvmeReadBytes,
    /// The same for the archive.
    ArchiveReadBytes,
}

impl UsageKind {
    /// The number of kinds.
    pub const COUNT: usize = Self::ArchiveReadBytes as usize + 1;
}

/// The counters of one tenant. Clones share them.
#[derive(Clone, Debug, Default)]
pub struct UsageAccount(Arc<[AtomicU64; UsageKind::COUNT]>);

impl UsageAccount {
    /// Adds `amount` to the counter of `kind`.
    pub fn add_usage(&self, kind: UsageKind, amount: u64) {
        self.0[kind as usize].fetch_add(amount, Relaxed);
    }

    /// The counters, by [`UsageKind`].
    pub fn get_totals(&self) -> [u64; UsageKind::COUNT] {
        self.0.each_ref().map(|counter| counter.load(Relaxed))
    }

    pub(crate) fn add_account(&self, other: &Self) {
        for (counter, amount) in self.0.iter().zip(other.get_totals()) {
            counter.fetch_add(amount, Relaxed);
        }
    }
}
