"""A bounded load with one writer for each group, and a checker of its reads."""

import random
import threading
import time
from collections import Counter

import tiermem
from harness.values import generate_value

SIZES = (200, 200, 3000, 3000, 20_000, 300_000)


class Load:
    """Commit `n` of a group puts `state` and `slot-(n % 8)`, and appends record `n - 1` to `log`."""

    def __init__(self, endpoints, group_count=48, thread_count=6, pause_s=0.03, timeout_s=10):
        self.endpoints, self.timeout_s, self.pause_s = endpoints, timeout_s, pause_s
        self.names = [f"load-{index}" for index in range(group_count)]
        self.floors = dict.fromkeys(self.names, 0)
        self.ceilings = dict.fromkeys(self.names, 0)
        self.counts, self.violations, self.errors, self.latencies = Counter(), [], [], []
        self.stop_event, self.lock = threading.Event(), threading.Lock()
        self.thread_count, self.threads = thread_count, []

    def start(self, duration_s):
        self.deadline = time.monotonic() + duration_s
        for index in range(self.thread_count):
            names = self.names[index :: self.thread_count]
            self.threads.append(
                threading.Thread(target=self.run_writer, args=(names,), daemon=True)
            )
            self.threads.append(threading.Thread(target=self.run_reader, daemon=True))
        for thread in self.threads:
            thread.start()
        return self

    def stop(self):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def is_running(self):
        return not self.stop_event.wait(self.pause_s) and time.monotonic() < self.deadline

    @staticmethod
    def generate_slot(name, number):
        return generate_value(f"{name}/{number}", random.Random(f"{name}{number}").choice(SIZES))

    def record_call(self, kind, start_time, error=None):
        with self.lock:
            self.counts[kind if error is None else f"{kind}:{type(error).__name__}"] += 1
            self.latencies.append((start_time, time.monotonic() - start_time))
            if error is not None:
                self.errors.append((start_time, kind, f"{type(error).__name__}: {error}"))

    def raise_floor(self, name, number):
        with self.lock:
            self.floors[name] = max(self.floors[name], number)

    def run_writer(self, names):
        client = tiermem.Client(self.endpoints, timeout=self.timeout_s)
        while self.is_running():
            name = random.choice(names)
            number, previous_ceiling = self.floors[name] + 1, self.ceilings[name]
            self.ceilings[name], start_time = max(number, previous_ceiling), time.monotonic()
            try:
                client.group(name, "group").commit(
                    puts={
                        "state": b"%d" % number,
                        f"slot-{number % 8}": self.generate_slot(name, number),
                    },
                    appends={"log": [b"%d" % (number - 1)]},
                    if_trace_lengths={"log": number - 1},
                )
                self.raise_floor(name, number)
                self.record_call("commit", start_time)
            except tiermem.ConflictError as error:
                if previous_ceiling < number:
                    self.violations.append(f"{name}: commit {number} conflicts: {error}")
                self.check_group(client, name)
            except tiermem.TiermemError as error:
                if not isinstance(error, tiermem.OutcomeUnknownError):
                    self.ceilings[name] = previous_ceiling
                self.record_call("commit", start_time, error)

    def run_reader(self):
        client = tiermem.Client(self.endpoints, timeout=self.timeout_s)
        while self.is_running():
            self.check_group(client, random.choice(self.names))

    def check_group(self, client, name, is_complete=False, is_recorded=True):
        """Returns the error of the read, if there is one."""
        floor, start_time = self.floors[name], time.monotonic()
        slots = range(8) if is_complete else [random.randrange(8)]
        try:
            snapshot = client.group(name, "group").read(
                ["state", *(f"slot-{slot}" for slot in slots)],
                traces={"log": None if is_complete else 5},
                touch=False,
            )
        except tiermem.TiermemError as error:
            if is_recorded:
                self.record_call("read", start_time, error)
            return error
        self.record_call("read", start_time)
        objects = snapshot.objects
        number = int(objects["state"].data) if "state" in objects else 0
        records = (
            [int(r) for r in snapshot.traces["log"].records] if "log" in snapshot.traces else []
        )
        if not floor <= number <= self.ceilings[name]:
            self.violations.append(
                f"{name}: read {number}, expected {floor}..{self.ceilings[name]}"
            )
        if records != list(range(0 if is_complete else max(0, number - 5), number)):
            self.violations.append(f"{name}: state {number} with records {records[-8:]}")
        for slot in slots:
            latest = number - (number - slot) % 8
            actual = objects[f"slot-{slot}"].data if f"slot-{slot}" in objects else None
            if actual != (self.generate_slot(name, latest) if latest > 0 else None):
                self.violations.append(f"{name}: wrong slot-{slot} at state {number}")
        self.raise_floor(name, number)
        return None

    def summarize_period(self, start_time):
        latencies = sorted(d for t, d in list(self.latencies) if t + d >= start_time) or [0]
        errors = Counter(f"{k} {m[:150]}" for t, k, m in list(self.errors) if t >= start_time - 1)
        return (
            f"calls={len(latencies)} p50={latencies[len(latencies) // 2]:.3f} "
            f"p99={latencies[len(latencies) * 99 // 100]:.2f} max={latencies[-1]:.2f} "
            f"errors={sum(errors.values())} {errors.most_common(2)} violations={self.violations[:3]}"
        )
