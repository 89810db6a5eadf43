//! Where the time of a run goes, from the counters of the nodes.
//!
//! | Module | Job |
//! |---|---|
//! | `sampler` | Reads the status of each node at a fixed interval |
//! | `series` | The samples of one node, in a form that generators can exchange |
//! | `progress` | The migrated bytes, the freed space and the cost at each time |
//! | `shares` | The shares of computing, sending, disk and waiting in one period |
//! | `stragglers` | When the nodes finished, and why the last ones were last |
//! | `summary` | All figures of a wave |
//!
//! All times are seconds from the start of the turns.

mod progress;
mod sampler;
mod series;
mod shares;
mod stragglers;
mod summary;
#[cfg(test)]
mod tests;

pub use progress::{Progress, WaveContents, WaveSchedule};
pub use sampler::Sampler;
pub use series::{ClusterSeries, Outage};
pub use shares::TimeShares;
pub use stragglers::Completion;
pub use summary::{GATE_BYTES_PER_SECOND, WaveSummary};
