//! The registry through which a subsystem of a node reports a condition that needs an operator.
//!
//! The node includes the registered warnings in its `NodeStatus`, from which `tiermem status`, the
//! dashboard and the metrics derive the health of the cluster. docs/operations/monitoring.md lists
//! the codes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tiermem_proto::api;
use tokio::time::Instant;

/// One condition of one node.
#[derive(Clone, Debug)]
pub struct Warning {
    code: &'static str,
    subject: String,
    cause: String,
    remedy: String,
    is_problem: bool,
    expiry_time: Option<Instant>,
}

impl Warning {
    /// `code` is a stable `snake_case` identifier, which becomes a metric label. `cause` and
    /// `remedy` are lower-case clauses without a final period. The status adds the node's name.
    pub fn new(code: &'static str, cause: impl Into<String>, remedy: impl Into<String>) -> Self {
        let (cause, remedy) = (cause.into(), remedy.into());
        Self { code, subject: String::new(), cause, remedy, is_problem: false, expiry_time: None }
    }

    /// Makes `healthy` false in the status. Rolling restarts and `tiermem up` wait for `healthy`,
    /// so this is for conditions during which it is unsafe to stop another node.
    pub fn mark_unhealthy(self) -> Self {
        Self { is_problem: true, ..self }
    }

    /// Distinguishes several warnings with the same code on one node, such as one for each shard.
    pub fn with_subject(self, subject: impl ToString) -> Self {
        Self { subject: subject.to_string(), ..self }
    }

    /// Clears the warning after `ttl`, unless it is set again. This suits recurring events.
    pub fn with_ttl(self, ttl: Duration) -> Self {
        Self { expiry_time: Some(Instant::now() + ttl), ..self }
    }
}

impl From<Warning> for api::HealthCondition {
    fn from(Warning { code, cause, remedy, is_problem, .. }: Warning) -> Self {
        Self { code: code.into(), cause, remedy, is_problem, node_names: Vec::new() }
    }
}

/// The active warnings of one boot of a node, by code and subject. Clones share the registry.
#[derive(Clone, Debug, Default)]
pub struct Warnings(Arc<Mutex<BTreeMap<(&'static str, String), Warning>>>);

impl Warnings {
    /// Adds `warning`, or replaces the one with the same code and subject. Only a new one is logged.
    pub fn set(&self, warning: Warning) {
        let key = (warning.code, warning.subject.clone());
        let mut warnings = self.0.lock();
        if !warnings.contains_key(&key) {
            tracing::warn!(code = warning.code, "{}; {}", warning.cause, warning.remedy);
        }
        warnings.insert(key, warning);
    }

    /// Removes the warnings with `code`, whatever their subject.
    pub fn clear(&self, code: &'static str) {
        self.0.lock().retain(|_, warning| warning.code != code);
    }

    /// Removes the warning with `code` and `subject`.
    pub fn clear_subject(&self, code: &'static str, subject: impl ToString) {
        self.0.lock().remove(&(code, subject.to_string()));
    }

    /// The warnings that have not expired, ordered by code and subject.
    pub fn list(&self) -> Vec<api::HealthCondition> {
        let (mut warnings, now) = (self.0.lock(), Instant::now());
        warnings.retain(|_, warning| warning.expiry_time.is_none_or(|time| now < time));
        warnings.values().cloned().map(Into::into).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn warnings_are_replaced_cleared_and_expired() {
        let warnings = Warnings::default();
        let list_causes = || warnings.list().into_iter().map(|w| w.cause).collect::<Vec<_>>();
        warnings.set(Warning::new("a", "old", ""));
        warnings.set(Warning::new("a", "new", "").with_ttl(Duration::from_secs(5)));
        for shard in ["1", "2", "3"] {
            warnings.set(Warning::new("b", shard, "").with_subject(shard));
        }
        warnings.clear_subject("b", 2);
        assert_eq!(list_causes(), ["new", "1", "3"]);
        tokio::time::advance(Duration::from_secs(5)).await;
        assert_eq!(list_causes(), ["1", "3"]);
        warnings.clear("b");
        assert!(warnings.list().is_empty());
    }
}
