# COPY-9: a copy that has not run loses packs after the restart hold

Open, and no fix is possible. A second model has checked the argument in `cluster-copies.md`.

Copying the directories of a stopped cluster writes nothing that the original reads. Access times do not help: a snapshot and a
`noatime` mount leave none, and any backup tool would set them. The runs with and without a copy therefore have the same inputs.
Without a copy, the erasure deadline requires the deletion of a pack, so it is deleted with a copy too. Only the operator can add
an input: starting the copy once writes its claim, and a longer `erasure.restart_hold` delays the deletion.

The loss is reported. After each start of all nodes, the cluster is unhealthy from before its first request until its shards have
compared their packs with a listing, and `status` then names the missing ones. At first only a new copy with other files or addresses
did that, so an identical snapshot and a restarted copy were healthy meanwhile. The three tests
`*_whose_packs_were_deleted_reports_a_problem_from_its_start` cover the cases, and those two failed before. Each such start now costs a
listing for each shard with packs. While the archive fails, only a known copy stays unhealthy.

`known_issues.rs` in the scenarios of copies has the expected failure.

## Review

A further review found no new input either. An unlimited restart hold would prevent the loss, but break the erasure deadline after each start of all nodes.
