# SERVER-19: after a change of the value sizes, the DRAM tier took over twice its capacity

Found by a model tester.

## Cause

Blocks of up to 32 KiB come from mimalloc, and larger ones from the C library. Neither returned free memory, or could reuse that of the other.

## Fix

When the resident size exceeds its previous peak by 256 MiB, the prefault thread makes both return their free memory (`allocator/release.rs`). A process of steady size releases nothing.

## Test

`peaks_of_the_two_allocators_do_not_add_up` in `tiermem`.

## Cost

During a release, large allocations wait for `malloc_trim`, and the released memory faults again when it is reused. The effect on latency was not measured.
