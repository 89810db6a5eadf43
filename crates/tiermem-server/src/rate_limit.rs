//! The request rate of each tenant on this node.

use std::collections::HashMap;

use parking_lot::Mutex;
use tiermem_proto::{Error, ErrorKind, Result};
use tokio::time::Instant;

/// Bounds the burst that a client can save up by never repeating its deferred reads.
const MAX_DEFERRED_READ_COUNT: u64 = 256;

/// A token bucket for each tenant that has a limit. A bucket holds the requests of one second.
#[derive(Default)]
pub(crate) struct RateLimiter {
    buckets: Mutex<HashMap<String, Bucket>>,
}

struct Bucket {
    available_requests: f64,
    refill_time: Instant,
    /// Reads that were counted on the pipeline, and that the client has yet to repeat as a stream.
    deferred_read_count: u64,
}

impl RateLimiter {
    /// Counts one request, unless that exceeds `requests_per_second`.
    pub fn admit(&self, tenant: &str, requests_per_second: u64) -> Result<()> {
        let mut buckets = self.buckets.lock();
        let (rate, now) = (requests_per_second as f64, Instant::now());
        let bucket = match buckets.get_mut(tenant) {
            Some(bucket) => bucket,
            None => (buckets.entry(tenant.to_owned())).or_insert(Bucket {
                available_requests: rate,
                refill_time: now,
                deferred_read_count: 0,
            }),
        };
        let refill = (now - bucket.refill_time).as_secs_f64() * rate;
        let available_requests = (bucket.available_requests + refill).min(rate);
        if available_requests >= 1.0 {
            (bucket.available_requests, bucket.refill_time) = (available_requests - 1.0, now);
            return Ok(());
        }
        drop(buckets);
        let message = format!(
            "tenant {tenant:?} exceeds its quota of {requests_per_second} requests per second"
        );
        Err(Error::new(ErrorKind::RateLimited, message))
    }

    /// Exempts one later streamed read. A refund instead would leave the deferred reads unlimited.
    pub fn defer_read(&self, tenant: &str) {
        if let Some(bucket) = self.buckets.lock().get_mut(tenant) {
            bucket.deferred_read_count =
                MAX_DEFERRED_READ_COUNT.min(bucket.deferred_read_count + 1);
        }
    }

    /// As [`Self::admit`], unless a deferred read has been counted for it.
    pub fn admit_streamed_read(&self, tenant: &str, requests_per_second: u64) -> Result<()> {
        if let Some(bucket) = self.buckets.lock().get_mut(tenant)
            && bucket.deferred_read_count > 0
        {
            bucket.deferred_read_count -= 1;
            return Ok(());
        }
        self.admit(tenant, requests_per_second)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn bucket_refills_at_the_rate_up_to_one_second() {
        let limiter = RateLimiter::default();
        let count_admitted =
            |tenant| (0..100).filter(|_| limiter.admit(tenant, 10).is_ok()).count();
        assert_eq!((count_admitted("a"), count_admitted("a"), count_admitted("b")), (10, 0, 10));
        tokio::time::advance(Duration::from_millis(350)).await;
        assert_eq!(count_admitted("a"), 3);
        tokio::time::advance(Duration::from_secs(60)).await;
        assert_eq!(count_admitted("a"), 10);
    }
}
