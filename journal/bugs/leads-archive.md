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
| With two services at 3 s of latency, neither `backup` nor `erase` finishes. | `packs_are_deleted_on_two_slow_services`, and one run of each command after the fix | ARCHIVE-25. `erase` then took 48 s. `backup` had not finished after 170 s; see BACKUP-28. |
| A queued `take-ownership` applies long after its timeout. | The code | It waits for the running listing, and can apply during the 300 s of the peer call. The outcome of a command that has timed out is unknown, and `archive claims` shows it. |
| A running client follows a drill on block snapshots without a device identifier, at the addresses of its stopped original. | The code | It does. Those nodes have all inputs of a restart, which is the open part of COPY-8. |

Not tried: `archive forget` after a lost reply, which by the code fails although it was applied; and a restore from an unmounted directory.
