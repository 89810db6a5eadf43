//! Decides when a connection that was suspended for the overload of its tenant may send calls again.
//!
//! The suspended connections of a tenant resume one at a time, in the order of their suspension.

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};

use crate::{Admission, FlowId, Resource};

/// The time in which the calls of the previous connection arrive.
const MIN_RESUMPTION_INTERVAL: Duration = Duration::from_millis(2);
/// Connections that keep the queue occupied must not starve the suspended ones.
const MAX_RESUMPTION_INTERVAL: Duration = Duration::from_millis(100);
const MAX_SUSPENSION_DURATION: Duration = Duration::from_secs(4);

/// A tenant whose small calls have waited for a quarter of their timeout.
pub struct Overload {
    pub(crate) admission: Admission,
    pub(crate) flow: FlowId,
}

impl std::fmt::Debug for Overload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("Overload").field(&self.flow).finish()
    }
}

impl Overload {
    /// Waits until the earlier connections of the tenant have resumed, and none of its calls is queued.
    pub async fn wait_for_resumption(self) {
        let Self { admission, flow } = self;
        let wait_in_queue = async {
            let _permit = admission.admit_step(Resource::Resumptions, flow, 1).await;
            let deadline = Instant::now() + MAX_RESUMPTION_INTERVAL;
            sleep(MIN_RESUMPTION_INTERVAL).await;
            while admission.has_queued_calls(flow) && Instant::now() < deadline {
                sleep(MIN_RESUMPTION_INTERVAL).await;
            }
        };
        let _ = timeout(MAX_SUSPENSION_DURATION, wait_in_queue).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::JoinSet;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn every_connection_resumes_and_no_tenant_waits_for_another() {
        let (admission, busy_flow) = (Admission::default(), FlowId::of_tenant("busy"));
        let _permit = admission.force_admit(Resource::Calls, busy_flow, 512);
        let mut waiter = Box::pin(admission.admit_step(Resource::Calls, busy_flow, 1));
        assert!(timeout(Duration::from_secs(1), &mut waiter).await.is_err());
        let start_time = Instant::now();
        let suspend_connections = |flow| {
            let overloads = (0..100).map(|_| Overload { admission: admission.clone(), flow });
            JoinSet::from_iter(overloads.map(|overload| async move {
                overload.wait_for_resumption().await;
                start_time.elapsed().as_millis()
            }))
        };
        let [busy, idle] = [busy_flow, FlowId::of_tenant("idle")].map(suspend_connections);
        assert_eq!(idle.join_all().await, Vec::from_iter((1..=100).map(|count| 2 * count)));
        let expected = Vec::from_iter((1..=100).map(|count| (100 * count).min(4000)));
        assert_eq!(busy.join_all().await, expected);
    }
}
