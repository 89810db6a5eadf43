# CLIENT-18: `write_to` succeeds on a download that has failed

**Found by** a model tester, from reading the code.

**Cause.** After its error, the stream of a Rust `Download` ends, which `write_to` took for the end of the data.

**Fix.** The download keeps its error, and `write_to` returns it.

**Test.** `download_resumes_only_at_the_same_version`, which fails without the fix.
