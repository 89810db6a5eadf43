//! Splits, with faults and other work at each of their steps.
//!
//! The groups 0 and 1 share a namespace, so a split after group 0 separates them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tiermem_node::NodeService;
use tiermem_proto::{DEFAULT_TENANT, ErrorKind, GroupKey, Location, Tier, api};
use tiermem_verify::simulation::ClusterOptions;
use tiermem_verify::workload::Store;

use crate::fixture::{
    DATA_SHARD, GROUP_COUNT, Scenario, run_payloads_first_script, run_script,
    run_script_with_options, sleep_seconds, wait_until,
};

const CHILD_SHARD: u32 = 2;
const LOWER_GROUP: usize = 0;
const UPPER_GROUP: usize = 1;
const SPLIT_STEPS: [&str; 4] =
    ["Split.after_request", "Split.before_proposal", "Split.after_apply", "Split.after_report"];

const MIGRATION_STEPS: [&str; 5] = [
    "Move.after_begin",
    "Move.after_copy",
    "Move.after_staging",
    "Move.before_cutover",
    "Move.before_release",
];

impl Scenario {
    /// Calls the running machines in turn, as a client would, until one gives a final answer.
    pub async fn call_any_node<T>(
        &self,
        call: impl AsyncFn(Arc<NodeService>) -> tiermem_proto::Result<T>,
    ) -> Result<T> {
        let machines = self.cluster.list_machines();
        for machine in machines.iter().cycle().take(500) {
            let Some(service) = machine.get_service() else { continue };
            match call(service).await {
                Err(error)
                    if matches!(error.kind(), ErrorKind::NotLeader | ErrorKind::Unavailable) =>
                {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                }
                result => return Ok(result?),
            }
        }
        anyhow::bail!("no node has answered")
    }

    fn build_split(&self) -> api::SplitShardRequest {
        let (namespace, group) = self.workload.name_group(LOWER_GROUP);
        api::SplitShardRequest { namespace, group, ..Default::default() }
    }

    pub async fn split(&self, request: &api::SplitShardRequest) -> Result<u32> {
        Ok(self.call_any_node(async |service| service.split_shard(request).await).await?.shard_id)
    }

    /// Writes both groups and makes them cold. Returns their one pack.
    async fn archive_in_one_pack(&self, [first, second]: [usize; 2]) -> Result<BTreeSet<String>> {
        self.write_turn(first).await?;
        self.write_turn(second).await?;
        let (namespace, _) = self.workload.name_group(first);
        let target =
            Some(api::Target { value: Some(api::target::Value::Pin(Tier::Archive.into())) });
        let pin = api::SetOverridesRequest { namespace, target, ..Default::default() };
        self.call_any_node(async |service| service.set_overrides(DEFAULT_TENANT, &pin).await)
            .await?;
        let is_cold =
            async || [first, second].iter().all(|g| self.list_stored_copies(*g).is_empty());
        wait_until("both groups are cold", 30, is_cold).await?;
        let packs = self.list_referenced_packs();
        ensure!(packs.len() == 1, "the groups share no pack: {packs:?}");
        Ok(packs)
    }

    /// Starts the split between `LOWER_GROUP` and `UPPER_GROUP` on the leader.
    fn spawn_split(&self) -> Result<()> {
        let (service, request) = (self.get_service(self.find_leader()?)?, self.build_split());

        tokio::spawn(async move { service.split_shard(&request).await });
        Ok(())
    }

    async fn wait_for_recorded_split(&self) -> Result<()> {
        let is_recorded = async || {
            self.cluster.list_machines().iter().all(|machine| {
                let map = machine.get_service().and_then(|service| service.get_map().ok());
                map.is_some_and(|map| {
                    map.split_requests.is_empty() && map.data_shards().count() == 2
                })
            })
        };
        wait_until("every node has two shards in its map", 30, is_recorded).await
    }

