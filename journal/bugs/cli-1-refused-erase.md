# CLI-1: a refused `erase` had deleted the data

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** With the token of a tenant, the command failed, and the namespace was gone.
- **Cause:** The deletion preceded the first call that needs the admin role.
- **Fix:** The command first asks for the cluster version, which needs that role, and checks that the version can confirm an erasure. A later error says that the data is deleted.
- **Tests:** `test_refused_erase_deletes_nothing`; `user/refused_erase_deletes_data`.
- **Cost:** One more call.
