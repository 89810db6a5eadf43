//! Overrides and prefetches of a namespace that spans shards. Its groups are outside the history.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_proto::limits::FIRST_GROUP_NAME;
use tiermem_proto::{DEFAULT_TENANT, Error, ErrorKind, Tier, api};
use tiermem_verify::simulation::{Cluster, ClusterOptions, SimulatedClient};
use tiermem_verify::workload::Store;

use crate::clocks::machine_pauses::shift_both_clocks;
use crate::fixture::{
    Scenario, run_script, run_script_once, run_script_with_options, sleep_seconds, wait_until,
};
use crate::splits::build_split_after;

const NAMESPACE: &str = "wide";
const GROUPS: [&str; 2] = ["g000", "g001"];
const SECOND_SHARD: u32 = 2;
const TTL_SECONDS: u64 = 10;
const AFTER_FIRST_SHARD: &str = "NamespaceWrite.after_first_shard";

/// Creates one of `GROUPS` in each of two shards.
async fn create_namespace(scenario: &Scenario) -> Result<()> {
    scenario.create_groups(NAMESPACE, GROUPS.len()).await?;
    scenario.split(&build_split_after(NAMESPACE, GROUPS[0])).await?;
    sleep_seconds(3).await;
    Ok(())
}

async fn set_overrides(scenario: &Scenario, request: api::SetOverridesRequest) -> Result<()> {
    let request = api::SetOverridesRequest { namespace: NAMESPACE.into(), ..request };
    let call =
        scenario.call_any_node(async |node| node.set_overrides(DEFAULT_TENANT, &request).await);
    call.await.map(drop)
}

/// A TTL of 0 removes it.
async fn set_ttl(scenario: &Scenario, group: Option<&str>, ttl_seconds: u64) -> Result<()> {
    let (group, ttl_us) = (group.map(String::from), Some(ttl_seconds * 1_000_000));
    set_overrides(scenario, api::SetOverridesRequest { group, ttl_us, ..Default::default() }).await
}

async fn delete_namespace(scenario: &Scenario) -> Result<()> {
    let request = NAMESPACE.into();
    let call =
        scenario.call_any_node(async |node| node.delete_namespace(DEFAULT_TENANT, &request).await);
    call.await.map(drop)
}

async fn put_value(scenario: &Scenario, group: &str, size: usize) -> Result<()> {
    let puts =
        vec![api::Put { name: "state".into(), data: vec![0; size].into(), ..Default::default() }];
    let (namespace, group) = (NAMESPACE.into(), group.into());
    scenario
        .client
        .commit(api::CommitRequest { namespace, group, puts, ..Default::default() })
        .await?;
    Ok(())
}

/// The time until the group in the second shard expires.
async fn get_expiry_delay(scenario: &Scenario) -> Result<Option<Duration>> {
    let request = api::ExplainRequest { namespace: NAMESPACE.into(), group: GROUPS[1].into() };
    let call = scenario.call_any_node(async |node| node.explain(DEFAULT_TENANT, &request).await);
    Ok(call.await?.expiry_delay_us.map(Duration::from_micros))
}

/// Runs `inner` while `outer` is suspended at `failpoint`.
async fn interleave(
    scenario: &Scenario,
    failpoint: &str,
    outer: impl Future<Output = Result<()>>,
    inner: impl Future<Output = Result<()>>,
) -> Result<()> {
    let breakpoint = scenario.breakpoints.set(failpoint);
    let inner = async {
        let _hit = breakpoint.wait_for_hit().await?;
        inner.await
    };
    tokio::try_join!(biased; outer, inner).map(drop)
}

/// Changes the TTL in the first shard alone, as an interrupted call or a restore does.
async fn set_ttl_in_first_shard(scenario: &Scenario, ttl_seconds: u64) -> Result<()> {
    let breakpoint = scenario.breakpoints.set(AFTER_FIRST_SHARD);
    tokio::select! {
        biased;
        hit = breakpoint.wait_for_hit() => hit.map(drop),
        result = set_ttl(scenario, None, ttl_seconds) => anyhow::bail!("the call ended: {result:?}"),
    }
}

