# COPY-20: a node that has missed `take-ownership` is refused at a new address (open)

- **Found by:** Frequent failures of `idle_client_follows_the_second_move_of_copied_directories`, which stopped all nodes
  when only the control leader had the map with the ownership.
- **Symptom:** The node stays unreachable, although it has its own files. With three such nodes, there is no quorum.
- **Cause:** Its stored map still has `is_copy`, and those of its seeds do not. `answer_address_exchange` therefore refuses
  it as a node of a drill, so it never gets the later map.
- **Workaround:** `--moved-from` with the previous endpoint, as the error in its log says.
- **Rejected without a trial:** Admitting such a sender if it has the history ID of the seed. An identical snapshot whose
  claim was superseded also has that ID and `is_copy`. A fix must prove that the seed's map succeeds the sender's.
- **Tests:** `node_that_has_missed_take_ownership_changes_its_address` is an expected failure, and checks the workaround.
  The test of COPY-19 now waits until every node has the map with the ownership; its assertions are unchanged.

## Review

A second model agrees, without a new trial. `RecordListing` sets `is_copy` for a superseded claim without starting a history, so the history ID
proves nothing. A wrong admission could lose data, while this refusal names the option that ends it.
