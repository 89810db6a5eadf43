# CLIENT-14: a commit swapped the parts of one stream

Found by a model tester.

## Symptom

Files that were consecutive parts of one stream were stored with each other's bytes. A regression of CLIENT-8.

## Cause

The client sorted the puts by name, and so the reads.

## Fix

Puts keep the caller's order. A first fix still sorted the puts of bytes, which caused CLIENT-15.

## Test

`test_commit_reads_files_in_the_order_of_puts`.

## Cost

A retry must list its files in the same order, as in 86a5a7f.
