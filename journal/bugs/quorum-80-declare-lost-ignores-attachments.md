# QUORUM-80: `declare-lost` ignores payloads without locations

**Found by** a model tester on c2adc7e7. Three nodes acknowledged 30 small commits. Two of them lost their disks before the locations were
committed, and full disks delayed the write-back. The third was then stopped with an intact disk. `declare-lost` accepted it without
`--accept-data-loss`, which made all 30 groups unreadable. With locations, the check of [QUORUM-18](quorum-18-declare-lost-ignores-holders.md) refuses that.

**Test.** `history/declare_lost_ignores_unlocated_payloads.py`.

**Fix.** Each node reports its unlocated rows and its attached copies. Without `--accept-data-loss`, a surviving node must have each such payload of the shards of a named node.
Counting every member without a copy as damaged would have refused each declaration after a power cut, because two voters never have one.
