# ADAPTER-91: a compaction can delete the append of a task that its class has started

Found by a model while fixing ADAPTER-84, which identifies such a writer by its instance. With the class's own instance, or a class
without a fixed one, the append looks like transformed output from a task of the class. The expected failure is
`test_rollback_keeps_the_append_of_a_listener_with_the_same_instance`. Separate contexts for `clear_session` and `add_items` would
identify some of these tasks, but the SDK has no hook between the two calls. That was not tried.
