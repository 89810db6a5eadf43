//! The limit that the guarantees assume: at most two machines lose data between two healthy states.
//!
//! A healthy status says nothing about damage that no node has noticed. A machine with a damaged
//! file therefore counts until the cluster is healthy *after* that file has been discarded.

use std::collections::{BTreeMap, BTreeSet};

use super::files::TargetFile;

const MAX_DAMAGED_COUNT: usize = 2;

#[derive(Default)]
pub(super) struct Budget {
    /// The machines that count, with their damaged files.
    damaged: BTreeMap<usize, Vec<TargetFile>>,
}

impl Budget {
    /// Returns the first of `candidates` that may lose data, which counts from now on.
    pub fn claim_machine(&mut self, candidates: &[usize]) -> Option<usize> {
        let has_room = self.damaged.len() < MAX_DAMAGED_COUNT;
        let index = *candidates.iter().find(|i| has_room || self.damaged.contains_key(i))?;
        self.damaged.entry(index).or_default();
        Some(index)
    }

    pub fn add_damaged_file(&mut self, index: usize, file: TargetFile) {
        self.damaged.get_mut(&index).expect("the machine was claimed").push(file);
    }

    /// The machines that still have a damaged file.
    pub fn list_latent_damage(&self) -> BTreeSet<usize> {
        let has_damage = |files: &[TargetFile]| !files.iter().all(TargetFile::is_discarded);
        self.damaged.iter().filter(|(_, files)| has_damage(files)).map(|(i, _)| *i).collect()
    }

    /// Records a healthy status. `latent` was listed before that status was requested.
    pub fn release_machines(&mut self, latent: &BTreeSet<usize>) {
        self.damaged.retain(|index, _| latent.contains(index));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn machine_counts_until_its_damaged_file_is_discarded() {
        let (mut budget, file) = (Budget::default(), tempfile::NamedTempFile::new().unwrap());
        assert_eq!([[0], [1], [2]].map(|i| budget.claim_machine(&i)), [Some(0), Some(1), None]);
        assert_eq!(budget.claim_machine(&[2, 1]), Some(1));
        budget.add_damaged_file(1, TargetFile::open(file.path()).unwrap());
        budget.release_machines(&budget.list_latent_damage());
        assert_eq!([[2], [3]].map(|i| budget.claim_machine(&i)), [Some(2), None]);
        drop(file);
        budget.release_machines(&budget.list_latent_damage());
        assert_eq!([[3], [4]].map(|i| budget.claim_machine(&i)), [Some(3), Some(4)]);
    }
}
