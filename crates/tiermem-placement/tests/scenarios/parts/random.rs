//! Random commits, reads, targets and moves, also between the steps of attempts that may be
//! abandoned. Afterwards the placement loop must bring every object to its tier.

use std::collections::BTreeMap;

use tiermem_config::{Config, PlacementTarget};
use tiermem_placement::Job;
use tiermem_placement::space::Pressure;
use tiermem_shard::{DurableTier, ObjectKind, Target};
use xxhash_rust::xxh3::xxh3_64;

use super::{Fixture, MEGABYTE};
use crate::{DAY, HOUR, SECOND, plan_move};

const FAST: Target = Target::Latency(std::time::Duration::from_millis(20));
const TARGETS: [Option<Target>; 7] = [
    None,
    None,
    None,
    Some(Target::PinNvme),
    Some(Target::PinArchive),
    Some(FAST),
    Some(Target::Latency(SECOND)),
];

struct Simulation {
    fixture: Fixture,
    random_state: u64,
    has_imports: bool,
    objects: BTreeMap<String, (ObjectKind, Option<Target>)>,
}

impl Simulation {
    fn choose<T: Clone>(&mut self, values: &[T]) -> T {
        self.random_state = xxh3_64(&self.random_state.to_le_bytes());
        values[self.random_state as usize % values.len()].clone()
    }

    fn put_objects(&mut self) {
        let kind = self.choose(&[ObjectKind::State, ObjectKind::Blob]);
        let count = self.choose(&[1, 2, 6]);
        self.fixture.shard.object_kind = kind;
        let (now, is_import) =
            (self.fixture.shard.now, self.has_imports && self.choose(&[true, false]));
        self.fixture.shard.is_importing = is_import;
        self.fixture.shard.now = now - 200 * DAY * u32::from(is_import);
        let names = self.fixture.put_objects(count, MEGABYTE);
        self.fixture.shard.now = now;
        self.objects.extend(names.into_iter().map(|name| (name, (kind, None))));
    }

    fn run_client_call(&mut self) {
        let name = self.choose(&Vec::from_iter(self.objects.keys().cloned()));
        let target = self.choose(&TARGETS);
        match self.choose(&["commit", "read", "read", "object target", "group target", "", "", ""])
        {
            "commit" => self.put_objects(),
            "read" => drop(self.fixture.read_objects(&[name])),
            "object target" => {
                self.fixture.set_target(Some(&name), target);
                self.objects.get_mut(&name).unwrap().1 = target;
            }
            "group target" => self.fixture.set_target(None, target),
            _ => {}
        }
    }

    fn run_attempt(&mut self, jobs: Vec<Job>) {
        let mut shard =
            std::mem::replace(&mut self.fixture.shard, Fixture::new(&Config::default()).shard);
        shard.run_attempt(jobs, |shard, _| {
            std::mem::swap(shard, &mut self.fixture.shard);
            self.run_client_call();
            std::mem::swap(shard, &mut self.fixture.shard);
            self.choose(&[true, true, true, true, true, false])
        });
        self.fixture.shard = shard;
    }
}

#[test]
fn placement_converges_after_random_interleavings() {
    for seed in 0..300 {
        let mut config = Config::default();
        config.policy.targets.blob = (seed % 4 == 0).then_some(PlacementTarget::Archive);
        let mut simulation = Simulation {
            fixture: Fixture::new(&config),
            random_state: seed,
            has_imports: seed >= 150,
            objects: BTreeMap::new(),
        };
        simulation.put_objects();
        for _ in 0..40 {
            let duration = simulation.choose(&[SECOND, SECOND, HOUR, DAY, 20 * DAY, 70 * DAY]);
            simulation.fixture.shard.now = simulation.fixture.shard.now + duration;
            simulation.fixture.shard.pressure = simulation.choose(&[
                Pressure::Low,
                Pressure::Low,
                Pressure::Elevated,
                Pressure::High,
            ]);
            simulation.run_client_call();
            let tier = simulation.choose(&[DurableTier::Nvme, DurableTier::Archive]);
            let jobs = match simulation.choose(&[true, false, false, false, false, false, false]) {
                true => plan_move(&simulation.fixture.shard, &simulation.fixture.group, tier),
                false => simulation.fixture.shard.evaluate_due_groups(),
            };
            simulation.run_attempt(jobs);
        }
        let Simulation { mut fixture, objects, .. } = simulation;
        fixture.shard.pressure = Pressure::Low;
        fixture.set_target(None, None);
        let read = Vec::from_iter(objects.keys().take(1).cloned());
        fixture.run_days(70, &read);
        let sibling_version = fixture.list_slices(&read)[0].slot.version;
        for (name, (kind, target)) in objects {
            let is_kind_pinned = kind == ObjectKind::Blob && config.policy.targets.blob.is_some();
            let slice = fixture.list_slices(std::slice::from_ref(&name)).remove(0);
            let expected_cold = match target.or(is_kind_pinned.then_some(Target::PinArchive)) {
                Some(Target::PinNvme | FAST) => false,
                Some(Target::PinArchive) => true,
                None if name == read[0] => false,
                _ if slice.slot.version == sibling_version => continue,
                _ => true,
            };
            let record = fixture.shard.get_group(&fixture.group);
            assert_eq!(
                slice.payload.is_cold(),
                expected_cold,
                "seed={seed}: {slice:?} of {record:?}"
            );
        }
    }
}
