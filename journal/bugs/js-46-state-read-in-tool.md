# JS-46: a `getState` in a tool counted as a new run

**Found by** a model tester.

**Cause.** A call with the signal of the ambient config starts no run, but that rule required the `writer` of a node, which a `ToolNode` drops.

**Fix.** A task ID in the ambient config counts too. LangGraph.js 1.0.0, 1.2.9, 1.3.7 and 1.8.3 pass both the ID and the signal to a tool, and give a real run a new signal.

**Test.** "a tool that reads the state with the config of its node" in `saver-runs.test.ts`.

**Cost.** None. By the code, a tool with a signal of its own that passes its node's config is still taken for a run.
