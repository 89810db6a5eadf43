//! Cost model, placement loop and migration planning of tiermem, without I/O.
