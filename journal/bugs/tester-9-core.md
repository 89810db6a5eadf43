# The core at 3da70ed5: searches, memory limits, clocks and the history check

The report of a model tester. Paths are under `crates/`. The causes were read in the code, and the controls agree with them.

## SEARCH-33 | crash | Concurrent vector searches over similar embeddings take a node beyond 2 GiB, because their candidates are charged only after the scan

- **Promise:** L4; overload.md bounds "the rankings and hits of searches" by `call_memory`. A rest of SEARCH-8.
- **Trigger:** plain use. A group has 150,000 documents whose embeddings the quantized codes cannot tell apart: distinct coordinates within one city under `l2`, or equal embeddings. 256 callers of one client
  ask for 10 hits. With names of 400 bytes, a node with the budget of one of 2 GiB went from 720 MiB beyond 2 GiB in 6 s. With 200,000 equal embeddings and names of 200 bytes, it reached 2,849 MiB.
  With 150,000 coordinates and such names it reached 2,028 MiB, and all 704 searches timed out. The control peaks at 817 MiB.
- **Cause:** `Scan::add_vectors` (tiermem-search/src/scan.rs:372) keeps a key with its name for each document whose upper bound reaches the ranking, without a limit. The search charges them only after its last
  page (tiermem-node/src/data/read/search/mod.rs:155). Until then it holds 1 MiB of `call_memory`, so all searches are admitted, and each keeps its candidates while it waits for its next step.
- **95fe88a6:** It has SEARCH-8, and no charge for candidates.
- **Fix to try:** rescore the candidates whenever they exceed a fixed size, between the steps of the scan, which also raises `min_vector_score`. At least charge them after each step in `scan_pages`.
- Script: search/vector_candidates_exhaust_memory (race)

## SEARCH-34 | wrong answer | Text search misses each word that is part of a run of katakana

- **Promise:** S4; search.md: in "scripts without spaces, each pair of adjacent letters is one word, and a query of one letter finds that letter". A rest of SEARCH-9.
- **Trigger:** plain use. Japanese writes compounds of loanwords without spaces. "トマト" (tomato) does not find "ミニトマトが好き", "ホテル" (hotel) not "ホテルフロントで会う", and "コーヒー" (coffee) not "アイスコーヒーが好き".
  The same words in hiragana are found. One probe also missed words in Yi, Bopomofo and Javanese, and "python" in "時々Python", where the iteration mark joins the Latin word.
- **Cause:** UAX 29 keeps a run of katakana in one word, and `is_unspaced_letter` (tiermem-search/src/tokens.rs:66) covers only hiragana and `ComplexContext`. No test or page of the manual names katakana.
- **95fe88a6:** It has the bug too.
- **Fix to try:** in `list_words`, split a run of katakana, with "ー", into letters and bigrams. That needs a new `page::FORMAT_VERSION`, unless format 4 is still unreleased.
- Script: search/text_search_misses_katakana_words (deterministic)

## SEARCH-35 | wrong answer | A streamed put gets the start of its upload as its write time, so it can be older than the value that it replaces, and time filters miss it

- **Promise:** S8; search.md: "The write time of an object is the cluster time of its commit". memory.proto says the same.
- **Trigger:** plain use, with correct clocks. A searchable value is streamed for 12 s. After 8 s, another client puts the same name, and a search returns that value. The upload then replaces it, with a write time
  8 s before that of the replaced version. `written_after` with the time of the first version finds nothing, so a reader that polls for new documents never gets the final one. The error is the duration of the upload, which has no limit.
- **Cause:** `take_from_request` (tiermem-node/src/data/commit/values.rs:89) encodes the fields with `fetch_write_time` when the header arrives, before the data. By the code, all other puts of that commit get
  the same time, and a commit that waits for space or for a quorum is early by that wait.
- **95fe88a6:** It has the bug too.
- **Fix to try:** take the time again before the proposal, and if it is over 1 s later, store the difference as a `Correction::Resolved` of that version. Otherwise document that the time is that of the start of the call.
- Script: search/streamed_put_gets_start_time_of_upload (deterministic)

## SEARCH-36 | hang | Searches with a long `$in` list make the reads, commits and searches of other tenants time out

