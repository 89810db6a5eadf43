# ACCESS-21: in a burst of `create_token` calls, many had an unknown outcome

Found by a model tester.

## Cause

Each change sends the whole access table to every node, and nothing limited their number. Calls between the nodes timed out, and their IDs left the log of 128 requests before the retry.
After an expiry, the client issued its next ID at the floor of that log, where it expired again.

## Fix

`CreateToken` and `PutTenant` wait in arrival order for one of 8 turns, for at most three quarters of the timeout that the client now sends. A refusal has no effect, and asks for a pause as long as the wait. An expiry reports the current time.
After a refusal for overload, a client starts no attempt in the last tenth of its timeout, because it might miss the reply. The retry of a refused change has a new ID.

A first attempt used a queue of the admission control. That serves the newest call first, so the oldest ones starved, and their last attempts had an unknown outcome.

## Test

`token_creation_that_cannot_start_has_no_effect` in `tiermem-server`.

## Cost

A node runs 8 such changes at a time.

## Limits

A change still takes time in proportion to the table, so calls beyond that rate fail as `Unavailable`.

## Second part: starved CPUs

**Cause.** An attempt that has lost its reply keeps its request ID, and 128 other changes expire that ID within seconds. Besides, a call with a long timeout was refused after 10 s, and its backoff of up to 160 s then exceeded that timeout.

**Fix.** The hash of the secret identifies the token without the request log. After an expiry, the node reads the committed map. If the token is there, it returns it. Otherwise no attempt can still create one, so it sets
`may_reissue`, and the client continues with a new ID. A call with a timeout waits for three quarters of it.

**Test.** `token_creation_has_a_known_outcome_after_its_request_id_has_expired`. `token_creation_that_cannot_start_has_no_effect` has its burst of 300 calls again.

**Cost.** If a token is revoked before its caller has received it, and 128 further changes precede the retry, that call returns a new token instead of `Conflict`. Other changes of operators that lose their reply during such a burst
can still have an unknown outcome.