async fn expect_no_expiry(scenario: &Scenario) -> Result<()> {
    sleep_seconds(TTL_SECONDS + 5).await;
    let names = scenario.list_groups(NAMESPACE, "", 0).await?;
    ensure!(names == GROUPS, "the remaining groups are {names:?}");
    Ok(())
}

#[test]
fn group_in_first_shard_accepts_a_ttl() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        set_ttl(scenario, Some(GROUPS[0]), 1).await?;
        sleep_seconds(5).await;
        ensure!(scenario.list_groups(NAMESPACE, "", 0).await? == GROUPS[1..]);
        Ok(())
    })
}

#[test]
fn write_reaches_all_shards_although_the_first_splits_before_the_namespace() -> Result<()> {
    for is_deletion in [false, true] {
        run_script(async |scenario| {
            create_namespace(scenario).await?;
            let split = async { scenario.split(&build_split_after(NAMESPACE, "")).await.map(drop) };
            if is_deletion {
                interleave(scenario, AFTER_FIRST_SHARD, delete_namespace(scenario), split).await?;
                ensure!(scenario.list_groups(NAMESPACE, "", 0).await?.is_empty());
            } else {
                interleave(scenario, AFTER_FIRST_SHARD, set_ttl(scenario, None, 60), split).await?;
                ensure!(get_expiry_delay(scenario).await?.is_some());
            }
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn overtaken_change_leaves_no_ttl_in_a_later_shard() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        let [change, removal] = [TTL_SECONDS, 0].map(|seconds| set_ttl(scenario, None, seconds));
        interleave(scenario, AFTER_FIRST_SHARD, change, removal).await?;
        ensure!(get_expiry_delay(scenario).await?.is_none());
        expect_no_expiry(scenario).await
    })
}

#[test]
fn overtaken_deletion_keeps_the_next_ttl_in_a_later_shard() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        let change = set_ttl(scenario, None, 60);
        interleave(scenario, AFTER_FIRST_SHARD, delete_namespace(scenario), change).await?;
        put_value(scenario, GROUPS[1], 1).await?;
        ensure!(get_expiry_delay(scenario).await?.is_some());
        Ok(())
    })
}

#[test]
fn deposed_leader_does_not_commit_the_overrides_that_it_has_read() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        let remove_under_next_leader = async {
            let leader = scenario.cluster.find_leader(SECOND_SHARD).context("no leader")?;
            scenario.cluster.partition(&[leader]);
            sleep_seconds(3).await;
            set_ttl(scenario, None, 0).await?;
            scenario.wait_until_healthy().await
        };
        // The outcome of this call may be unknown.
        let change = async { set_ttl(scenario, None, 600).await.or(Ok(())) };
        interleave(scenario, "OverrideCopy.after_read", change, remove_under_next_leader).await?;
        sleep_seconds(1).await;
        ensure!(get_expiry_delay(scenario).await?.is_none());
        Ok(())
    })
}

#[test]
fn ttl_that_the_first_shard_has_replaced_deletes_nothing() -> Result<()> {
    for new_ttl_seconds in [0, 3600] {
        run_script(async |scenario| {
            create_namespace(scenario).await?;
            set_ttl(scenario, None, TTL_SECONDS).await?;
            set_ttl_in_first_shard(scenario, new_ttl_seconds).await?;
            expect_no_expiry(scenario).await
        })?;
    }
    Ok(())
}

#[test]
fn interrupted_change_reaches_a_later_shard_and_starts_its_ttl() -> Result<()> {
    // The TTL counts from the copy, which follows the change within 30 s.
    check_interrupted_change(ClusterOptions::new(0), 596)
}

