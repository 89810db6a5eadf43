"""Runs the steps of `tiermem-bench operations` through the Python package.

Arguments: ENDPOINTS NAMESPACE TIMEOUT_SECONDS [put|get GROUP OBJECT]. With the last three, it
streams one object from standard input or to standard output. Otherwise it reads steps, each a line
of JSON, a line with a byte count and the input. It writes the nanoseconds of the call and a byte
count on one line, and then the answer.
"""

import json
import sys
import time

import tiermem


def list_objects(group, prefix):
    names, cursor = [], None
    while True:
        selection = tiermem.RangeRead(prefix, cursor=cursor, metadata_only=True)
        page = group.read(ranges=[selection], touch=False).ranges[0]
        names += [item.name for item in page.objects]
        if (cursor := page.next_cursor) is None:
            return names


def run_step(client, namespace, step, data):
    """Return a value, a list of lines, a tuple of values, or `None` for an empty answer."""
    group, name = client.group(namespace, step["group"]), step.get("name")
    match step["type"]:
        case "put":
            group.commit(puts={name: data})
        case "append":
            group.commit(appends={name: [data]})
        case "get":
            selection = tiermem.ObjectRead(name, step["offset"], step["length"])
            return group.read([selection]).objects[name].data
        case "read_range":
            page = group.read(ranges=[tiermem.RangeRead(step["prefix"])]).ranges[0]
            return tuple(item.data for item in page.objects)
        case "tail":
            return group.read(traces={name: step["count"]}).traces[name].records
        case "read_trace":
            selection = tiermem.TraceRead(step["offset"], step["limit"])
            return group.read(traces={name: selection}).traces[name].records
        case "list_objects":
            return list_objects(group, step["prefix"])
        case "list_groups":
            return list(client.list_groups(namespace, step["prefix"]))
        case "stat_object":
            selection = tiermem.ObjectRead(name, metadata_only=True)
            return [group.read([selection], touch=False).objects[name].size]
        case "stat_group":
            return [group.stat().object_count]
        case "explain":
            stat = group.explain().stat
            return [stat.fresh_bytes + stat.warm_bytes + stat.cold_bytes]
        case "delete":
            group.commit(deletes=[name])
        case "delete_range":
            group.commit(delete_ranges=[tiermem.NameRange(end=step["end"])])
        case "delete_group":
            group.delete()
        case "move":
            group.move(step["tier"])
        case unknown:
            raise ValueError(f"the step type {unknown!r} is unknown")
    return None


def render_answer(answer):
    if isinstance(answer, list):
        lines = (line if isinstance(line, bytes) else str(line).encode() for line in answer)
        return b"".join(line + b"\n" for line in lines)
    return b"".join(answer) if isinstance(answer, tuple) else answer or b""


def main():
    endpoints, namespace, timeout, *stream = sys.argv[1:]
    client = tiermem.Client(endpoints, timeout=float(timeout))
    source, output = sys.stdin.buffer, sys.stdout.buffer
    match stream:
        case ["put", group, name]:
            client.group(namespace, group).commit(puts={name: source})
        case ["get", group, name]:
            client.group(namespace, group).download(name, output)
        case _:
            while line := source.readline():
                step, data = json.loads(line), source.read(int(source.readline()))
                start_ns = time.perf_counter_ns()
                answer = run_step(client, namespace, step, data)
                elapsed_ns = time.perf_counter_ns() - start_ns
                answer = render_answer(answer)
                output.write(b"%d %d\n" % (elapsed_ns, len(answer)))
                output.write(answer)
                output.flush()


main()
