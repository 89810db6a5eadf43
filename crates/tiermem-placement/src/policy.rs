//! The thresholds that follow from the configuration and the cost model.

use std::time::Duration;

use tiermem_config::{Config, DampingConfig, PlacementTarget, Prices};
use tiermem_proto::{AgingTime, codec};
use tiermem_shard::{KindTargets, Requirement, Target};

use crate::cost::{self, Inputs, State, TARGET_PREFIX_BYTES};

const HOT_TARGET: Duration = Duration::from_millis(1);
const RECALL_TARGET: Duration = Duration::from_millis(50);
const IDLE_TARGET: Duration = Duration::from_secs(1);
const MIN_RECALL_WINDOW: Duration = Duration::from_millis(100);
const MAX_TOUCH_GRANULARITY: Duration = Duration::from_secs(60);
const SECONDS_PER_MONTH: f64 = 30.0 * 86_400.0;
/// A measured archive p99 is rounded up to one of these times a power of ten. With the transfer of
/// the first MiB, 29 ms and 979 ms are the highest values that meet the default targets.
const LATENCY_STEPS_US: [u64; 21] = [
    100, 110, 125, 140, 160, 180, 200, 220, 250, 290, 320, 360, 400, 450, 500, 560, 630, 710, 800,
    890, 979,
];
/// The archive p99 that a fingerprint with only the result of [`classify_latency`] stands for.
const CLASS_LATENCIES: [Duration; 3] =
    [Duration::from_millis(5), Policy::DEFAULT_ARCHIVE_P99, Duration::from_secs(2)];
/// The bits of a fingerprint that store an archive p99 other than the default, in microseconds.
const LATENCY_MASK: u64 = u32::MAX as u64;
/// A slower archive counts as overloaded. Promotions for slower targets would add to its load.
const MAX_REGULAR_ARCHIVE_P99: Duration = Duration::from_millis(979);
/// A lower archive p99 is adopted from this share of the current one on.
const MAX_ADOPTED_LATENCY_RATIO: f64 = 0.8;
/// Increment it when a change of the code alters due times.
const RULES_VERSION: u32 = 3;

/// The placement policy of a cluster. All durations are aging time.
#[derive(Clone, Debug, PartialEq)]
pub struct Policy {
    hot_window: Duration,
    recall_window: Duration,
    upload_delay: Duration,
    warm_copy_count: u8,
    prices: Prices,
    damping: DampingConfig,
    archive_p99: Duration,
    is_archive_durable: bool,
    kind_targets: KindTargets,
    requirement: Requirement,
}

impl Policy {
    /// The archive p99 that applies until a measurement contradicts it.
    pub const DEFAULT_ARCHIVE_P99: Duration = Duration::from_millis(200);
    /// The latency targets within `hot_window`, within `recall_window`, and after it.
    pub const DEFAULT_TARGETS: [Duration; 3] = [HOT_TARGET, RECALL_TARGET, IDLE_TARGET];

    /// Derives the policy from `config`.
    pub fn new(config: &Config) -> Self {
        let recall_window = config.policy.recall_window.max(MIN_RECALL_WINDOW);
        Self {
            hot_window: config.policy.compute_hot_window(),
            recall_window,
            upload_delay: config.policy.upload_delay,
            warm_copy_count: config.policy.warm_copy_count,
            prices: config.prices.clone(),
            damping: config.damping,
            archive_p99: Self::DEFAULT_ARCHIVE_P99,
            is_archive_durable: config.archive.is_durable(),
            kind_targets: convert_kind_targets(config.policy.targets),
            requirement: Requirement::default(),
        }
    }

    /// Adopts a changed `config`, and keeps the measured archive p99.
    pub fn set_config(&mut self, config: &Config) {
        *self = Self { archive_p99: self.archive_p99, ..Self::new(config) };
    }

    /// The policy for a group with `requirement`.
    pub fn apply_requirement(&self, requirement: Requirement) -> Self {
        Self { requirement, ..self.clone() }
    }

