//! Locks without poisoning, and without state outside themselves.
//!
//! The locks of `parking_lot` share one table of waiting threads. A forked child inherits its entries
//! for threads that it does not have, and then loses wake-ups.

use std::sync::{self, MutexGuard, PoisonError, RwLockReadGuard, RwLockWriteGuard};

/// A mutex whose use in a parent does not affect other mutexes in a forked child.
#[derive(Debug, Default)]
pub struct Mutex<T>(sync::Mutex<T>);

impl<T> Mutex<T> {
    /// Creates an unlocked mutex.
    pub const fn new(value: T) -> Self {
        Self(sync::Mutex::new(value))
    }

    /// Blocks until the mutex is free.
    pub fn lock(&self) -> MutexGuard<'_, T> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

/// As [`Mutex`], with shared readers.
pub(crate) struct RwLock<T>(sync::RwLock<T>);

impl<T> From<T> for RwLock<T> {
    fn from(value: T) -> Self {
        Self(value.into())
    }
}

impl<T> RwLock<T> {
    pub fn read(&self) -> RwLockReadGuard<'_, T> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn write(&self) -> RwLockWriteGuard<'_, T> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}
