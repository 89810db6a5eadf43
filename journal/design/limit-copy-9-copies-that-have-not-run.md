# COPY-9 and COPY-10 are limits of the fault model

Neither is fixed. Their tests remain as expected failures in `cluster_copies/limits.rs`.

## COPY-9: a copy that has not run loses packs

The argument of `attempts/copy-9-unstarted-copy-loses-packs.md` holds. Reading a disk changes no input of its cluster, so the runs with and without
a copy are equal. The run without one must delete a released pack within `erasure.deadline`.

It also needs more than the promised faults. A pack is deleted only after a committed release. With at most two old disks, the other three voters
hold or learn that release, and the old ones catch up before they answer (P6). Only a quorum of old disks can still refer to the pack.

The mirror image belongs to the same limit. An identical snapshot that runs while its original is stopped is the owner, and the original is then the copy that has not run.

## Rule C3: `archive hold`

The operator supplies the missing input. A hold is an ordinary claim of a copy, without endpoints. So there is no new object format and no new
check before a deletion, and `forget`, `take-ownership` and `restore` treat it as they treat the claim of a drill.

| Question | Answer |
|---|---|
| Why not a flag in the map? | A restore or an accepted loss would drop it, and a cluster that was copied earlier would not see it. |
| What about deletions that were authorized before the hold? | Their releases were committed, so a later copy does not need those packs. |
| Why does the client draw the ID? | A retry must not leave a second hold. |

A copy without a hold was already unhealthy from its start if a pack is missing. The new problem `copy_incomplete` says that the cluster is a copy, and names `tiermem restore`.
An identical snapshot that does not know that it is a copy gets the general remedy, which names `restore --clone`.

## COPY-10: a drilled node blocks a restart of all nodes

`four_rolled_back_nodes_do_not_resume_without_the_fifth` has the same inputs, and loses acknowledged writes if the four resume. The refusal stays, and `status` names its remedy.