fn check_interrupted_change(options: ClusterOptions, max_delay_seconds: u64) -> Result<()> {
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        set_ttl_in_first_shard(scenario, 600).await?;
        sleep_seconds(35).await;
        ensure!(
            get_expiry_delay(scenario)
                .await?
                .is_some_and(|delay| delay.as_secs() < max_delay_seconds)
        );
        set_ttl_in_first_shard(scenario, 0).await?;
        set_ttl(scenario, None, 600).await?;
        ensure!(get_expiry_delay(scenario).await?.is_some_and(|delay| delay.as_secs() > 598));
        Ok(())
    })
}

#[test]
fn later_shard_restarts_a_ttl_that_was_set_again_at_an_earlier_time() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.initial_clock_skews_us = vec![3_600_000_000; 5];
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        set_ttl(scenario, None, 600).await?;
        scenario.cluster.heal();
        sleep_seconds(15).await;
        put_value(scenario, GROUPS[1], 1).await?;
        sleep_seconds(20).await;
        ensure!(get_expiry_delay(scenario).await?.is_some_and(|delay| delay.as_secs() < 590));
        set_ttl_in_first_shard(scenario, 0).await?;
        set_ttl(scenario, None, 600).await?;
        ensure!(get_expiry_delay(scenario).await?.is_some_and(|delay| delay.as_secs() > 598));
        Ok(())
    })
}

#[test]
fn unconfirmed_ttl_delays_no_other_expiry() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    // A node that is marked as down would give up its leadership.
    options.config.cluster.failure_timeout = Duration::from_secs(120);
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        put_value(scenario, "own", 1).await?;
        let find_leader = |shard| scenario.cluster.find_leader(shard);
        wait_until("the leaders differ", 120, async || {
            find_leader(1)
                .zip(find_leader(SECOND_SHARD))
                .is_some_and(|(first, second)| first != second)
        })
        .await?;
        set_ttl(scenario, None, 2).await?;
        set_ttl(scenario, Some("own"), 3).await?;
        scenario.cluster.network.lock().call_cuts.extend(0..5);
        scenario.cluster.network.lock().allows_clock_calls = true;
        sleep_seconds(15).await;
        let names = scenario.list_groups(NAMESPACE, "", 0).await?;
        let leaders = [1, SECOND_SHARD].map(find_leader);
        ensure!(names == GROUPS[1..], "names={names:?}, leaders={leaders:?}");
        scenario.cluster.heal();
        let is_empty = async || {
            scenario.list_groups(NAMESPACE, "", 0).await.is_ok_and(|names| names.is_empty())
        };
        wait_until("the confirmed TTL ends", 30, is_empty).await
    })
}

#[test]
fn ttl_is_set_and_ends_while_the_link_between_the_leaders_is_cut() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.failure_timeout = Duration::from_secs(120);
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        let find_leaders = || {
            let [first, second] = [1, SECOND_SHARD].map(|id| scenario.cluster.find_leader(id));
            first.zip(second).filter(|(first, second)| first != second)
        };
        wait_until("the leaders differ", 120, async || find_leaders().is_some()).await?;
        let (first, second) = find_leaders().context("one node leads both shards")?;
        scenario.cluster.network.lock().cuts.extend([(first, second), (second, first)]);
        sleep_seconds(3).await;
        let start_time = tokio::time::Instant::now();
        set_ttl(scenario, None, 2).await?;
        ensure!(start_time.elapsed().as_secs() < 10, "the call took {:?}", start_time.elapsed());
        sleep_seconds(15).await;
        let names = scenario.list_groups(NAMESPACE, "", 0).await?;
        ensure!(names.is_empty(), "the remaining groups are {names:?}");
        ensure!(find_leaders() == Some((first, second)), "a leader has changed");
        Ok(())
    })
}

