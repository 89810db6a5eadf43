# Changes that are in the history, but not in the product

| Commits | Change | What remains |
|---|---|---|
| 6d5883b8..d6db96be | The commit with attached payloads, which [the model](../design/one-round-model.md) describes | Its `journal/design/attached-payloads.md` has the list. No test has run on it together with the own log, the core quorum and search. |
| 45e856ac | A [faster start of all nodes](faster-start-hold.md) | Four scenarios fail with it. |
| bad69db5 | The switches of the [wave experiments](../design/wave-stalls.md) | Nothing; they only repeat those measurements. |

A merge without their content keeps them reachable, so apply them with `git cherry-pick`.
