# ADAPTER-85: a rollback restored a session of another namespace

**Found by** a model tester. The clear of an unrelated session with the same ID was undone.

**Cause.** A class with a warm cache had no reader, so the ID alone attributed the clear.

**Fix.** Once a deletion has arrived in the context, calls outside it are ignored for sessions that the compaction has not used and
that are no attribute of the class. The read of ADAPTER-87 also provides a reader.

**Test.** `test_compaction_ignores_the_same_id_in_another_namespace`, seen to fail without the fix.

**Cost.** A replica that is no attribute and is written only outside the context has no log then.
