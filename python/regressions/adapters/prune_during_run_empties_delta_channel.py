"""Promise F2: runs and delta channels survive `prune` and `delete_for_runs`.

Trigger: the call deletes the checkpoint from which a run in progress continues.
1. Default durability: two runs overlap on one thread, and `prune` runs before the slower one ends.
2. durability="exit": `delete_for_runs` deletes the previous, finished run meanwhile.

Expected: a run that returns successfully has stored the messages that it returned. A clear refusal
that leaves the stored state unchanged also passes. `--control` omits the maintenance call.
"""

from _graphs import DeltaState
from _maintenance_cases import check_case
from _scenario import run_scenario

CASES = ("overlapping_runs", "delete_previous_run")

run_scenario(
    lambda cluster: all(check_case(cluster, c, DeltaState, accepts_refusal=True) for c in CASES)
)
