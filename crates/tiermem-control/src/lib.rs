//! Node registry, shard map and balancer of tiermem, without I/O.
