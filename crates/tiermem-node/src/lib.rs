//! A tiermem node: request paths, background work and network drivers.
