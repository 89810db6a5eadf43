//! Runs a tiermem cluster as local processes.
