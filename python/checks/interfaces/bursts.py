"""Commits to one shard in bursts, so that its leader keeps changing between its two write modes.

Each group has one client, which knows every answer in advance. The history gets only a summary.
"""

import argparse
import asyncio
import json
import random
import time
from collections import Counter
from multiprocessing.synchronize import Event

from clients import RESOLUTION_TIMEOUT
from items import TRACE_NAME, Json

import tiermem
from harness.values import generate_value

PROCESS_COUNT, GROUP_COUNT = 3, 128
# A repair takes time for each payload, so growing traces would exceed any limit of the recovery.
RECORD_COUNT = 100
PERIOD, BURST_DURATION = 3.5, 1.5
# A node writes payloads first after 800 commits in 0.5 s.
WINDOW_DURATION, HIGH_COMMIT_COUNT = 0.5, 800


class GroupWriter:
    def __init__(self, client: tiermem.AsyncClient, name: str, seed: int) -> None:
        self.group = client.group("burst", name)
        self.name, self.random = name, random.Random(f"{seed}/{name}")
        self.commit_count, self.version = 0, 0
        self.window_counts: Counter[int] = Counter()
        self.violations: list[str] = []

    def create_value(self, index: int, size: int) -> bytes:
        return generate_value(f"{self.name}/{index}/{size}", size)

    async def commit_next_value(self) -> None:
        index = self.commit_count
        result = await self.group.commit(
            puts={"state": self.create_value(index, 400)},
            appends={TRACE_NAME: [self.create_value(index, 60)]},
            trim_to_last={TRACE_NAME: RECORD_COUNT},
        )
        if result.first_offsets[TRACE_NAME] != index or result.version <= self.version:
            self.violations.append(f"{self.name}: commit {index} returned {result}")
        self.commit_count, self.version = index + 1, result.version
        self.window_counts[int(time.monotonic() / WINDOW_DURATION)] += 1

    async def check_state(self) -> None:
        snapshot = await self.group.read(["state"], traces={TRACE_NAME: None})
        indexes = range(self.commit_count)[-RECORD_COUNT:]
        records = [self.create_value(index, 60) for index in indexes]
        expected = (self.version, self.create_value(indexes[-1], 400), records)
        trace = snapshot.traces[TRACE_NAME]
        if (snapshot.version, snapshot.objects["state"].data, trace.records) != expected:
            self.violations.append(f"{self.name}: {snapshot.version=} after {self.version=}")

    async def run_until_stopped(self, stop: Event) -> None:
        while not stop.is_set() or not self.commit_count:
            await self.commit_next_value()
            if self.random.random() < 0.03:
                await self.check_state()
            if time.monotonic() % PERIOD > BURST_DURATION:
                await asyncio.sleep(self.random.uniform(0.5, 1.2))
        await self.check_state()


def run_bursts(options: argparse.Namespace, hosts: list[str], stop: Event, index: int) -> None:
    async def run_writers() -> list[GroupWriter]:
        endpoints = [f"{host}:7400" for host in hosts]
        client = tiermem.AsyncClient(endpoints, timeout=RESOLUTION_TIMEOUT)
        names = [f"g{index}-{number}" for number in range(GROUP_COUNT)]
        writers = [GroupWriter(client, name, options.seed) for name in names]
        await asyncio.gather(*(writer.run_until_stopped(stop) for writer in writers))
        return writers

    writers = asyncio.run(run_writers())
    result = {
        "window_counts": sum((writer.window_counts for writer in writers), Counter()),
        "violations": [text for writer in writers for text in writer.violations],
    }
    event = {"operation": "burst", "transport": "python", "namespace": "burst", "group": None}
    line = json.dumps(event | {"start": options.start_time, "result": result})
    (options.output_directory / f"burst-{index}.jsonl").write_text(line + "\n")


def count_bursts(events: list[Json]) -> tuple[int, int]:
    """Return the number of commits, and of the changes from a low rate to a high one."""
    counts: Counter[int] = Counter()
    for event in events:
        counts.update({int(key): count for key, count in event["result"]["window_counts"].items()})
    high_windows = {window for window, count in counts.items() if count > HIGH_COMMIT_COUNT}
    return counts.total(), sum(high_windows.isdisjoint([w - 1, w - 2]) for w in high_windows)
