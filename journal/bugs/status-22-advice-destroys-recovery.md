# STATUS-22: advice that destroys the means of recovery

**Found by** a model reviewer of the documents.

**Cause.** An empty node cannot know whether it is meant for a restore, and named only `init`. The runbook for a full archive offered `erase` without its effect on backups and copies.

**Fix.** The condition `no_cluster` and the error of an empty node name `restore` first, and `init` only for a new cluster. The runbook advises space or waiting, and says what `erase` deletes.
The remedy on a copy already begins with "in a drill, do nothing".

**Test.** The unit test of the status of a node without a cluster.

**Cost.** None.
