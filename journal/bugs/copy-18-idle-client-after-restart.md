# COPY-18: an idle client refused its cluster after a move and a restart

- **Found by:** A model tester, with `operations/idle_client_refuses_moved_cluster_after_restart.py`. 86a5a7f passes it.
- **Symptom:** The client failed with `UNAVAILABLE` until `take-ownership`.
- **Cause:** A node reported only the identities of its current boot, and the one with which it had stopped. The same held for a node
  that had kept its address while three others moved.
- **Fix:** A node row has the first generation that the node has served with its files, and with its files and address. Its keys are hashes of
  the directory's attributes, so a copy of the files finds no entry. The node reports all identities since then.
- **Test:** `idle_client_follows_an_exchange_of_addresses_and_a_restart` and `idle_client_follows_a_move_of_three_nodes_and_a_restart`.
  Both fail if the row is not written.
- **Cost:** One small row for each boot. It needs cluster version 5.
