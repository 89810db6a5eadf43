"""Checks G10, G13, O1 and M4: damage that the scrub has found counts for `survives` and `can-stop`.

Six nodes are full, and the drain of one waits for space. Bytes in its segments change, and its
scrub logs each of them as corrupt. Two other nodes then stop, if `can-stop` approves that.
`--control` omits the drain.
"""

import time
from pathlib import Path

from _stalled_drain import CONFIG, fill_tier, start_stalled_drain

from harness import SetupError, run_main, start_cluster, wait_until
from harness.values import find_bad_reads, generate_value

VALUE_BYTES = 300_000
CORRUPTION_STEP_BYTES = 200_000


def corrupt_payloads(path: Path) -> None:
    with path.open("r+b") as file:
        for offset in range(10_000, path.stat().st_size - 10_000, CORRUPTION_STEP_BYTES):
            file.seek(offset)
            byte = file.read(1)[0]
            file.seek(offset)
            file.write(bytes([byte ^ 1]))


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(6, f'{CONFIG}nvme.scrub_interval = "10s"\n') as cluster:
        cluster.wait_until_settled(stable_s=2)
        names = fill_tier(cluster, VALUE_BYTES)
        # The restart closes the segments. The scrub reads no open one.
        cluster.restart_all_nodes()
        cluster.wait_until_settled(stable_s=2)
        node = cluster.nodes[-1]
        if not is_control:
            start_stalled_drain(cluster, node)
            time.sleep(5)
        segments = node.data_directory.glob("segments/*.segment")
        paths = [path for path in segments if path.stat().st_size > VALUE_BYTES]
        if not paths:
            raise SetupError(f"{node.name} has no segment with a value")
        for path in paths:
            corrupt_payloads(path)

        def has_found_damage() -> bool:
            lines = "".join(node.list_log_lines("the scrub found a corrupt segment"))
            return all(path.name in lines or not path.exists() for path in paths)

        wait_until(has_found_damage, 60, "the scrub has logged each corrupt segment")
        time.sleep(15)
        for line in cluster.run_checked_command("status").splitlines():
            if line.startswith(("health", "survives", "scrub")):
                print(f"status:   {line}")
        values = {name: generate_value(name, VALUE_BYTES) for name in names}
        pair = cluster.nodes[:2]
        result = cluster.run_command("node", "can-stop", *(other.name for other in pair))
        print(f"can-stop: {(result.stdout or result.stderr).strip()}")
        if result.returncode == 0:
            cluster.stop_nodes(other.number for other in pair)
        failures = find_bad_reads(cluster.create_client(timeout_s=5), values)
        if failures and result.returncode:
            raise SetupError(f"reads fail with all nodes up: {failures}")
        print(f"expected: `can-stop` refuses, or all {len(values)} values stay readable")
        print(f"actual:   {len(failures)} are unreadable; {list(failures.values())[:1]}")
        return bool(failures)


run_main(reproduce_bug)
