# The fixes of read errors, zones and unlocated payloads (07f7c209..597ddfde)

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Run each script as `TMPDIR=/dev/shm run_isolated python SCRIPT.py`. `_bad_sectors.py` needs `cc`; it fails reads of
single blocks with EIO, and changes no byte. Paths are under `crates/`. The causes were read; the controls agree with them.
Finds 1 to 3 are regressions. Each needs three faults, so the loss of the *one* damaged value is outside B1. The bugs are
what happens to the *other*, intact values.

## 1. One unreadable unlocated payload stops the repairs and erasures of its shard

- **Script:** `unreadable_unlocated_payload_blocks_repairs.py`, about 55 s.
- **Class:** hang. **Promise:** G3, G5, G10; O1, as `status` names neither the cause nor the group.
- **Trigger:** two holders lose their disks within 1.5 s of a small commit, and rejoin empty. Then either
  - (a) the third copy of that value has a bad sector, or
  - (b) it is corrupt, and one member still runs 95fe88a6, as in a rolling upgrade (`--old-binary PATH`).
- **Result:** about 45 s later, 7 to 40 of 40 older, intact values still lack copies. In two of four runs **all 40 had one copy**.
  `erase` of another namespace does not end ("waits until shard 1 has located its payloads"). In a draft of (a), `shard split` timed out too.
  `status` says only "copies await verification or repair" and "may have only one readable copy".
- **Runs:** (a) 2 of 2, and the draft; (b) 2 of 2. Both controls pass: a corrupt block, and all nodes upgraded.
  **95fe88a6 passes (a)** in 1 of 1: all values regain three copies, `erase` ends, and `status` names the damaged group.
- **Cause:** the payload stays unlocated, and nothing ends that state.
  - (a) tiermem-holder/src/fetch.rs:72 turns `Unreadable` into `Unavailable`. unlocated/locator.rs:304 and :310 give up only a payload
    without a listed copy whose read is `NotFound`.
  - (b) unlocated/earlier_boots.rs:115 calls `SearchSegments` without a check of the cluster version. The old node does not know
    that call, so :101 fails, and locator.rs:314 treats the payload as not lost.
  - tiermem-holder/src/check.rs:76 then defers the segment check of the wiped nodes, so that the shard does not learn which copies they have lost.
- **Fix:** commit an unreadable copy as a *damaged* location, which keeps its file, as the report of DISK-16 proposed. Let the segment check
  mark the missing files at once, and defer only its completion. Skip `SearchSegments` for a member that lacks it. Name the group in `status`.

## 2. A bad sector in the last copy of one value stops the backups of its shard

- **Script:** `bad_sector_in_last_copy_blocks_backups.py`, about 45 s.
- **Class:** hang, and loss at a restore. **Promise:** K2 ("with damage it saves the rest and fails"), K1.
- **Trigger:** two holders of a value lose their disks, and the repair meets a bad sector in the third copy. It needs no timing.
- **Result:** `backup` has no result after 30 s. A restore then lacks all 20 intact values that were committed after the damage.
- **Runs:** 2 of 2, and `backup` also hung in a draft. The control (a corrupt block) passes. **95fe88a6 passes:** `backup` fails after 4 s with
  "1 payloads have no readable copy", and the restore has all 40 intact values.
- **Cause:** tiermem-backup/src/leader/payloads.rs:338 leaves a payload out only for `NotFound` or `Corrupt`. Since tiermem-holder/src/fetch.rs:72,
  a bad sector is `Unavailable`, so the payload returns to `unread_keys` in each round.
- **Also (read):** `erase` has to replace the backups of the shard, so it should hang too.
- **Fix:** leave out a payload whose copies are all lost, or in damaged files and unreadable, and mark the backup incomplete.
  That deletes nothing, and the next backup tries again.

## 3. One bad sector in an old value prevents a restart while two members are down

- **Script:** `bad_sector_prevents_restart_during_outage.py`, about 35 s.
- **Class:** hang. **Promise:** G8 ("resumes when the third is back, even with an old or empty disk").
  The change documents this exit in guarantees.md, but G8 in the same page has no such exception.
- **Trigger:** two members have been down for 10 s, as in a zone outage, under small commits. A third is killed and restarted. Its open segment has
  a bad sector at a value that is 14 s old and has two further copies on running nodes.
- **Result:** the node exits, and 0 of 50 values are readable. Its error advises `dd`, which I did not try. A corrupt block in the same place is tolerated.
- **Runs:** 3 of 3, and a draft; one more run failed its set-up, which is now corrected. It did not show in an idle cluster. The control passes. **95fe88a6 passes** in 2 of 2.
- **Cause:** tiermem-replica/src/attachments/recovery.rs:83 demands `can_catch_up`, which needs three *other* replicas
  (tiermem-node/src/cluster/stored_files.rs:91) and ignores the core. The scan fails for any block of a pinned segment, also for a payload that has its locations.
- **Fix:** skip an unreadable payload whose batch header is readable, unless an unlocated row or an unapplied entry needs it.
  Let `can_catch_up` accept the two other members of a core.

## 4. A restart still leaves a segment unread for two scrub intervals

- **Script:** `restart_delays_scrub_of_segments.py`, about 70 s.
- **Class:** promise, minor; the rest of DISK-17. **Promise:** G13.
- **Trigger:** plain use, a restart with SIGTERM. With an interval of 8 s, gaps reached 15.9 s.
- **Runs:** 2 of 2. Without restarts, the longest gap is 8.0 s. 95fe88a6 was not run; it has DISK-17 without a restart.
- **Cause:** each boot starts at a random segment (tiermem-holder/src/check.rs:125), and gives all a whole new interval (scrub_schedule.rs:30).
- **Fix:** store the cursor, and continue there.

## What held

- **Mixed faults under load,** with `zones/_load.py`: about 139,000 commits and 163,000 reads, without a wrong answer or a loss. The clusters had one, two and
  three zones; one had three zones and a mix with 95fe88a6. The faults: read errors on all nodes for 4 s, crashes of all nodes with read errors at the start,
  deleted indexes, zone outages, joins, splits, and drains after a restart. Each ended healthy.
  Erasures ran only with one and three zones, without old nodes. Two timed out, because my script omitted `declare-lost` after a drain, as documented.
- One node whose segment reads all fail, and one with many bad sectors: reads, `backup`, `erase`, restarts and a drain succeeded.
- Read errors on the only warm copies during an archive outage: the copies stayed, and served again.
- Concurrent drains under load from one zone to another, and from three zones to one: no client error, and no loss.
- The script of SPACE-22 with 100 writers, on three and on five disks: the logs stayed at 12 MiB. No commit was refused in either run, so it may not have reached ENOSPC.

## Leads

- `SearchSegments` fails on a bad sector in *any* unsealed earlier segment or directory of a member (earlier_boots.rs:76), which should give find 1 too.
  So should an accepted loss beside an old node.
- After find 1 (b), `node restart` waits for health, so it may be unable to finish the upgrade that would end the stall.
- Three nodes with one bad sector each, in different payloads, should all exit after a power cut.
- Not tried: zone outages during a move with delays between zones, ATTACHMENTS-3 at its bulk rate, and full disks in large clusters, where a node follows many leaders of 3 MiB each.
