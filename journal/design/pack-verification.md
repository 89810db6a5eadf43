# Verifying a pack before the last local copy is dropped

## Problem

A warm payload has one local copy and one archive copy. Its demotion only dropped the local copy, and
nothing read a pack after its upload. A pack that was damaged during the 62 warm days therefore lost
data, although an intact copy existed until the demotion. The scripted scenarios and the chaos runs
had both recorded this as not covered.

## Options

The figures are computed from the default settings and S3's price of $0.0004 for 1,000 GETs. They
were not measured.

| Option | Downloads of each warm byte | Requests | Remaining window |
|---|---|---|---|
| Scrub the packs of warm payloads every `scrub_interval` (7 days) | About 9 | One to four GETs for each pack and week; a new loop with a persistent cursor | Up to 7 days before the demotion |
| **Read the archive copy back at the demotion** | 1 | One GET for each coalesced range; no new loop | From the read to the cutover |

The second is cheaper, simpler and closes more of the window. Groups of one attempt that are neighbors
in a pack share GETs. At worst a group costs one GET for each pack that it is in. A group in more than
two packs for each 16 MiB is repacked from its local copies instead, with no GET. So a million small
groups cost at most about $0.80, once. The step from fresh to warm, which the wave benchmark
measures, reads nothing back.

The verification is a normal fetch that is given only the archive location, so it has the existing
coalescing, priorities and damage report. After any failure the same attempt uploads the payload again
from its local copy. If that fails too, the group keeps its tier.

The first version only failed the attempt, and relied on the damage report to make the next one
upload. It passed the simulation, but a chaos run with a truncated pack never finished its demotion:
an unreadable pack is not always reported as corrupt.

## Costs and limits

- While the archive is unreachable, no warm group is demoted, not even by space relief. A full NVMe
  tier then refuses commits, where it used to drop the only readable copies. A full archive still
  answers GETs, so relief works in that case.
- A pack that the same attempt uploads is not read back, and cold payloads are not scrubbed. Both
  rely on the durability of the archive.

Tests: `demotion_replaces_a_corrupt_pack_before_it_drops_the_last_local_copy` and
`warm_payload_keeps_its_local_copy_while_the_archive_is_down`.