    pub async fn list_groups(
        &self,
        namespace: &str,
        prefix: &str,
        limit: u32,
    ) -> Result<Vec<String>> {
        let (namespace, prefix) = (namespace.to_owned(), prefix.to_owned());
        let mut request = api::ListGroupsRequest { namespace, prefix, limit, ..Default::default() };
        let mut names = Vec::new();
        loop {
            let list = async |service: Arc<NodeService>| {
                service.list_groups(DEFAULT_TENANT, &request).await
            };
            let page = self.call_any_node(list).await?;
            names.extend(page.names);
            if page.next_cursor.is_empty() {
                return Ok(names);
            }
            request.cursor = page.next_cursor;
        }
    }

    /// Follows the chain of shards from the first.
    async fn list_namespaces(&self) -> Result<BTreeSet<String>> {
        let (mut next_shard, mut names) = (Some(DATA_SHARD), BTreeSet::new());
        while let Some(shard) = next_shard {
            let list = async |service: Arc<NodeService>| {
                service.list_namespaces(DEFAULT_TENANT, shard, &Default::default()).await
            };
            let page = self.call_any_node(list).await?;
            names.extend(page.names);
            next_shard = page.next_shard_id;
        }
        Ok(names)
    }

    /// Creates groups that the history does not cover, and returns their names in order.
    pub async fn create_groups(&self, namespace: &str, count: usize) -> Result<Vec<String>> {
        let names: Vec<String> = (0..count).map(|index| format!("g{index:03}")).collect();
        let commits = names.iter().map(|group| self.client.commit(build_append(namespace, group)));
        futures::future::try_join_all(commits).await?;
        Ok(names)
    }

    fn list_stored_copies(&self, group: usize) -> Vec<Location> {
        let mut locations = self.list_locations(group);
        locations.retain(|location| location.segment().is_some());
        locations
    }

    fn sum_nvme_bytes(&self) -> u64 {
        self.cluster.collect_statuses().iter().map(|status| status.nvme_bytes).sum()
    }
}

fn build_append(namespace: &str, group: &str) -> api::CommitRequest {
    let append = api::Append { name: "trace".into(), records: vec!["record".into()] };
    let (namespace, group) = (namespace.to_owned(), group.to_owned());
    api::CommitRequest { namespace, group, appends: vec![append], ..Default::default() }
}

pub fn build_split_after(namespace: &str, group: &str) -> api::SplitShardRequest {
    api::SplitShardRequest {
        namespace: namespace.into(),
        group: group.into(),
        ..Default::default()
    }
}

#[test]
fn split_survives_a_crash_at_each_step() -> Result<()> {
    for step in SPLIT_STEPS {
        for crashes_all in [false, true] {
            run_script(async |scenario| {
                scenario.write_turns().await?;
                scenario.spawn_load();
                let breakpoint = scenario.breakpoints.set(step);
                scenario.spawn_split()?;
                let hit = breakpoint.wait_for_hit().await?;
                let machines = (0..5).filter(|index| crashes_all || *index == hit.machine);
                machines.for_each(|index| scenario.cluster.power_off(index));
                sleep_seconds(2).await;
                scenario.wait_until_healthy().await?;
                scenario.wait_for_recorded_split().await?;
                scenario.write_turns().await
            })
            .with_context(|| format!("step {step}, crashes_all {crashes_all}"))?;
        }
    }
    Ok(())
}

/// The index is flushed only every few seconds, but the log of the child must not outlive its rows.
#[test]
fn first_commit_of_a_child_survives_a_power_cut() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let breakpoint = scenario.breakpoints.set("Split.after_apply");
        scenario.spawn_split()?;
        let _hit = breakpoint.wait_for_hit().await?;
        scenario.write_turn(UPPER_GROUP).await?;
        (0..5).for_each(|index| scenario.cluster.power_off(index));
        Ok(())
    })
}

