# The core at 95fe88a6: one-round commits, splits, snapshots, quarantine and `declare-lost`

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Run each script as `TMPDIR=/dev/shm run_isolated python SCRIPT.py`. No run lost an acknowledged write within the promises, or gave a wrong answer.
The load average was 15 to 100 on 32 cores.

## 1. The leader truncates the log that a new replica still needs after its snapshot

- **Script:** `replica_repeats_snapshots_under_load.py`. It takes about three minutes.
- **Class:** hang (a replica does not catch up under load). **Promise:** G3 and G10 ("catches up"). By the code, also G5 and M2, because a learner takes the same path.
- **Trigger:** the default configuration, and one ordinary fault. A shard has 2.1 million small objects, and clients overwrite 14,000 of them a second. One node restarts with an empty disk.
- **Result:** the download took 90 s. The node then replayed the log at twice the rate of the leader. About 15 s later the leader truncated through entry 7717, while the node was at 3922, so the node needed the whole snapshot again. The shard has four active voters meanwhile. Clients saw no error.
- **Runs:** 3 of 3, all on a busy machine, on which the writers reached 11,000 to 14,000 objects a second.
  - The control (`cluster.log_retention = "4 GiB"`) passed in its one run: the replica became active after one snapshot.
  - Earlier forms showed it twice. With a growing shard, `split.automatic = false` and a missing index, the node installed two snapshots, and was still not active when the load ended after 105 s. With `scheduler.rate = "1 MB"`, the gap followed at 70 s, and the second download had not ended at 328 s.
  - It did not show with downloads of 20 to 40 s under 9,000 objects a second (3 runs), or with four small shards (2 runs). It depends on the ratio of the speeds, so an idle machine may need a higher `OBJECT_COUNT`.
  - The script stops at the first gap. That the cycle never ends under a constant load is an inference; I saw at most two snapshots.
- **Cause** (read; the log indexes and the control confirm it): only the download session holds the log (crates/tiermem-replica/src/replica_set.rs:204). It closes 10 s after the last chunk (crates/tiermem-replica/src/snapshot.rs:26), and the next index flush, within 15 s, truncates to `log_retention` (8 MiB). So a replica has 10 to 25 s for all entries of the download time, which grows with the shard.
- **Same mistake** (read): the session holds the log only on its source, so a change of the leader during a download wastes that download too.
- **Fix:** keep the entries after the acknowledged index of a responsive member while that index advances, up to about the size of the snapshot. Announce that index to the followers, so that the next leader keeps them too.

## 2. One segment with a damaged inode prevents every start of its node

- **Script:** `damaged_segment_inode_prevents_start.py`. It needs `mkfs.ext4` and `debugfs`. It confirms a lead of `writepath/README.md`.
- **Class:** crash of one node; a rare disk fault, without loss. **Promise:** G10 ("A torn or corrupt segment is read from another copy and replaced").
- **Trigger:** on a real ext4, the inode of one segment fails its checksum.
- **Result:** each start exits with `cannot list .../segments: Bad message (os error 74)`, which does not name the file. `rm` fails too, and `e2fsck` ended it. All values stayed readable from the other nodes.
- **Runs:** 3 of 3. The control, which zeroes the whole content of that segment, passes.
- **Cause** (read): crates/tiermem-storage/src/disk/direct.rs:307 fails the whole listing if one `stat` fails, and :367 makes that `Fatal`, although EBADMSG is one of the `MEDIA_ERRORS`.
- **Same mistake** (read): `refresh_file` and `open_file` convert errors in the same way, so the scrub or a read should stop a running node. A damaged inode in `index` or `log` also prevents the start (seen once each), which guarantees.md permits.
- **Fix:** for a media error of one segment, log its path, list it as unreadable, and let the restart check report it as damaged. Keep the file, as the rule of DISK-16 demands.

## What held

`run_core_load.py --seed N --output-directory DIR` records commits and reads under faults, and compares each read with a model of its group: values, deletions, trace records, offsets, versions and real-time order. A refused commit is repeated with a new request ID, so an applied refusal would show as a duplicate. It uses `log_retention = "4 KiB"` to force snapshots. I did not test this checker with injected anomalies.

| Test | Amount | Result |
|---|---|---|
| Load on 5, 6 and 7 nodes. Two nodes at a time were wiped, rolled back, corrupted, left without segments, or declared lost and replaced, also in a crash of all nodes. Pauses, partitions, drains and corruption of running nodes. One run had uploads, backups and erasure at short intervals. | 3 runs, 228,000 commits, 98,000 reads, 46 faults, 53 splits, 15 declarations | B1 to B4, G1 to G3 and G10 held. No call failed within its 10 s, and no node exited. The first run ended early by an iptables error of the harness, without its final reads. |
| One file of `index` or `log` deleted, emptied, halved, zeroed or with a flipped bit (G10) | 121 starts, 81 quarantines | Always running and healthy again |
| `declare-lost --accept-data-loss` of three or four nodes under load, with splits, lagging survivors and crashes; then the runbook (G15) | 6 runs | No wrong value. After the deletion of the unreadable groups, health, a split and a backup succeeded. In one run, 30 reads with a timeout of 2 s, from 200 threads, gave an `UNAVAILABLE` without the text of a lost payload; untraced. |
| Commits at the limits (9,000 appends, 7,000 puts, an attachment of 1 MiB, an entry of 50 MB), then a crash of all nodes, two wiped disks and a split | 4 cycles | All values were read |

Not checked: G6, G7, G9, G12 to G14, G16, the refusals of G11 and G15, power losses that drop unsynced blocks, full disks, read errors, and network delay (this kernel has no `netem`). All data was on tmpfs, also the ext4 image of find 2.

## Leads

- With 6 million objects on starved CPUs, a wiped node got no snapshot within 167 s, while the start of the leader's log kept advancing (one run, untraced). Either the leader had changed, or downloads restarted: one chunk over `CHUNK_TIMEOUT` (3 s) discards the whole download (snapshot.rs, `download`), and is logged only at debug level.
- With a low `scheduler.rate` under overwrites, downloads of 600,000 to 900,000 objects had not ended after 200 to 310 s (4 runs). The leader keeps all entries in memory meanwhile, without a bound (read).
- `read_step` in snapshot.rs crosses any number of tombstones within that timeout of 3 s, so a mass deletion may fail every download (read; compare SERVER-23).
- A file in `quarantine` that cannot be deleted should fail every erasure pass of its node (crates/tiermem-holder/src/erasure/metadata.rs; read).
- After a bulk load of tiny values, a lost index left `copies await verification or repair` for over 60 s after the load. That is probably ATTACHMENTS-3.
