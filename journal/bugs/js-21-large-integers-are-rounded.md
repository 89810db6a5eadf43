# JS-21: integers above 2^53 in attributes were rounded

A model tester stored 64-bit IDs from Python. `JSON.parse` rounded them, so a filter with such an ID selected the objects of another owner.

Attributes and filters now accept a `bigint` of up to 64 bits, which is what the cluster compares exactly, and return each integer beyond 2^53 - 1 as one ([`json.ts`](../../typescript/src/json.ts)).
Node.js 20 has no access to the source text in a reviver, so JSON with 16 consecutive digits takes a second pass. Returning a number whenever it prints the same digits was rejected, because `BigInt` of it is another ID.

`firstOffsets`, `traceLength` and `traceStartOffset` were rounded too. Such a field now throws `LimitExceededError` when it is used. The call does not throw, because its commit has been applied.

The tests are "64-bit integers in attributes" and "a rounded offset of a trace" in `client.test.ts`.
