//! The keys that belong to the cluster policy, as text by dotted key.
//!
//! These keys decide placement, expiry, deletion or membership. Their values are cluster state, and
//! the file of one node is only a vote. All other keys describe the node that reads them.

use std::collections::BTreeMap;

use toml::Value;

use crate::{Config, ConfigError, DAY};

/// Values in a canonical form, so that equal values have equal text. The cluster map stores them.
pub type PolicyValues = BTreeMap<String, String>;

/// Whole sections and single keys.
const POLICY_KEY_PREFIXES: &[&str] = &[
    "policy.",
    "prices.",
    "erasure.",
    "backup.",
    "split.",
    "archive.durable",
    "damping.nvme_residency",
    "damping.nvme_admission",
    "damping.dram_residency",
    "damping.dram_move_budget",
    "cluster.failure_timeout",
    "cluster.deduplication_window",
    "cluster.max_moves_per_node",
    "cluster.balance_interval",
];
/// The text of an optional key without a value, which TOML cannot express.
pub const UNSET_VALUE: &str = "none";

/// Rewrites a duration of several whole days, because 90 days serialize as "2months 29days 2h ...".
fn format_whole_days(text: &str) -> Option<String> {
    let duration = humantime::parse_duration(text).ok()?;
    let day_count = u32::try_from(duration.as_secs() / DAY.as_secs()).ok()?;
    (day_count > 1 && duration == day_count * DAY).then(|| format!("{day_count}days"))
}

fn flatten_value(key: String, value: Value, values: &mut PolicyValues) {
    match value {
        Value::Table(table) => {
            for (name, value) in table {
                let key = if key.is_empty() { name } else { format!("{key}.{name}") };
                flatten_value(key, value, values);
            }
        }
        Value::String(text) => values.extend([(key, format_whole_days(&text).unwrap_or(text))]),
        value => values.extend([(key, value.to_string())]),
    }
}

impl Config {
    fn to_toml_value(&self) -> Value {
        Value::try_from(self).expect("every field of Config has a TOML representation")
    }

    /// The value of every key of the cluster policy.
    pub fn extract_policy(&self) -> PolicyValues {
        let mut values: PolicyValues = ["state", "vector", "blob", "trace"]
            .map(|kind| (format!("policy.targets.{kind}"), UNSET_VALUE.to_owned()))
            .into();
        values.insert("archive.durable".into(), self.archive.is_durable().to_string());
        flatten_value(String::new(), self.to_toml_value(), &mut values);
        values.retain(|key, _| POLICY_KEY_PREFIXES.iter().any(|prefix| key.starts_with(prefix)));
        values
    }

    /// Returns this configuration with `values` in place of its own. Keys that are not part of the
    /// policy of this build are skipped, because a newer build may have stored them.
    pub fn apply_policy(&self, values: &PolicyValues) -> Result<Self, ConfigError> {
        let (mut root, known_values) = (self.to_toml_value(), self.extract_policy());
        for (key, text) in values.iter().filter(|(key, _)| known_values.contains_key(*key)) {
            let (section, name) = key.rsplit_once('.').expect("each key is in a section");
            let section = section.split('.').fold(&mut root, |table, name| &mut table[name]);
            let section = section.as_table_mut().expect("each section is a table");
            if text == UNSET_VALUE {
                section.remove(name);
            } else {
                section.insert(name.into(), text.parse().unwrap_or_else(|_| text.clone().into()));
            }
        }
        let config: Self = root.try_into().map_err(|error| ConfigError::Syntax(Box::new(error)))?;
        config.validate()?;
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn policy_replaces_cluster_keys_and_keeps_node_keys() {
        let cluster_keys = "policy = { recall_window = '3M', time_scale = 2, targets.blob = '1s' }
            prices.nvme = 1e-7
            archive.durable = false
            damping.nvme_admission = false
            erasure.deadline = '1h 1ms'
            split = { size = 1025, group_count = 7 }
            cluster.deduplication_window = '1h'\n";
        let node_keys = "dram.capacity = '1 GiB'\ncluster.log_retention = 0\n";
        let policy = Config::parse(cluster_keys).unwrap().extract_policy();
        let file =
            format!("{node_keys}policy = {{ recall_window = '3m', targets.state = 'dram' }}");
        let actual = Config::parse(&file).unwrap().apply_policy(&policy).unwrap();
        assert_eq!(actual, Config::parse(&format!("{cluster_keys}{node_keys}")).unwrap());
    }

    #[test]
    fn unknown_keys_are_skipped_and_invalid_values_name_their_key() {
        let apply = |key: &str, value: &str| {
            Config::default().apply_policy(&[(key.into(), value.into())].into())
        };
        assert_eq!(apply("future.key", "1").unwrap(), Config::default());
        let values = apply("erasure.deadline", "90d").unwrap().extract_policy();
        assert_eq!(values["erasure.deadline"], "90days");
        for value in ["1s", "soon", "true", ""] {
            let error = apply("erasure.deadline", value).unwrap_err().to_string();
            assert!(error.contains("erasure.deadline"), "{error}");
        }
    }
}
