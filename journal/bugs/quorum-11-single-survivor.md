# QUORUM-11: a shard with one survivor never resumes

A model tester found it. After `--accept-data-loss` for four voters, the fifth never became the leader.

**Cause.** A candidate evaluated the quorum only when a vote arrived.

**Fix.** It also does so in each tick in which its own vote is durable.

**Test.** `single_survivor_resumes_its_shard`.

**Cost.** None known.
