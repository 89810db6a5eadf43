"""export.md: `tiermem import` restores an export.

Trigger: a searchable value of 1 GiB is refused, because its search fields count toward the limit.
The client shortens the value by the excess that the error names, and the cluster accepts it. The
write time is added after that check, so the stored object exceeds the limit.

Expected: the export of that namespace can be imported. With --control, the value is 100 bytes
shorter.
"""

import io
import re

import tiermem
from harness import SetupError, run_main, start_cluster

MAX_OBJECT_BYTES = 1 << 30


class ZeroSource(io.RawIOBase):
    def __init__(self, size_bytes: int) -> None:
        self.remaining_bytes = size_bytes

    def read(self, size: int = -1) -> bytes:
        length = min(self.remaining_bytes, size if size > 0 else 1 << 20)
        self.remaining_bytes -= length
        return bytes(length)


def put_largest_value(group: tiermem.Group, size_bytes: int) -> int:
    """Returns the first size, from `size_bytes` downward, that the cluster accepts."""
    for _ in range(3):
        try:
            group.commit(puts={"video": tiermem.Put(ZeroSource(size_bytes), text="trip")})
        except tiermem.LimitExceededError as error:
            size_bytes -= max(map(int, re.findall(r"\d+", str(error)))) - MAX_OBJECT_BYTES
        else:
            return size_bytes
    raise SetupError(f"no commit has succeeded down to size_bytes={size_bytes}")


def reproduce_bug(is_control: bool) -> bool:
    with start_cluster(shard_count=1) as cluster:
        group = cluster.create_client(timeout_s=120).group("bela", "files")
        size_bytes = put_largest_value(group, MAX_OBJECT_BYTES - 100 * is_control)
        print(f"the cluster has accepted a value of {size_bytes} bytes")
        directory = cluster.directory / "export"
        cluster.run_checked_command("export", "--namespace", "bela", directory)
        result = cluster.run_command("import", "--namespace", "copy", directory)
        print(f"expected: exit code 0\nactual:   exit code {result.returncode}: {result.stderr}")
        return result.returncode != 0


run_main(reproduce_bug)