- **Promise:** L2 and L7; interference.md: "A neighbor that overloads the cluster causes no errors for the victim". A rest of SEARCH-12.
- **Trigger:** plain use, with the default configuration. 200 callers of one client search 1,000 documents with `{"id": {"$in": [...]}}` of 40,000 IDs (230 kB; the limit is 256 KiB). On four busy cores, another tenant
  completed 5 reads of 4 bytes in 25 s, and a read, a commit and a search each timed out after 10 s. In a second run, its calls succeeded after up to 7 s. With one string of the same size in the filter, it completed 683, each within 0.31 s.
- **Cause:** `Query::compile` (tiermem-node/src/data/read/search/mod.rs:85) parses the filter and sorts its operands into a `BTreeSet` (tiermem-search/src/filter.rs, `compile_operator`) on a request worker, outside any share,
  and before the checks of the leadership and of the admission. Each refused attempt and each attempt at a follower pays it again. `search_shards` (tiermem-search/src/shards.rs:23) does the same on the node that merges.
  The attributes of a commit already go through `run_step` above 32 KiB.
- **95fe88a6:** It has the bug too (1 of 1).
- **Fix to try:** find the leader and admit the call first, and compile a filter or a text of over a few KiB in `run_step`. Charge the compiled filter to `call_memory`.
- Script: search/large_filters_block_other_tenants (race)

## SEARCH-37 | hang | Small searches with a high `limit` starve the commits of over 256 KiB of their tenant

- **Promise:** L3 ("bulk work slows down, but never stops"), and L1, by which only more work than a node can do is refused. search.md allows a `limit` of 100,000, which is the way to ask for all matches.
- **Trigger:** plain use, with the default configuration and a machine of 125 GB. 32 callers repeat a search with `limit=100_000` that has one hit among 5,000 short documents. About 550 of them succeed each second,
  but commits of 400 kB to another group hardly ever do: 6 of 7 in three runs timed out after 10 s with "the tenant has used up its share (resource "call_memory")". With `limit=10`, all 55 commits succeed.
- **Cause:** a search reserves 1 KiB for each unit of `offset + limit` before it has seen its group (tiermem-node/src/data/read/search/mod.rs:94), so four such searches fill `call_memory`, and by the code one does on a node of 2 GiB.
  Searches and reads wait in that queue, but a commit uses `admit_now` (tiermem-node/src/data/commit/permit.rs:51), which fails while a waiter takes each released permit. By the code, any lasting queue of
  searches or large reads has that effect.
- **95fe88a6:** It has the bug too (1 of 1).
- **Fix to try:** bound the reservation by the `document_count` of the searched groups. Also give the commits of a tenant a share beside its waiting reads, as `to_stream_flow` does for streams.
- Script: search/high_search_limit_starves_commits (race)

## SEARCH-38 | hang | When the load of small calls rises, the throttle makes searches of a namespace with many small groups time out

- **Promise:** L3; overload.md: the throttle "slows down `bulk` work and searches, but never stops them".
- **Trigger:** plain use, with the default configuration. A namespace has 800 groups with one short note each. Two callers repeat a search of it with `touch=False`, which takes 0.2 to 0.7 s. Then 32 to 64 callers begin to commit and
  read 20 kB. Searches then fail with "the deadline of the call does not cover the queueing delay (resource "search_steps")", while the capacity of that resource is 12 of 1,600. With the same notes in 8 groups, none fails.
  If the load begins between two searches, the node takes it for its baseline, and a search takes 0.5 s under the same rate of small calls, so the CPUs are not the cause. The history check had four such failures of namespace
  searches, and searches of one small group waited up to 6 s in the queue. The machine had a load average of about 100 on 32 cores.
- **Cause:** each group without a cached page takes three steps, however small it is: the layout, the list of its documents and the page (tiermem-node/src/data/read/search/group.rs:173, :259, :301). Under the throttle, steps run one at
  a time, each with a pause of up to 25 ms (tiermem-admission/src/queue.rs:351) that is a multiple of its wall time, thread switches included. A text search without a touch builds each page twice, and a retry keeps nothing.
  By the code, a first search with a touch is as slow, but its retries progress.
