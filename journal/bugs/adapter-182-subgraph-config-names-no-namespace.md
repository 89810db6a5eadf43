# ADAPTER-182: with a function as `namespace`, the config of a subgraph named no namespace

**Found by** a model tester. `update_state` and `get_state_history` raised `InvalidArgumentError` for the config that `get_state` had returned for a subgraph. It was never released.

**Cause.** Only the thread ID of that config has the namespace, and LangGraph applies `str` to it, which returned a plain string.

**Fix.** `str` returns that ID itself. TypeScript has no such ID, and needs the fields of the application.

**Test.** `test_config_of_a_subgraph_selects_the_same_namespace`.
