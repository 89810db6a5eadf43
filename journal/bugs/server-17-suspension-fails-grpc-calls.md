# SERVER-17: under overload, grpcio failed calls with "Too many streams"

**Found by** a model tester: 8 of 1,483 large calls ended with `RESOURCE_EXHAUSTED` and without `tiermem-error-bin`. No release had the bug.

**Cause.** Since c14f52a2, a node suspended a connection by lowering `SETTINGS_MAX_CONCURRENT_STREAMS` to 0. grpcio 1.86 queues calls above its transport, which fails
those that it gets after the new limit. A transparent retry hides that only while the request fits into the retry buffer of 256 KiB.
With a buffer of 16 MiB, none of 41,326 calls failed in this way. With `grpc.enable_retries = 0`, 6,740 of 46,067 did.

**Fix.** The limit of a connection never changes.

**Test.** `clients/overload_fails_grpc_calls_in_client` had 5,930 such errors in 22,206 calls without the fix, and none in 18,371 with it.

**Cost.** A retry storm [slows other tenants more](../design/retry-storm.md#the-removal).
