//! The budget of compaction that uploads cannot take. It does no I/O and reads no clock.
//!
//! Foreground writes create garbage, so they earn the budget that removes it. An idle node thus reserves nothing,
//! and a wave keeps its whole rate. See `journal/design/background-charges.md`.
//!
//! Invariant: whatever the backlog of uploads is, compaction can move each byte of a foreground write once, up to
//! the floor of the background rate.

/// A moved byte is read and written.
const CREDIT_PER_WRITTEN_BYTE: u64 = 2;
/// Covers the compaction of one full segment.
const MAX_CREDIT_BYTES: u64 = CREDIT_PER_WRITTEN_BYTE * (64 << 20);

#[derive(Default)]
pub(super) struct CompactionReserve {
    credit_bytes: u64,
}

impl CompactionReserve {
    pub fn record_foreground_write(&mut self, bytes: u64) {
        let credit_bytes = self.credit_bytes + CREDIT_PER_WRITTEN_BYTE * bytes;
        self.credit_bytes = credit_bytes.min(MAX_CREDIT_BYTES);
    }

    /// Takes `bytes` from the credit, and returns whether it has covered them.
    pub fn try_spend(&mut self, bytes: u64) -> bool {
        self.credit_bytes.checked_sub(bytes).map(|rest| self.credit_bytes = rest).is_some()
    }
}
