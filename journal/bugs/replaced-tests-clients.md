# Tests replaced with the deployment work

| Test | Before | Now | Reason |
|---|---|---|---|
| `init_creates_cluster_from_separate_servers` | A second `init` fails with "already". | It prints the ID of the first. With one more node outside the cluster, it still fails with "already". | A Kubernetes Job must be able to repeat `init`. |
