//! The audit log: one event with the target `audit` for each operator call and each denial.
//!
//! Invariant: no event has a secret, or a name from a data call.

use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tiermem_proto::{Error, ErrorKind};
use tonic::Status;

use crate::access::{AuthenticationError, Principal};

/// Monitoring repeats these calls, which change nothing.
const UNLOGGED_CALLS: [&str; 2] = ["GetStatus", "GetNodeStatus"];
/// A client repeats these calls until their work is done. Consecutive equal events are logged once.
const POLLED_CALLS: [&str; 4] = ["CreateBackup", "Drain", "Erase", "Restore"];
/// Their requests can name a namespace and a group, which an erasure could not remove from a log.
const REDACTED_CALLS: [&str; 2] = ["CreateBackup", "SplitShard"];
/// A caller without a token must not be able to fill the disk of the log.
const MAX_DENIAL_COUNT: u64 = 100;
const LIMIT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CALL_BYTES: usize = 64;
const MAX_REQUEST_BYTES: usize = 4096;

/// The state of the audit log of one process.
#[derive(Default)]
pub(crate) struct AuditLog {
    /// For callers without and with a valid token, so that the former cannot hide the latter.
    denial_limiters: [Mutex<EventLimiter<MAX_DENIAL_COUNT>>; 2],
    last_polled_event: Mutex<String>,
}

/// Admits `LIMIT` events in each second, and counts the others.
#[derive(Default)]
pub(crate) struct EventLimiter<const LIMIT: u64> {
    start_time: Option<Instant>,
    admitted_count: u64,
    omitted_count: u64,
}

impl<const LIMIT: u64> EventLimiter<LIMIT> {
    /// Returns the number of events that were omitted before this one, unless it is omitted too.
    pub fn admit_event(&mut self, now: Instant) -> Option<u64> {
        if self.start_time.is_none_or(|time| now >= time + LIMIT_INTERVAL) {
            (self.start_time, self.admitted_count) = (Some(now), 0);
        }
        if self.admitted_count == LIMIT {
            self.omitted_count += 1;
            return None;
        }
        self.admitted_count += 1;
        Some(std::mem::take(&mut self.omitted_count))
    }
}

fn truncate_text(text: &str, max_bytes: usize) -> &str {
    &text[..text.floor_char_boundary(max_bytes)]
}

impl AuditLog {
    /// Logs `error` if it is a denial. `principal` is absent if the caller is not authenticated.
    pub fn log_denial(
        &self,
        call: &str,
        client: SocketAddr,
        principal: Option<&Principal>,
        error: &Error,
    ) {
        if error.kind() != ErrorKind::PermissionDenied {
            return;
        }
        let limiter = &self.denial_limiters[usize::from(principal.is_some())];
        let Some(omitted_count) = limiter.lock().admit_event(Instant::now()) else { return };
        tracing::warn!(
            target: "audit",
            call = truncate_text(call, MAX_CALL_BYTES),
            %client,
            token_id = principal.map(Principal::get_stored_id),
            tenant = principal.map(Principal::get_tenant),
            error = error.format_bounded_message(),
            omitted_count = (omitted_count > 0).then_some(omitted_count),
            "denied a call"
        );
    }

    /// Logs the `failure` of an authentication, and returns its error.
    pub fn log_failure(
        &self,
        call: &str,
        client: SocketAddr,
        failure: AuthenticationError,
    ) -> Error {
        self.log_denial(call, client, failure.principal.as_deref(), &failure.error);
        failure.error
    }

    /// Starts the record of an operator call, unless `call` is one that is not logged.
    pub fn begin_call(
        self: &Arc<Self>,
        call: &str,
        principal: &Principal,
    ) -> Option<Arc<AuditedCall>> {
        (!UNLOGGED_CALLS.contains(&call)).then(|| {
            Arc::new(AuditedCall {
                log: self.clone(),
                call: truncate_text(call, MAX_CALL_BYTES).to_owned(),
                client: principal.client_address,
                token_id: principal.get_stored_id(),
                request: OnceLock::new(),
                created_token_id: OnceLock::new(),
                outcome: OnceLock::new(),
            })
        })
    }
}

/// An operator call in progress. Dropping it logs it, so a call that its client abandons is logged too.
pub(crate) struct AuditedCall {
    log: Arc<AuditLog>,
    call: String,
    client: SocketAddr,
    token_id: u64,
    request: OnceLock<String>,
    pub created_token_id: OnceLock<u64>,
    outcome: OnceLock<String>,
}

impl AuditedCall {
    /// Records the `message` of the call. Secrets are in the metadata, and never in a message.
    pub fn record_request(&self, message: &dyn std::fmt::Debug) {
        if !REDACTED_CALLS.contains(&self.call.as_str()) {
            self.request.get_or_init(|| format!("{message:?}"));
        }
    }

    /// Records the `status` of a failed call, or else a success.
    pub fn record_outcome(&self, status: Option<&Status>) {
        self.outcome.get_or_init(|| match status.map(Error::from_status) {
            None => "ok".to_owned(),
            Some(Some(error)) => error.kind().format_label(),
            Some(None) => ErrorKind::InvalidArgument.format_label(),
        });
    }
}

impl Drop for AuditedCall {
    fn drop(&mut self) {
        let Self { call, client, token_id, .. } = &*self;
        let request = self.request.get().map(|text| truncate_text(text, MAX_REQUEST_BYTES));
        let outcome = self.outcome.get().map_or("cancelled", String::as_str);
        if POLLED_CALLS.contains(&call.as_str()) {
            let event = format!("{call} {client} {token_id} {request:?} {outcome}");
            if std::mem::replace(&mut *self.log.last_polled_event.lock(), event.clone()) == event {
                return;
            }
        }
        let created_token_id = self.created_token_id.get();
        tracing::info!(
            target: "audit",
            call, %client, token_id, outcome, created_token_id, request,
            "an operator call has ended"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn omitted_events_are_counted_in_the_next_interval() {
        let (mut limiter, now) = (EventLimiter::<MAX_DENIAL_COUNT>::default(), Instant::now());
        let admitted = (0..MAX_DENIAL_COUNT + 7).filter_map(|_| limiter.admit_event(now));
        assert_eq!(admitted.count() as u64, MAX_DENIAL_COUNT);
        assert_eq!([(); 2].map(|()| limiter.admit_event(now + LIMIT_INTERVAL)), [Some(7), Some(0)]);
    }
}
