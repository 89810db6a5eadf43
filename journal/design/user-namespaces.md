# One namespace for each user

## Problem

Each adapter had one namespace for all users, so `delete_namespace` of a user left their threads and facts, and a user needed four tokens.

## Design

`namespace` may be a function of what a call names: a config, labels, a session ID or a key. `group_prefix` separates the adapters. The stored objects are unchanged.
The caches and the registries of runs are keyed by namespace and group, because two users can have the same thread ID.

| Question | Chosen | Rejected, not built |
|---|---|---|
| LangGraph passes returned configs back, without the fields of the application. | A returned config repeats those fields. | A field with the namespace would override a changed `user_id`, and so cross users. |
| `get_state(subgraphs=True)` keeps only the thread ID. | In Python, the returned ID is a subclass of `str` with the namespace, which counts only in a config without fields of the application. TypeScript throws an error. | Remembering the last namespace of a thread ID could answer with another user's thread. |
| Calls that name no user | An error that names the adapter with a fixed namespace | A scan of all namespaces costs a request for each user. Only the sweep does that, because it is maintenance. |
| A prefix that is too short for the function | The function is called again with a further label, and a different result is an error. | Trusting the first result would silently omit items. |

## Cost on 300 nodes

None for a turn. A sweep with a function costs two listings for each namespace of the tenant.