#[test]
fn pin_that_does_not_fit_in_a_later_shard_has_no_effect() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.dram.capacity = ByteSize::mib(1);
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        put_value(scenario, GROUPS[1], 300_000).await?;
        let target = Some(api::Target::from_pin(Tier::Dram));
        let result =
            set_overrides(scenario, api::SetOverridesRequest { target, ..Default::default() })
                .await;
        let kind = result.as_ref().err().and_then(|error| error.downcast_ref().map(Error::kind));
        ensure!(kind == Some(ErrorKind::TierFull), "the pin yielded {result:?}");
        let request =
            api::GetOverridesRequest { namespace: NAMESPACE.into(), ..Default::default() };
        let call =
            scenario.call_any_node(async |node| node.get_overrides(DEFAULT_TENANT, &request).await);
        ensure!(call.await? == api::Overrides::default());
        Ok(())
    })
}

#[test]
fn concurrent_pins_do_not_share_the_space_of_a_later_shard() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.dram.capacity = ByteSize::mib(1);
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        let set_target = async |group: Option<&str>, tier| {
            let (group, target) = (group.map(String::from), Some(api::Target::from_pin(tier)));
            set_overrides(
                scenario,
                api::SetOverridesRequest { group, target, ..Default::default() },
            )
            .await
        };
        // Pins may use half of the capacity, so three of these groups fit.
        for group in ["w", "x", "y", "z"] {
            put_value(scenario, group, 150_000).await?;
        }
        set_target(Some("z"), Tier::Nvme).await?;
        let expired_call = api::SetOverridesRequest {
            request_id: Some(api::RequestId { issue_time_us: 1, ..Default::default() }),
            target: Some(api::Target::from_pin(Tier::Dram)),
            ..Default::default()
        };
        let pin_group = async {
            // The end of another call for the namespace does not end its pending pin.
            set_overrides(scenario, expired_call).await.expect_err("the request ID has expired");
            let result = set_target(Some("z"), Tier::Dram).await;
            let kind = result.as_ref().err().and_then(|e| e.downcast_ref().map(Error::kind));
            ensure!(kind == Some(ErrorKind::TierFull), "the second pin yielded {result:?}");
            Ok(())
        };
        interleave(scenario, AFTER_FIRST_SHARD, set_target(None, Tier::Dram), pin_group).await
    })
}

#[test]
fn prefetch_selects_by_last_use_across_shards() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        for group in ["a", "z", "b", "y"] {
            put_value(scenario, group, 1000).await?;
            sleep_seconds(1).await;
        }
        let request = api::PrefetchRequest {
            namespace: NAMESPACE.into(),
            group: None,
            max_bytes: Some(3000),
        };
        let call =
            scenario.call_any_node(async |node| node.prefetch(DEFAULT_TENANT, &request).await);
        let groups = call.await?.groups;
        ensure!(groups == ["y", "b", "z"], "the prefetch selected {groups:?}");
        Ok(())
    })
}

/// Takes a backup, and restores it as a clone after `delay_seconds`.
async fn restore_clone(scenario: &Scenario, delay_seconds: u64) -> Result<Arc<Cluster>> {
    scenario.cluster.create_backup().await?;
    let clone = scenario.cluster.create_empty_nodes(5, scenario.cluster.archive.fork(0));
    sleep_seconds(delay_seconds).await;
    clone.restore(api::RestoreRequest { is_clone: true, ..Default::default() }).await?;
    Ok(clone)
}

#[test]
fn restore_keeps_the_longest_ttl_of_the_shards() -> Result<()> {
    for is_ttl_in_first_shard in [true, false] {
        run_script(async |scenario| {
            create_namespace(scenario).await?;
            if is_ttl_in_first_shard {
                set_ttl_in_first_shard(scenario, 60).await?;
            } else {
                set_ttl(scenario, None, 60).await?;
                set_ttl_in_first_shard(scenario, 0).await?;
            }
            let clone = restore_clone(scenario, 0).await?;
            sleep_seconds(70).await;
            let client = SimulatedClient::new(clone.clone());
            ensure!(client.explain(NAMESPACE, GROUPS[1]).await?.expiry_delay_us.is_none());
            ensure!(client.get_overrides(NAMESPACE, None).await?.ttl_us.is_none());

            let (namespace, ttl_us) = (NAMESPACE.into(), Some(60_000_000));
            client
                .set_overrides(api::SetOverridesRequest { namespace, ttl_us, ..Default::default() })
                .await?;
            ensure!(client.explain(NAMESPACE, GROUPS[1]).await?.expiry_delay_us.is_some());
            clone.power_off_all();
            Ok(())
        })?;
    }
    Ok(())
}

