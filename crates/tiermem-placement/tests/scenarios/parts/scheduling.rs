//! Events after which a part must move at once, and not at the stored due time of its group.

use std::time::Duration;

use tiermem_config::Config;
use tiermem_placement::parts::plan_prefetch;
use tiermem_placement::reconciler::upload_batching::UploadBatcher;
use tiermem_placement::{ArchiveLatencyFilter, Policy};
use tiermem_proto::AgingTime;
use tiermem_shard::{Command, DurableTier, OverrideAddress, Target};

use super::{Fixture, MEGABYTE};
use crate::{DAY, MINUTE, SECOND, plan_move};

const MILLISECOND: Duration = Duration::from_millis(1);

impl Fixture {
    fn move_group(&mut self, tier: DurableTier) {
        let jobs = plan_move(&self.shard, &self.group, tier);
        self.shard.run_attempt(jobs, |_, _| true);
        self.advance_time(SECOND);
    }

    fn import_object(&mut self, idle_time: Duration) -> Vec<String> {
        let now = self.shard.now;
        (self.shard.now, self.shard.is_importing) = (now - idle_time, true);
        let names = self.put_objects(1, MEGABYTE);
        (self.shard.now, self.shard.is_importing) = (now, false);
        names
    }

    fn prefetch_group(&mut self) {
        let Self { shard, group, .. } = self;
        let touch = plan_prefetch(group, &shard.get_group(group), shard.now, &shard.policy);
        shard.apply_command(Command::TouchPayloads(Vec::from_iter(touch)));
    }

    /// Measures `archive_p99` for 15 minutes, and lets a new leader evaluate the group.
    fn measure_archive(&mut self, archive_p99: Duration) {
        let mut filter = ArchiveLatencyFilter::new(&self.shard.policy);
        for _ in 0..15 {
            self.shard.policy.set_archive_p99(filter.record_measurement(Some(archive_p99), MINUTE));
        }
        let fingerprint = self.shard.policy.compute_fingerprint();
        self.shard.policy = Policy::new(&Config::default());
        self.shard.policy.recover_archive_p99(fingerprint);
        self.evaluate_group();
    }

    /// Makes the group due, as a leader does after a change of the policy.
    fn evaluate_group(&mut self) {
        let (group, due_time) = (self.group.clone(), self.shard.now);
        let touch = tiermem_shard::Touch { group, time: Default::default(), due_time };
        self.shard.apply_command(Command::Touch(vec![touch]));
        self.advance_time(SECOND);
    }
}

#[test]
fn read_promotes_a_small_group_whole_although_a_sibling_has_a_target() {
    for target in [Target::Latency(50 * MILLISECOND), Target::PinNvme] {
        let mut fixture = Fixture::new(&Config::default());
        let [file, state] = [90 * DAY; 2].map(|idle_time| fixture.import_object(idle_time));
        fixture.move_group(DurableTier::Archive);
        fixture.set_target(Some(&state[0]), Some(target));
        fixture.read_objects(&file);
        fixture.advance_time(SECOND);
        assert_eq!([file, state].map(|names| fixture.count_cold(&names)), [0, 0], "{target:?}");
    }
}

#[test]
fn import_after_a_newer_commit_is_demoted_by_its_own_age() {
    let mut fixture = Fixture::new(&Config::default());
    let objects = [0, 200, 30].map(|idle_days| fixture.import_object(idle_days * DAY));
    fixture.advance_time(SECOND);
    assert_eq!(objects.each_ref().map(|names| fixture.count_cold(names)), [0, 1, 0]);
    fixture.run_days(36, &[]);
    assert_eq!(objects.each_ref().map(|names| fixture.count_cold(names)), [0, 1, 1]);
}

