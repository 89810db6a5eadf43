# `policy set` accepted a value that another key limits

`policy set backup.retention=7d` succeeded and showed 7 days, while `erasure.deadline` limited it to 3 hours. A search for `min`, `max` and `clamp`
on configuration values found three more pairs: `erasure.restart_hold`, `policy.hot_window` and `backup.enabled`.

| Option | Result |
|---|---|
| Refuse the pair in `Config::validate` | Rejected: a cluster that has stored it would not start, and `erasure.deadline=90s` alone would need two more keys. |
| Refuse every change after which a value is limited | Rejected: `archive.durable=false` is an emergency command, and a stored pair would block unrelated changes. |
| A default follows its limit; refuse a change that assigns a limited value, or newly limits a chosen one | Chosen. `policy show` has the effective value, and `status` warns of a chosen value that is limited. |

The check uses the map of the serving node, so two concurrent changes can still form a pair. It is then shown and reported like one from the files.
`policy.upload_delay` above `policy.recall_window` is no such pair: it still applies to a group that is in use.

Tests: `dependent_values.rs` in `tiermem-config`, and `cluster/policy.rs` in `tiermem-node`.