#[test]
fn restored_cluster_keeps_a_ttl_that_starts_before_its_backup() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.initial_clock_skews_us = vec![3_600_000_000; 5];
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        let clone = restore_clone(scenario, 0).await?;
        sleep_seconds(5).await;
        let client = SimulatedClient::new(clone.clone());
        let (namespace, ttl_us) = (NAMESPACE.into(), Some(600_000_000));
        let request = api::SetOverridesRequest { namespace, ttl_us, ..Default::default() };
        client.set_overrides(request).await?;
        sleep_seconds(70).await;
        ensure!(client.get_overrides(NAMESPACE, None).await?.ttl_us == ttl_us);
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn new_ttl_of_a_restored_cluster_survives_an_election_during_its_call() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.initial_clock_skews_us = vec![3_600_000_000; 5];
    run_script_with_options(options, async |scenario| {
        create_namespace(scenario).await?;
        let clone = restore_clone(scenario, 0).await?;
        sleep_seconds(10).await;
        let find_leader = || {
            let leader = clone.find_leader(1).context("the first shard has no leader")?;
            anyhow::Ok((leader, clone.get_machine(leader).get_service().context("no service")?))
        };
        let (leader, service) = find_leader()?;
        let issue_time_us = service.get_routing()?.cluster_time_us;
        let request = api::SetOverridesRequest {
            namespace: NAMESPACE.into(),
            ttl_us: Some(600_000_000),
            request_id: Some(api::RequestId { issue_time_us, ..Default::default() }),
            ..Default::default()
        };
        let breakpoint = scenario.breakpoints.set(AFTER_FIRST_SHARD);
        tokio::select! {
            biased;
            hit = breakpoint.wait_for_hit() => drop(hit?),
            result = service.set_overrides(DEFAULT_TENANT, &request) => anyhow::bail!("{result:?}"),
        }
        clone.power_off(leader);
        sleep_seconds(35).await;
        let client = SimulatedClient::new(clone.clone());
        find_leader()?.1.set_overrides(DEFAULT_TENANT, &request).await?;
        let ttl_us = client.get_overrides(NAMESPACE, None).await?.ttl_us;
        ensure!(ttl_us == request.ttl_us, "ttl_us={ttl_us:?} after the retry");
        ensure!(client.explain(NAMESPACE, GROUPS[1]).await?.expiry_delay_us.is_some());
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn first_shard_expires_no_group_before_it_has_the_longest_restored_ttl() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        set_ttl_in_first_shard(scenario, 60).await?;
        let clone = restore_clone(scenario, 70).await?;
        sleep_seconds(40).await;
        let client = SimulatedClient::new(clone.clone());
        for group in GROUPS {
            ensure!(client.explain(NAMESPACE, group).await?.expiry_delay_us.is_none());
        }
        clone.power_off_all();
        Ok(())
    })
}

