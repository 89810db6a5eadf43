use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_request(tenant: &str, cost: u64) -> Request {
    Request::new(FlowId::of_tenant(tenant), cost, None)
}

fn admit_all<W>(queue: &mut Queue<W>, request: Request, now: Instant) -> Vec<Grant> {
    std::iter::from_fn(|| queue.try_admit(request, now)).collect()
}

/// Releases `grant` and then each admitted waiter, and returns the order of the waiters.
fn drain_queue<W>(queue: &mut Queue<W>, mut grant: Grant, now: Instant) -> Vec<W> {
    let mut order = Vec::new();
    loop {
        queue.release(grant, now);
        let Some((waker, next_grant)) = queue.admit_waiter(now) else { break };
        order.push(waker);
        grant = next_grant;
    }
    assert!(queue.flows.is_empty() && queue.ranks.is_empty() && queue.get_demand() == 0);
    order
}

#[test]
fn tenant_gets_its_share_beside_one_that_holds_the_capacity() {
    let limits = Limits { min_share: 2, hard_limit: 200, ..Limits::new(100) };
    let (mut queue, now) = (Queue::<()>::new(limits), Instant::now());
    assert_eq!(admit_all(&mut queue, create_request("busy", 1), now).len(), 100);
    assert_eq!(admit_all(&mut queue, create_request("quiet", 10), now).len(), 5);
    for index in 0..1000 {
        admit_all(&mut queue, create_request(&index.to_string(), 1), now);
    }
    assert_eq!(queue.get_demand(), limits.hard_limit);
}

#[test]
fn flows_alternate_whatever_their_backlog() {
    let (mut queue, now) = (Queue::new(Limits::new(1)), Instant::now());
    let grant = queue.try_admit(create_request("a", 1), now).unwrap();
    for name in ["a1", "a2", "a3", "a4", "b1", "b2"] {
        queue.enqueue(create_request(&name[..1], 1), name, now);
    }
    let mut order = drain_queue(&mut queue, grant, now);
    order.chunks_mut(2).for_each(<[_]>::sort);
    assert_eq!(order, ["a1", "b1", "a2", "b2", "a3", "a4"]);
}

#[test]
fn flows_get_equal_bytes_whatever_the_size_of_their_work() {
    let (mut queue, now) = (Queue::new(Limits::new(40)), Instant::now());
    let grant = queue.try_admit(create_request("first", 40), now).unwrap();
    for (tenant, cost) in [("large", 10), ("small", 1)].repeat(100) {
        queue.enqueue(create_request(tenant, cost), tenant, now);
    }
    queue.release(grant, now);
    let admitted: Vec<_> = std::iter::from_fn(|| queue.admit_waiter(now)).collect();
    let count_admitted = |tenant| admitted.iter().filter(|(name, _)| *name == tenant).count();
    assert_eq!((count_admitted("large"), count_admitted("small")), (2, 20));
}

#[test]
fn order_within_a_flow_depends_on_the_deadlines() {
    let cases = [
        ("short delay", 20, vec![0, 5, 10], 0),
        ("long delay", 50, vec![10, 5, 0], 0),
        ("expired", 105, vec![10], 2),
    ];
    for (case_name, release_ms, expected, expected_dropped_count) in cases {
        let (mut queue, start_time) = (Queue::new(Limits::new(1)), Instant::now());
        let grant = queue.try_admit(create_request("a", 1), start_time).unwrap();
        for arrival_ms in [0, 5, 10] {
            let now = start_time + arrival_ms * MILLISECOND;
            let deadline = Some(now + 100 * MILLISECOND);
            queue.enqueue(Request { deadline, ..create_request("a", 1) }, arrival_ms, now);
        }
        let order = drain_queue(&mut queue, grant, start_time + release_ms * MILLISECOND);
        let dropped_count = queue.status.rejected_counts[RejectionReason::Deadline as usize];
        assert_eq!((order, dropped_count), (expected, expected_dropped_count), "case: {case_name}");
    }
}

#[test]
fn full_queue_still_takes_another_tenant() {
    let limits = Limits { max_queued_cost: 10, ..Limits::new(0) };
    let (mut queue, now) = (Queue::new(limits), Instant::now());
    let [busy, quiet] = ["busy", "quiet"].map(|tenant| create_request(tenant, 5));
    let tickets = [busy, busy].map(|request| queue.enqueue(request, (), now));
    assert_eq!((queue.is_full(busy.flow), queue.is_full(quiet.flow)), (true, false));
    assert!(queue.cancel(busy.flow, tickets[0]) && !queue.cancel(busy.flow, tickets[0]));
    assert!(!queue.is_full(busy.flow));
}

#[test]
fn work_above_a_lowered_capacity_is_followed_by_a_pause() {
    for (throttle, expected_pause_ms) in [(None, 0), (Some(8), 2), (Some(4), 6)] {
        let (mut queue, start_time) = (Queue::<()>::new(Limits::new(10)), Instant::now());
        queue.set_throttle(throttle);
        let grant = queue.try_admit(create_request("a", 16), start_time).unwrap();
        let now = start_time + 2 * MILLISECOND;
        queue.release(grant, now);
        let pause = queue.try_admit(create_request("b", 1), now).unwrap().start_time - now;
        assert_eq!(pause, expected_pause_ms * MILLISECOND, "throttle: {throttle:?}");
    }
}

#[test]
fn waiter_that_would_be_late_yields_to_the_next_arrival() {
    for is_late_work_useful in [false, true] {
        let (mut queue, start_time) =
            (Queue::new(Limits { is_late_work_useful, ..Limits::new(2) }), Instant::now());
        let grants = admit_all(&mut queue, create_request("a", 1), start_time);
        let late_request =
            Request { deadline: Some(start_time + 165 * MILLISECOND), ..create_request("a", 1) };
        queue.enqueue(late_request, (), start_time);
        queue.enqueue(late_request, (), start_time);
        let now = start_time + 160 * MILLISECOND;
        queue.release(grants[0], now);
        assert_eq!(queue.admit_waiter(now).is_some(), is_late_work_useful);
        assert_eq!(queue.try_admit(create_request("a", 1), now).is_some(), !is_late_work_useful);
        assert_eq!(queue.status.queued_cost, 1);
    }
}
