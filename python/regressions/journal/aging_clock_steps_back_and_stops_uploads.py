"""Payloads that are weeks past `policy.upload_delay` are not uploaded, and no migration is pending.

Promise: P1 (a payload is uploaded after 6 h of aging time).

Trigger: as in `tiermem-bench lifetime`, agents write for 100 days on a fast aging clock, and
`Admin.SetTimeScale` then stops that clock, 20 days after the last commit. The archive has a latency
of 300 ms. Around that call each fsync takes 400 ms, as on a busy disk, so the call takes effect
late. With `--control`, no fsync is delayed.

Expected: `fresh_bytes` falls to 0, because each payload is at least 20 days old.
"""

import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import grpc

import tiermem
from harness import poll_until, run_main, start_cluster
from harness.fsync_faults import inject_fsync_delay

AGENT_COUNT, DAY_COUNT, DAY_DURATION_S, FILE_BYTES = 24, 100, 0.1, 20_000
CONFIG = (
    '[backup]\nenabled = false\n[archive.emulator]\nlatency_min = "300ms"\nlatency_p99 = "400ms"\n'
)


def set_time_scale(endpoint: str, time_scale: float) -> None:
    with grpc.insecure_channel(endpoint, [("grpc.enable_http_proxy", 0)]) as channel:
        channel.unary_unary("/tiermem.v1.Admin/SetTimeScale")(
            struct.pack("<Bd", 0x09, time_scale), timeout=30
        )


def reproduce_bug(is_control: bool) -> bool:
    with (
        inject_fsync_delay() as set_fsync_delay,
        start_cluster(config=CONFIG) as cluster,
        ThreadPoolExecutor(AGENT_COUNT) as pool,
    ):
        cluster.wait_until_settled()
        endpoint = cluster.nodes_by_number[1].endpoint
        client = cluster.create_client(timeout_s=30)
        groups = [client.group(f"agent-{index}", "memory") for index in range(AGENT_COUNT)]

        def run_agent(group: tiermem.Group) -> None:
            for day in range(DAY_COUNT):
                group.commit({f"file-{day}": tiermem.Put(os.urandom(FILE_BYTES), "blob")})
                time.sleep(DAY_DURATION_S)

        set_time_scale(endpoint, 86_400 / DAY_DURATION_S)
        list(pool.map(run_agent, groups))
        set_fsync_delay(0 if is_control else 400)
        time.sleep(20 * DAY_DURATION_S)
        print(
            "days of fresh data before the stop:",
            [group.stat().fresh_bytes // FILE_BYTES for group in groups],
        )
        set_time_scale(endpoint, 0)
        set_fsync_delay(0)

        is_uploaded = poll_until(
            lambda: not any(group.stat().fresh_bytes for group in groups), 40, 1
        )
        status = cluster.try_get_status()
        print("expected: fresh_bytes=0")
        print(
            f"actual:   fresh_bytes={status['fresh_bytes']}, pending={status['migrations']['pending']}, {status['health']}"
        )
        print("days of fresh data:", [group.stat().fresh_bytes // FILE_BYTES for group in groups])
        if not is_uploaded:
            set_time_scale(endpoint, 86_400)
            start_time = time.monotonic()
            poll_until(lambda: cluster.get_status()["fresh_bytes"] < status["fresh_bytes"], 30)
            print(
                f"the first upload needs {time.monotonic() - start_time:.0f} more days of aging time"
            )
        return not is_uploaded


run_main(reproduce_bug)
