# Fresh seeds of the simulation with holes, merged records, followers and reads in one round trip

A model tester ran development builds. No run showed a lost write, a wrong read, a wrong hole or a broken invariant of the product.

| Build | First seed | Runs | Did not recover | Other failures |
|---|---|---|---|---|
| With holes, before the merged records | 5000 | 220 | 0 | 0 |
| 4c4d0f47 | 10000 | 360 | 5 | 0 |
| 0cc14b4a, with the fix of QUORUM-100 | 20000 | 1,075 | 0 | 1 |

**Runs that did not recover** were [QUORUM-100](quorum-100-failing-seeds.md). Their rate has not risen: 5 of 580, against 10 of 560 in earlier builds.
Seed 84 of an earlier build ended with the same refusal of `declare-lost`, after read errors.

**Seed 20533 failed the linearizability check, which was wrong.** The client that abandons commits removes the deletion from a random commit, which
can leave no operation. That commit created its absent group, as the API reference promises, but the model created a group only for a put or a record.
The model now follows the reference, and also rejects an applied empty commit that leaves its group absent: `commit_without_operations_creates_its_group`.

**Not checked.** Real processes, and `declare-lost` between this build and acfe92bb.