#[test]
fn latency_target_follows_the_measured_archive_latency() {
    for is_object_target in [false, true] {
        let mut fixture = Fixture::new(&Config::default());
        let [file, state] = [100 * DAY; 2].map(|idle_time| fixture.import_object(idle_time));
        if is_object_target {
            fixture.set_target(Some(&state[0]), Some(Target::PinNvme));
        }
        let target = Some(Target::Latency(300 * MILLISECOND));
        fixture.set_target(is_object_target.then_some(&file[0]), target);
        for (archive_p99_ms, expected_cold_count) in [(650, 0), (200, 1), (330, 0), (100, 1)] {
            fixture.measure_archive(archive_p99_ms * MILLISECOND);
            fixture.advance_time(20 * DAY);
            assert_eq!(
                fixture.count_cold(&file),
                expected_cold_count,
                "archive_p99_ms={archive_p99_ms}, is_object_target={is_object_target}"
            );
        }
    }
}

#[test]
fn payload_that_was_uploaded_early_follows_the_warm_copy_count_at_once() {
    let mut fixture = Fixture::new(&Config::default());
    let file = fixture.put_objects(1, MEGABYTE);
    fixture.move_group(DurableTier::Archive);
    fixture.read_objects(&file);
    for extra_count in [0, 1, 0] {
        fixture.shard.topology.extra_warm_copy_count = extra_count;
        fixture.evaluate_group();
        let location_count = fixture.list_slices(&file)[0].payload.locations.len();
        assert_eq!(location_count, 2 + usize::from(extra_count));
    }
}

#[test]
fn commit_that_ends_a_hold_returns_the_group_to_its_pin() {
    let mut fixture = Fixture::new(&Config::default());
    fixture.put_objects(1, MEGABYTE);
    fixture.set_target(None, Some(Target::PinArchive));
    fixture.move_group(DurableTier::Nvme);
    fixture.put_objects(1, MEGABYTE);
    fixture.advance_time(SECOND);
    assert_eq!(fixture.get_tier(), DurableTier::Archive);
}

#[test]
fn shared_target_ends_a_hold_although_an_object_has_a_faster_one() {
    for is_namespace_target in [false, true] {
        let mut fixture = Fixture::new(&Config::default());
        let [file, state] = [1, 1].map(|count| fixture.put_objects(count, MEGABYTE));
        fixture.set_target(Some(&state[0]), Some(Target::PinNvme));
        for target in [Target::Latency(50 * MILLISECOND), Target::PinArchive] {
            fixture.move_group(DurableTier::Nvme);
            let mut change = fixture.build_change(None, Some(target));
            if is_namespace_target {
                change.address = OverrideAddress::of_namespace(&fixture.group);
            }
            let (ttl_time, guard) = Default::default();
            fixture.shard.apply_command(Command::SetOverridesAt { change, ttl_time, guard });
            fixture.advance_time(SECOND);
        }
        assert_eq!([file, state].map(|names| fixture.count_cold(&names)), [1, 0]);
    }
}

#[test]
fn upload_of_a_pinned_part_is_never_deferred() {
    for is_object_pin in [true, false] {
        let (mut fixture, mut batcher) =
            (Fixture::new(&Config::default()), UploadBatcher::default());
        let state = fixture.put_objects(1, 1000);
        fixture.set_target(Some(&state[0]), Some(Target::PinNvme));
        for _ in 0..20 {
            let file = fixture.put_objects(1, 1000);
            fixture.set_target(is_object_pin.then_some(&file[0]), Some(Target::PinArchive));
            let jobs = fixture.shard.evaluate_due_groups();
            let record = fixture.shard.get_group(&fixture.group);
            let uploads = jobs.iter().filter(|job| job.needs_upload());
            let uploads = Vec::from_iter(uploads.map(|job| (job, record.clone())));
            assert_eq!(batcher.plan_deferrals(1000, &uploads, &fixture.shard.get_context()), []);
            fixture.advance_time(SECOND);
            assert_eq!(fixture.count_cold(&file), 1, "is_object_pin={is_object_pin}");
        }
    }
}

#[test]
fn import_that_eviction_has_uploaded_follows_a_later_target() {
    let mut fixture = Fixture::new(&Config::default());
    let file = fixture.import_object(365 * DAY);
    crate::run_eviction(&mut fixture.shard, 0.85);
    assert_eq!(fixture.get_tier(), DurableTier::Archive);
    fixture.shard.pressure = super::Pressure::Low;
    fixture.set_target(None, Some(Target::Latency(50 * MILLISECOND)));
    fixture.advance_time(SECOND);
    assert_eq!(fixture.count_cold(&file), 0);
}

