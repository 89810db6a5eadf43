//! Simulated clusters on several archive services with a bounded capacity. `--nocapture` prints the
//! request counts of each phase, and `TIERMEM_SEED_OFFSET=N` selects other latencies.

#![cfg(debug_assertions)]

mod fleet;
mod load;
mod partial_outages;
mod reconfiguration;
