# COPY-15: a client of a stopped cluster followed a clone at its endpoints

- **Found by:** The model that fixed COPY-13, from the code. `backup/running_client_follows_clone_of_stopped_source.py` reproduced it.
- **Symptom:** A clone ran at three addresses of its stopped source. A running client wrote there, and the write vanished with the clone.
- **Cause:** The client took unreachable nodes for the end of its cluster, and then followed most of its endpoints.
- **Fix:** A running client enters a copy only through a node that has served both clusters. That also covers drills on copied disks.
- **Test:** `running_client_refuses_a_copy_at_all_endpoints_of_its_source`. The test target failed with it before the fix. The test
  of COPY-13 expected the client to follow the copy; it now expects a refusal until the copy owns the archive.
- **Cost:** After a move of all its endpoints' nodes, a running client fails until `take-ownership`, which its error names. A new
  client still calls a copy at most of its endpoints, because that is how a drill is used.
