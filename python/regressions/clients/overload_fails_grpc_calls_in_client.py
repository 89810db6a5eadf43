"""Under overload, grpcio fails calls by itself with `RESOURCE_EXHAUSTED`, "Too many streams".

Promise (docs/reference/overload.md): a call that is not admitted fails as `Unavailable`, or at its
deadline.

Trigger: 720 grpcio clients commit through three connections without a pause. Their channels have
`grpc.enable_retries = 0`; with the default, only requests above 256 KiB fail. `--control` has 3 clients.

Expected: no call fails with `RESOURCE_EXHAUSTED` and without `tiermem-error-bin`.
"""

import asyncio
import time
from collections import Counter

from harness import SetupError, run_main, start_cluster
from harness.grpc_api import MemoryStub, api, describe_error, grpc

DURATION_S = 15
CALL_TIMEOUT_S = 0.4
CHANNEL_OPTIONS = [("grpc.enable_http_proxy", 0), ("grpc.enable_retries", 0)]


async def count_outcomes(endpoints: list[str], client_count: int) -> Counter[str]:
    """Runs `client_count` clients on one connection to each of `endpoints`."""
    outcomes: Counter[str] = Counter()
    end_time = time.monotonic() + DURATION_S
    puts = [api.Put(name=f"object-{index}", data=b"value") for index in range(300)]
    request = api.CommitRequest(namespace="overload", group="group", puts=puts)

    async def run_client(stub: MemoryStub) -> None:
        while time.monotonic() < end_time:
            try:
                await stub.Commit(request, timeout=CALL_TIMEOUT_S)
                outcomes["OK"] += 1
            except grpc.RpcError as error:
                outcomes[describe_error(error).partition(":")[0]] += 1

    channels = [grpc.aio.insecure_channel(endpoint, CHANNEL_OPTIONS) for endpoint in endpoints]
    stubs = [MemoryStub(channel) for channel in channels]
    await asyncio.gather(*(run_client(stub) for stub in stubs for _ in range(client_count)))
    return outcomes


def check_outcomes(is_control: bool) -> bool:
    with start_cluster() as cluster:
        endpoints = cluster.endpoints.split(",")[:3]
        outcomes = asyncio.run(count_outcomes(endpoints, 1 if is_control else 240))
    print(dict(outcomes))
    if not is_control and outcomes["OK"] == outcomes.total():
        raise SetupError("every call has succeeded, so the cluster was not overloaded")
    return outcomes["RESOURCE_EXHAUSTED (no tiermem-error-bin)"] > 0


run_main(check_outcomes)
