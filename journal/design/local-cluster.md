# The local cluster launcher

`tiermem up`, the demo, the benchmarks and the tests all start real processes through
`LocalCluster`. Two of its requirements were wrong at the first attempt. All runs were on a shared
32-core machine with a load average between 30 and 170.

## No orphans

A killed test or benchmark must not leave servers that hold ports and disk space.

| Option | Result |
|---|---|
| Kill the children on drop | Necessary, but it does not run after SIGKILL. |
| Each child exits when its standard input closes | Works for a running child on any Unix. A paused child cannot react. |
| Also give each child its own process group, so that the kernel sends SIGHUP and SIGCONT to a stopped group that becomes orphaned | Our first design. It failed in the first run of `killed_up_leaves_no_orphans`, which sends SIGSTOP to a node and then SIGKILL to `up`: a minute later the node was still there, stopped, with parent 1. The likely cause is that the kernel checks for stopped members only when the parent exits, and the stop had not taken effect yet. |
| Also request SIGKILL at the death of the parent (`PR_SET_PDEATHSIG`) | Chosen; the test passes. |

The parent-death signal has two traps. It fires when the spawning *thread* exits, so the launcher
spawns from one thread that never exits. It is usually set between `fork` and `exec`, which needs
`unsafe`, so the child sets it itself; the closed standard input covers a parent that died earlier.
An environment variable, not an argument, enables both, so a `command` from `cluster.json` runs
without them.

## An interrupted first start

`up` must never create a second cluster over emptied directories, so `layout.json` records that
`Init` has succeeded. The hard case is a kill while `Init` is on its way to the nodes.

We first assumed that nodes without state would join the others through their seeds. They do, but
with empty replicas, and a quorum tolerates at most two of those. With one or two initialized nodes
the cluster would wait for an operator. Killing `up` at three points of its start did not hit that
window; we found the case by reading the quorum rule, and the test now builds the directories for
1, 2, 3 and 5 initialized nodes.

| Option | Verdict |
|---|---|
| Empty all directories if `Init` was not recorded | Simple, but a client may have committed between the end of `Init` and the record. |
| Call `Init` again | Nodes that have a cluster refuse it. |
| Count the initialized nodes, and empty them only if there are fewer than three | Chosen. Fewer than three cannot have acknowledged a write, and three of five admit the others. |

Each node is started alone for the count, because it would otherwise join through a seed first.
With more than five nodes, three or more can be initialized while three or more are not. `up` then
deletes nothing and prints why the cluster is not healthy.

## Ports

Concurrent tests choose random blocks of four ports. A killed node frees its ports, and another
test could take them before the restart. The launcher therefore keeps a listener on the unused
third port of each block and binds that one first when it searches. The blocks lie below the
ephemeral range, so an outgoing connection cannot take a port either.
