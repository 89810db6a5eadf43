"""The command `python -m tiermem.langgraph.migration`; see docs/guide/langgraph-migration.md."""
