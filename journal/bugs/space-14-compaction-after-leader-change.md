# SPACE-14: compaction pauses after a change of the leader

**Found** in the analysis of SPACE-5, of which it is one cause.

**Causes.** A leader drops the queued requests of the holders with its term, and a holder repeated them only after 15 s. It then selected the sparsest
segments again. If those had changed, they were refused because of the earlier admissions, which nobody repeated and which ended after 60 s.

**Fix.** A holder repeats a request as soon as one of its shards has applied an entry of a new term. It repeats admitted compactions before it selects new ones.

**Test.** `compaction_continues_promptly_after_a_change_of_the_leader` was seen to fail without the fix. The second cause is from the code, and has no test of its own.

**Cost.** After an election, a holder reads up to 16 segment directories again.
