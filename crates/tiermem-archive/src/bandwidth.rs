//! The bandwidth cap that all transfers share, in both directions.
//!
//! A transfer reserves one small chunk at a time, so concurrent transfers take turns and a small
//! GET does not wait for a large PUT.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

/// Unused time that later chunks may use. It absorbs the granularity of the timer.
const BURST_DURATION: Duration = Duration::from_millis(10);
const CHUNKS_PER_SECOND: u64 = 2000;
const MIN_CHUNK_BYTES: u64 = 1 << 10;
const MAX_CHUNK_BYTES: u64 = 256 << 10;

pub(crate) struct BandwidthLimiter {
    bytes_per_second: u64,
    /// When all reserved chunks will have been transferred.
    idle_time: Mutex<Instant>,
}

impl BandwidthLimiter {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second, idle_time: Mutex::new(Instant::now()) }
    }

    async fn wait_for_transfer(&self, byte_count: usize) {
        let now = Instant::now();
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second as f64);
        let end_time = {
            let mut idle_time = self.idle_time.lock();
            *idle_time = (*idle_time).max(now - BURST_DURATION) + duration;
            *idle_time
        };
        if end_time > now {
            sleep_until(end_time).await;
        }
    }

    /// Delays the bytes of `body` to its share of the bandwidth.
    pub fn throttle<E, S: Stream<Item = Result<Bytes, E>>>(
        self: Arc<Self>,
        body: S,
    ) -> impl Stream<Item = Result<Bytes, E>> {
        let chunk_bytes = (self.bytes_per_second / CHUNKS_PER_SECOND)
            .clamp(MIN_CHUNK_BYTES, MAX_CHUNK_BYTES) as usize;
        let split_frame = move |mut frame: Bytes| {
            let chunks = std::iter::from_fn(move || {
                (!frame.is_empty()).then(|| frame.split_to(chunk_bytes.min(frame.len())))
            });
            stream::iter(chunks).map(Ok)
        };
        body.map_ok(split_frame).try_flatten().and_then(move |chunk| {
            let limiter = self.clone();
            async move {
                limiter.wait_for_transfer(chunk.len()).await;
                Ok(chunk)
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn transfers_share_the_cap_and_a_small_one_finishes_first() {
        let limiter = Arc::new(BandwidthLimiter::new(10_000_000));
        let start_time = Instant::now();
        let measure_transfer_ms = async |size: usize| {
            let body = stream::iter([Ok::<_, ()>(Bytes::from(vec![0; size]))]);
            let chunks: Vec<_> = limiter.clone().throttle(body).try_collect().await.unwrap();
            assert_eq!(chunks.concat().len(), size);
            start_time.elapsed().as_millis()
        };
        let (first_ms, second_ms, small_ms) = tokio::join!(
            measure_transfer_ms(5_000_000),
            measure_transfer_ms(5_000_000),
            measure_transfer_ms(10_000)
        );
        assert!((990..1010).contains(&first_ms), "{first_ms}");
        assert!((990..1010).contains(&second_ms), "{second_ms}");
        assert!(small_ms < 10, "{small_ms}");
    }
}
