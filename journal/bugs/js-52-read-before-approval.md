# JS-52: through a wrapper, a read during the first run hid a concurrent turn from the resumed run

**Found by** a model tester. A regression of the fix of JS-47.

**Cause.** A pending call counted as current if nothing had changed since the latest read, which need not be that of the run.

**Fix.** The call gets no view if the session object has seen a change by another writer since its last clear.

**Test.** "keeps a concurrent item through a wrapper after a read" in `session.test.ts`.

**Cost.** If a long-lived object has seen such a change before the run, the compaction of the resumed run is refused too, also in a retry.
