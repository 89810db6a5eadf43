//! A client that sets random targets, pins and TTLs.
//!
//! Targets and pins change no answer. A TTL that cannot end during the run changes none either, so
//! an early expiry is a violation. A TTL that can end belongs to one group and ends with it, so the
//! history records it as one deletion that may take effect at any later time.

use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tiermem_proto::api::{SetOverridesRequest, Target};
use tiermem_proto::{ErrorKind, Tier};
use tokio::time::Instant;

use super::SimulatedClient;
use crate::history::{Call, Commit, CommitOutcome};
use crate::workload::Workload;

/// Longer than any run at the highest time scale.
const LONG_TTL_US: u64 = 1000 * 365 * 86_400 * 1_000_000;
/// Each could hide the loss of a whole group, so a run has few.
const MAX_SHORT_TTL_COUNT: usize = 2;
const CONVERGENCE_TIMEOUT: Duration = Duration::from_secs(45);
const MAX_PAUSE: Duration = Duration::from_millis(1500);

/// Changes overrides of the groups, their namespaces and their objects, until
/// [`Workload::stop`].
pub(super) async fn run_override_client(workload: &Workload, client: &SimulatedClient, seed: u64) {
    let mut random = SmallRng::seed_from_u64(seed);
    let pins = [Tier::Dram, Tier::Nvme, Tier::Archive].map(Target::from_pin);
    let latencies = [1, 50, 5000].map(|ms| Target::from_latency(Duration::from_millis(ms)));
    let targets = [&pins[..], &latencies, &[Target::default(); 3]].concat();
    let mut short_ttl_count = 0;
    while !workload.is_stopped() {
        let (namespace, group) =
            workload.name_group(random.random_range(0..workload.get_group_count()));
        let scope_depth = random.random_range(0..3);
        let mut request = SetOverridesRequest {
            namespace,
            group: (scope_depth > 0).then(|| group.clone()),
            object: (scope_depth > 1)
                .then(|| ["0", "1", "2", "3", "trace"][random.random_range(0..5)].into()),
            ..Default::default()
        };
        let mut may_expire = false;
        match random.random_range(0..6) {
            0 | 1 if scope_depth == 1 && short_ttl_count < MAX_SHORT_TTL_COUNT => {
                request.ttl_us = Some(random.random_range(1..500_000));
                (may_expire, short_ttl_count) = (true, short_ttl_count + 1);
            }
            2 if scope_depth < 2 => request.ttl_us = [0, LONG_TTL_US].choose(&mut random).copied(),
            _ => request.target = targets.choose(&mut random).cloned(),
        }
        let start = workload.recorder.advance_time();
        // The group may be absent, and a pin may find its tier full.
        let _ = client.set_overrides(request).await;
        if may_expire {
            workload.short_ttls.lock().push((group.clone(), workload.recorder.advance_time()));
            let deletion = Commit { deletes_group: true, ..Commit::default() };
            workload.recorder.record(&group, start, Call::Commit(deletion, CommitOutcome::Unknown));
        }
        tokio::time::sleep(random.random_range(Duration::ZERO..MAX_PAUSE)).await;
    }
}

/// Checks that all groups without overrides of their own follow the overrides that their namespace
/// reports, whichever shard they are in. The copies of an interrupted change may lag for 30 s.
pub(super) async fn audit_overrides(workload: &Workload, client: &SimulatedClient) -> Result<()> {
    let deadline = Instant::now() + CONVERGENCE_TIMEOUT;
    for (namespace, group) in (0..workload.get_group_count()).map(|i| workload.name_group(i)) {
        loop {
            let inherited = client.get_overrides(&namespace, None).await?;
            let own = client.get_overrides(&namespace, Some(&group)).await;
            let (own, actual) = match (own, client.explain(&namespace, &group).await) {
                (Err(error), _) | (_, Err(error)) if error.kind() == ErrorKind::NotFound => break,
                (own, actual) => (own?, actual?),
            };
            let has_ttl = own.ttl_us.or(inherited.ttl_us).is_some();
            if actual.expiry_delay_us.is_some() == has_ttl
                && (actual.target_scope == "object"
                    || actual.target == own.target.or(inherited.target))
            {
                break;
            }
            ensure!(
                Instant::now() < deadline,
                "group {group} has {actual:?}, but own={own:?} and inherited={inherited:?}"
            );
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
    Ok(())
}
