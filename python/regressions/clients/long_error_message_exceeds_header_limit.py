"""An error that quotes long names exceeds the HTTP/2 header limit, and arrives as another error.

Promise (A2, A3): a name may have 1,024 bytes of any UTF-8, and each error has its documented kind.

Trigger: `explain` and `set_target` of an absent group whose names have 1,024 bytes that error
messages escape (combining marks or control characters). `--control` uses ASCII letters.

Expected: `NotFoundError` at once.
"""

import time

import tiermem
from harness import launch_cluster, run_main


def check_errors(is_control: bool) -> bool:
    failure_count = 0
    with launch_cluster() as cluster:
        client = tiermem.Client(cluster.endpoints, timeout=3)
        for name in ["a" * 1024] if is_control else ["\u0301" * 512, "\x01" * 1024]:
            group = client.group(name, name)
            calls = {
                "explain": group.explain,
                "set_target": lambda: group.set_target(1.0, object_name=name),
            }
            for call_name, call in calls.items():
                start_time, error_name = time.monotonic(), None
                try:
                    call()
                except tiermem.TiermemError as error:
                    error_name = type(error).__name__
                duration_s = time.monotonic() - start_time
                print(
                    f"{call_name} with {name[0]!a}: expected NotFoundError, actual {error_name} in {duration_s:.1f} s"
                )
                failure_count += error_name != "NotFoundError"
    return failure_count > 0


run_main(check_errors)
