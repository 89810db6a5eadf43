"""A commit stores the bytes of each file. The released package read files in the order of `puts`.

Trigger: the files of one commit are consecutive parts of one stream, such as a request body, and
their names are not in ascending order.

Expected: each object has its own part. `--control` uses ascending names.
"""

import io

from _scenario import compare_results, run_scenario

import tiermem
from harness import Cluster
from harness.script import IS_CONTROL


class LimitedReader:
    def __init__(self, stream: io.BytesIO, byte_count: int) -> None:
        self._stream, self._remaining_bytes = stream, byte_count

    def read(self, size: int) -> bytes:
        data = self._stream.read(min(size, self._remaining_bytes))
        self._remaining_bytes -= len(data)
        return data


def check_parts(cluster: Cluster) -> bool:
    parts = {"header": b"HEAD", "payload" if IS_CONTROL else "body": b"body data"}
    stream = io.BytesIO(b"".join(parts.values()))
    group = tiermem.Client(cluster.endpoints).group("uploads", "request")
    group.commit({name: LimitedReader(stream, len(data)) for name, data in parts.items()})
    return compare_results("objects", parts, {name: group.get(name) for name in parts})


run_scenario(check_parts)