#[test]
fn import_under_a_target_is_demoted_when_that_is_removed() {
    for target in [Target::PinNvme, Target::Latency(50 * MILLISECOND)] {
        let mut fixture = Fixture::new(&Config::default());
        let state = fixture.put_objects(1, MEGABYTE);
        fixture.set_target(None, Some(target));
        // The payloads exceed one job.
        fixture.shard.now = fixture.shard.now - 200 * DAY;
        let files = [600; 2].map(|count| fixture.put_objects(count, 1000));
        fixture.advance_time(200 * DAY + SECOND);
        assert_eq!(fixture.count_cold(&files[0]), 0);
        fixture.set_target(None, None);
        fixture.advance_time(SECOND);
        assert_eq!(files.map(|names| fixture.count_cold(&names)), [600; 2], "{target:?}");
        assert_eq!(fixture.count_cold(&state), 0);
    }
}

#[test]
fn due_time_is_suspended_once_the_target_is_removed() {
    let mut fixture = Fixture::new(&Config::default());
    let file = fixture.put_objects(1, MEGABYTE);
    fixture.set_target(None, Some(Target::PinNvme));
    for target in [Some(Target::PinNvme), None] {
        fixture.set_target(Some(&file[0]), target);
    }
    fixture.advance_time(SECOND);
    assert_eq!(fixture.list_slices(&file)[0].payload.extension.due_time, Some(AgingTime::NEVER));
}

#[test]
fn object_pin_applies_when_the_archive_becomes_durable() {
    let mut config = Config::default();
    config.archive.durable = false.into();
    let mut fixture = Fixture::new(&config);
    let [state, file] = [1, 1].map(|count| fixture.put_objects(count, MEGABYTE));
    fixture.set_target(Some(&file[0]), Some(Target::PinArchive));
    fixture.advance_time(SECOND);
    assert_eq!(fixture.count_cold(&file), 0);
    fixture.shard.policy = Policy::new(&Config::default());
    fixture.evaluate_group();
    assert_eq!([state, file].map(|names| fixture.count_cold(&names)), [0, 1]);
}

#[test]
fn promotion_of_a_group_is_no_access_to_a_later_import() {
    for access in ["none", "read", "prefetch"] {
        let mut fixture = Fixture::new(&Config::default());
        let state = fixture.import_object(200 * DAY);
        fixture.move_group(DurableTier::Archive);
        fixture.read_objects(&state);
        fixture.advance_time(SECOND);
        let [old_file, file] = [200, 61].map(|idle_days| fixture.import_object(idle_days * DAY));
        fixture.advance_time(SECOND);
        assert_eq!([&state, &old_file, &file].map(|names| fixture.count_cold(names)), [0, 1, 0]);
        match access {
            "read" => drop(fixture.read_objects(&file)),
            "prefetch" => fixture.prefetch_group(),
            _ => {}
        }
        fixture.advance_time(10 * DAY);
        let expected = [0, usize::from(access == "none")];
        assert_eq!([state, file].map(|names| fixture.count_cold(&names)), expected, "{access}");
    }
}

#[test]
fn repeated_prefetch_is_an_access_to_an_import_in_between() {
    let mut fixture = Fixture::new(&Config::default());
    fixture.put_objects(1, MEGABYTE);
    fixture.prefetch_group();
    let file = fixture.import_object(61 * DAY);
    fixture.advance_time(SECOND);
    fixture.prefetch_group();
    fixture.advance_time(10 * DAY);
    assert_eq!(fixture.count_cold(&file), 0);
}

#[test]
fn new_leader_with_another_policy_recovers_the_archive_latency() {
    let mut config = Config::default();
    config.policy.recall_window = 95 * DAY;
    for archive_p99_ms in [5, 100, 200, 650, 2000] {
        let [mut old, mut expected, mut new] =
            [&Config::default(), &config, &config].map(Policy::new);
        old.set_archive_p99(archive_p99_ms * MILLISECOND);
        expected.set_archive_p99(archive_p99_ms * MILLISECOND);
        new.recover_archive_p99(old.compute_fingerprint());
        assert_eq!(new, expected);
    }
}
