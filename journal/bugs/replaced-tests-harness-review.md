# Review of the scripts after the merge of their harnesses

A model tester who wrote none of the changes in [replaced-tests-scripts.md](replaced-tests-scripts.md#changes-for-one-harness-compression-and-aio) reviewed them.

## The conversion in d2ad271a is as strict

| Method | Result |
|---|---|
| A program compared the syntax trees of all 480 changed Python files: numbers above 1, signals, assertions, comparisons, branches, loops and returns. | 474 have lost none. The diffs of the other six only replace code by the harness. |
| The diffs of 25 randomly drawn scripts | The same faults, limits and conditions. Two search decompressed data too, which is stricter. |
| 13 scripts of bugs that f5579644 still has, run against that build | Nine show their bug. The other four also fail, but prove nothing: two call `copy_thread(overwrite=True)`, which that build lacks, and on saturated CPUs COPY-21 missed its set-up and ADAPTER-116 did not end in 300 s. |

## The three scripts that upgrade from f5579644 are weaker

Their assertions are unchanged, but their triggers needed peers of 86a5a7f, which can no longer connect. No test can restore that.
They still check their promises in the only mixed cluster that exists. The scenario `upgrade` of [the closing check](../design/closing-check.md) adds clients, power losses and a rollback in that cluster.

## The six scripts without AIO are as strict

They check the protocols of `declare-lost` and of splits while one node answers but cannot write. With AIO, `fsfreeze` pauses that node instead (DISK-15), which is another fault.
With AIO enabled again, four passed and two missed their set-up. A fix of DISK-15 should remove their calls of `disable_aio`.

## Later changes

The review read these diffs, and did not run the tests.

| Test | Verdict |
|---|---|
| `failover_time_of_nodes_that_lack_cpu_time_is_bounded` | Accepted as the expected failure of QUORUM-83, whose fix was reverted. Its faults and its limit are unchanged, and only the message of that limit satisfies it. |
| The script of QUORUM-13 | As strict. It now asserts that the log has left the damaged block. |
| The script of TIME-20 | Its assertions are unchanged, but it no longer runs with the default detection of slow nodes. Nobody has seen this version fail without its fix. The fix of QUORUM-84 should remove its `slow_node_margin`. |
