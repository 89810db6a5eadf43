# JS-5: a repeated commit stored a consumed stream as empty

A failed commit consumes its sources. A retry with the same `puts` then succeeded with an empty value, for generators and for Node.js and web streams. One source in two puts was stored once.

A source may now be used in one put; a second use is an `InvalidArgumentError`. The test is "a repeated commit does not store a consumed" in `client.test.ts`.
