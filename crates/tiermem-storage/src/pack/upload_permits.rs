//! Keeps background uploads from building packs that could only wait in memory.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use super::PackStore;
use super::limiter::{POLL_INTERVAL, RequestClass};

/// The background uploads of one node.
#[derive(Default)]
pub(super) struct UploadPermits {
    /// Those that have a permit or wait for one.
    count: AtomicUsize,
    is_urgent: AtomicBool,
    /// Admits waiters in order.
    queue: tokio::sync::Mutex<()>,
}

impl UploadPermits {
    pub fn has_uploads(&self) -> bool {
        self.count.load(Relaxed) > 0
    }

    /// Raises the class of uploads and read-backs while an erasure waits for them.
    pub fn apply_urgency(&self, class: RequestClass) -> RequestClass {
        let is_raised = class == RequestClass::Upload && self.is_urgent.load(Relaxed);
        if is_raised { RequestClass::Promotion } else { class }
    }
}

/// Counts as one background upload until it is dropped.
pub struct UploadPermit<'a>(&'a UploadPermits);

impl Drop for UploadPermit<'_> {
    fn drop(&mut self) {
        self.0.count.fetch_sub(1, Relaxed);
    }
}

impl PackStore {
    /// Waits while the limiter of every service has a waiting upload. Hold the result until the PUT has
    /// ended, and reserve the memory of the pack only afterwards, so that urgent uploads get it first.
    pub async fn acquire_upload_permit(&self) -> UploadPermit<'_> {
        let permits = &*self.client.upload_permits;
        permits.count.fetch_add(1, Relaxed);
        let permit = UploadPermit(permits);
        let _turn = permits.queue.lock().await;
        while !permits.is_urgent.load(Relaxed)
            && self.services.iter().all(|service| service.client.limiter.has_waiting_upload())
        {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        permit
    }

    /// While `is_urgent`, background uploads have the class [`RequestClass::Promotion`].
    pub fn set_upload_urgency(&self, is_urgent: bool) {
        self.client.upload_permits.is_urgent.store(is_urgent, Relaxed);
    }
}
