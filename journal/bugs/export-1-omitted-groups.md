# EXPORT-1: `export` succeeds and omits groups

**Found by** a model tester: 3,610 to 3,998 of 4,000 groups, beside a node that was cut off before the tenant was created.

**Cause.** That node answered `NotFound` for the tenant, and the command took every `NotFound` for a deleted group.

**Fix.** A node with an unconfirmed map answers `Unavailable`. The command also leaves a group out only if a successful read shows
that it is absent, which covers an older node and the deletion of the tenant during the export.

**Test.** `node_that_missed_a_revocation_refuses_declare_lost` checks the answer of the node. The read of the command has only the script.