#[test]
fn disks_from_before_a_split_catch_up() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let machines = [scenario.find_leader()?, scenario.list_followers()?[0]];
        let images = machines.map(|index| scenario.cluster.capture_image(index));
        scenario.split(&scenario.build_split()).await?;
        scenario.write_turns().await?;
        scenario.spawn_load();
        for (index, image) in machines.into_iter().zip(&images) {
            scenario.cluster.restore_image(index, image);
        }
        Ok(())
    })
}

/// A replica that lags by one flush needs a snapshot, and is not replaced.
fn create_options_without_log() -> ClusterOptions {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.log_retention = ByteSize(0);
    options.config.cluster.failure_timeout = Duration::from_secs(600);
    options
}

/// The child keeps its leader, which three empty replicas leave without a quorum.
#[test]
fn child_recovers_from_two_skipped_splits_and_a_wipe() -> Result<()> {
    run_script_with_options(create_options_without_log(), async |scenario| {
        scenario.write_turns().await?;
        let followers = scenario.list_followers()?;
        scenario.cluster.partition(&followers[..2]);
        scenario.split(&scenario.build_split()).await?;
        for _ in 0..2 {
            scenario.write_turns().await?;
            sleep_seconds(6).await;
        }
        let leader = scenario.cluster.find_leader(CHILD_SHARD);
        let wiped = followers[2..].iter().find(|index| Some(**index) != leader);
        scenario.cluster.wipe(*wiped.context("two followers cannot both lead")?);
        Ok(())
    })
}

/// Only the leader applies the split. The others have an empty child, which is no quorum.
#[test]
fn child_starts_although_four_replicas_skip_the_split() -> Result<()> {
    run_script_with_options(create_options_without_log(), async |scenario| {
        scenario.write_turns().await?;
        let (leader, followers) = (scenario.find_leader()?, scenario.list_followers()?);
        let (early, late) = followers.split_at(2);
        let [before, after] = ["Split.before_proposal", "Split.after_apply"]
            .map(|name| scenario.breakpoints.set(name));
        scenario.spawn_split()?;
        let hit = before.wait_for_hit().await?;
        scenario.cluster.partition(late);
        drop(hit);
        let hit = after.wait_for_hit().await?;
        // The early followers have the entry, but never learn that it is committed.
        scenario.cluster.partition(&[leader]);
        early.iter().for_each(|index| scenario.cluster.get_machine(*index).set_paused(true));
        drop(hit);
        sleep_seconds(12).await;
        scenario.cluster.partition(early);
        for _ in 0..3 {
            scenario.write_turn(LOWER_GROUP).await?;
            sleep_seconds(6).await;
        }
        // The late followers skipped the split, and have downloaded the child from its candidate.
        for index in late {
            let child = scenario.get_replica_status(*index, CHILD_SHARD);
            ensure!(child.is_some_and(|child| child.active), "machine {index} has no active child");
        }
        scenario.write_turn(UPPER_GROUP).await
    })
}

#[test]
fn learner_follows_a_split() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        scenario.spawn_load();
        let drained = scenario.cluster.get_machine(scenario.list_followers()?[0]);
        let successor = scenario.cluster.add_machine();
        sleep_seconds(2).await;
        successor.set_paused(true);
        scenario.get_service(scenario.find_leader()?)?.drain(&drained.name()).await?;
        let has_learner = async || {
            let leader = scenario.find_leader().ok();
            let status = leader.and_then(|leader| scenario.get_replica_status(leader, DATA_SHARD));
            status.is_some_and(|status| !status.learner_ids.is_empty())
        };
        wait_until("the shard has a learner", 3, has_learner).await?;
        scenario.split(&scenario.build_split()).await?;
        successor.set_paused(false);
        let is_drained = async || {
            drained
                .get_service()
                .is_some_and(|service| service.get_node_status().state == "drained")
        };
        wait_until("both halves have left the node", 90, is_drained).await
    })
}

