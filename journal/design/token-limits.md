# Tokens for one namespace, their expiry, and the audit log

The token of an agent opened the memory of all users of its tenant, for ever. Nothing recorded who had erased, restored or created a token.

| Question | Options | Choice and reason |
|---|---|---|
| Kind of token | Signed and stateless; a row in the cluster map | A row. Revocation, also of writes in flight, exists for rows, and a loopback cluster has no signing key. The price is the limit of 20,000 tokens, and a change of the map for each. A token for each of 40,000 agents needs signed ones. |
| Location of the limits | A table in the map extension; the record | The record. If any path copied a token without a separate table, the token would silently open the whole tenant. The third variant of the former `Option` keeps the bytes of all other tokens. |
| Request | Two more fields; a nested message with its own tenant | Nested. A node of version 5 ignores unknown fields, and would have issued an unlimited token. It now finds no tenant, and refuses. |
| Enforcement | In each transport; in `DataService` | `DataService`. Its dispatch needs the trait `Addressed`, so a new call does not compile until it names its namespace. |
| Listing of namespaces | Refuse; filter the pages; ask for one name | One name. Adapters list namespaces, and a filtered page would reveal other names in its cursor. |
| Time | The local clock; the start or the end of the cluster's interval | Both ends. The start alone would let two paused machines extend a token, and the end alone would let two fast ones end it for good. In between, the call is `Unavailable`. |
| Expired rows | A task of the control leader; the next creation | The next creation, once one has been expired for a minute. Only creations fill the table. |
| Namespace in the row | A hash; the name | The name, so that `token list` and the audit log tell whose token to revoke. Erasure does not cover it, as for labels. |

Shard boundaries inside a namespace hold a prefix of a group name. A limited token gets them only for its own namespace.

## Audit log

The gRPC layer logs every call outside the data services, so a new operator call is covered without further code. The event is written when the record
is dropped, because a client that disconnects may still have changed the cluster. `erase` polls twice a second, so equal consecutive polls are logged once.
Denials are limited to 100 a second, separately for callers with and without a valid token.

## Cost

One run of `http_latency.py` on a busy machine gave medians of 1.35 ms for a commit of 1 KiB and 0.62 ms for a read with both limits, against 1.20 and 0.53 ms without
any token. That includes the check of a plain token, and the noise of the run: at 32 MiB, the limited client was the faster one.
