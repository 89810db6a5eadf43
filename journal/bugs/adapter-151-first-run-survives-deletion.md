# ADAPTER-151: a first run with durability `exit` survived the deletion of its thread

**Found by** a check of JS-22 in Python. The run succeeded, and stored the thread after `delete_thread` had returned.

**Cause.** The thread had no fence before the only commit of the run, so the deletion found nothing to delete.

**Fix.** The first read of such a run creates the fence. Other runs commit their input before their first node.

**Tests.** `test_first_run_that_stores_only_on_exit_notices_a_deletion`.

**Cost.** One commit for each such new thread. A crash of that run leaves a group without checkpoints.
