# CLIENT-26: `read_many` took ten times its timeout

**Found by** a model tester.

**Cause.** Each read started a timeout of its own.

**Fix.** The Rust client gives each read the rest of one deadline, which also covers Python and TypeScript. The listings of the Claude store send 500 reads in a call.

**Test.** `timeout_covers_all_reads_of_read_many`.

**Cost.** A call that needs longer than its timeout now fails, and has to be divided.