    /// Whether the target of the requirement excludes the archive at every idle time.
    pub(crate) fn excludes_archive(&self, size_bytes: u64) -> bool {
        let archive_p99 = self.archive_p99.min(MAX_REGULAR_ARCHIVE_P99);
        let inputs = Inputs { size_bytes, ..build_reference_inputs(archive_p99) };
        self.get_override_latency() < cost::estimate_latency(State::Cold, &inputs)
    }

    fn get_override_latency(&self) -> Duration {
        self.requirement.get_target().map_or(Duration::MAX, Target::get_latency)
    }

    /// Replaces the archive p99 with the result of an [`ArchiveLatencyFilter`].
    pub fn set_archive_p99(&mut self, archive_p99: Duration) {
        self.archive_p99 = round_up_latency(archive_p99);
    }

    /// Adopts the archive p99 with which an earlier leader computed `fingerprint`, so
    /// that a change of leader moves no group. Its other thresholds may have differed.
    pub fn recover_archive_p99(&mut self, fingerprint: u64) {
        let is_class = |&archive_p99: &Duration| {
            Self { archive_p99, ..self.clone() }.compute_default_fingerprint() == fingerprint
        };
        let stored_p99 = Duration::from_micros(fingerprint & LATENCY_MASK);
        self.archive_p99 = (CLASS_LATENCIES.into_iter().find(is_class))
            .or(list_latency_steps().find(|step| *step == stored_p99))
            .unwrap_or(self.archive_p99);
    }

    /// Whether an archive copy may replace local copies.
    pub fn is_archive_durable(&self) -> bool {
        self.is_archive_durable
    }

    /// The enabled mechanisms against oscillation.
    pub fn damping(&self) -> DampingConfig {
        self.damping
    }

    /// The idle time up to which a group needs NVMe latency.
    pub fn recall_window(&self) -> Duration {
        self.recall_window
    }

    /// The local copies of an uploaded payload on NVMe.
    pub fn warm_copy_count(&self) -> u8 {
        self.warm_copy_count
    }

    /// The targets of the object kinds.
    pub fn kind_targets(&self) -> &KindTargets {
        &self.kind_targets
    }

    /// The prices of the tiers.
    pub fn prices(&self) -> &Prices {
        &self.prices
    }

    /// The idle time up to which a group needs DRAM latency.
    pub fn hot_window(&self) -> Duration {
        self.hot_window
    }

    /// Identifies the thresholds. Due times must be recomputed when it changes.
    pub fn compute_fingerprint(&self) -> u64 {
        let fingerprint = self.compute_default_fingerprint();
        match self.archive_p99 == Self::DEFAULT_ARCHIVE_P99 {
            true => fingerprint,
            false => fingerprint & !LATENCY_MASK | self.archive_p99.as_micros() as u64,
        }
    }

    /// The fingerprint of a shard whose due times may stem from several policies. It has only the
    /// archive p99, for [`Self::recover_archive_p99`].
    pub fn compute_outdated_fingerprint(&self) -> u64 {
        self.archive_p99.as_micros() as u64
    }

    /// Whether `fingerprint` identifies no thresholds, as that of a new or a restored shard.
    pub fn is_outdated_fingerprint(fingerprint: u64) -> bool {
        fingerprint & !LATENCY_MASK == 0
    }

    /// Identifies the thresholds for data without a latency target of its own.
    pub(crate) fn compute_default_fingerprint(&self) -> u64 {
        let windows = (self.hot_window, self.recall_window, self.upload_delay);
        let archive = (classify_latency(self.archive_p99), self.is_archive_durable);
        let inputs = (
            RULES_VERSION,
            windows,
            &self.prices,
            archive,
            self.kind_targets,
            self.warm_copy_count,
        );
        xxhash_rust::xxh3::xxh3_64(&codec::encode(&inputs))
    }

    /// The due time that a commit at `write_time` carries: no migration is needed before it.
    pub fn compute_due_time_after_write(&self, write_time: AgingTime) -> AgingTime {
        self.align_upload_time(write_time + self.get_write_delay())
    }

