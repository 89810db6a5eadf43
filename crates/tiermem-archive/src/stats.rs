//! Request and byte counters.

use serde::{Deserialize, Serialize};

/// The body of `GET /_tiermem/stats`. Counters start at zero with the process, and include
/// requests that failed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Stats {
    /// GET requests for an object.
    pub get_requests: u64,
    /// HEAD requests.
    pub head_requests: u64,
    /// PUT and multipart POST requests.
    pub put_requests: u64,
    /// DELETE and DeleteObjects requests.
    pub delete_requests: u64,
    /// Listings of objects, buckets or uploads.
    pub list_requests: u64,
    /// Bytes of request bodies.
    pub uploaded_bytes: u64,
    /// Bytes of response bodies.
    pub downloaded_bytes: u64,
    /// Requests that were chosen for a fault.
    pub injected_faults: u64,
    /// Requests that were refused, because their prefix was over its limit.
    pub throttled_requests: u64,
    /// The stored objects of all buckets.
    pub object_count: u64,
    /// Their bytes, plus those of uploads in progress.
    pub stored_bytes: u64,
    /// The limit of `stored_bytes`.
    pub capacity_bytes: u64,
}