#[test]
fn child_serves_before_the_control_group_knows_it() -> Result<()> {
    run_script(async |scenario| {
        scenario.write_turns().await?;
        let breakpoint = scenario.breakpoints.set("Split.after_apply");
        scenario.spawn_split()?;
        let hit = breakpoint.wait_for_hit().await?;
        scenario.write_turns().await?;
        for machine in 0..5 {
            let service = scenario.get_service(machine)?;
            ensure!(service.get_map()?.split_requests.len() == 1, "the split has been recorded");
            let shards = service.get_routing()?.shards;
            ensure!(shards.len() == 2 && shards[0].end_key == shards[1].start_key, "{shards:?}");
        }
        drop(hit);
        scenario.wait_for_recorded_split().await
    })
}

#[test]
fn child_inherits_versions_request_results_and_the_floor() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.cluster.deduplication_window = Duration::from_secs(10);
    run_script_with_options(options, async |scenario| {
        let build_request = |nonce_low| {
            let issue_time_us = scenario.cluster.get_unix_time_us();
            let request_id = Some(api::RequestId { issue_time_us, nonce_high: 0, nonce_low });
            api::CommitRequest { request_id, ..build_append("retries", "upper") }
        };
        let commit = async |request: &api::CommitRequest| {
            scenario
                .call_any_node(async |service| service.commit(DEFAULT_TENANT, request).await)
                .await
        };
        let expired = build_request(1);
        commit(&expired).await?;
        sleep_seconds(13).await;
        let recent = build_request(2);
        let first_result = commit(&recent).await?;
        let parent_version =
            scenario.client.commit(build_append("retries", "lower")).await?.version;
        scenario.split(&build_split_after("retries", "lower")).await?;

        ensure!(commit(&recent).await? == first_result, "the retry was applied again");
        let error = commit(&expired).await.err().context("an expired request was applied")?;
        ensure!(error.downcast::<tiermem_proto::Error>()?.kind() == ErrorKind::RequestExpired);
        let next = commit(&build_request(3)).await?;
        ensure!(next.first_offsets == [2] && next.version > parent_version, "{next:?}");
        Ok(())
    })
}

#[test]
fn commit_and_read_that_began_before_a_split_succeed() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.dram.capacity = ByteSize(0);
    run_script_with_options(options, async |scenario| {
        scenario.write_turns().await?;
        let breakpoints = ["Commit.after_copies", "Read.after_snapshot"]
            .map(|name| scenario.breakpoints.set(name));
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        let (namespace, _) = scenario.workload.name_group(LOWER_GROUP);
        // Neither call is retried.
        let commit = async { Ok(client.commit(build_append(&namespace, "upper")).await?) };
        let read = async { Ok(scenario.workload.read(&client, UPPER_GROUP, None, true).await?) };
        let split = async {
            let _hits =
                futures::future::try_join_all(breakpoints.map(|b| b.wait_for_hit())).await?;
            scenario.split(&scenario.build_split()).await?;
            scenario.write_turn(UPPER_GROUP).await
        };
        tokio::try_join!(commit, read, split)?;
        let groups = scenario.list_groups(&namespace, "upper", 0).await?;
        ensure!(groups == ["upper"], "groups: {groups:?}");
        Ok(())
    })
}

#[test]
fn read_that_is_confirmed_before_a_split_does_not_use_the_rows_after_it() -> Result<()> {
    run_script_with_options(ClusterOptions::new(0), async |scenario| {
        scenario.write_turns().await?;
        let breakpoint = scenario.breakpoints.set("Read.before_early_snapshot");
        let client = scenario.connect_directly(scenario.find_leader()?)?;
        // The history check requires that the read finds the group.
        let read = async { Ok(scenario.workload.read(&client, UPPER_GROUP, None, true).await?) };
        let split = async {
            let _hit = breakpoint.wait_for_hit().await?;
            sleep_seconds(1).await;
            scenario.split(&scenario.build_split()).await?;
            sleep_seconds(1).await;
            anyhow::Ok(())
        };
        tokio::try_join!(read, split).map(drop)
    })
}

