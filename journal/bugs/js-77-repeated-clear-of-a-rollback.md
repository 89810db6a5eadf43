# JS-77: a rollback whose clear was repeated from a timer reverted a concurrent change

**Found by** a model tester (`typescript/retried_rollback_reverts_concurrent_change`). Since the fix of JS-76, a refused compaction through a retrying wrapper reaches the rollback of the SDK.

**Cause.** Only the call stack identified the clear of that rollback. A repetition from a timer has none, so it counted as the confirmation of the application.

**Fix.** While a run has a failed compaction, a clear that directly follows a refusal is refused too. The model tester proposed that rule, and no other tester has tried it.

**Test.** "a rollback whose clear is repeated from a timer deletes no message".

**Cost.** Within the same `withTrace`, the application cannot confirm a refused clear of that object after such a failure. It can outside the trace.
