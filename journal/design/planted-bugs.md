# Planted bugs and scripted scenarios

## The problem

A simulation that passes proves little until it has been seen to fail. Random faults also rarely
hit a window of one millisecond, such as the one between the log write of a cutover and its apply.
So the code has eight planted bugs and named failpoints (`tiermem_proto::fault`), and
`crates/tiermem-verify/tests/scenarios` uses both.

## How each bug was caught

Seeds 0 to 39 of `tiermem-verify simulate --count 40 --plant BUG`. Without a bug, all 40 passed.
Any change of the code changes which seeds fail, so the tests search for the first seed that fails
with the expected message, and then check that it passes without the bug.

| Bug | The defect | Failed seeds | First | Caught by | Script |
|---|---|---|---|---|---|
| `two-copies` | The leader writes two copies, and apply accepts them | 40 | 0 | Audit: too few copies | Any commit |
| `skipped-fsync` | Foreground segment writes are not synced | 40 | 0 | Audit: a copy is not durable | Any commit |
| `early-release` | The leader deletes the segments that a cutover will vacate, then proposes it | 32 | 0 | Audit: a copy is not durable | A delayed cutover |
| `no-deduplication` | Apply ignores the recorded result of a request ID | 19 | 0 | Linearizability; P3 at seed 4 | The leader dies before its reply |
| `vote-after-restart` | A recovering replica counts as active | 7 | 1 | Audit: one index applied in two terms | A rolled-back voter joins the minority |
| `dram-keyed-by-name` | Reads key DRAM copies by name and size | 7 | 5 | P4 | An overwrite during a promotion |
| `unconfirmed-read` | A leader reads its applied state at once | 2 | 12 | P2 | A read in the first millisecond of a term |
| `unchecked-epoch` | Apply accepts the cutover of a fenced attempt | 0 | None | Only the script | A move overtakes a promotion |

`unchecked-epoch` was the surprise. We expected it to lose data, and found no schedule in which it
does. Apply also checks each payload ID, the fence of each added segment and the number of sound
copies, and the entries of an attempt precede its closing in the log. What the epoch alone protects
is the placement: the late cutover of a promotion undoes an acknowledged move. No history records
placement, so the script compares the tier and the locations itself.

`dram-keyed-by-name` includes the size in the key. With the name alone, a shorter stale value would
panic in a slice, which would prove nothing about the checker.

A release build has neither bugs nor failpoints. There `is_planted` is a `const fn`, which cannot
read a thread-local, and a const assertion checks it and that a failpoint has no size.

## Failpoints suspend a task

The first interface was a synchronous callback. It can cut the power, but cannot hold a promotion
while a client commits, and the code after it keeps running on a dead node. A failpoint is now a
future. The script receives the suspended task at the same simulated instant, and crashes the node
or commits. A failpoint that is not reached within 60 simulated seconds fails the test.

Each step runs three times: with a power cut, with a power cut of one more holder, and with both
disks wiped. The group must be readable before the machines return, except where a repair had
already lost a third. Staging and release need more than 1,024 payloads in a group. A compaction
has no release step: its new copy replaces the old one as it is staged.

## Real bugs

**A bit flip in an open segment blocked commits.** A read marked the segment as damaged, so apply
refused new references to it. But the holder kept writing into it, and the leader always picks
itself as a holder. A commit copied three times into the same segment and was refused. Each attempt
also kept the segment from closing as idle. The hint was another test, in which a repaired warm
copy came back in the file that it had left. A read that finds corruption now closes the segment.

**Refused commits made space relief evict live data.** With nearly full disks, a commit wrote the
one or two copies that fitted and was then refused. A client that retried every 100 ms turned all
freed space into such orphans, and relief, which sees only used bytes, kept demoting. The leader
now refuses before it writes if fewer than three holders report enough space. For 64 groups of
340 KB on five disks of 4 MiB, in simulated time:

| | Before | After |
|---|---|---|
| Time to write all groups | 120.8 s | 26.9 s |
| Warm data at the last commit | 1,328 KiB | 5,976 KiB |
| Most changes of tier of one group | 3 | 2 |

That test first required that no group ever returns from the archive. This was wrong: the policy
lets a group return while the tier is less than half full, and after a burst 14 of 64 did, because
relief counts garbage that is about to be collected. It now requires at most one return, and then
no move in two weeks of aging time. The code before the fix exceeded that limit too.

## Wrong guesses in the scripts

Running the scripts under eleven other seeds (`TIERMEM_SEED_OFFSET`) found no further fault in the
product, and several in the scripts:

- The first leader may hand over to the preferred one after two seconds, which ends a suspended
  migration and empties DRAM. Scripts now start after that.
- A repair after a wipe may put the copy on the same node, and then has nothing to release.
- One destroyed machine and two restarts leave two active voters. The shard then waits for
  `declare-lost`, as designed.
- A removed replica deletes its state, but a late message may create an empty one.

## Not covered

Nothing scrubs packs, so a cold payload depends on the durability of the archive. A demotion used to
drop the last good copy of a warm payload too; see `pack-verification.md`.

## Cost

With 149 tests, the binary took 89 CPU seconds, and 23 s on eight threads of a shared and heavily
loaded machine.
