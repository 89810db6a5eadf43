//! Tests of a real service on a loopback port.

mod fixture;
mod pack_store;
mod protocol;
mod recovery;
