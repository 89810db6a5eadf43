"""Beyond the connection limit of a node, some calls of polling clients time out among their reconnections.

Promise: L6: at its limit, a node closes idle connections, and their clients reconnect.
Trigger: 4,800 clients poll a node that admits 4,096 connections. With `--control`, it has the memory for all.
Expected: every read succeeds.
"""

import runpy
import sys
from pathlib import Path

sys.argv.append("--beyond-limit")
path = Path(__file__).with_name("polling_clients_lock_out_small_node.py")
runpy.run_path(str(path), run_name="__main__")
