//! Factors of an experiment that change every 500 ms, in all processes together.
#![allow(missing_docs, clippy::format_in_format_args)]
use std::sync::LazyLock;

static MASK: LazyLock<u64> = LazyLock::new(|| std::env::var("FACTORS").map_or(0, |text| text.parse().unwrap()));

pub fn get_unix_ms() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

pub fn is_on(factor: u32) -> bool {
    let mut hash = (get_unix_ms() / 500).wrapping_mul(0x9e3779b97f4a7c15);
    hash = (hash ^ hash >> 30).wrapping_mul(0xbf58476d1ce4e5b9);
    hash = (hash ^ hash >> 27).wrapping_mul(0x94d049bb133111eb);
    (hash >> 40 & *MASK) >> factor & 1 == 1
}

/// Logs each poll that takes over 1 ms.
pub fn observe<F: Future>(future: F, name: String) -> impl Future<Output = F::Output> {
    let mut future = Box::pin(future);
    std::future::poll_fn(move |context| {
        let start = std::time::Instant::now();
        let result = future.as_mut().poll(context);
        let elapsed_us = start.elapsed().as_micros();
        if elapsed_us > 1000 && *MASK != 0 {
            let name = if name.is_empty() { std::any::type_name::<F>() } else { &name };
            eprint!("{}", format!("POLL {} {elapsed_us} {name}\n", get_unix_ms()));
        }
        result
    })
}
