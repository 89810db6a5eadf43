# ADAPTER-65: a rollback undoes a concurrent pop

Found by a model tester. The rule of ADAPTER-59 was considered and not implemented. A subclass that pops through another instance
without the context makes the same calls as a concurrent writer, so the rule would lose its history. The expected failure is
`test_rollback_keeps_a_concurrent_pop`.
