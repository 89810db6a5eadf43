"""An error that quotes valid long names exceeds the HTTP/2 header limit, and breaks the connection
between two nodes.

Promise: A2 (a name is 1,024 bytes of any UTF-8), A3 (each error has its documented code), S2 and A9
(tenants are separate).
Trigger: one tenant sends `GetOverrides` for an absent group whose names are 1,024 control
characters, through a node that does not lead the shard. Another tenant meanwhile uploads 100 MiB
through the same node. `--control` uses 1,024 letters.
Expected: each `GetOverrides` is NOT_FOUND, and the upload succeeds.
"""

import threading

from _tenants import create_tenant

from harness import run_main
from harness.grpc_api import api, describe_error, find_leader, open_memory_stub
from harness.memory_limit import launch_limited_cluster

MIB = 1 << 20


def generate_parts(namespace, paused_event, resume_event):
    yield api.CommitPart(
        header=api.CommitRequest(namespace=namespace, group="g", puts=[api.Put(name="file")])
    )
    part = api.CommitPart(put_data=api.CommitPart.PutData(data=bytes(MIB)))
    yield from [part] * 80
    paused_event.set()
    resume_event.wait()
    yield from [part] * 20
    yield api.CommitPart(end=api.CommitPart.End())


def show_bug(is_control):
    name = ("a" if is_control else "\x01") * 1024
    with launch_limited_cluster(has_credentials=True) as cluster:
        token, other_token = create_tenant(cluster, "first"), create_tenant(cluster, "other")
        leader = find_leader(cluster, name, name, token)
        namespace = next(
            f"n{i}" for i in range(200) if find_leader(cluster, f"n{i}", "g", other_token) == leader
        )
        follower, paused_event, resume_event = (
            (leader + 1) % 5,
            threading.Event(),
            threading.Event(),
        )
        other_memory, memory = (
            open_memory_stub(cluster, follower, other_token),
            open_memory_stub(cluster, follower, token),
        )
        upload = other_memory.CommitStream.future(
            generate_parts(namespace, paused_event, resume_event), timeout=120
        )
        assert paused_event.wait(60)
        request = api.GetOverridesRequest(namespace=name, group=name)
        calls = [memory.GetOverrides.future(request, timeout=20) for _ in range(30)]
        results = {describe_error(call.exception())[:220] for call in calls}
        resume_event.set()
        print("expected: GetOverrides is NOT_FOUND, and the upload of the other tenant is OK")
        print("actual GetOverrides:", *results)
        print("actual upload:", upload.exception().details() if upload.exception() else "OK")
        return upload.exception() or not all(result.startswith("NOT_FOUND") for result in results)


run_main(show_bug)
