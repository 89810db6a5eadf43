# COPY-8: a node of an identical snapshot was accepted

`attempts/copy-8-identical-snapshot.md` has the two partial fixes, which guessed from a device serial number and from stored boot IDs.
Rules C1 and C2 replace both.

## The snapshot has the `--join` of its original (C1)

A directory at a new advertised address is a copy unless it has `--moved-from`. The file `device` is gone. Three details differ from the rule as it was proposed:

| Detail | Reason |
|---|---|
| An empty directory needs no option. | It is a copy of nothing, and replacing a machine under its name is routine. |
| A node at a new address counts as a copy only until the control leader has answered it. The map decides from then on. | A moved cluster would otherwise admit copies after `take-ownership`, until its next restart. |
| An unchanged node refuses such a node as a seed too. | With one or two seeds, the vote of the seeds admitted it. |

If all nodes move, all are copies and accept each other. So `tiermem up` on other ports and the fixtures need no option, and the launcher is unchanged.

COPY-20 is not fixed. It is now the documented refusal of every such move, and the warning `address_refused` names the value.

Tests: `operations/identical_snapshot_joins_its_original.py`, which shows the bug in f5579644; `identical_disk_at_a_new_address_is_admitted_only_with_moved_from`;
`new_ip_address_behind_the_advertised_host_needs_no_option`.

## The snapshot has no control quorum (C2)

The start hold has no timeout. That removes `unconfirmed_boots.rs`, the warning `foreign_directory`, and the exemption of absent peers from the fix of COPY-6.

Removing only the timeout would have been wrong in two ways:

- The hold also waited until each peer that is `up` had stored the start, for that exemption. One dead node outside the control group would
  have stopped all shards of its peers for `cluster.failure_timeout`.
- If all five control replicas are lost, nothing can confirm a start, and the other shards could never be backed up. Declaring all five lost ends the hold.

The cost: one control replica that misses a start of all nodes stops all shards. So does one that has halted or cannot flush its index.
`status` shows `start_unconfirmed`, with one `declare-lost` command for all unreachable control replicas.

Test: `identical_snapshot_without_a_control_quorum_changes_no_shard`. The expected failure that it replaces had required a leader in that snapshot.

## The lead about three members

`foreign_directory` did not appear if only three members of a shard had run in the snapshot. The warning needed three denying peers, and such a node
had informed two. The same test covers that case, with the two others declared lost: no term or log position changes.
