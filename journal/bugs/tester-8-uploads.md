# Test of the markers of each service and of stored packs

A model tester who did not write 75f86ce2 read it, and ran development builds as five separate nodes on an overloaded machine. Each figure is from one run.

## What failed

- [ARCHIVE-48](archive-48-adoption-beside-stalled-attempt.md) and [ARCHIVE-50](archive-50-batched-pack-in-wrong-archive.md) are fixed.
- **[ARCHIVE-51](archive-51-outdated-copy-of-idle-services.md) was left open, and later partly fixed.** Four services were copied, one group moved, and 25 s later all restarted on their copies. The unchanged services took packs, and 8 of 9 groups were then unreadable
  with the real archive. acfe92bb refused all copies. This follows from the design, in which an upload concerns no other service.
  A call of `record_archive_change` after each PUT would limit the window to about 10 s, for one marker on each service every 5 s. It was not tried, and would change the request bounds of the scenarios.

## What held

- Random faults under writes, moves and demotions. A service was rolled back to a copy of 0 to 1.5 s ago, emptied, or answered 503. Beside that, a leader was killed or paused, the control leader lost
  one service, or a backup, a split or an erasure ran. The tester kept whichever volume the cluster had accepted. At the end, all values were only in the archive.

| Run | Faults | Values | Unreadable |
|---|---|---|---|
| Three services | 12 | 2,548 | 0 |
| Two services: beside nodes of acfe92bb, a rollback, the upgrade, and `finalize` during uploads | 10 | 2,349 | 0 |
| One service, with both fixes | 14 | 1,874 | 0 |

- 34 of the 36 scripts of ARCHIVE-* that need no older release passed, among them those of ARCHIVE-40, 43, 45 and 46. One failure is the open ARCHIVE-39.
  The other, `full_archive_service_stops_sequence`, required a marker on a full service for a pack on another. It now requires that the other service takes the pack, and that its outdated copy takes none of eight further ones.

## Changed tests

- `wrong_archive_keeps_no_pack_of_a_batch` had no equivalent for an upload without a marker. That hid ARCHIVE-50.
- The bound of `batched_uploads_share_their_other_requests` was loosened, and 1f532878 has restored it.
- The two scenarios with a full service follow the new rule, and are as strict for the service of the pack. The test of ARCHIVE-45 has equivalents for the tickets, and two planted bugs.

## Unconfirmed leads

- While one of two services was empty, `tiermem backup --timeout 10s` ran for about 120 s without a result, until the tester ended it. In a separate attempt, it failed after 12 s, as with acfe92bb,
  with the misleading error that shard 0 has no leader.
- A stalled attempt that finally succeeds uses its earlier read-backs, of any age. No run lost a value that way.
- A pack whose PUT had an unanswered repetition has no row before its entry, so the fix of ARCHIVE-48 does not mark it.
- `require_marker` reports a wrong archive as unavailable. So an eviction that meets one keeps its attempt open until the right archive returns, or an erasure runs.