    /// Rounds `time` down to a 64th of the write delay. Many groups then become due together, and
    /// share a pack.
    pub(crate) fn align_upload_time(&self, time: AgingTime) -> AgingTime {
        let step_us = (self.get_write_delay() / 64).as_micros().max(1) as u64;
        AgingTime(time.0 - time.0 % step_us)
    }

    /// The shortest time from a write to a migration of its payloads.
    pub fn get_write_delay(&self) -> Duration {
        self.upload_delay.min(self.recall_window)
    }

    /// Touches within this time of the persisted one are not persisted.
    pub fn get_touch_granularity(&self) -> Duration {
        MAX_TOUCH_GRANULARITY.min(self.recall_window / 64)
    }

    /// Reads of a payload with `target` within this time of the stored one are not persisted, and
    /// its demotion waits as much longer. By default that is two days, or 1% of the rent for a year.
    pub(crate) fn get_part_granularity(&self, target: Option<Target>) -> Duration {
        let minimum = (self.get_write_delay() / 8).max(self.get_touch_granularity());
        match target {
            // The archive meets this target, so the payload may leave NVMe after `hot_window`.
            Some(Target::Latency(latency)) if latency > self.archive_p99 => minimum,
            _ => minimum.max(self.recall_window / 32),
        }
    }

    /// Applies the cost model to a group.
    fn choose_state(&self, size_bytes: u64, idle: Duration) -> State {
        let default_target = match idle {
            _ if self.requirement.ignores_idle_time => Duration::MAX,
            _ if idle < self.hot_window => HOT_TARGET,
            _ if idle < self.recall_window => RECALL_TARGET,
            _ => IDLE_TARGET,
        };
        // The latest touch, as a rate that decays to almost zero within the recall window.
        let decay_seconds = self.recall_window.as_secs_f64() / 32.0;
        let reads_per_second = (-idle.as_secs_f64() / decay_seconds).exp() / decay_seconds;
        let inputs = Inputs {
            size_bytes: size_bytes.max(1),
            latency_target: default_target.min(self.get_override_latency()),
            reads_per_month: reads_per_second * SECONDS_PER_MONTH,
            archive_p99: self.archive_p99,
            warm_copy_count: self.warm_copy_count,
        };
        cost::choose_state(&self.prices, &inputs)
    }

    /// The age at which an unchanged payload is uploaded, unless three local copies cost less or
    /// the archive is not durable.
    pub fn get_upload_delay(&self) -> Option<Duration> {
        let inputs = Inputs {
            warm_copy_count: self.warm_copy_count,
            ..build_reference_inputs(self.archive_p99)
        };
        let estimate_cost = |state| cost::estimate_monthly_cost(state, &self.prices, &inputs);
        let is_cheaper = estimate_cost(State::Warm) < estimate_cost(State::Fresh);
        (is_cheaper && self.is_archive_durable).then_some(self.upload_delay)
    }

    /// The idle time from which the archive is the best tier for a group, if there is one.
    pub fn find_demotion_threshold(&self, size_bytes: u64) -> Option<Duration> {
        let eighths = (1..8).map(|count| self.recall_window / 8 * count);
        let earliest = self.requirement.ignores_idle_time.then_some(self.hot_window);
        earliest
            .into_iter()
            .chain(eighths)
            .chain([self.recall_window])
            .find(|idle| self.choose_state(size_bytes, *idle) == State::Cold)
    }

    /// The idle time below which a group leaves the archive. It is lower than the demotion
    /// threshold. Without a latency target, a slow archive does not raise it beyond `recall_window`.
    pub fn find_promotion_threshold(&self, size_bytes: u64) -> Duration {
        if self.excludes_archive(size_bytes) {
            return Duration::MAX;
        }
        self.find_demotion_threshold(size_bytes).unwrap_or(self.recall_window) / 32 * 31
    }
}

fn convert_kind_targets(targets: tiermem_config::KindTargets) -> KindTargets {
    [targets.state, targets.vector, targets.blob, targets.trace].map(|target| {
        Some(match target? {
            PlacementTarget::Latency(latency) => Target::Latency(latency),
            PlacementTarget::Dram => Target::PinDram,
            PlacementTarget::Nvme => Target::PinNvme,
            PlacementTarget::Archive => Target::PinArchive,
        })
    })
}