#[test]
fn migration_that_is_open_across_a_split_is_abandoned_or_completes() -> Result<()> {
    for step in MIGRATION_STEPS {
        for group in [LOWER_GROUP, UPPER_GROUP] {
            run_script(async |scenario| {
                scenario.write_fillers(group).await?;
                scenario.write_turns().await?;
                let breakpoint = scenario.breakpoints.set(step);
                scenario.spawn_move(group, Tier::Archive);
                let hit = breakpoint.wait_for_hit().await?;
                scenario.split(&scenario.build_split()).await?;
                drop(hit);
                scenario.join_tasks().await?;
                ensure!(scenario.list_stored_copies(group).is_empty(), "the move did not finish");
                scenario.wait_for_pack_collection(700).await?;
                scenario.check_fillers(group).await
            })
            .with_context(|| format!("step {step}, group {group}"))?;
        }
    }
    Ok(())
}

/// The auditor fails the scenario as soon as a referenced file is deleted.
#[test]
fn shared_pack_is_deleted_only_after_both_halves_release_it() -> Result<()> {
    for [first, second] in [[LOWER_GROUP, UPPER_GROUP], [UPPER_GROUP, LOWER_GROUP]] {
        let mut options = ClusterOptions::new(0);
        // Compaction never pays, so the pack stays shared.
        options.config.prices.archive_put = 1e9;
        run_script_with_options(options, async |scenario| {
            let packs = scenario.archive_in_one_pack([first, second]).await?;
            scenario.split(&scenario.build_split()).await?;
            scenario.delete_group(first).await?;
            // A new leader sweeps for packs without a row.
            sleep_seconds(5).await;
            (0..5).for_each(|index| scenario.cluster.power_off(index));
            scenario.wait_until_healthy().await?;
            sleep_seconds(20).await;
            ensure!(scenario.list_stored_packs() == packs, "the pack was deleted or compacted");
            scenario.read(second).await?;
            scenario.delete_group(second).await?;
            scenario.wait_for_pack_collection(10).await
        })
        .with_context(|| format!("group {first} is deleted first"))?;
    }
    Ok(())
}

#[test]
fn shared_pack_is_compacted_only_after_it_has_garbage() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    // The compaction of any garbage pays.
    (options.config.prices.archive_put, options.config.prices.archive_get) = (0.0, 0.0);
    options.config.backup.retention = Duration::from_secs(60);
    run_script_with_options(options, async |scenario| {
        let packs = scenario.archive_in_one_pack([LOWER_GROUP, UPPER_GROUP]).await?;
        scenario.split(&scenario.build_split()).await?;
        sleep_seconds(30).await;
        ensure!(scenario.list_stored_packs() == packs, "the split has rewritten the pack");
        scenario.cluster.create_backup().await?;
        scenario.delete_group(UPPER_GROUP).await?;
        let is_rewritten = async || scenario.list_referenced_packs().is_disjoint(&packs);
        wait_until("the pack is compacted", 700, is_rewritten).await?;
        scenario.cluster.create_backup().await?;
        sleep_seconds(50).await;
        ensure!(
            scenario.list_stored_packs().is_superset(&packs),
            "a retained backup lost its pack"
        );
        scenario.wait_for_pack_collection(40).await
    })
}

