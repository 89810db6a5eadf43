"""Promise F2: a run survives `prune` and `delete_for_runs`.

Trigger: the state has a `TranscriptChannel`, and the call deletes the checkpoint from which a run
in progress continues. The three cases are described in `_maintenance_cases`.

Expected: the run succeeds, and has stored the messages that it returned, as it does with
`add_messages` (option `--plain`). `--control` omits the maintenance call.
"""

import sys

from _graphs import PlainState, TranscriptState
from _maintenance_cases import CASES, check_case
from _scenario import run_scenario

STATE_TYPE = PlainState if "--plain" in sys.argv else TranscriptState

run_scenario(
    lambda cluster: all(check_case(cluster, c, STATE_TYPE, accepts_refusal=False) for c in CASES)
)
