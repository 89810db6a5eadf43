//! The turn rates of the groups: Zipf over all generators, with a cap on each group.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use crate::turn::ZIPF_EXPONENT;

/// A group is the conversation of one agent, which cannot run more turns a second.
pub const MAX_GROUP_RATE: f64 = 20.0;

/// The groups of one generator: those whose rank is `index` modulo `count`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Slice {
    pub index: usize,
    pub count: usize,
}

impl FromStr for Slice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (index, count) = text.split_once('/').context("expected INDEX/COUNT, such as 0/4")?;
        let (index, count) = (index.parse()?, count.parse()?);
        ensure!(index < count, "INDEX is {index}, but it must be below COUNT, which is {count}");
        Ok(Self { index, count })
    }
}

impl Slice {
    /// The turns a second of each group of this slice, if `group_count` groups run `total_rate`.
    pub fn compute_group_rates(self, group_count: usize, total_rate: f64) -> Result<Vec<f64>> {
        ensure!(
            total_rate <= MAX_GROUP_RATE * group_count as f64,
            "--rate is {total_rate}, but {group_count} groups run at most {MAX_GROUP_RATE} turns a \
             second each"
        );
        let weights: Vec<f64> =
            (1..=group_count).map(|rank| (rank as f64).powf(-ZIPF_EXPONENT)).collect();
        let (mut remaining_rate, mut remaining_weight) = (total_rate, weights.iter().sum::<f64>());
        let rates = weights.into_iter().map(|weight| {
            let rate = (remaining_rate * weight / remaining_weight).clamp(0.0, MAX_GROUP_RATE);
            (remaining_rate, remaining_weight) = (remaining_rate - rate, remaining_weight - weight);
            rate
        });
        Ok(rates.collect::<Vec<_>>().into_iter().skip(self.index).step_by(self.count).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slices_share_the_total_rate_under_the_cap() {
        let compute_rates = |index| Slice { index, count: 3 }.compute_group_rates(20_000, 4000.0);
        let slices = [0, 1, 2].map(|index| compute_rates(index).unwrap());
        let rates = slices.concat();
        assert_eq!(rates.len(), 20_000);
        assert!((rates.iter().sum::<f64>() - 4000.0).abs() < 1e-3);
        assert!(rates.iter().all(|rate| *rate <= MAX_GROUP_RATE));
        assert_eq!(slices[1][0], MAX_GROUP_RATE);
        assert!((slices[0][333] / slices[0][3333] - 10f64.powf(ZIPF_EXPONENT)).abs() < 1e-3);
        assert!(Slice { index: 0, count: 1 }.compute_group_rates(10, 201.0).is_err());
    }
}