/// The holder has chosen the shards to ask before the split, and the parent answers after it.
#[test]
fn release_by_the_parent_does_not_cover_the_child() -> Result<()> {
    run_payloads_first_script(async |scenario| {
        let [copies, fence] = ["Commit.after_copies", "Segment.before_fence"]
            .map(|name| scenario.breakpoints.set(name));
        let (client, commit) =
            (scenario.connect_directly(scenario.find_leader()?)?, scenario.build_turn());
        let commit = async { Ok(scenario.workload.commit(&client, UPPER_GROUP, commit).await) };
        let race = async {
            let (commit_hit, fence_hit) =
                tokio::try_join!(copies.wait_for_hit(), fence.wait_for_hit())?;
            scenario.split(&scenario.build_split()).await?;
            // The child takes the copies that the holder is about to have the parent release.
            drop(commit_hit);
            sleep_seconds(1).await;
            drop(fence_hit);
            sleep_seconds(10).await;
            anyhow::Ok(())
        };
        tokio::try_join!(commit, race)?;
        scenario.read(UPPER_GROUP).await?;
        scenario.delete_group(UPPER_GROUP).await?;
        wait_until("all segments are deleted", 90, async || scenario.sum_nvme_bytes() == 0).await
    })
}

#[test]
fn listings_and_namespace_writes_cover_all_shards() -> Result<()> {
    run_script(async |scenario| {
        let expected = scenario.create_groups("wide", 400).await?;
        scenario.create_groups("other", 1).await?;
        let namespaces = BTreeSet::from(["other".to_owned(), "wide".to_owned()]);
        for group in ["g299", "g099", "g199", "g399"] {
            // The listings run while the halves are being trimmed.
            let request = build_split_after("wide", group);
            let split = scenario.split(&request);
            let list = async {
                for limit in [0, 7, 100, 0, 33] {
                    ensure!(
                        scenario.list_groups("wide", "", limit).await? == expected,
                        "limit {limit}"
                    );
                    ensure!(scenario.list_namespaces().await? == namespaces);
                    tokio::time::sleep(Duration::from_millis(60)).await;
                }
                Ok(())
            };
            tokio::try_join!(split, list)?;
        }
        ensure!(scenario.list_groups("wide", "g1", 0).await? == expected[100..200]);

        let namespace = "wide".to_owned();
        let request = api::PrefetchRequest { namespace: namespace.clone(), ..Default::default() };
        let prefetch =
            async |service: Arc<NodeService>| service.prefetch(DEFAULT_TENANT, &request).await;
        ensure!(scenario.call_any_node(prefetch).await?.groups.len() == expected.len());
        let request =
            api::SetOverridesRequest { namespace, ttl_us: Some(1_000_000), ..Default::default() };
        scenario
            .call_any_node(async |service| service.set_overrides(DEFAULT_TENANT, &request).await)
            .await?;
        let has_expired =
            async || scenario.list_groups("wide", "", 0).await.is_ok_and(|g| g.is_empty());
        wait_until("the TTL has ended in every shard", 20, has_expired).await?;
        ensure!(scenario.list_namespaces().await? == BTreeSet::from(["other".to_owned()]));
        Ok(())
    })
}

#[test]
fn namespace_deletion_races_with_splits_and_applies_once() -> Result<()> {
    for delay_ms in (0..500).step_by(50) {
        run_script(async |scenario| {
            scenario.create_groups("target", 300).await?;
            scenario.split(&build_split_after("target", "g099")).await?;
            let issue_time_us = scenario.cluster.get_unix_time_us();
            let request_id = Some(api::RequestId { issue_time_us, nonce_high: 1, nonce_low: 1 });
            let request =
                api::DeleteNamespaceRequest { namespace: "target".into(), request_id, call_id: 0 };
            let delete = async || {
                tokio::time::sleep(Duration::from_millis(delay_ms)).await;
                scenario
                    .call_any_node(async |service| {
                        service.delete_namespace(DEFAULT_TENANT, &request).await
                    })
                    .await
            };
            let splits = ["g049", "g199"].map(|group| build_split_after("target", group));
            tokio::try_join!(delete(), scenario.split(&splits[0]), scenario.split(&splits[1]))?;
            ensure!(scenario.list_groups("target", "", 0).await?.is_empty());
            ensure!(scenario.list_namespaces().await?.is_empty());

            let expected = scenario.create_groups("target", 300).await?;
            delete().await?;
            ensure!(scenario.list_groups("target", "", 0).await? == expected, "the retry deleted");
            Ok(())
        })
        .with_context(|| format!("delay {delay_ms} ms"))?;
    }
    Ok(())
}

