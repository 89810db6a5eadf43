# QUORUM-91: the runbook for damaged logs discards intact payloads

A model tester found it in 95fe88a6. Three members had damaged logs and intact segments. The runbook led to `declare-lost` of all three, which lost 90 to 100 of 100 values, and the command said nothing about payloads.

**Cause.** The runbook linked to the action for three lost disks.

**Fix.** It has its own action, which declares one node, as `status` advises. The refusal without `--accept-data-loss`, the help of that option, a warning after the command and the runbook for lost disks all say that payloads with all their copies on lost nodes are lost.
The command does not count those payloads, because the reports of the replicas only name the holders.

**Tests.** The scenario `three_holders_without_their_metadata_keep_their_payloads_if_only_one_is_declared_lost` follows the runbook, and checks the refusal.
The script had the old action built in. It now takes the number of names from the command in the runbook, and keeps its checks.

**Cost.** None.
