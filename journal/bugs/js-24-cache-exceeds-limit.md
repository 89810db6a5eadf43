# JS-24: the cache of the saver exceeded cacheBytes

A model tester let a string in the state grow, and the cache retained 24 times `cacheBytes`. Each cached chunk was a view of one whole serialized version of the value, but only the chunk was counted.

An item now gets a buffer of its own when it enters the cache, at the cost of one copy. The test is "a cached chunk does not retain the value" in `saver.test.ts`.
