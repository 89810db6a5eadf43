# Compression

## Problem

Agent memory is mostly JSON and text, and every byte was stored raw. The targets are 1.15x the size of `zstd -3` of each object, on NVMe and in the
archive, and 1.03x the CPU time of a turn with incompressible data. The [manual](../../docs/reference/compression.md) has the figures of the result.
All times are from a loaded machine.

## At the commit or at the upload

Both encodings are in `tiermem-bench/src/compression/placements.rs`, since 5d4c9c1b. The one for the upload joins the small payloads of a group into
frames of 256 KiB. **It ran only there, without I/O, and never in a cluster.** Its commits and local reads would be those of a cluster without compression.

The data is `sonnet-35-new-retail.json` of tau-bench, cut into consecutive objects. The rent is computed for a logical GB over its first year at the default
prices: 62 days with one NVMe copy, and always one in the archive. An upload keeps one of the three raw local copies, so it saves no NVMe space.

| Object | Logical / stored: commit; upload | Compression us: commit; upload | Decompression of one object, us: commit; upload | Cents a month: commit; upload |
|---|---|---|---|---|
| 256 B | 1.55; 7.32 | 6.1; 0.9 | 2.3; 45 | 2.36; 1.67 |
| 1 KiB | 2.24; 9.89 | 11; 2.9 | 4.3; 101 | 1.63; 1.59 |
| 8 KiB | 3.57; 9.48 | 43; 21 | 14; 132 | 1.02; 1.60 |
| 128 KiB | 8.20; 9.50 | 313; 277 | 122; 141 | 0.45; 1.60 |
| 1 MB | 11.81; 11.81 | 1,795; 1,723 | 363; 354 | 0.31; 1.55 |

Without compression the rent is 3.66 cents. With documentation in objects of 1 KiB, the ratios are 1.86 and 3.31, and the rents 1.97 and 2.05 cents.

**The commit wins.** It is cheaper above about 1 KiB, and it alone meets the target on NVMe and saves DRAM and network bytes. A payload also keeps one size and
one checksum on all tiers, so holders, migrations, scrubs, backups and erasure are unchanged. A shared frame would need a size and a checksum for each location.

The price: tiny objects take two to five times the archive space that shared frames would, and the commit also compresses states that are overwritten before any upload.
From the table, a turn of the benchmark's shape with JSON pays about 60 us to compress and 50 us to decompress. No whole turn was measured with such data.

## Frame size and level

The size over that of `zstd -3` of the whole object, for objects of 0.8 to 4 MB. These files chose the parameters. Of them, the manual has only the worst case, the first column.

| Frame, level | Conversations (ratio 17) | Database in JSON (11) | API model in JSON (8.6) | Prose (4.9) | Python (4.0) | Table (3.1) | MB/s |
|---|---|---|---|---|---|---|---|
| 64 KiB, 3 | 2.45 | 1.19 | 1.34 | 1.18 | 1.10 | 1.10 | 343 |
| 128 KiB, 3 | 1.97 | 1.13 | 1.25 | 1.13 | 1.07 | 1.07 | 392 |
| 256 KiB, 3 | 1.68 | 1.09 | 1.19 | **1.11** | **1.05** | **1.05** | 356 |
| 256 KiB, 7 | 1.48 | 0.87 | 1.00 | 1.00 | 0.95 | 0.97 | 105 |
| 1 MiB, 3 | 1.37 | 1.03 | 1.07 | 1.00 | 1.01 | 1.01 | 345 |
| 1 MiB, 7 | **1.15** | **0.79** | **0.87** | 0.88 | 0.91 | 0.93 | 95 |

I expected 128 KiB to suffice. No single row is both small and fast, so the first 256 KiB of a payload decide: if they shrink to a fifth, the payload becomes one frame.
Such data decompresses at 2.8 GB/s against 1 GB/s for text, so a byte range costs about 0.3 to 0.4 ms either way. A range of such an object of up to 1 MiB therefore
decompresses all of it. Level 7 applies only to full payloads, since a shorter value is one frame and equals `zstd -3` anyway.

**The target is missed for the conversations as one value of 4 MB: 1.20**, with level 3 for its last payload. A payload cannot refer to its predecessor, because each is fetched alone.

## Other decisions, by reasoning

- **A sample precedes zstd.** It counts the distinct byte values in windows of 128 bytes, and takes 0.7 us for 8 KiB and 14 us for 1 MB of random bytes (measured).
  It misses repetitions of random bytes, such as one image twice in a value.
- **A saving below an eighth is discarded**, which is at most 1.14x.
- **DRAM holds stored bytes.** Its capacity then counts like that of the other tiers, and uploads copy from it. Each hot read pays the decompression.
- **The frames are standard and have no seek table.** Their headers give both sizes, and a check of erasure finds them in any file by their magic number.
- **`size` stays the stored size**, and the few users of logical sizes changed. Reads are admitted by logical size, which bounds their memory.
- **`fresh_bytes`, `warm_bytes` and `cold_bytes` stay logical**, because programs compare them with `logical_bytes`. Groups and shards count the savings of each home.
- **Index pages are not compressed**, because a search scans them in place.
- **Scripted scenarios run without compression unless they ask for it**, because they fill tiers and links with constant bytes. Seven of 13 simulation seeds and all chaos runs write compressible values.

## What failed

The first version stored the compressed size of a replaced trimmed payload in its chunk row. Six of the first 35 seeds found it, but the model test of the shard did not.
The unit test of replacements now has compressed payloads.

A commit that follows a split was encoded again for the version of the child, which may not have activated version 6. That would have dropped the uncompressed size, and
it would have panicked for search fields. `check_entry_version` now refuses such a commit without effect. It was found by reading, and only a unit test covers it.

## Remaining work

- Shared frames for the tiny objects of cold groups, as a second step at the repack.
- Data from before version 6 stays raw. Converting it needs new payload IDs, as for trimmed payloads.
- Compressible values in `tiermem-bench turn` and `wave`.
