# JS-27: a store search failed at half of its documented size

**Found by** a model tester.

**Cause.** A hit has its value twice, as data and as attributes.

**Fix.** After `LimitExceededError`, the search is repeated without data, and the values are read separately. A changed version repeats it, with the unchanged values cached.

**Test.** "a search returns up to 64 MiB of values" in `store.test.ts`.

**Cost.** Above 32 MiB, a second search and one read for each namespace.
