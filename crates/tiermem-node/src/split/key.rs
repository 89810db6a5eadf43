//! Chooses the key at which a shard splits. There is no I/O here.

use bytes::Bytes;
use tiermem_proto::GroupKey;
use tiermem_shard::encode_key_after;

/// A key between two namespaces wins unless it is further from the middle by this share of the total
/// weight, because the listing and the deletion of a namespace are cheapest within one shard.
const NAMESPACE_PREFERENCE: f64 = 0.15;
/// A key that leaves a smaller share on one side is not worth a split.
const MIN_SHARE: f64 = 0.1;

/// Finds the key that best halves the weight of groups, which it receives in key order.
pub(super) struct KeySelector {
    total_weight: f64,
    lower_weight: f64,
    previous: Option<GroupKey>,
    /// The lowest cost so far, with its key.
    best: Option<(f64, Bytes)>,
}

fn encode_namespace(group: &GroupKey) -> Vec<u8> {
    let [tenant, namespace, _] = group.decode_names();
    GroupKey::encode_prefix(&tenant, &namespace, "")
}

impl KeySelector {
    pub fn new(total_weight: u64) -> Self {
        let total_weight = total_weight.max(1) as f64;
        Self { total_weight, lower_weight: 0.0, previous: None, best: None }
    }

    /// Adds `weight` to `group`, which is not below the previous one.
    pub fn add_group(&mut self, group: GroupKey, weight: u64) {
        let distance = (self.lower_weight / self.total_weight - 0.5).abs();
        if let Some(previous) = self.previous.as_ref().filter(|previous| **previous != group)
            && distance <= 0.5 - MIN_SHARE
        {
            let namespace = encode_namespace(&group);
            let (cost, key) = match previous.as_bytes().starts_with(&namespace) {
                true => (distance + NAMESPACE_PREFERENCE, encode_key_after(previous)),
                false => (distance, namespace.into()),
            };
            if self.best.as_ref().is_none_or(|(best_cost, _)| cost < *best_cost) {
                self.best = Some((cost, key));
            }
        }
        self.lower_weight += weight as f64;
        self.previous = Some(group);
    }

    /// Whether no later group can give a better key.
    pub fn is_complete(&self) -> bool {
        let excess = self.lower_weight / self.total_weight - 0.5;
        excess > self.best.as_ref().map_or(0.5 - MIN_SHARE, |(cost, _)| *cost)
    }

    pub fn finish(self) -> Option<Bytes> {
        self.best.map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The groups of `weights[n]` are in the `n`th namespace in key order. Returns the number of
    /// groups below the key.
    fn count_lower_groups(weights: &[&[u64]]) -> Option<usize> {
        let mut namespaces: Vec<String> = (0..weights.len()).map(|n| n.to_string()).collect();
        namespaces.sort_by_key(|namespace| GroupKey::new("t", namespace, "g"));
        let mut selector = KeySelector::new(weights.concat().iter().sum());
        let mut groups = Vec::new();
        for (namespace, weights) in namespaces.iter().zip(weights) {
            for (index, weight) in weights.iter().enumerate() {
                groups.push(GroupKey::new("t", namespace, &index.to_string()));
                if !selector.is_complete() {
                    selector.add_group(groups[groups.len() - 1].clone(), *weight);
                }
            }
        }
        let key = selector.finish()?;
        Some(groups.iter().filter(|group| group.as_bytes() < &key[..]).count())
    }

    #[test]
    fn key_halves_the_weight_and_prefers_namespace_boundaries() {
        let cases: [(_, &[&[u64]], _); 6] = [
            ("one namespace", &[&[1, 1, 1, 1]], Some(2)),
            ("uneven groups", &[&[6, 1, 1, 1, 1, 2]], Some(1)),
            ("near boundary", &[&[1, 1, 1, 1, 1, 1], &[1, 1, 1, 1]], Some(6)),
            ("far boundary", &[&[1, 1, 1, 1, 1, 1, 1, 1], &[1, 1]], Some(5)),
            ("one dominant group", &[&[1, 100, 1]], None),
            ("one group", &[&[5]], None),
        ];
        for (name, weights, expected) in cases {
            assert_eq!(count_lower_groups(weights), expected, "case: {name}");
        }
    }
}
