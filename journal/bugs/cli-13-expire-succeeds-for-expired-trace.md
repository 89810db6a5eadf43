# CLI-13: `expire` succeeded for a trace that had just expired

Found by a model tester. 28 of 1,000 calls of `tiermem expire TRACE none` near the end of the TTL exited with 0, although the trace was gone.

## Cause

The command reads the object, and then commits `ttls`, which skips an absent object. For a value, a condition on its version detects an expiry in between.
A trace had no condition, because each append changes its version.

## Fix

After the commit, the command reads the trace again. It fails if the trace has another TTL, or is absent although the new TTL cannot have ended.
A condition with retries would never succeed on a busy trace, and no condition tests only for existence.

## Test

`python/regressions/user/expire_succeeds_for_expired_trace.py`.

## Cost

One more read of metadata, only for a trace.
