//! Runs the admission control in front of a modeled server, on paused time.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::*;
use crate::{BULK_STEP_BYTES, run_with_deadline};

const MILLISECOND: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One processor that serves admitted work in arrival order, even if its client has left.
struct Server {
    admission: Admission,
    idle_time: Mutex<Instant>,
    /// The completed work of the tenant "busy".
    busy_count: AtomicU64,
}

impl Server {
    fn new() -> Arc<Self> {
        let (admission, busy_count) = Default::default();
        Arc::new(Self { admission, idle_time: Mutex::new(Instant::now()), busy_count })
    }

    async fn process(&self, duration: Duration) {
        let end_time = (*self.idle_time.lock()).max(Instant::now()) + duration;
        *self.idle_time.lock() = end_time;
        sleep_until(end_time).await;
    }

    /// A call takes 1 ms of the processor and 20 ms of the network.
    async fn serve_call(&self, tenant: &str) -> Result<(), Rejection> {
        let permit = self.admission.admit(Resource::Calls, FlowId::of_tenant(tenant), 1).await?;
        self.process(MILLISECOND).await;
        sleep(20 * MILLISECOND).await;
        permit.finish_call(CallKind::Commit);
        self.busy_count.fetch_add((tenant == "busy").into(), Relaxed);
        Ok(())
    }

    /// Returns the longest of 100 calls of the tenant "quiet", and the rate of the tenant "busy".
    async fn measure_quiet_tenant(&self) -> (Duration, f64) {
        let (start_time, mut max_latency) = (Instant::now(), Duration::ZERO);
        self.busy_count.store(0, Relaxed);
        for _ in 0..100 {
            let call_time = Instant::now();
            self.serve_call("quiet").await.unwrap();
            max_latency = max_latency.max(call_time.elapsed());
        }
        (max_latency, self.busy_count.load(Relaxed) as f64 / start_time.elapsed().as_secs_f64())
    }

    fn spawn_loops<F: Future<Output = ()> + Send + 'static>(
        self: &Arc<Self>,
        count: u32,
        run_iteration: fn(Arc<Self>, u32) -> F,
    ) -> JoinSet<()> {
        let run_loop = |server: Arc<Self>, index| async move {
            loop {
                run_iteration(server.clone(), index).await;
            }
        };
        (0..count).map(|index| run_loop(self.clone(), index)).collect()
    }
}

#[tokio::test(start_paused = true)]
async fn clients_that_retry_at_their_deadline_keep_the_peak_rate() {
    let server = Server::new();
    let _clients = server.spawn_loops(2000, |server, index| async move {
        let deadline = Instant::now() + 200 * MILLISECOND;
        let call = run_with_deadline(Some(deadline), server.serve_call("busy"));
        let _ = timeout_at(deadline, call).await;
        // The round trips of the clients differ.
        sleep(MILLISECOND * (index % 20)).await;
    });
    sleep(3 * SECOND).await;
    server.busy_count.store(0, Relaxed);
    sleep(2 * SECOND).await;
    let completed_count = server.busy_count.load(Relaxed);
    assert!(completed_count >= 1900, "completed_count: {completed_count}");
}

#[tokio::test(start_paused = true)]
async fn bulk_work_yields_to_small_calls_and_keeps_half_of_its_rate() {
    let server = Server::new();
    let (undisturbed_latency, _) = server.measure_quiet_tenant().await;
    let _streams = server.spawn_loops(200, |server, _| async move {
        let flow = FlowId::of_tenant("busy");
        let _permit = server.admission.admit_step(Resource::Bulk, flow, BULK_STEP_BYTES).await;
        server.process(5 * MILLISECOND).await;
        server.busy_count.fetch_add(1, Relaxed);
    });
    server.measure_quiet_tenant().await;
    let (latency, step_rate) = server.measure_quiet_tenant().await;
    assert!(latency <= 2 * undisturbed_latency && step_rate >= 100.0, "{latency:?}, {step_rate}");
}

#[tokio::test(start_paused = true)]
async fn backlogged_tenant_is_throttled_only_beside_another_tenant() {
    let server = Server::new();
    let (undisturbed_latency, _) = server.measure_quiet_tenant().await;
    let _clients =
        server.spawn_loops(400, |server, _| async move { _ = server.serve_call("busy").await });
    server.measure_quiet_tenant().await;
    let (latency, call_rate) = server.measure_quiet_tenant().await;
    assert!(latency <= 2 * undisturbed_latency && call_rate >= 800.0, "{latency:?}, {call_rate}");
    sleep(3 * SECOND).await;
    let status = server.admission.get_status(Resource::Calls);
    assert_eq!((status.used_cost, status.queued_cost), (400, 0));
}

