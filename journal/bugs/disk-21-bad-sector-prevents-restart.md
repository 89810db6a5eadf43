# DISK-21: a bad sector in an old value prevents a restart while two members are down

- **Found by:** A model tester, with `writepath/bad_sector_prevents_restart_during_outage.py`. It is a regression of the fix of DISK-16.
- **Symptom:** The restarted node exited, so its shard had no quorum.
- **Cause:** The boot verified every payload of an unsealed pinned segment, and skipped a block only if three other replicas answered.
- **Fix:** Without those replicas, the boot tries `ReadErrorPolicy::Defer`. It lists the payloads from the batch headers, and reads those that
  an entry or an unlocated row needs. If all those reads succeed, the bad sector hides nothing that the recovery uses, and the node starts.
- **Test:** `bad_sector_in_a_located_payload_does_not_prevent_a_start_during_an_outage`.
- **Cost:** The start takes 2 s longer. A bad sector in a batch header or in a needed payload may hide the latest commits, so the node still
  exits unless three other replicas answer.
- **Second fix:** If `Defer` fails, the node also skips the blocks if the two other voters of the core of each shard are active. They have every committed entry, so the
  node is then like one with an old disk. An error on all three cannot pass, because each needs two active peers. Without a core, the shard would not resume anyway.
  The test is `bad_sector_in_a_batch_header_does_not_prevent_a_start_during_an_outage`, and the script now uses values of 200 bytes.
