//! Rust client of tiermem.
