//! Durable S3-compatible service with injected latency and faults.
