//! Tests of a real service on a loopback port.

mod erasure;
mod fixture;
mod mock_bucket;
mod other_services;
mod pack_store;
mod protocol;
mod recovery;
mod throttling;
mod uploads;
mod wrong_clock;
