# The fixes of SPACE-25, SPACE-26, ERASE-54, ERASE-57, ERASE-58 and DISK-23

A model tester ran these on bcf4939f.

## ERASE-59 | promise | While a drain waits for space, the erasure of a single value can rewrite nearly all segments of that node, two every 5 s, if they have values of 130 to 200 KB.

**Promise.** E2, and the rule that a pass keeps the segments of a former shard whose payloads all exist. ERASE-49 names this rate, but only if most segments have deletions. Here one value was ever deleted.

**Trigger.** Six nodes are 93% full of values of 130,000 bytes, each written once. The drain of one waits for space. `erase` of one group waits for about 30 of the 36 segments of that node, and times out after 30 s with 26 left.
The count keeps falling, so it is no hang. With values of 300,000 bytes, 2 of 32 segments are replaced, and `erase` succeeds. It showed in 3 of 3 runs without damage, with and without a restart of the node,
and in 6 of 6 with damaged segments, two of them with values of 200,000 bytes. The control passed in 2 of 2.

**Cause.** Not established. `remove_unaffected_segments` (tiermem-holder/src/erasure/segments.rs) keeps these segments, so `confirm_erasure` presumably finds a dead payload in each.
The size suggests the path of attachments: their directory entries may have IDs that `has_all_payloads` (erasure/former_shards.rs) does not find in the rows.

**Earlier builds.** No regression of these commits: the build before them showed it in its one run. 95fe88a6 was not run.

**Fix to try.** Log the entry that `find_dead_payload` misses. Otherwise, widen the row of ERASE-49.

Script: zones/one_deletion_rewrites_draining_node (deterministic)

## The changed tests

This is from reading; no test was run.

- `is_healthy` is stricter than before, and only scenarios that expect deferred moves use the old rule.
- The scenario of SPACE-24 is a little weaker. It required `repair_lacks_space` after 150 s, and now accepts one moment within 210 s. It then checks neither that the report lasts nor that the copy was replaced, so a report that is dropped without a repair would pass.
- `erasure_ends_with_a_torn_segment_on_a_former_member` omits the check of health. With zeroed segments on a substitute, the real cluster had `repair_lacks_space` right after the erasure, and counted one failure less.
- No new scenario has zones, a failure of the substitute, or a split.

## What held

The load average was 60 to 150 on 32 cores. The checker compared every value and trace with a model, and searched the files of the nodes for deleted markers after each `erased`. It was not tested with injected anomalies.
No run had a lost or wrong value, a leak, or an unreadable value after an approved `can-stop`.

- Five random runs with seven or nine nodes at 92 to 96% had repeated outages of one and two nodes, zone outages, drains, overwrites, damaged segments, and erasures beside kills and pauses.
  One had two nodes of 95fe88a6 until `upgrade finalize`. After the deletion of half of the data, each ended all moves, completed an erasure, and survived the loss of two nodes.
- A run at 50% with zones and a durable archive passed two outages, a zone outage, an erasure and a drain. An error of the script ended it there.
- After an outage in which the tier was filled to 100%, deletions freed the space on the substitutes within 10 s, and no segment was rewritten afterwards.
- Continuous overwrites across an outage and a return at 92%, at cluster versions 6 and 7: commits resumed, and all moves ended.
- Zeroed, missing and empty segments on a draining node and on a substitute, each followed by a split: 5 of 6 erasures ended in 50 s.

Two other erasures timed out: one on a node that 95fe88a6 had overfilled, whose count of segments was falling, and one with the documented error for trimmed records on a full tier.

## Leads

- The sixth erasure above still waited for two segments of the draining node after 50 s. By the code, a draining node with a missing segment is not confirmed, so `check_former_holders` does not verify it, and a torn segment there is never marked. ERASE-59 hid the result of the attempts to isolate this.
- After a zone outage at 92%, the other zones stayed at up to 103% while the returned zone fell to between 70 and 90%. `status` was healthy, and a fifth or more of the overwrites got `TIER_FULL` (two runs; earlier builds not compared).
- With open moves, a healthy cluster names a critical zone, and `can-stop` refuses that zone. All values stayed readable without it (one run).
- After overlapping outages at 93%, the nodes kept between 8 and 14 replicas until there was space.
- At version 6, segments with waiting copies are never compacted, so deleting their data may not end `TIER_FULL`. Only the journal says so (read).