fn build_reference_inputs(archive_p99: Duration) -> Inputs {
    Inputs {
        size_bytes: TARGET_PREFIX_BYTES,
        latency_target: IDLE_TARGET,
        reads_per_month: 0.0,
        warm_copy_count: 1,
        archive_p99,
    }
}

/// Counts the latency targets that an archive with `archive_p99` misses.
fn classify_latency(archive_p99: Duration) -> usize {
    let latency = cost::estimate_latency(State::Cold, &build_reference_inputs(archive_p99));
    [RECALL_TARGET, IDLE_TARGET].into_iter().filter(|target| latency > *target).count()
}

/// The values that the archive p99 of a policy can have, in ascending order.
fn list_latency_steps() -> impl Iterator<Item = Duration> {
    let list_decade = |exponent| LATENCY_STEPS_US.map(|step_us| step_us * 10u64.pow(exponent));
    (1..=5).flat_map(list_decade).map(Duration::from_micros)
}

fn round_up_latency(latency: Duration) -> Duration {
    let select_step = |lower, higher| if lower >= latency { lower } else { higher };
    list_latency_steps().fold(Duration::ZERO, select_step)
}

/// Adopts a measured archive p99 only after it has contradicted the current value for ten minutes,
/// so that a load spike or a short outage changes no threshold. A higher value that meets the same
/// default targets is adopted at once: it moves only the data whose own target it misses.
#[derive(Clone, Copy, Debug)]
pub struct ArchiveLatencyFilter {
    archive_p99: Duration,
    disagreement_time: Duration,
}

impl Default for ArchiveLatencyFilter {
    fn default() -> Self {
        Self { archive_p99: Policy::DEFAULT_ARCHIVE_P99, disagreement_time: Duration::ZERO }
    }
}

impl ArchiveLatencyFilter {
    const ADOPTION_DELAY: Duration = Duration::from_secs(600);

    /// Starts with the archive p99 of `policy`.
    pub fn new(policy: &Policy) -> Self {
        Self { archive_p99: policy.archive_p99, ..Self::default() }
    }

    /// Whether `measured` is higher than the current value, clearly lower, or meets a further default
    /// target. Each change makes the leader scan its groups, so the value must not follow noise.
    pub fn is_contradicted_by(&self, measured: Duration) -> bool {
        let (measured, current) = (round_up_latency(measured), self.archive_p99);
        measured > current
            || measured <= current.mul_f64(MAX_ADOPTED_LATENCY_RATIO)
            || classify_latency(measured) != classify_latency(current)
    }

