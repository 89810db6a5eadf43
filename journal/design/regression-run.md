# A full run of the regression scripts

`cargo xtask regressions --binary PATH -n 14` ran the scripts of all fixed bugs once against the release build of 89b6aecd.
The [independent check](independent-check.md) ran beside it. The load average was 60 to 120 on 32 cores when it was sampled.

| Cases | Passed | Failed | Skipped | Duration of pytest | Duration with the builds |
|---|---|---|---|---|---|
| 463 | 461 | 2 | 0 | 1795 s | 31 min |

Both failures were errors of the set-up, with exit code 2. Neither showed the bug of its script, a loss or a wrong answer.
The runs below served the diagnosis, and the whole suite was not repeated after the [changes of the scripts](../bugs/replaced-tests-scripts.md).

## QUORUM-13: the script's damage was overwritten

The script flips the byte at offset 100 of the oldest file of the Raft log, and the scrub reported nothing within 10 s.

The log of that idle cluster had about 1,500 bytes. Each write repeats the last partial block of 4 KiB from memory, so the next frame
restored the byte. A copy of the script polled the file: in 4 of 4 runs, the byte was correct again after 0.5 to 0.7 s. The scrub runs
once a second, and came first in two of those runs, which passed. In the other two, no damage was left to find.

The files of the original failure were not kept, but the reproduced failures need neither a busy disk nor a byte outside a frame.
The script now fills the first block before it flips the byte.

## TIME-20: a false detection of a slow node interrupted the upload

The script limits the loopback interface to 100 Mbit/s. The leader counted itself as slow and passed its shard on, so the upload of
96 MiB ended with an unknown outcome. That outcome is documented for a change of the leader, but the detection is a bug of the product:
[QUORUM-84](../attempts/quorum-84-shared-link-marks-nodes-slow.md), which is open.

| Build | Failures of the unchanged script in further runs |
|---|---|
| 89b6aecd | 0 of 6 |
| c8bf7d13 | 2 of 6 |

The script now turns the detection off, and QUORUM-84 has its own script. A test with a uniform delay in place of the rate limit
was not possible, because `tc` refused `netem` on the test machine.
