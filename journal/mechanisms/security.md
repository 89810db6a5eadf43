# Mechanisms of tokens and quotas

These are the internal rules and thresholds behind [the manual's page](../../docs/operations/security.md).

## Credentials

Servers derive their own token and the keys of the archive service from `ca.key` or `cluster.key`. The HTTP API, the dashboard and the archive service also refuse uploads from forms.

## Tokens

A node that has missed a revocation may forward a call with the token, but other leaders refuse it.

A namespace and an expiry apply only to the tokens of tenants. A token with a namespace lists at most that namespace, and its `export` needs `--namespace`. The creation of an
expiring token fails while the reachable clocks are over 2 s apart, and a call fails if they disagree on whether its token has expired. A later creation removes the expired tokens.

A new tenant with the name of a deleted one inherits no data, overrides, tokens, request results or usage, and does not see the shard boundaries inside an old namespace.

## Quotas

| Item | Bytes that count |
|---|---|
| Namespace, group or object | 64, plus the lengths of all names in its path, from the tenant on |
| Value | Its size, plus the keys and values of its metadata |
| Record | 16, plus its size |
| Trimmed record | Its size, until the next erasure, if it shares a payload with a remaining record |

A commit that only deletes, and the deletion of a namespace, are exempt from both quotas. Reads, empty
commits to existing groups, and overrides of existing data work at any size.

`tiermem tenant list` shows the count of bytes, which is approximate:

- A tenant can exceed its quota by what it writes in about a second. While the control group is down, each node sees only the growth of its own shards.
- A new quota, a deleted namespace and an expired group take effect with the next scan, and a shard that splits may count twice until then. That takes about two seconds, plus one second for each
  50,000 groups with a quota on a node.
