# BACKUP-50: a repair at cluster version 4 has the omissions of BACKUP-49

**Found by** a model, from the code. It has no script; its expected-failure test is
`activation_deletes_the_inline_payloads_that_a_repair_at_version_4_has_left`.

**Open.** At version 4 a repair keeps its effect, because the replicas of two builds would diverge. A refusal would be permanent: a halted shard
cannot activate version 5. The rows that it leaves stay until a restore or another repair. Deleting them on activation would change the effect of `ActivateVersion`.

A prototype did that, and passed the shard tests. It was not kept: every upgrade would then read these rows, and could halt on a damaged one, while
the false confirmation of `erase` before `upgrade finalize` and the unpinned packs would remain.
