"""Two of five idle nodes are down for 3 s, a third restarts, and some shards stay without a leader.

It is `restart_after_outage_stops_idle_shards` with the outage that was first promised to suffice.
"""

import os
import runpy
from pathlib import Path

os.environ["OUTAGE_S"] = "3"
runpy.run_path(str(Path(__file__).with_name("restart_after_outage_stops_idle_shards.py")))
