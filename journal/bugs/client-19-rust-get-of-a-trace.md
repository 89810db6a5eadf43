# CLIENT-19: in Rust, a trace reads as an empty value

**Found by** a model tester: `get` returned `Some(b"")`.

**Cause.** A selection of objects describes a trace without its records. Only Python and the command line checked the kind.

**Fix.** `get` fails with `InvalidArgument`, and the stream of a `Download` yields that error.

**Test.** `trimmed_trace_keeps_its_offsets_in_reads_and_exports`. Its new assertions were not run without the fix.
