//! `[policy.targets]`

use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// The target of each object kind. A namespace, a group or an object can override it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
#[allow(missing_docs)]
pub struct KindTargets {
    pub state: Option<PlacementTarget>,
    pub vector: Option<PlacementTarget>,
    pub blob: Option<PlacementTarget>,
    pub trace: Option<PlacementTarget>,
}

/// A latency target such as `50ms`, or a pin: `dram`, `nvme` or `archive`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
#[allow(missing_docs)]
pub enum PlacementTarget {
    Latency(Duration),
    Dram,
    Nvme,
    Archive,
}

impl FromStr for PlacementTarget {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match (text.to_lowercase().as_str(), humantime::parse_duration(text)) {
            ("dram", _) => Ok(Self::Dram),
            ("nvme", _) => Ok(Self::Nvme),
            ("archive", _) => Ok(Self::Archive),
            (_, Ok(latency)) if !latency.is_zero() => Ok(Self::Latency(latency)),
            _ => Err(format!(
                "the target is {text:?}, but it must be dram, nvme, archive or a positive \
                 latency such as 50ms"
            )),
        }
    }
}

impl TryFrom<String> for PlacementTarget {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl From<PlacementTarget> for String {
    fn from(target: PlacementTarget) -> Self {
        match target {
            PlacementTarget::Latency(latency) => humantime::format_duration(latency).to_string(),
            PlacementTarget::Dram => "dram".into(),
            PlacementTarget::Nvme => "nvme".into(),
            PlacementTarget::Archive => "archive".into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Config;

    #[test]
    fn targets_round_trip_and_errors_name_value() {
        let config = Config::parse("[policy.targets]\nblob = '1s'\nstate = 'NVMe'").unwrap();
        let expected = KindTargets {
            blob: Some(PlacementTarget::Latency(Duration::from_secs(1))),
            state: Some(PlacementTarget::Nvme),
            ..KindTargets::default()
        };
        assert_eq!(config.policy.targets, expected);
        assert_eq!(Config::parse(&config.to_toml()).unwrap(), config);
        for value in ["0s", "ssd"] {
            let error = Config::parse(&format!("policy.targets.blob = '{value}'")).unwrap_err();
            assert!(error.to_string().contains(&format!("the target is {value:?}")), "{error}");
        }
    }
}
