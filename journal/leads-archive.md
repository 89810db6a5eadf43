# Leads on the archive and on copies

| Lead | What was run or read | Result |
|---|---|---|
| A node keeps the old endpoint after a bucket move; nothing compares `archive.endpoint`. | The tests of ARCHIVE-9 | The old bucket is an outdated copy from the first advance on. The leader's number reaches a node before it verifies an upload. No run had two endpoints at once. |
| A copy that has published no claim accepts any archive. | The code | The sequence number stays in the map of a copy, and is checked before a claim is written. It still holds at cluster version 4. |
| After service A is copied into B and loses its volume, the nodes register the empty A. | `service_that_was_copied_into_another_is_needed_after_a_later_change` | The empty A is refused once the archive has changed since the copy. |
| Under 503 answers, the scrub calls intact packs damaged. | The code | A pack that fails three times while the claim is readable is replaced; ARCHIVE-5 needs that, and no data is dropped. The status now advises waiting first, and deleting groups only after a permanent loss. |
| The first path segment of an endpoint counts as the bucket. | A mock service | ARCHIVE-13 |
| `copy_unverified` lasts over 60 s. | The code | The budget of the scrub allowed one listing in 3.5 s. The first check no longer uses that budget. |
| A restarted drill shows the original's endpoint of a draining node. | The code | It does, but that node refuses calls with the identity of the drill. |

Not tried: `archive forget` after a lost reply, which by the code fails although it was applied; and a restore from an unmounted directory.

Six of the seven users' cases on the archive pass unchanged. The one on versioned buckets counts every non-empty object outside `claims/` and
`backups/` as erased data, so it fails on the markers below `sequence/`, which hold one newline. It passes if it skips those too.
