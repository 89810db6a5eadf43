# CLIENT-30: an abandoned `delete_namespace` was cancelled only in the first shard

**Found by** a model tester. The message from the first shard of a namespace to the second was delayed, and its sender crashed. The client repeated the deletion. The delayed message then deleted a later commit of another client.

**Cause.** A write to a namespace cancelled its predecessors in the first group only, although the first shard had already applied the deletion and passed it on.

**Fix.** The leader repeats a cancellation in the first group of a namespace in each later shard, before it answers. The child of a later split inherits it. There is no new format.

**Test.** The scenario `cancellation_in_the_first_group_reaches_all_shards`.

**Cost.** One log entry in each shard of the namespace, for the first write to a namespace after an abandoned one.
