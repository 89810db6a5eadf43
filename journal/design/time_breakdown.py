#!/usr/bin/env python3
"""Runs `tiermem-bench wave`, and prints where its nodes spend their time. It needs root and perf.

Usage: time_breakdown.py TIERMEM_BENCH [OPTION...]
"""

import contextlib
import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

SAMPLE_INTERVAL_S = 0.5
SERVER_CPU_COUNT = 8
HTTP_PORT_OFFSET = 2
PROBE_MIB = 4096
UPLOADED_BYTES = 'tiermem_archive_transferred_bytes_total{direction="upload"}'
NVME_BYTES = 'tiermem_tier_bytes{tier="nvme"}'
BACKLOG = "tiermem_migration_backlog_groups"
# The first pattern that matches a stack of perf classifies its sample.
STACK_CLASSES = {
    "network": r"tcp_|net_rx|sock_",
    "disk": r"ext4|blk_|io_submit|io_getevents|aio_|vfs_fsync|iomap",
    "idle": r"do_idle",
    "kernel": r"ffffffff",
    "user": r"",
}


@dataclass
class Sample:
    time: float
    # The metrics of each node, and the sums over its threads.
    nodes: dict[int, dict[str, float]]
    device_busy_s: float


def find_nodes(data_directory: str) -> dict[int, str]:
    """Maps the process ID of each node in `data_directory` to its HTTP address."""
    nodes = {}
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        try:
            command = path.read_text().replace("\0", " ")
        except OSError:
            continue
        address = re.search(r" node run .*--listen (\S+):(\d+)", command)
        if address and data_directory in command:
            nodes[int(path.parent.name)] = f"{address[1]}:{int(address[2]) + HTTP_PORT_OFFSET}"
    return nodes


def sample_node(process_id: int, address: str) -> dict[str, float]:
    with urllib.request.urlopen(f"http://{address}/metrics", timeout=10) as response:
        lines = response.read().decode().splitlines()
    rows = (line.rsplit(" ", 1) for line in lines if line.startswith("tiermem_"))
    values = {name: float(value) for name, value in rows}
    values |= {"running_s": 0, "runnable_s": 0, "blocked": 0}
    for thread in Path(f"/proc/{process_id}/task").iterdir():
        running_ns, runnable_ns, _ = map(int, (thread / "schedstat").read_text().split())
        values["running_s"] += running_ns / 1e9
        values["runnable_s"] += runnable_ns / 1e9
        state = (thread / "stat").read_text().rpartition(") ")[2][0]
        values["blocked"] += state == "D"
    return values


def take_sample(nodes: dict[int, str], data_directory: str) -> Sample:
    device = os.stat(data_directory).st_dev
    counters = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text()
    values = {process_id: sample_node(process_id, nodes[process_id]) for process_id in nodes}
    return Sample(time.monotonic(), values, int(counters.split()[9]) / 1e3)


def list_completion_times(samples: list[Sample], metric: str, sign: int) -> list[float]:
    """Returns for each node when `metric` has made 98% of its change in the direction `sign`."""
    times = []
    for node, first in samples[0].nodes.items():
        changes = [sign * (sample.nodes[node][metric] - first[metric]) for sample in samples]
        index = next(i for i, change in enumerate(changes) if change >= 0.98 * max(changes))
        times.append(round(samples[index].time - samples[0].time, 1))
    return times


def classify_stacks(perf_path: str, start_time: float, end_time: float) -> Counter[str]:
    command = ["perf", "script", "-i", perf_path, "-F", "ip,sym"]
    command += ["--time", f"{start_time:.3f},{end_time:.3f}"]
    stacks = subprocess.run(command, capture_output=True, text=True).stdout.split("\n\n")
    return Counter(
        next(name for name, pattern in STACK_CLASSES.items() if re.search(pattern, stack))
        for stack in stacks
    )


def print_period(name: str, samples: list[Sample], perf_path: str) -> None:
    first, last = samples[0], samples[-1]
    duration_s = last.time - first.time

    def list_rates(metric: str) -> list[float]:
        changes = (last.nodes[node][metric] - first.nodes[node][metric] for node in first.nodes)
        return [round(change / duration_s, 2) for change in changes]

    counts = classify_stacks(perf_path, first.time, last.time)
    shares = {name: round(100 * count / counts.total()) for name, count in counts.items()}
    nodes = [node for sample in samples for node in sample.nodes.values()]
    queues = [metric for metric in nodes[0] if "admission_wait_seconds" in metric]
    print(
        f"{name} {duration_s:.0f}s cpu%={shares} running={list_rates('running_s')}",
        f"runnable={sum(list_rates('runnable_s')):.1f}",
        f"blocked={sum(node['blocked'] for node in nodes) / len(samples):.1f}",
        f"queued={sum(sum(list_rates(queue)) for queue in queues):.2f}",
        f"backlog%={100 * sum(node[BACKLOG] > 0 for node in nodes) / len(nodes):.0f}",
        f"disk_busy%={100 * (last.device_busy_s - first.device_busy_s) / duration_s:.0f}",
    )