#[tokio::test(start_paused = true)]
async fn slowdown_does_not_take_the_earlier_rate_from_the_largest_tenant() {
    let (admission, mut calls) = (Admission::default(), JoinSet::new());
    for time_ms in 0..12_000 {
        let duration = if time_ms < 10_000 { MILLISECOND } else { 200 * MILLISECOND };
        let tenant = if time_ms % 20 == 0 { "quiet" } else { "busy" };
        let permit = admission.admit(Resource::Calls, FlowId::of_tenant(tenant), 1).await.unwrap();
        calls.spawn(async move {
            sleep(duration).await;
            permit.finish_call(CallKind::Commit);
        });
        sleep(MILLISECOND).await;
    }
    assert_eq!(admission.get_status(Resource::Calls).total_delay, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn stalls_do_not_throttle_a_light_tenant_beside_an_overload() {
    let (server, mut calls) = (Server::new(), JoinSet::new());
    let mut _clients = None;
    for time_ms in 0..20_000 {
        if time_ms == 5000 {
            _clients =
                Some(server.spawn_loops(1000, |server, _| async move {
                    _ = server.serve_call("busy").await
                }));
        }
        // Beside the overload, calls take 8 ms. Every 2 s, those of 100 ms arrive together after a stall.
        let (duration_ms, stall_ms) = match time_ms {
            ..5000 => (2, 0),
            _ => (8, 100u32.saturating_sub(time_ms % 2000)),
        };
        let admission = server.admission.clone();
        calls.spawn(async move {
            sleep(stall_ms * MILLISECOND).await;
            let (start_time, flow) = (Instant::now(), FlowId::of_tenant("quiet"));
            let permit = admission.admit(Resource::Calls, flow, 1).await;
            let delay = start_time.elapsed();
            sleep(duration_ms * MILLISECOND).await;
            permit.into_iter().for_each(|permit| permit.finish_call(CallKind::Commit));
            delay
        });
        sleep(MILLISECOND).await;
    }
    assert_eq!(calls.join_all().await.into_iter().max(), Some(Duration::ZERO));
}

#[tokio::test(start_paused = true)]
async fn first_burst_of_a_tenant_is_throttled() {
    let server = Server::new();
    tokio::join!(server.measure_quiet_tenant(), server.measure_quiet_tenant());
    let _clients =
        server.spawn_loops(1000, |server, _| async move { _ = server.serve_call("busy").await });
    sleep(MILLISECOND).await;
    let used_cost = server.admission.get_status(Resource::Calls).used_cost;
    assert!(used_cost < 100, "used_cost: {used_cost}");
}

#[tokio::test(start_paused = true)]
async fn rejections_have_their_reason_and_leak_nothing() {
    let (admission, flow) = (Admission::default(), FlowId::NODE);
    let admit = async |call_timeout: Option<Duration>, cost| {
        let start_time = Instant::now();
        let call = admission.admit(Resource::Calls, flow, cost);
        let result = run_with_deadline(call_timeout.map(|time| start_time + time), call).await;
        (result.err().map(|rejection| rejection.reason), start_time.elapsed())
    };
    use RejectionReason::{Deadline, Delay, Full};
    assert_eq!(admit(Some(Duration::ZERO), 1).await, (None, Duration::ZERO));
    let check_delay = async { admission.check_delay(Resource::Calls, flow) };
    assert_eq!(run_with_deadline(Some(Instant::now()), check_delay).await, Ok(()));
    let permit = admission.try_admit(Resource::Calls, flow, 512).unwrap();
    assert_eq!(admit(Some(Duration::ZERO), 1).await, (Some(Deadline), Duration::ZERO));
    assert_eq!(admit(Some(SECOND / 5), 1).await, (Some(Deadline), SECOND / 5));
    let results = tokio::join!(biased; admit(None, 8192), admit(None, 1));
    assert_eq!(results, ((Some(Delay), SECOND), (Some(Full), Duration::ZERO)));

    let mut unread_step = Box::pin(admission.admit_step(Resource::Calls, flow, 1));
    assert!(timeout(2 * SECOND, &mut unread_step).await.is_err());
    assert_eq!(admission.check_delay(Resource::Calls, flow).unwrap_err().reason, Delay);
    assert_eq!(admission.check_delay(Resource::Calls, flow.to_stream_flow()), Ok(()));
    drop(permit);
    drop(unread_step);
    let expected = QueueStatus {
        capacity: 512,
        admitted_count: 3,
        total_delay: 2 * SECOND,
        rejected_counts: [1, 2, 2],
        ..QueueStatus::default()
    };
    assert_eq!(admission.get_status(Resource::Calls), expected);
}

#[test]
fn permit_grows_up_to_the_hard_limit() {
    let (admission, resource) = (Admission::default(), Resource::CallMemory);
    let hard_limit = resource.get_limits().hard_limit;
    let mut permit = admission.admit_now(resource, FlowId::NODE, 1).unwrap();
    assert!(permit.try_grow(hard_limit).is_ok() && permit.try_grow(hard_limit + 1).is_err());
    assert!(admission.admit_now(resource, FlowId::of_tenant("other"), 1).is_err());
    drop(permit);
    assert_eq!(admission.get_status(resource).used_cost, 0);
}

#[tokio::test(start_paused = true)]
async fn stalled_work_returns_its_permit() {
    let (admission, start_time) = (Admission::default(), Instant::now());
    let run_step = async |duration| {
        let permit = admission.admit_step(Resource::Bulk, FlowId::NODE, 1 << 30).await;
        permit.run_work(sleep(duration)).await;
        start_time.elapsed()
    };
    let end_times = tokio::join!(biased; run_step(5 * SECOND), run_step(Duration::ZERO));
    assert_eq!(end_times, (5 * SECOND, MAX_HOLD_DURATION));
}

#[tokio::test]
async fn small_messages_pass_the_hard_limit_within_the_reserve() {
    const MIB: u64 = 1 << 20;
    let (admission, resource) = (Admission::default(), Resource::ResponseMemory);
    let admit = |cost| admission.admit_now(resource, FlowId::of_tenant("light"), cost);
    let _permit = admission.force_admit(resource, FlowId::NODE, 700 * MIB);
    assert!(admit(60 * MIB).is_err());
    assert_eq!(Vec::from_iter((0..100).flat_map(|_| admit(MIB))).len(), 16);
    let _permit = admission.force_admit(resource, FlowId::NODE, 200 * MIB);
    assert!(admit(MIB).is_err());
}

#[test]
fn memory_of_all_clients_follows_the_budget() {
    use Resource::*;
    const MIB: u64 = 1 << 20;
    for (budget_mib, expected_mib) in
        [(0, 1280), (1024, 1280), (2048, 2112), (4096, 3776), (1 << 20, 3776)]
    {
        let (admission, mut permits) = (Admission::new(Some(budget_mib * MIB)), Vec::new());
        for resource in
            [RequestMemory, MetadataMemory, CallMemory, StreamBuffers, SearchMemory, ResponseMemory]
        {
            let flows = (0..1000).map(|index| FlowId::of_tenant(&index.to_string()));
            permits.extend(flows.flat_map(|flow| admission.admit_now(resource, flow, MIB)));
        }
        assert_eq!(permits.len(), expected_mib, "budget_mib={budget_mib}");
    }
}

#[test]
fn smallest_budget_admits_the_largest_calls_and_small_ones_beside_them() {
    use tiermem_proto::limits::{MAX_MESSAGE_BYTES, MAX_READ_PLAN_BYTES};
    let admission = Admission::new(Some(0));
    let mut read = admission.admit_now(Resource::CallMemory, FlowId::NODE, 1).unwrap();
    assert_eq!(read.try_grow(MAX_READ_PLAN_BYTES + (64 << 20)), Ok(()));
    let admit = |tenant, bytes| {
        admission.admit_now(Resource::RequestMemory, FlowId::of_tenant(tenant), bytes)
    };
    let messages = ["a", "b", "c", "d"].map(|tenant| admit(tenant, MAX_MESSAGE_BYTES as u64));
    assert_eq!(messages.each_ref().map(Result::is_ok), [true, true, true, false]);
    assert!(admit("light", 1 << 20).is_ok());
}
