"""Writes values, and checks that they can be read."""

import hashlib
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

import tiermem
from harness.cluster import Cluster


def generate_value(key: str, size: int) -> bytes:
    return hashlib.shake_128(key.encode()).digest(size)


def write_groups(
    client: tiermem.Client, prefix: str, group_count: int, size: int
) -> dict[str, bytes]:
    """Commits the object `NAMESPACE/group/object` in `group_count` namespaces. Returns the values by namespace."""
    values = {
        f"{prefix}-{index}": generate_value(f"{prefix}-{index}", size)
        for index in range(group_count)
    }
    with ThreadPoolExecutor(8) as pool:
        list(
            pool.map(
                lambda name: client.group(name, "group").commit(puts={"object": values[name]}),
                values,
            )
        )
    return values


def find_bad_reads(
    client: tiermem.Client, values: dict[str, bytes], touch: bool = False
) -> dict[str, str]:
    """Reads the result of `write_groups`, and describes each failed or wrong read by namespace."""

    def check_read(namespace: str) -> str | None:
        try:
            objects = client.group(namespace, "group").read(["object"], touch=touch).objects
        except tiermem.TiermemError as error:
            return f"{type(error).__name__}: {error}"
        if "object" not in objects:
            return "absent"
        return None if objects["object"].data == values[namespace] else "wrong value"

    with ThreadPoolExecutor(32) as pool:
        return {
            namespace: failure
            for namespace, failure in zip(values, pool.map(check_read, values), strict=False)
            if failure
        }


def write_value(
    endpoints: str, namespace: str, group: str, value: bytes, timeout_s: float = 10
) -> bool:
    """Returns whether a commit of the object `state` through a new client was acknowledged."""
    try:
        tiermem.Client(endpoints, timeout=timeout_s).group(namespace, group).commit(
            puts={"state": value}
        )
        return True
    except tiermem.TiermemError:
        return False


def read_value(
    endpoints: str, namespace: str, group: str, timeout_s: float = 2
) -> bytes | str | None:
    """Returns the object `state` of a group through a new client, or the name of the error."""
    try:
        return tiermem.Client(endpoints, timeout=timeout_s).group(namespace, group).get("state")
    except tiermem.TiermemError as error:
        return type(error).__name__


def count_values(
    endpoints: str, namespace: str, groups: Iterable[str]
) -> dict[bytes | str | None, int]:
    with ThreadPoolExecutor(10) as executor:
        return dict(
            Counter(executor.map(lambda group: read_value(endpoints, namespace, group), groups))
        )


def generate_profile(index: int, repeat_count: int) -> bytes:
    key = f"value {index}"
    return key.encode() + generate_value(key, len(key) * (repeat_count - 1))


def write_values(cluster: Cluster, value_count: int, repeat_count: int = 1) -> None:
    client = tiermem.Client(cluster.endpoints)
    for index in range(value_count):
        client.group(f"user-{index}", "profile").commit(
            puts={"state": generate_profile(index, repeat_count)}
        )


def check_values(
    cluster: Cluster, value_count: int, timeout_s: float = 30, repeat_count: int = 1
) -> bool:
    """Reads what `write_values` has written, prints the result, and returns whether a value is missing."""
    is_healthy = cluster.poll_until_healthy(timeout_s)
    client, readable_count = (
        tiermem.Client(cluster.endpoints, timeout=10.0 if is_healthy else 0.3),
        0,
    )
    for index in range(value_count):
        try:
            value = client.group(f"user-{index}", "profile").get("state")
            readable_count += value == generate_profile(index, repeat_count)
        except tiermem.TiermemError:
            pass
    quarantine_lines = [node.list_log_lines("metadata aside") for node in cluster.nodes]
    print("quarantines on each node:", [len(lines) for lines in quarantine_lines])
    print(*[lines[0][:420] for lines in quarantine_lines if lines][:1])
    print(
        f"expected: healthy=True, {value_count} of {value_count} acknowledged values are readable"
    )
    problems = str(cluster.list_problems())[:600]
    print(
        f"actual:   healthy={is_healthy}, {readable_count} of {value_count}; {problems}",
        flush=True,
    )
    return readable_count < value_count
