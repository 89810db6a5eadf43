# ARCHIVE-11: all nodes exited after two services were copied to one

- **Found by:** A model tester, with `operations/merged_archive_services_stop_all_nodes.py`.
- **Symptom:** No node started, not even for a restore.
- **Cause:** The markers of ARCHIVE-6 had one name on all services, so a merged service looked like one of two.
- **Fix:** Each service has a marker with its own name, and a node needs every name on any service. The names contain
  the boot ID of their writer, so that nodes with different orders cannot give one service a complete set.
- **Test:** `merged_services_are_accepted_and_can_be_extended`, which also refuses the copy of only one service.
- **Cost:** Each registration leaves one empty object on each service. A marker does not prove that a copy is complete.
