# API-12: an address of the wrong form gave exit code 1

Found by a model tester. `get bela/trip`, `ls a/b/c` and `rm NAMESPACE` exited with 1, although the manual promises 2 for invalid usage.

## Cause

The commands check the form of an address after the argument parser, which alone gave exit code 2.

## Fix

These checks return `UsageError`, for which `main` exits with 2.

## Test

`address_of_the_wrong_form_is_a_usage_error` in `crates/tiermem/tests/cluster/command_line.rs`.
