"""A cancelled `save_memory` is applied after the next `delete_memory` has been acknowledged.

Promise: MCP3 ("says whether the memory existed"). The rest of MCP-2. It needs no fault.

Trigger: the host cancels the save of a new memory, and then deletes that name.

Expected: after the deletion has succeeded, the memory is absent.

With --control, the host waits for the result of the save instead of cancelling it.
"""

import itertools
import json
import subprocess
import time

from harness import BINARY, SetupError, run_main, start_cluster

ATTEMPT_COUNT = 200


class Host:
    def __init__(self, endpoints):
        command = [BINARY, "mcp", "--namespace", "bela", "--endpoints", endpoints]
        self.process = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.request_ids = itertools.count()
        parameters = {"protocolVersion": "2025-06-18", "capabilities": {}}
        parameters["clientInfo"] = {"name": "host", "version": "1"}
        self.read_result(self.send_request("initialize", parameters))
        self.send_message(method="notifications/initialized")

    def send_message(self, **fields):
        print(json.dumps({"jsonrpc": "2.0", **fields}), file=self.process.stdin, flush=True)

    def send_request(self, method, parameters):
        request_id = next(self.request_ids)
        self.send_message(id=request_id, method=method, params=parameters)
        return request_id

    def start_call(self, tool_name, **arguments):
        return self.send_request("tools/call", {"name": tool_name, "arguments": arguments})

    def read_result(self, request_id):
        replies = map(json.loads, self.process.stdout)
        return next(reply["result"] for reply in replies if reply["id"] == request_id)


def run(is_control):
    with start_cluster() as cluster:
        host = Host(cluster.endpoints)
        for index in range(ATTEMPT_COUNT):
            request_id = host.start_call("save_memory", name=f"note-{index}", text="secret")
            if is_control:
                host.read_result(request_id)
            else:
                time.sleep(index % 10 * 0.0005)
                parameters = {"requestId": request_id}
                host.send_message(method="notifications/cancelled", params=parameters)
            result = host.read_result(host.start_call("delete_memory", name=f"note-{index}"))
            if result["isError"]:
                raise SetupError(result)
        time.sleep(1)
        host.process.kill()
        remaining_count = len(cluster.run_command("ls", "bela/memories").stdout.split())
        print("expected: remaining_count=0")
        print(f"actual:   {remaining_count=} of {ATTEMPT_COUNT} deleted memories")
        return remaining_count


run_main(run)
