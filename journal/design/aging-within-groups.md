# Aging within a group

## Problem

A group had one idle time. An agent that is active every day therefore kept its whole history warm, and one read of a
cold group promoted all of it. `tiermem-bench lifetime` shows both, on 8-vCPU VMs:

| | Before, one run | After, three runs |
|---|---|---|
| Cold bytes after a year; the ideal has 80% | 0% | 79.5% to 80.2% |
| Cost over the per-object ideal | 3.04 | 1.090, 1.098, 1.098 |
| The same without garbage | 2.63 | 1.010 to 1.013 |
| Three NVMe copies over the cost | 2.0 | 5.6 to 5.7 |
| Downloaded beside one 1 MB object of a cold 120 MB group | 120 MB | 8 MB |

The placement rules thus cost 1.3% over the ideal, and garbage in segments and packs the other 8%.

## Where an access time lives

Only the chosen designs were built. The others were rejected by counting rows.

| Option | Why not, or why |
|---|---|
| Version intervals in the group row | Every commit rewrites that row, so the list must be short. Merging intervals keeps everything between two old reads warm |
| A row for each commit | Each read needs a further lookup, or a cache, to learn that it has nothing to store |
| **An optional field in the payload row** | A read has that row already, and so has every migration. A payload that is never read again pays one byte |

The time is stored only if the stored one is older than a 32nd of `recall_window`, and the demotion waits as much longer.
An eighth would save three quarters of those writes, but by arithmetic costs 4.6% of the rent for a year, against 1.2%.

## Finding what is due

| Option | Why not, or why |
|---|---|
| Scan the warm payloads of the group | A million rows every day or two |
| Index every warm payload by access time | One more write for each upload, which is the path of a wave, and a backfill for stored data |
| **A cursor over the version log, and an index of the exceptions** | The log is in write order. Only a payload that was read, promoted or given a target needs an entry |

In a test, an evaluation reads the same number of rows, at most 12, with 62 payloads and with 7,502. The index of 150,000 objects with
32-byte names took 93 B an entry when they were warm, 110 B after each had been read and had a due time, and 89 B when they were cold again.
`density` with 2 million entries gave 86 B. The cursor has one weakness: old data that is imported into a group behind newer
data waits for the newer data.

## Siblings

A commit can be the whole 120 MB, so "promote the siblings" needs a limit. A touch takes the nearest 8 MiB, forward first, and a
returning group adds a working set of 4 MiB. The entries that remain in the due-time index when a group goes idle are exactly what reads
had kept warm, so the working set needs no further state. A group of up to 16 MiB still returns whole, because `recall` requires that its next read takes no GET.

Thresholds use the size of the group, not that of the payload. Otherwise a slow latency target would separate the last chunk of a value from the others.

## Faults that tests found

- **Rules that change and change back.** The group stores a fingerprint of its policy and target, and a different one restarts the cursor.
  A random test changed the target during an attempt and back before the next evaluation, and left a payload warm for ever (seed 139).
  An attempt that sees other rules than its evaluation now stores a fingerprint that matches none. Then 2,500 seeds passed.
- **A read between the plan and the entry** of a demotion left a payload cold within its window. Apply now keeps the copies of a payload whose access time has risen.
- **A pin to DRAM of a cold blob** was loaded at once, and then removed by the end of its promotion. The load now follows the promotion.

## Costs elsewhere

`oscillation` kept its bounds (2 and 23 moves a day), but sent 13,032 GETs instead of about 2,100. I attribute that to the read-back before a local copy is dropped:
with a window of five minutes, almost every appended record is demoted alone. With the default window that happens about once a day for each active group.
Its counters are for whole groups; a unit test checks the bound for a part. `churn` with 4 GB for six minutes had a mean cost ratio of 1.130 against 1.132 before,
and maxima of 1.195 and 1.172. `recall` took at most 2 GETs in two runs on idle VMs. On a loaded machine, eight concurrent readers once took 91; I suspect their smaller read windows.

Parts are not repacked, so reading a year of a cold trace in an active group takes a GET for each upload of that year.

## Not explained

The benchmark reads every recently used object at its end and counts GETs, which should be none. One of the three runs above had 10, and about half of 25 runs on a heavily loaded
machine had 1 to 68. The count differed between two passes over the same objects (58, then 0). In eight runs with GETs I also read each object alone, and none was repeatedly
as slow as the archive. So the objects appear to have local copies, and the GETs are hedges or background work. Disabling the scrub changed nothing. Pack compaction
is my remaining guess; the seven runs that also counted PUTs had no GET at all.

## Stored data of format 3

Those groups have no record of which payloads were read. Sinking all old payloads at the upgrade would make last week's reference file cold, so every payload counts as read when its group last was.
Their object targets are not in the payload rows, and commands of format 3 must keep their effect. Such a group follows its fastest target as a whole, as it did, until an object target is set again.

## Trimming a trace

A trim raises a start offset in the object row, cuts the one chunk that holds it, and queues the earlier chunks as garbage. A payload is immutable and may span the
offset, so a chunk may begin with bytes of trimmed records; their number is the difference of two sums that the chunk already has. Rewriting that payload would
make a trim a write of data, which a full tier could refuse. A read below the start offset is clamped, as one above the end already was; an error would break readers that start at 0.

## Open: uploads that stop

The test of `lifetime` failed once beside the whole suite, with seed 3602250095387618. No migration was pending, yet 12 of 42 MB were
still fresh, about the last 40 days, and the cost ratio was 1.71. Ten runs on an idle machine had ratios of at most 1.04. The cause is
not known. Two guesses: a slow attempt stores a due time that ignores the commits since its plan, or a deferred upload waits for an
aging clock that the benchmark has stopped. The data keeps its three copies. The test is unchanged.
