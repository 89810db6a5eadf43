//! The policy keys whose effective value is limited by another key.
//!
//! A default follows its limit. Any other value was chosen by an operator, so a change of the policy
//! that would keep it from taking effect is refused.

use std::fmt;

use crate::Config;

/// Each dependent key, with the condition under which its value takes effect.
const CONDITIONS: [(&str, &str); 4] = [
    ("backup.enabled", "backups need archive.durable=true"),
    ("backup.retention", "erasure.deadline must be at least 8 times backup.retention"),
    ("erasure.restart_hold", "erasure.deadline must be at least 3 times erasure.restart_hold"),
    ("policy.hot_window", "policy.recall_window must be at least policy.hot_window"),
];

/// A configured value that does not take effect.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LimitedValue {
    /// The dotted key.
    pub key: &'static str,
    /// The value in the files or in the override.
    pub configured: String,
    /// The value that applies instead.
    pub effective: String,
    /// Whether `configured` is the default of `key`.
    pub is_default: bool,
    condition: &'static str,
}

impl fmt::Display for LimitedValue {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { key, configured, effective, condition, .. } = self;
        write!(formatter, "{key}={configured} has the effect of {effective}, because {condition}")
    }
}

impl Config {
    /// Lists the values that another key limits.
    pub fn list_limited_values(&self) -> Vec<LimitedValue> {
        let mut effective = self.clone();
        effective.backup.enabled = self.are_backups_enabled();
        effective.backup.retention = self.compute_backup_retention();
        effective.erasure.restart_hold = self.erasure.compute_restart_hold();
        effective.policy.hot_window = self.policy.compute_hot_window();
        let [configured, effective, defaults] =
            [self, &effective, &Self::default()].map(Self::extract_policy);
        let limited = CONDITIONS.into_iter().filter(|(key, _)| configured[*key] != effective[*key]);
        let describe_limit = |(key, condition): (&'static str, _)| LimitedValue {
            key,
            configured: configured[key].clone(),
            effective: effective[key].clone(),
            is_default: configured[key] == defaults[key],
            condition,
        };
        limited.map(describe_limit).collect()
    }

    /// Finds a chosen value that the change from `previous` to this configuration contradicts.
    /// `is_assigned` tells whether the change assigns a key. A contradiction that `previous` already
    /// had does not block the change of another key.
    pub fn find_contradiction(
        &self,
        previous: &Self,
        is_assigned: impl Fn(&str) -> bool,
    ) -> Option<LimitedValue> {
        let previous_limits = previous.list_limited_values();
        self.list_limited_values().into_iter().find(|value| {
            let is_new = previous_limits.iter().all(|previous| previous.key != value.key);
            is_assigned(value.key) || (is_new && !value.is_default)
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PolicyValues;

    fn parse_values(text: &str) -> PolicyValues {
        let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        pairs.map(|(key, value)| (key.into(), value.into())).collect()
    }

    #[test]
    fn change_that_limits_a_chosen_value_is_a_contradiction() {
        // (previous values, change, expected key)
        let cases = [
            ("", "backup.retention=7d", Some("backup.retention")),
            ("", "backup.retention=3h", None),
            ("", "backup.retention=7d erasure.deadline=56d", None),
            ("", "erasure.deadline=90s", None),
            ("erasure.deadline=90s", "backup.retention=1h", Some("backup.retention")),
            ("backup.retention=3h", "erasure.deadline=90s", Some("backup.retention")),
            ("backup.retention=7d", "prices.nvme=0.1", None),
            ("backup.retention=7d", "erasure.deadline=30d", None),
            ("", "erasure.restart_hold=9h", Some("erasure.restart_hold")),
            ("", "policy.hot_window=63d", Some("policy.hot_window")),
            ("", "policy.recall_window=1m", None),
            ("", "archive.durable=false", None),
            ("archive.durable=false", "backup.enabled=true", Some("backup.enabled")),
        ];
        for (previous_text, change_text, expected) in cases {
            let previous = Config::default().apply_policy(&parse_values(previous_text)).unwrap();
            let change = parse_values(change_text);
            let config = previous.apply_policy(&change).unwrap();
            let actual = config.find_contradiction(&previous, |key| change.contains_key(key));
            assert_eq!(actual.map(|value| value.key), expected, "{previous_text}; {change_text}");
        }
    }
}
