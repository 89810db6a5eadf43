//! Chooses the key at which a shard splits. There is no I/O here.

use bytes::Bytes;
use tiermem_proto::boundary::{encode_after_group, encode_before_namespace};
use tiermem_proto::{GroupKey, limits};

/// A key between two namespaces wins unless it is further from the middle by this share of the total
/// weight, because the listing and the deletion of a namespace are cheapest within one shard.
const NAMESPACE_PREFERENCE: f64 = 0.15;
/// A key that leaves a smaller share on one side is not worth a split.
const MIN_SHARE: f64 = 0.1;
/// Of the keys inside a namespace that are within this share of the middle, the shortest wins, because
/// a key is never erased. All groups in that window have its name as a prefix, but for one character.
const SHORT_KEY_WINDOW: f64 = 0.1;
/// Each character of a key beyond `FREE_CHARACTER_COUNT` is worth this share of imbalance. Otherwise
/// the name of a user whose groups span the middle would stay in the key.
const CHARACTER_COST: f64 = 0.05;
const FREE_CHARACTER_COUNT: usize = 4;

/// Finds the key that best halves the weight of groups, which it receives in key order.
pub(super) struct KeySelector {
    total_weight: f64,
    lower_weight: f64,
    previous: Option<GroupKey>,
    /// The best key so far, after its cost, its length and its distance from the middle.
    best: Option<((f64, usize, f64), Bytes)>,
}

/// Selects the key that halves the requests in `sample`, which is in key order.
pub(super) fn select_median_key(sample: Vec<GroupKey>) -> Option<Bytes> {
    let mut selector = KeySelector::new(sample.len() as u64);
    sample.into_iter().for_each(|group| selector.add_group(group, 1));
    selector.finish()
}

/// Finds a shortest name from `lower` up to, but not including, `upper`.
fn find_separator(lower: &str, upper: &str) -> String {
    let common_count = lower.chars().zip(upper.chars()).take_while(|(l, u)| l == u).count();
    let truncate = |name: &str| name.chars().take(common_count + 1).collect::<String>();
    let candidates = [truncate(upper), format!("{}{}", truncate(lower), char::MAX)];
    let is_valid = |name: &String| {
        (lower..upper).contains(&name.as_str()) && limits::validate_bound("group", name).is_ok()
    };
    candidates.into_iter().find(is_valid).unwrap_or_else(|| lower.to_owned())
}

/// The key between two groups at `distance` from the middle, and its cost. No key separates two
/// namespaces with the same hash.
fn propose_key(lower: &GroupKey, upper: &GroupKey, distance: f64) -> Option<(f64, Bytes)> {
    let before_namespace = encode_before_namespace(upper.as_bytes());
    if !lower.as_bytes().starts_with(&before_namespace) {
        return Some((distance, before_namespace));
    }
    let ([tenant, namespace, lower], upper) = (lower.decode_names(), upper.decode_names());
    (tenant == upper[0] && namespace == upper[1]).then(|| {
        let separator = find_separator(&lower, &upper[2]);
        let character_count = separator.chars().count().saturating_sub(FREE_CHARACTER_COUNT);
        let cost = NAMESPACE_PREFERENCE
            + (distance - SHORT_KEY_WINDOW).max(0.0)
            + character_count as f64 * CHARACTER_COST;
        (cost, encode_after_group(&GroupKey::new(&tenant, &namespace, &separator)))
    })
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
            && let Some((cost, key)) = propose_key(previous, &group, distance)
            && let rank = (cost, key.len(), distance)
            && self.best.as_ref().is_none_or(|(best_rank, _)| rank < *best_rank)
        {
            self.best = Some((rank, key));
        }
        self.lower_weight += weight as f64;
        self.previous = Some(group);
    }

    /// Whether no later group can give a better key.
    pub fn is_complete(&self) -> bool {
        let excess = self.lower_weight / self.total_weight - 0.5;
        excess > 0.5 - MIN_SHARE || self.best.as_ref().is_some_and(|((cost, ..), _)| excess > *cost)
    }

    pub fn finish(self) -> Option<Bytes> {
        self.best.map(|(_, key)| key)
    }
}

#[cfg(test)]
mod tests {
    use tiermem_proto::boundary::{compare_with_key, decode_group_name};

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
        Some(groups.iter().filter(|group| compare_with_key(&key, group.as_bytes()).is_gt()).count())
    }

    #[test]
    fn key_inside_a_namespace_is_a_short_prefix() {
        let cases: [(&[&str], _); 5] = [
            (&["alice@example.com", "bob@example.com"], "b"),
            (&["a1", "a2", "a3", "a4", "a5", "a6", "b1", "b2", "b3", "b4", "b5", "b6", "b7"], "b"),
            (&["alice", "b"], "a\u{10FFFF}"),
            (&["a\u{10FFFF}x", "b"], "a\u{10FFFF}x"),
            (&["a", "aé"], "a"),
        ];
        for (names, expected) in cases {
            let mut selector = KeySelector::new(names.len() as u64);
            names.iter().for_each(|name| selector.add_group(GroupKey::new("t", "n", name), 1));
            assert_eq!(decode_group_name(&selector.finish().unwrap()).unwrap(), expected);
        }
    }

    #[test]
    fn key_omits_the_name_of_a_user_whose_groups_span_the_middle() {
        let weights =
            [("alice", 15), ("carol@example.com/1", 35), ("carol@example.com/3", 35), ("erin", 15)];
        let mut selector = KeySelector::new(100);
        for (name, weight) in weights {
            selector.add_group(GroupKey::new("t", "n", name), weight);
        }
        assert_eq!(decode_group_name(&selector.finish().unwrap()).unwrap().len(), 1);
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
