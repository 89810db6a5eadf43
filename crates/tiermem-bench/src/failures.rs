//! Counts failures and prints the first few.

use std::sync::atomic::{AtomicU64, Ordering};

const MAX_PRINTED_COUNT: u64 = 10;

/// The failures of one category.
pub struct FailureLog {
    category: &'static str,
    count: AtomicU64,
}

impl FailureLog {
    /// Creates a log whose messages start with `category`.
    pub fn new(category: &'static str) -> Self {
        Self { category, count: AtomicU64::new(0) }
    }

    /// Counts one failure.
    pub fn record_failure(&self, message: impl std::fmt::Display) {
        match self.count.fetch_add(1, Ordering::Relaxed) {
            ..MAX_PRINTED_COUNT => eprintln!("{}: {message}", self.category),
            MAX_PRINTED_COUNT => eprintln!("{}: further ones are only counted", self.category),
            _ => {}
        }
    }

    /// Returns the number of failures.
    pub fn get_count(&self) -> u64 {
        self.count.load(Ordering::Relaxed)
    }
}