/// The expiry of an object gives a restored group a version above that of the restore.
#[test]
fn group_whose_object_expires_after_the_restore_keeps_the_longest_restored_ttl() -> Result<()> {
    run_script_once(ClusterOptions::new(0), async |scenario| {
        create_namespace(scenario).await?;
        let (namespace, group, ttl_us) = (NAMESPACE.into(), GROUPS[1].into(), Some(60_000_000));
        let puts = vec![api::Put { name: "hint".into(), ttl_us, ..Default::default() }];
        let commit = api::CommitRequest { namespace, group, puts, ..Default::default() };
        let version = scenario.client.commit(commit).await?.version;
        set_ttl_in_first_shard(scenario, 120).await?;
        let clone = restore_clone(scenario, 70).await?;
        sleep_seconds(60).await;
        let explanation = SimulatedClient::new(clone.clone()).explain(NAMESPACE, GROUPS[1]).await?;
        ensure!(explanation.stat.is_some_and(|stat| stat.version > version), "{explanation:?}");
        ensure!(explanation.expiry_delay_us.is_none(), "{explanation:?}");
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn restore_extends_a_ttl_that_was_set_during_a_jump_of_clocks() -> Result<()> {
    // After the longer delay, the group of the first shard is due at the start of the clone.
    for delay_seconds in [0, 70] {
        run_script_once(ClusterOptions::new(0), async |scenario| {
            create_namespace(scenario).await?;
            let mut followers = scenario.list_followers()?;
            followers.retain(|index| Some(*index) != scenario.cluster.find_leader(SECOND_SHARD));
            followers[..2].iter().for_each(|index| scenario.cluster.power_off(*index));
            shift_both_clocks(scenario, followers[2], 3600);
            sleep_seconds(2).await;
            set_ttl_in_first_shard(scenario, 60).await?;
            scenario.cluster.heal();
            sleep_seconds(5).await;

            let clone = restore_clone(scenario, delay_seconds).await?;
            sleep_seconds(100).await;
            for group in GROUPS {
                let result = SimulatedClient::new(clone.clone()).explain(NAMESPACE, group).await;
                ensure!(result?.expiry_delay_us.is_none(), "group {group} has a TTL");
            }
            clone.power_off_all();
            Ok(())
        })
        .with_context(|| format!("delay_seconds={delay_seconds}"))?;
    }
    Ok(())
}

#[test]
fn restored_ttl_of_all_shards_expires_their_groups() -> Result<()> {
    run_script(async |scenario| {
        create_namespace(scenario).await?;
        set_ttl(scenario, None, 60).await?;
        let clone = restore_clone(scenario, 70).await?;
        sleep_seconds(40).await;
        for group in GROUPS {
            let result = SimulatedClient::new(clone.clone()).explain(NAMESPACE, group).await;
            ensure!(result.is_err_and(|error| error.kind() == ErrorKind::NotFound));
        }
        clone.power_off_all();
        Ok(())
    })
}

#[test]
fn cancellation_in_the_first_group_reaches_all_shards() -> Result<()> {
    // A cancellation in another group of the first shard shows that the deletion does arrive late.
    for (group, expected_groups) in [(FIRST_GROUP_NAME, &GROUPS[1..]), (GROUPS[0], &[])] {
        run_script(async |scenario| {
            create_namespace(scenario).await?;
            let issue_time_us = scenario.cluster.get_unix_time_us();
            let request_id = Some(api::RequestId { issue_time_us, nonce_high: 0, nonce_low: 1 });
            let request =
                api::DeleteNamespaceRequest { namespace: NAMESPACE.into(), request_id, call_id: 1 };
            let late_deletion = async {
                let call = async |node: Arc<tiermem_node::NodeService>| {
                    node.delete_namespace(DEFAULT_TENANT, &request).await
                };
                let result = scenario.call_any_node(call).await;
                ensure!(result.is_ok() == expected_groups.is_empty(), "{result:?}");
                Ok(())
            };
            let cancel_and_write = async {
                let call = api::WriteCall { request_id, call_id: 1, covers_namespace: true };
                let cancellation = api::CommitRequest {
                    namespace: NAMESPACE.into(),
                    group: group.into(),
                    if_version: Some(u64::MAX),
                    cancelled_calls: vec![call],
                    ..Default::default()
                };
                let result = scenario.client.commit(cancellation).await;
                ensure!(result.as_ref().is_err_and(|error| error.detail.recorded), "{result:?}");
                put_value(scenario, GROUPS[1], 1).await
            };
            interleave(scenario, AFTER_FIRST_SHARD, late_deletion, cancel_and_write).await?;
            let names = scenario.list_groups(NAMESPACE, "", 0).await?;
            ensure!(names == expected_groups, "the remaining groups are {names:?}");
            Ok(())
        })?;
    }
    Ok(())
}
