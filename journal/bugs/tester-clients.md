# Independent test of the TypeScript package, MCP, the Claude store and certificate reloads

A model read the code and the frameworks' calls of it, and wrote directed tests. They found JS-1 to JS-9 and MCP-1; each has its own file. The same model wrote the fixes.
The random runs below came after the fixes, once each.

| Test | Result |
|---|---|
| 492 random turns, resumes, replays, forks and updates in 41 threads against `MemorySaver`, with three savers, subgraphs, `Send`s, delta channels and the functional API | No difference in any result or history |
| Two Node.js workers and two Claude stores, with killed and paused nodes and workers, splits and moves; then an export, an import and a restore | None of 770 acknowledged turns, 573 store items, 563 session items under 259 compactions, and 1,620 Claude entries was lost or wrong. Six TypeScript calls had an unknown outcome. |
| Ten invalid sets of certificate files, a renewal and a change of the CA, by a swap of symbolic links as in Kubernetes; then three killed nodes | The nodes and the archive served the right certificate each time. |
| Odd names, values of 70 to 80 MiB, worker threads, cancelled appends, and 120 concurrent MCP calls | Right results or clear errors, except for JS-9 and MCP-1 |

Differences from the in-memory classes that remain: a `Buffer` in a list returns as a `Uint8Array` instead of its JSON, a cycle is cut one level later, and the filter `{field: {}}` matches no scalar or absent field.

**Not tried:** the Helm chart, real models, MCP under node faults, network partitions, and a certificate that expires while it is in use.
