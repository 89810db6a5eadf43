# Tests of the LangGraph adapters that were replaced

| Old test | It asserted | Rule | Replacement |
|---|---|---|---|
| `test_invalid_input_is_named_and_changes_nothing` of the store | `$in` is refused. | `$in` works. | The same test with `$regex`, and `test_langgraph_filters.py` |
