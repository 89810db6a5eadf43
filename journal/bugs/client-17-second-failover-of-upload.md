# CLIENT-17: an upload is not retried at its second leader failure

**Found by** a model tester. A stream of 1 MiB/s failed when a second leader was killed 12 s after the first.

**Cause.** Only three failed attempts could extend the deadline, and the refused attempts of one election used them up.

**Fix.** An attempt that has read more of the source resets that count. One that ends within 200 ms without doing so does not
count. The replay limit still bounds the attempts.

**Test.** `upload_is_retried_at_a_second_failover_after_the_timeout`, which fails without the fix.
