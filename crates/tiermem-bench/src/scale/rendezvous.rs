//! Barriers for the generators of a run, in a group of the cluster.
//!
//! Each generator writes one object for each barrier, so a repeated call and a restart count once.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};
use tiermem_client::{Client, Group, Put};

use super::popularity::Slice;
use crate::retries::Retries;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const MESSAGE_INTERVAL: Duration = Duration::from_secs(30);
/// From the last arrival at [`Barrier::Settled`] to the start. Every generator must learn the time before it.
const START_DELAY_S: u64 = 10;

#[derive(Clone, Copy, Debug)]
pub enum Barrier {
    Imported,
    Settled,
}

pub struct Rendezvous {
    group: Group,
    slice: Slice,
    retries: Retries,
}

fn format_name(barrier: Barrier, slice_index: usize) -> String {
    format!("{barrier:?}-{slice_index}")
}

impl Rendezvous {
    /// Fails if the run has already started, and otherwise withdraws the arrivals of an earlier process.
    pub async fn join_run(client: &Client, run_name: &str, slice: Slice) -> Result<Self> {
        let group = client.group("bench-rendezvous", run_name);
        let rendezvous = Self { group, slice, retries: Retries::new("retry of the rendezvous") };
        let times = rendezvous.read_arrival_times(Barrier::Settled).await?;
        ensure!(times.contains(&None), "--run-name {run_name:?} has been used before");
        let [imported, settled] =
            [Barrier::Imported, Barrier::Settled].map(|b| format_name(b, slice.index));
        let withdraw =
            || async { Ok(rendezvous.group.commit().delete(&imported).delete(&settled).await?) };
        rendezvous.retries.run_attempts(withdraw).await?;
        Ok(rendezvous)
    }

    /// By slice, in seconds since the Unix epoch.
    async fn read_arrival_times(&self, barrier: Barrier) -> Result<Vec<Option<u64>>> {
        let names = Vec::from_iter((0..self.slice.count).map(|index| format_name(barrier, index)));
        let read = || async { Ok(self.group.read().objects(&names).await?) };
        let objects = self.retries.run_attempts(read).await?.objects;
        let decode_time =
            |name| Some(u64::from_be_bytes(objects.get(name)?.data[..].try_into().ok()?));
        Ok(names.iter().map(decode_time).collect())
    }

    /// Waits until all generators have reached `barrier`, and returns the time of the last arrival.
    pub async fn wait_at_barrier(&self, barrier: Barrier) -> Result<u64> {
        let name = format_name(barrier, self.slice.index);
        // A retry must not change a time that others have read. If it is the first to arrive, its time is current.
        let arrive = || async {
            let time_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
            let put = Put::new(time_s.to_be_bytes().to_vec()).if_absent();
            Ok(self.group.commit().put_with(&name, put).await?)
        };
        self.retries.run_attempts(arrive).await?;
        let mut message_time = Instant::now();
        loop {
            let times = self.read_arrival_times(barrier).await?;
            let missing = Vec::from_iter((0..times.len()).filter(|index| times[*index].is_none()));
            if missing.is_empty() {
                return Ok(times.into_iter().flatten().max().unwrap_or_default());
            }
            if message_time.elapsed() >= MESSAGE_INTERVAL {
                eprintln!("waiting until the slices {missing:?} have reached {barrier:?}");
                message_time = Instant::now();
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Waits at the last barrier, and returns the start of the turns in seconds since the Unix epoch.
    pub async fn agree_on_start(&self) -> Result<u64> {
        Ok(self.wait_at_barrier(Barrier::Settled).await? + START_DELAY_S)
    }
}
