//! Tiered long-term memory for AI agents.

fn main() {}