#[test]
fn large_shard_splits_until_each_part_is_within_the_limit() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.split.group_count = 100;
    run_script_with_options(options, async |scenario| {
        let expected = scenario.create_groups("large", 360).await?;
        let is_spread = async || {
            let statuses = scenario.cluster.collect_statuses();
            let counts = statuses.iter().flat_map(|node| &node.replicas).map(|r| r.group_count);
            let counts = Vec::from_iter(counts.filter(|count| *count > 0));
            // A split may deviate from the middle by a tenth, for a shorter key.
            counts.iter().sum::<u64>() == 360 && counts.iter().all(|c| (40..=100).contains(c))
        };
        wait_until("each shard has 40 to 100 groups", 30, is_spread).await?;
        ensure!(scenario.list_groups("large", "", 0).await? == expected);
        Ok(())
    })
}

#[test]
fn dominant_namespace_spreads_over_one_shard_for_each_node() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.split.spread_group_count = 20;
    run_script_with_options(options, async |scenario| {
        let count_shards = || scenario.cluster.list_shard_ids().len() - 1;
        for namespace in ["a", "b", "c"] {
            scenario.create_groups(namespace, 20).await?;
        }
        sleep_seconds(3).await;
        ensure!(count_shards() == 1, "a shard of small namespaces has split");
        let expected = scenario.create_groups("large", 360).await?;
        let prefix = GroupKey::encode_prefix(DEFAULT_TENANT, "large", "");
        let is_spread = async || {
            let map = scenario.get_service(0).and_then(|service| Ok(service.get_map()?));
            map.is_ok_and(|map| {
                let shards = map.data_shards().filter(|(_, s)| s.range.overlaps_prefix(&prefix));
                shards.count() >= map.nodes.len()
            })
        };
        for name in expected.iter().cycle().step_by(7).take(1500) {
            let (namespace, group) = ("large".to_owned(), name.clone());
            let request = api::ReadRequest { namespace, group, ..Default::default() };
            scenario.call_any_node(async |node| node.read(DEFAULT_TENANT, &request).await).await?;
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        wait_until("the namespace has a shard for each node", 10, is_spread).await?;
        // Leaders decide independently, so the last round of splits may exceed the target.
        let max_count = 2 * scenario.cluster.list_machines().len();
        ensure!(count_shards() <= max_count, "the cluster has {} shards", count_shards());
        ensure!(scenario.list_groups("large", "", 0).await? == expected);
        Ok(())
    })
}

#[test]
fn busy_shard_splits_unless_one_group_has_the_load() -> Result<()> {
    let mut options = ClusterOptions::new(0);
    options.config.split.request_rate = 120.0;
    options.config.split.busy_duration = Duration::from_secs(3);
    run_script_with_options(options, async |scenario| {
        // 200 reads a second, for 12 seconds.
        let read_groups = async |group_count: usize| {
            let reads = (0..2400).map(|index| async move {
                tokio::time::sleep(Duration::from_millis(5 * index as u64)).await;
                scenario.read(index % group_count).await
            });
            futures::future::try_join_all(reads).await
        };
        read_groups(1).await?;
        ensure!(scenario.cluster.list_shard_ids().len() == 2, "a split cannot spread one group");
        sleep_seconds(2).await;
        read_groups(GROUP_COUNT).await?;
        let map = scenario.get_service(0)?.get_map()?;
        let is_lower = |index: &usize| {
            let (namespace, group) = scenario.workload.name_group(*index);
            map.find_shard(GroupKey::new(DEFAULT_TENANT, &namespace, &group).as_bytes()).0
                == DATA_SHARD
        };
        ensure!(map.data_shards().count() > 1, "the shard has not split");
        ensure!((1..GROUP_COUNT).contains(&(0..GROUP_COUNT).filter(is_lower).count()));
        Ok(())
    })
}
