# Changes that are in the history, but not in the product

| Commits | Change | What remains |
|---|---|---|
| bad69db5, f95022b3, 330f56f2 | The switches of the [wave experiments](../design/wave-stalls.md) | Nothing; they only repeat those measurements. |

A merge without their content keeps them reachable, so apply them with `git cherry-pick`.
