//! Targets and TTLs, and their resolution for one group.
//!
//! A group row holds a copy of the overrides of its namespace, and counts its objects by target.
//! Resolution therefore reads no other row, and its cost does not depend on the size of the group.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tiermem_proto::{AgingTime, Tier, TtlTime, api};

use crate::counter::Counter;
use crate::{GroupRecord, ObjectKind};

/// The p99 of a read from NVMe. A lower latency target needs DRAM.
pub const NVME_LATENCY: Duration = Duration::from_millis(2);

/// Replaces the default latency target by idle time. Pins are ordered from the fastest tier.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Target {
    PinDram,
    PinNvme,
    Latency(Duration),
    PinArchive,
}

impl Target {
    /// The latency target, or one that selects the pinned tier.
    pub fn get_latency(self) -> Duration {
        match self {
            Self::PinDram => Duration::ZERO,
            Self::PinNvme => NVME_LATENCY,
            Self::Latency(latency) => latency,
            Self::PinArchive => Duration::MAX,
        }
    }

    /// Converts a validated message; `None` if it has no value.
    pub fn from_message(message: api::Target) -> Option<Self> {
        match message.value? {
            api::target::Value::LatencyUs(latency_us) => {
                Some(Self::Latency(Duration::from_micros(latency_us)))
            }
            api::target::Value::Pin(tier) => match Tier::try_from(tier).ok()? {
                Tier::Unspecified => None,
                Tier::Dram => Some(Self::PinDram),
                Tier::Nvme => Some(Self::PinNvme),
                Tier::Archive => Some(Self::PinArchive),
            },
        }
    }
}

impl From<Target> for api::Target {
    fn from(target: Target) -> Self {
        match target {
            Target::PinDram => Self::from_pin(Tier::Dram),
            Target::PinNvme => Self::from_pin(Tier::Nvme),
            Target::Latency(latency) => Self::from_latency(latency),
            Target::PinArchive => Self::from_pin(Tier::Archive),
        }
    }
}

/// A target for each [`ObjectKind`], in the order of its variants.
pub type KindTargets = [Option<Target>; 4];

/// Where a target is set, from the most to the least specific.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum TargetScope {
    Object,
    Group,
    Namespace,
    Kind,
}

impl TargetScope {
    /// The name in the API.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Object => "object",
            Self::Group => "group",
            Self::Namespace => "namespace",
            Self::Kind => "kind",
        }
    }
}

/// The time for which a group lives after its latest commit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ttl {
    /// `u64::MAX` microseconds never end. TTLs use the TTL clock, which `time_scale` does not affect.
    pub duration: Duration,
    /// When it was set, according to the leader alone. It identifies the setting across shards and
    /// restores. Only a group without a stamp counts from it, if its latest commit is earlier.
    pub start_time: TtlTime,
}

/// What is set for one namespace, group or object.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overrides {
    /// A latency target or a pin.
    pub target: Option<Target>,
    /// Never set for an object.
    pub ttl: Option<Ttl>,
}

/// The overrides that concern one group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupOverrides {
    /// Set for the group.
    pub own: Overrides,
    /// A copy of those of the namespace. It lags while a refresh is queued.
    pub inherited: Overrides,
    /// The number of objects without a target of their own, by kind.
    pub kind_counts: [u64; 4],
    /// The number of objects with each target; never 0.
    pub target_counts: BTreeMap<Target, u64>,
}

impl GroupOverrides {
    pub(crate) fn add_object(&mut self, kind: ObjectKind, target: Option<Target>) {
        match target {
            Some(target) => *self.target_counts.entry(target).or_default() += 1,
            None => self.kind_counts[kind as usize] += 1,
        }
    }

    pub(crate) fn remove_object(
        &mut self,
        kind: ObjectKind,
        target: Option<Target>,
    ) -> tiermem_storage::Result<()> {
        let Some(target) = target else { return self.kind_counts[kind as usize].decrease(1) };
        self.target_counts.entry(target).or_default().decrease(1)?;
        self.target_counts.retain(|_, count| *count > 0);
        Ok(())
    }

    /// Gives each object its most specific target, and combines them.
    pub(crate) fn resolve_requirement(&self, kind_targets: &KindTargets) -> Requirement {
        let add_scope = |target: Option<Target>, scope| target.map(|target| (target, scope));
        let shared = add_scope(self.own.target, TargetScope::Group)
            .or(add_scope(self.inherited.target, TargetScope::Namespace));
        let kinds = kind_targets.iter().zip(self.kind_counts).filter(|(_, count)| *count > 0);
        let mut members = kinds
            .map(|(target, _)| shared.or(add_scope(*target, TargetScope::Kind)))
            .chain(self.target_counts.keys().map(|target| Some((*target, TargetScope::Object))));
        // A group without objects counts as one object without a kind.
        let first = members.next().unwrap_or(shared);
        let mut requirement = Requirement { ignores_idle_time: true, ..Requirement::default() };
        for member in std::iter::once(first).chain(members) {
            let Some((target, _)) = member else {
                requirement.ignores_idle_time = false;
                continue;
            };
            let candidates = requirement.fastest.into_iter().chain(member);
            requirement.fastest = candidates.min_by_key(|member| (member.0.get_latency(), *member));
            requirement.has_local_pin |= matches!(target, Target::PinDram | Target::PinNvme);
        }
        requirement
    }
}

/// What the objects of a group need together. The default follows the idle time alone.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Requirement {
    /// The fastest target of any object.
    pub fastest: Option<(Target, TargetScope)>,
    /// Every object has a target, so none follows the default by idle time.
    pub ignores_idle_time: bool,
    /// An object is pinned to DRAM or NVMe, so the group keeps its local copies.
    pub has_local_pin: bool,
}

impl Requirement {
    /// The fastest target of any object.
    pub fn get_target(self) -> Option<Target> {
        self.fastest.map(|(target, _)| target)
    }

    /// Whether the group belongs in DRAM at every idle time.
    pub fn needs_dram(self) -> bool {
        self.get_target().is_some_and(|target| target.get_latency() < NVME_LATENCY)
    }

    /// Whether a touch may promote the group to DRAM.
    pub fn allows_dram(self) -> bool {
        !self.ignores_idle_time || self.needs_dram()
    }

    /// Whether every object is pinned to the archive.
    pub fn is_pinned_to_archive(self) -> bool {
        self.ignores_idle_time && self.get_target() == Some(Target::PinArchive)
    }
}

impl GroupRecord {
    pub(crate) fn raise_ttl_start(&mut self, time: TtlTime) {
        self.ttl_start_time = self.ttl_start_time.max(time);
    }

    /// Resolves the requirement. A changed one ends a hold and makes the group due at `time`.
    pub(crate) fn update_requirement(&mut self, kind_targets: &KindTargets, time: AgingTime) {
        let requirement = self.overrides.resolve_requirement(kind_targets);
        let placement = &mut self.placement;
        if placement.requirement != requirement {
            placement.requirement = requirement;
            placement.hold_time = None;
            placement.due_time = placement.due_time.min(time);
        }
    }
}
