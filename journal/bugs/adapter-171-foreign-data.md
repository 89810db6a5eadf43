# ADAPTER-171 and JS-78: adapters deleted data that they had not written

- **Symptom:** `sweep_ttl` deleted every other group of its namespace, and returned 0. `copy_thread(overwrite=True)`, `delete_thread`, `clear_session`, the Claude store's `delete` and the migration deleted the application's objects in
  their group. `pop_item` and `replace_items` deleted names such as `001.png`, and each put of the store deleted `x/...`. `delete_for_runs` tagged foreign groups, and listings failed on them.
- **Cause:** Each adapter assumed that its namespace and its groups held nothing else, although a user token covers only one namespace.
- **Fix:** [One rule](../design/own-objects.md): an adapter lists, changes and deletes only what it has written.
- **Tests:** `test_adapter_foreign_objects.py` and `foreign-objects.test.ts`.
