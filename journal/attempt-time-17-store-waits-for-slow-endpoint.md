# TIME-17: store calls with a TTL wait for a slow node

Open. A model tester found that they take 181 ms instead of 5 ms while the first endpoint is evicted as slow, because the fix of TIME-11
fetches the time from the first connected node.

8ab32aca asked the leader of the group instead, and the script passed. It was undone: another model tester showed that TIME-16 then also
affects each worker whose machine hosts that leader (`consensus/paused_leader_expires_items_of_local_worker.py`).

**Not tried.** Asking the leader with `verify_time` may fix both. It costs a round of clock samples with all peers for each such call.