- **95fe88a6:** It has the bug too (1 of 1).
- **Fix to try:** open and build the small groups of one window in one step, as `scan_pages` does for scans, or run tiny steps in place, as `decode_fields` does. Compute the pause from the CPU time of a step.
- Script: search/throttle_times_out_namespace_search (race)

## SEARCH-39 | wrong answer | While the correct node of a dispute restarts, two wrong clocks count as agreed, and documents keep their time for good

- **Promise:** S8 and T1. clocks.md and the row of SEARCH-10 let a time stay wrong only if all reachable nodes restart or pause. Here the leader and one follower never do.
- **Trigger:** combined faults. Two nodes are down, and the clocks of the leader and of one follower jump an hour ahead. The fifth node is killed, and starts again after 4 s. Commits that began meanwhile succeed afterwards.
  Up to 13 of 40 documents were still an hour ahead 30 s after all nodes had started, and a time filter missed them. The documents from before the kill were corrected. With a pause of 4 s in place of the kill, all were.
- **Cause:** without a quorum of samples, `record_samples` (tiermem-member/src/cluster_time/state.rs:112) records two equal clocks as undisputed, even directly after a disputed round. `fetch_write_time` returns `Agreed`,
  so the commit has no `disputed_time`, and nothing corrects it.
- **95fe88a6:** It has no correction; this is a rest of SEARCH-10.
- **Fix to try:** treat a time that fewer than three clocks share as disputed, and let a correction use the corrected times of the nodes even if no reading of the commit had that value. Or wait for a round with a quorum, which the commit needs anyway.
- Script: search/two_wrong_clocks_agree_on_write_time (race)

## What held

The load average was 50 to 110 on 32 cores, so no latency was checked. The first two history runs and the first search run used the Python client of 95fe88a6.

- **History check:** five runs with new seeds had 57,589 calls and 12,490 acknowledged commits, and no lost write, wrong read or exit of a node. They had wrong clocks and disputes, power losses that drop unsynced blocks (3), frozen
  and full disks, wiped and rolled-back disks, partitions, joins and drains. One run each had a full tier, TLS with a tenant, and seven nodes in three zones with a restore. In one run, the checker detected each of the 20 injected
  anomalies for which the history had a call. Two runs exited with 1:
  - Four namespace searches timed out in `search_steps`, probably by SEARCH-38.
  - After one clock had jumped an hour ahead in a dispute, 122 idle groups did not sink at a `time_scale` of 200,000. `get_access_time` takes the upper bound on purpose. The repair after 10 minutes was not awaited.
    clocks.md says that such times need three wrong clocks.
- **Searches against brute force:** a new checker compared 1,544 searches with 144,062 hits with a model at the returned version. It covers the three metrics with multiple, zero, tiny and huge embeddings, BM25 across shards, hybrid
  ranks (S5), five filters, offsets, contents and write times. The groups had up to some thousand documents, with overwrites, range deletions and values of over 1 MiB. The three runs had 39 faults (kills, pauses, partitions, full disks,
  power losses, wiped disks, archive outages and disputes), beside splits, moves and erasures. No result differed. That checker was not tested with injected anomalies.
- **Memory,** with the budget of a node of 2 GiB: 1,000 callers with filters of 230 kB took 783 MiB, 64 searches over large attributes 1,237 MiB, and 200 searches of 30,000 groups 654 MiB. Nearly all those calls timed out.

Not checked: a real cgroup limit, approximate searches, S6, S9, most of S7, and the other promises that the report of the history check lists as unchecked, except S5 and parts of L2 to L4.

## Leads

- A search across shards without text returned 80 MB of hits, although the limit is 64 MiB (one run). `search_shards` checks no size after the last shard. A client with a message limit should get a transport error.
- One text search without a touch of 30,000 groups with one note each took 30 s without other calls (one run, on busy CPUs). It has the steps of SEARCH-38.
- One search over 200,000 equal embeddings took 8 s, because it fetches every tied candidate.
- The tokens of a query text of 16 KiB are computed on a request worker too, as in SEARCH-36 (read).
- With SEARCH-31, one wrong clock may outvote the plurality if both correct nodes restart (read).
- A search across shards with text releases its charges, but keeps its open groups, while it waits for a later shard (read).
