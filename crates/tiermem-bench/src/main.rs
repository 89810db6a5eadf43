//! Benchmarks and trace replay for tiermem.

fn main() {}
