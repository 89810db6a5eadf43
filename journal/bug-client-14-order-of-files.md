# CLIENT-14: a commit swapped the parts of one stream

Found by a model tester.

## Symptom

Files that were consecutive parts of one stream were stored with each other's bytes. A regression of CLIENT-8.

## Cause

The client sorted the puts by name, and so the reads.

## Fix

It sorts only the puts of bytes. Files follow in the caller's order.

## Test

`test_commit_reads_files_in_the_order_of_puts`.

## Cost

A retry must list its files in the same order, as in 86a5a7f.
