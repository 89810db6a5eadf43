# COPY-21: a late PUT of its own claim held the deletions of a cluster

The map kept 64 replaced claim IDs, and each boot kept the older ones in memory (`attempts/copy-21-late-put-of-an-old-claim.md`).
After a restart, an older claim counted as that of another cluster.

| Option | Decision |
|---|---|
| Rule A3: forget an ID only if all its PUTs were answered | Not built. It needs the outcome of each overlapping attempt from the retry loop, and a new command. A proxy that repeats an answered PUT defeats it, and so would the existing tests. |
| Keep each ID | 8 bytes in five minutes are 840 KB a year, in a map that every node receives. |
| Forget no ID, and draw consecutive IDs in each boot | Chosen. The map stores one range for each boot that has led the control group, and one more after a failed proposal. |

A snapshot has new boots, and so other ranges. A range has only committed IDs, so the later claims of an original stay foreign to its snapshot.

The new command `RotateClaim` fills the ranges from cluster version 6 on, so stored entries keep their effect. The set in memory is gone. An ID that the map has
dropped before `upgrade finalize` is therefore still unknown, and needs `archive forget` if its PUT arrives that late.

Test: `late_put_of_an_old_claim_holds_no_deletion_after_a_restart`, which was the expected failure.