    /// Records `measured` for `elapsed` wall-clock time, and returns the p99 to plan with.
    pub fn record_measurement(
        &mut self,
        measured: Option<Duration>,
        elapsed: Duration,
    ) -> Duration {
        let is_urgent = |p99| {
            p99 > self.archive_p99
                && classify_latency(round_up_latency(p99)) == classify_latency(self.archive_p99)
        };
        match measured.filter(|p99| self.is_contradicted_by(*p99)) {
            None => self.disagreement_time = Duration::ZERO,
            Some(p99) if !is_urgent(p99) && self.disagreement_time < Self::ADOPTION_DELAY => {
                self.disagreement_time += elapsed;
            }
            Some(p99) => *self = Self { archive_p99: round_up_latency(p99), ..Self::default() },
        }
        self.archive_p99
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY: Duration = Duration::from_secs(86_400);

    #[test]
    fn demotion_threshold_follows_size_and_archive_latency() {
        let cases = [
            ("empty group", 0, 200, Some(62 * DAY)),
            ("one GiB", 1 << 30, 200, Some(62 * DAY)),
            ("fast archive, large group", 1 << 30, 5, Some(62 * DAY / 8)),
            ("fast archive, small group", 100, 5, Some(62 * DAY / 4)),
            ("slow archive", 1 << 20, 3000, None),
        ];
        for (case_name, size_bytes, p99_ms, expected) in cases {
            let mut policy = Policy::new(&Config::default());
            policy.set_archive_p99(Duration::from_millis(p99_ms));
            assert_eq!(policy.find_demotion_threshold(size_bytes), expected, "case: {case_name}");
            assert!(policy.find_promotion_threshold(size_bytes) < expected.unwrap_or(62 * DAY));
        }
    }

    #[test]
    fn short_recall_window_applies_to_smallest_group() {
        let mut config = Config::default();
        config.policy.recall_window = Duration::from_secs(1);
        assert_eq!(Policy::new(&config).find_demotion_threshold(1), Some(Duration::from_secs(1)));
    }

    #[test]
    fn expensive_archive_disables_uploads() {
        let mut config = Config::default();
        assert_eq!(Policy::new(&config).get_upload_delay(), Some(config.policy.upload_delay));
        config.prices.archive = 0.2;
        assert_eq!(Policy::new(&config).get_upload_delay(), None);
    }

    #[test]
    fn fingerprint_changes_only_with_thresholds() {
        let mut config = Config::default();
        let mut policy = Policy::new(&config);
        let original = policy.compute_fingerprint();
        policy.set_archive_p99(Duration::from_millis(190));
        assert_eq!(policy.compute_fingerprint(), original);
        policy.set_archive_p99(Duration::from_millis(350));
        assert_eq!(policy.compute_default_fingerprint(), original);
        assert_ne!(policy.compute_fingerprint(), original);
        policy.set_archive_p99(Duration::from_millis(5));
        assert_ne!(policy.compute_fingerprint(), original);
        config.policy.time_scale = 1000.0;
        assert_eq!(Policy::new(&config).compute_fingerprint(), original);
        config.policy.recall_window = DAY;
        assert_ne!(Policy::new(&config).compute_fingerprint(), original);
    }

    #[test]
    fn outdated_fingerprint_keeps_the_archive_p99() {
        for expected in list_latency_steps() {
            let [mut policy, mut successor] = [(); 2].map(|()| Policy::new(&Config::default()));
            policy.set_archive_p99(expected);
            assert!(!Policy::is_outdated_fingerprint(policy.compute_fingerprint()));
            assert!(Policy::is_outdated_fingerprint(policy.compute_outdated_fingerprint()));
            successor.recover_archive_p99(policy.compute_outdated_fingerprint());
            assert_eq!(successor.archive_p99, expected);
        }
    }

    #[test]
    fn latency_filter_keeps_the_higher_of_two_close_values() {
        let (mut filter, delay) = (ArchiveLatencyFilter::default(), Duration::from_secs(600));
        for (measured_ms, expected_ms) in [(205, 220), (195, 220), (215, 220), (150, 160)] {
            let measured = Some(Duration::from_millis(measured_ms));
            filter.record_measurement(measured, delay);
            assert_eq!(filter.record_measurement(measured, delay).as_millis(), expected_ms);
        }
    }

    #[test]
    fn latency_filter_adopts_a_higher_value_at_once_if_it_meets_the_same_default_targets() {
        for (current_ms, measured_ms, expected_ms) in
            [(200, 700, 710), (710, 200, 710), (200, 1000, 200), (5, 20, 20), (5, 40, 5)]
        {
            let archive_p99 = Duration::from_millis(current_ms);
            let mut filter = ArchiveLatencyFilter { archive_p99, ..Default::default() };
            let measured = Some(Duration::from_millis(measured_ms));
            assert_eq!(
                filter.record_measurement(measured, Duration::ZERO).as_millis(),
                expected_ms
            );
        }
    }

    #[test]
    fn latency_filter_ignores_short_outage() {
        let (slow, minute) = (Duration::from_secs(5), Duration::from_secs(60));
        let mut filter = ArchiveLatencyFilter::default();
        for measured in [[Some(slow); 9], [None; 9], [Some(slow); 9]].concat() {
            assert_eq!(filter.record_measurement(measured, minute), Policy::DEFAULT_ARCHIVE_P99);
        }
        filter.record_measurement(Some(slow), minute);
        assert_eq!(filter.record_measurement(Some(slow), minute), slow);
    }
}
