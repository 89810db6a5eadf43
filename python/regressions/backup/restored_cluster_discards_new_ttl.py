"""Promise: an acknowledged `set_ttl` applies to the namespace.

Trigger: the clocks of the source are one hour ahead (faketime), and a namespace spans two shards. The cluster is restored
on machines with the right time. A client then sets a TTL on that namespace.

Expected: `get_overrides` returns that TTL.
With --control, the source has the right time.
"""

import glob
import os
import time
from unittest import mock

import tiermem
from harness import run_main, start_deployment

NAMESPACE, TTL_S = "app", 86400


def check_ttl(is_control: bool) -> bool:
    library = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")[0]
    variables = {
        "LD_PRELOAD": library,
        "FAKETIME": "+0" if is_control else "+1h",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    with start_deployment() as deployment:
        with mock.patch.dict(os.environ, variables):
            source = deployment.start_empty_nodes()
        source.run_checked_command("init")
        source.wait_until_healthy()
        client = tiermem.Client(source.endpoints)
        source.run_checked_command("shard", "split", "--at", f"{NAMESPACE}/m")
        for name in ("a", "z"):
            client.group(NAMESPACE, name).commit(puts={"state": b"value"})
        source.run_checked_command("backup")
        source.stop_nodes()

        client = tiermem.Client(deployment.restore_cluster().endpoints)
        time.sleep(5)
        client.set_ttl(NAMESPACE, TTL_S)
        overrides = client.get_overrides(NAMESPACE)
        print(f"expected: a TTL of {TTL_S} s\nactual:   {overrides}")
        return overrides.ttl is None


run_main(check_ttl)
