//! Raft replica with the restart rule of tiermem, without I/O.
