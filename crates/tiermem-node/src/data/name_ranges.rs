//! Makes the deleted ranges of a commit disjoint. Each range scans the tombstones of its names on
//! every replica, so overlapping ones would multiply that work.

use std::cmp::Reverse;

use tiermem_proto::api::NameRange;

fn get_lower_bound(range: &NameRange) -> &str {
    range.prefix.as_str().max(&range.start)
}

/// The bound is exclusive. UTF-8 has no byte 0xFF, so that byte follows all names with a prefix.
fn compute_upper_bound(range: &NameRange) -> Vec<u8> {
    let prefix_end = [range.prefix.as_bytes(), &[0xFF]].concat();
    if range.end.is_empty() { prefix_end } else { prefix_end.min(range.end.clone().into_bytes()) }
}

/// Returns disjoint ranges that select the same names as `ranges`. At least one remains, because a
/// commit without operations would create its group.
pub(super) fn remove_overlaps(mut ranges: Vec<NameRange>) -> Vec<NameRange> {
    let can_select =
        |range: &NameRange| *get_lower_bound(range).as_bytes() < *compute_upper_bound(range);
    if !ranges.iter().any(can_select) {
        ranges.truncate(1);
        return ranges;
    }
    ranges.retain(can_select);
    ranges.sort_by_cached_key(|range| {
        (get_lower_bound(range).to_owned(), Reverse(compute_upper_bound(range)))
    });
    let (mut disjoint, mut covered_end) = (Vec::<NameRange>::new(), Vec::new());
    for range in ranges {
        let (start, end) = (get_lower_bound(&range), compute_upper_bound(&range));
        if end <= covered_end {
            continue;
        }
        if let Some(previous) = disjoint.last_mut()
            && *start.as_bytes() < *covered_end
        {
            previous.end = start.to_owned();
        }
        covered_end = end;
        disjoint.push(range);
    }
    disjoint
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_matches(ranges: &[NameRange], name: &str) -> usize {
        let selects = |NameRange { prefix, start, end }: &&NameRange| {
            name.starts_with(prefix) && *name >= **start && (end.is_empty() || *name < **end)
        };
        ranges.iter().filter(selects).count()
    }

    #[test]
    fn each_selected_name_is_in_exactly_one_range() {
        let bounds = ["", "a", "ab", "b", "\u{10FFFF}"];
        let create_range = |index: usize| {
            let [prefix, start, end] = [1, 5, 25].map(|unit| bounds[index / unit % 5].to_owned());
            NameRange { prefix, start, end }
        };
        let names = bounds.map(|first| bounds.map(|second| format!("{first}{second}"))).concat();
        for index in (0..125 * 125 * 125).step_by(101) {
            let ranges = [1, 125, 125 * 125].map(|unit| create_range(index / unit));
            let disjoint = remove_overlaps(ranges.to_vec());
            assert!(!disjoint.is_empty(), "{ranges:?}");
            for name in &names {
                let expected = count_matches(&ranges, name).min(1);
                assert_eq!(count_matches(&disjoint, name), expected, "{name:?} in {ranges:?}");
            }
        }
    }
}
