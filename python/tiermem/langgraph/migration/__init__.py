"""The command `python -m tiermem.langgraph.migration`; see docs/frameworks.md."""
