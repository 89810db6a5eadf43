# COPY-9: a copy that has not run loses packs after the restart hold

Open, and no fix is possible. A second model has checked the argument in `cluster-copies.md`.

Copying the directories of a stopped cluster writes nothing that the original reads. Access times do not help: a snapshot and a
`noatime` mount leave none, and any backup tool would set them. The runs with and without a copy therefore have the same inputs.
Without a copy, the erasure deadline requires the deletion of a pack, so it is deleted with a copy too. Only the operator can add
an input: starting the copy once writes its claim, and a longer `erasure.restart_hold` delays the deletion.

The loss is reported. A copy with other files or addresses is unhealthy from before its first request, and `status` then names the missing
packs; `copy_whose_packs_were_deleted_reports_a_problem_from_its_start` tests that. From reading the code, two gaps remain in which a
copy can be healthy until its first listing: an identical snapshot, which learns from the claims that it is a copy, and a copy that restarts.

`known_issues.rs` in the scenarios of copies has the expected failure.
