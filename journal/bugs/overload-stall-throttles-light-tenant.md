# One stall throttles a light tenant for the rest of an overload

**Found by** `tiermem-bench interference --case retry-storm`: the recall p99 of the victim grew from second to second, and its p50 reached 197 ms.

**Cause.** A stall of about 50 ms gave the victim 64 calls in flight, which made it backlogged. It stayed so while any of its calls was queued, and its guaranteed rate
faded below its real rate within 4 s. The throttle measures latency from the admission on, so it did not see that queue.

**Fix.** A tenant is exempt while its mean demand is below both 64 slots and half of that of a backlogged tenant. The first version compared with all tenants.
That exempted a new storm until the next update, 50 ms later.

**Tests.** `stalls_do_not_throttle_a_light_tenant_beside_an_overload` and `first_burst_of_a_tenant_is_throttled`.