def measure_disk(directory: str) -> list[int]:
    """Returns the MB/s of sequential direct writes and reads."""
    rates, path = [], f"{directory}/probe"
    for operands in (
        ["if=/dev/zero", f"of={path}", "oflag=direct", "conv=fsync"],
        [f"if={path}", "of=/dev/null", "iflag=direct"],
    ):
        start_time = time.monotonic()
        command = ["dd", *operands, "bs=16M", f"count={PROBE_MIB // 16}", "status=none"]
        subprocess.run(command, check=True)
        rates.append(round(PROBE_MIB * 2**20 / 1e6 / (time.monotonic() - start_time)))
    return rates


def print_report(report: dict) -> None:
    for name in ("quiet", "wave", "quiet_after"):
        period = report[name]
        latencies = {
            kind: [round(period[kind][key] or 0, 1) for key in ("p50_ms", "p99_ms")]
            for kind in ("recall", "commit", "month_old")
        }
        keys = ("read_bytes_per_second", "written_bytes_per_second")
        print(name, latencies, "disk MB/s", [round(period["device"][key] / 1e6) for key in keys])
    keys = ("gates_passed", "errors", "wrong_answers", "cost_ratio", "max_window_p99_ratio")
    print({key: round(report[key], 2) for key in (*keys, "demotion_bytes_per_second")})


def run_wave(directory: str) -> int:
    data_directory, perf_path = f"{directory}/data", f"{directory}/perf.data"
    command = [sys.argv[1], "wave", "--json", "--data-dir", data_directory, *sys.argv[2:]]
    phases: list[tuple[float, str]] = []
    samples: list[Sample] = []
    with open(f"{directory}/report.json", "w+") as report_file:
        wave = subprocess.Popen(command, stdout=report_file, stderr=subprocess.PIPE, text=True)

        def record_phases() -> None:
            for line in wave.stderr or []:
                phases.append((time.monotonic(), line.strip()))

        def find_time(text: str) -> float | None:
            return next((time for time, line in phases if text in line), None)

        threading.Thread(target=record_phases).start()
        while wave.poll() is None and not find_time("warming up"):
            time.sleep(SAMPLE_INTERVAL_S)
        nodes = find_nodes(data_directory)
        perf_command = ["perf", "record", "-q", "-g", "-F", "49", "-e", "cpu-clock", "-k", "mono"]
        perf_command += ["-C", f"0-{SERVER_CPU_COUNT - 1}", "-o", perf_path]
        perf = subprocess.Popen(perf_command)
        while wave.poll() is None and not find_time("verifying"):
            # A thread may end during the sample.
            with contextlib.suppress(OSError):
                samples.append(take_sample(nodes, data_directory))
            time.sleep(SAMPLE_INTERVAL_S)
        perf.terminate()
        perf.wait()
        if wave.wait() != 0:
            print(*(line for _, line in phases[-10:]), sep="\n")
            return wave.returncode
        report_file.seek(0)
        report = json.load(report_file)
    subprocess.run(["rm", "-r", data_directory], check=True)

    def select_samples(start_text: str, end_text: str) -> list[Sample]:
        start_time, end_time = find_time(start_text) or 0, find_time(end_text) or 0
        return [
            sample
            for sample in samples
            if start_time - SAMPLE_INTERVAL_S <= sample.time <= end_time + SAMPLE_INTERVAL_S
        ]

    print("phases", [re.sub(r" s: (\w+).*", r" \1", line) for _, line in phases])
    uploads = select_samples("starting the wave", "reclamation of segments")
    first, last = uploads[0].nodes, uploads[-1].nodes
    sizes = [round((last[n][UPLOADED_BYTES] - first[n][UPLOADED_BYTES]) / 1e9, 2) for n in first]
    print("upload GB", sizes, "done_s", list_completion_times(uploads, UPLOADED_BYTES, 1))
    print("led_shards", [int(node["tiermem_raft_led_shards"]) for node in last.values()])
    whole = select_samples("starting the wave", "verifying")
    print("reclaimed_s", list_completion_times(whole, NVME_BYTES, -1))
    print_period("quiet", select_samples("warming up", "starting the wave"), perf_path)
    print_period("wave", uploads, perf_path)
    print_period("reclaim", select_samples("reclamation of seg", "after the wave"), perf_path)
    print_report(report)
    print("dd write, read MB/s", measure_disk(directory))
    return 0


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        sys.exit(run_wave(temporary_directory))
