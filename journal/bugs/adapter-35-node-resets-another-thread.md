# ADAPTER-35: a node could not reset another thread

Found by a model tester.

## Symptom

`get_state`, `delete_thread` and `update_state` with the node's config and another thread ID raised `ConflictError`.

## Cause

These calls shared one context of the calling run, which kept the incarnation of its first read.

## Fix

A read of another thread than the node's own starts a new context if the incarnation has changed. A call that
names a checkpoint which only an old context has seen still uses that, and fails. Treating all such calls as
direct would have unfenced nested runs, which inherit the `stream_writer` if subgraphs are streamed.

## Test

`test_node_resets_another_thread_with_its_own_config`.

## Cost

It depends on `execution_info` of LangGraph's runtime.
