# ARCHIVE-25: with several slow services, no pack was deleted

- **Found by:** A model tester, as a lead: with two services at 3 s of latency, neither `backup` nor `erase` finished.
- **Cause:** The control leader lists the claims and checks the services in three serial requests. Its caller gave up after 8 s, so no
  deletion was authorized. The confirmation of the claim to a new boot had the same timeout. The operator calls of ARCHIVE-20 waited longer only on
  a node that receives Raft messages from that leader.
- **Fix:** All these calls wait while the leader answers probes.
- **Test:** `packs_are_deleted_on_two_slow_services` failed without the fix.
- **Cost:** Two small peer calls a second during the wait.
