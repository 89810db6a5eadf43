# Review of the caveats

## Problem

The manual, the comments and the journal had collected warnings. A warning is the wrong answer to a
wrong result, a loss or a leak under default settings. I read the README, the changelog, the manual
apart from its pages of measurements, the open items of the journal and every `warn!` and `error!`. I
searched the comments, docstrings and `.proto` files for words such as "leak", "unless" and "never". The
runs below used five nodes on one shared machine. No speed was measured.

## Fixed, worst first

| Caveat | What it covered, before the fix | Fix |
|---|---|---|
| The erasure deadline does not cover a deleted object of a remaining group | After `rm` of a small object beside 3 MB, `erase` printed `erased`, and a pack still had the value. Compaction never takes such a pack. LangGraph's `delete` and `prune`, and `pop_item`, delete objects. | The deletion is recorded under its group. `erase` also takes an object. |
| The TTL of the target namespace may delete an imported group at once | `import` reported two groups, and a second later one was gone. | A TTL counts from the import. |
| A node that was down accepts a revoked token until its first heartbeat | A read that was sent to a paused node, 3 s after `token revoke` had returned, got the value in 4 of 4 trials. The node forwarded it as an admin. | The node passes the ID of the token on, and the leader checks it too. |
| Removing the TTL of a group exposes it to that of its namespace at once | `override --ttl none` deleted the group within a second. | The TTL of the namespace counts from the removal. |
| An export omits the overrides of namespaces without groups | The same listing made `tenant delete` leave them. The next tenant of that name inherited a TTL of 2 s, and lost its group. | Both list such namespaces. |
| `archive.url` must not change | Only `up` checked it. From the code, not reproduced: a node with another URL takes every pack for lost, and uploads packs that no other leader finds. | `init`, a join and a restart refuse it. |
| "The file is incomplete", an error of `get --output` | A failed download had replaced the previous file with 100 KiB of the new one. | It writes a temporary file and renames it. |
| Data is not encrypted at rest | Segments, index, log and packs were readable by all local users. | Their directories are created with mode 0700. |
| Some warnings name a group | From the code: the checksum error of an upload did, and erasure does not reach logs. | It names only the payload. |

Each fix but the last has a test. I repeated the first four reproductions on the new binaries: no file
had the value, the groups lived for their whole TTL, and the token was refused in 4 of 4 trials. The
cost of erasing objects under a workload with many deletions was not measured.

## Options for the erasure of an object

Only the last was built.

| Option | Verdict |
|---|---|
| Record the IDs of the deleted payloads | It misses the earlier values of the object, whose rows are gone, and a leader would cache a hash for each payload of each pack. |
| Record the group, and rewrite every file that names it | One deleted object would rewrite all packs of a large group. |
| Also record each overwrite | Every turn overwrites a state, so it adds index writes to every commit, and each pass would rewrite the files of all active groups. |
| **Record the group, and rewrite the files in which it has fewer live bytes than their directory lists** | One scan of the payload rows of each such group in a pass. |

A large range or trace is collected in the background, and a migration may copy its payloads until
then. So the end of the collection is recorded as a second deletion, and a pass waits for the running
migrations after the collection instead of before it.

## Kept

| Caveat | Verdict |
|---|---|
| Overwritten values stay until compaction | An overwrite is no request to erase, and the garbage is bounded. Deleting the object now erases them. |
| A second commit with a used request ID returns the first result | That defines the ID. The clients draw a new one for each call, and a stream has no digest before its end. |
| An interrupted or expired commit has an unknown outcome; unresolved appends may be reordered | It is reported as such, and never as success or as "not applied". |
| A deleted range counts in the size of its group until it is collected; both halves of a split count all groups | Statistics that converge. Reads are exact, and an exact count would cost a scan in the commit. |
| Changes of a namespace that spans shards, and prunes of 10,000 objects, are not atomic | They are complete when the call returns, and can be repeated. |
| A large group is imported page by page | It is marked until it is complete, and the command fails if it is not. |
| Quotas are approximate | They are off by default. |
| The store hides expired items, and deletes them only in a sweep | Item TTLs are off by default, and the sweeper is documented with them. |
| A TTL depends on the clocks of the leaders | It was not stated, and now is. Nodes do not compare their clocks. |
| Until its next heartbeat, a node that missed a revocation accepts the token for operator calls, and for a shard that it still leads | Open. Closing it takes a round trip to the control group for each call, or a lease. `CreateToken` checks the caller again before it returns a secret. |
| Never remove an `--archive` service, or expire packs by a lifecycle rule | Nothing checks the list. The packs stay where they are, and `status` reports them as missing. |
| A new pack is not read back, and a cold payload has one copy | The archive is assumed durable, and an upload carries a checksum. |
| Unlinked blocks, backups, versioned buckets, exports and rolled-back disks are not erased | They are outside the files of the cluster. |
| Without credentials, any local program is an admin | Only on loopback. |
| One process at a time uses a node name | Tried: a second one exits and names the first. |
| `declare-lost` and `--accept-data-loss` | From the code: the first refuses a running node, and only the second permits a loss. |
| `damping.*`, `scheduler.mode`, `scrub.*` | Each default is the safe setting. |
| raft-engine logs an error for each recycled file after an erasure pass | Seen, and harmless. Truncating the files instead could hit one that the engine has just taken. |

## Bad input

About 65 commands with empty names, trailing slashes, wrong paths, wrong ports and huge numbers lost
nothing. Each error came within about a second, except for a client that is sent to the peer or HTTP
port, which waits for its timeout. Of 27 other spellings of a configuration file, 13 gave the same
configuration, 13 an error with the cause, and the empty file the defaults.
