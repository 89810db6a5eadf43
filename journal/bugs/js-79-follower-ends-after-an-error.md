# JS-79: a TypeScript follower reported its end after an error

**Found by** a model tester. The guide says to continue the same iterator after an `UnavailableError`.

**Cause.** The follower was a plain generator, and one that has thrown returns `done`. A retry loop thus ended without an error, and missed all later records.

**Fix.** The generator yields the error of a page, and `next` throws it. As in Python, a further call continues at the same position, or repeats a lasting error.

**Test.** "a follower continues after an error" in `watch.test.ts`.
