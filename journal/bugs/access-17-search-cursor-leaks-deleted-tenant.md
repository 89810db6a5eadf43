# ACCESS-17: `Search` showed a group name of a deleted tenant to its namesake

A model tester found it in 95fe88a6. A request with `shard` returned a shard boundary as its cursor.

**Cause.** That field is for the nodes, but any token could set it, and its cursor had no alias.

**Fix.** A request with `shard` needs the admin role, with which nodes forward.

**Test.** `search_of_a_split_namespace_counts_once_and_reveals_no_shard_boundary`.

**Cost.** None. No client sets the field.
