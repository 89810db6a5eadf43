# The search fixes of fa0b2e19

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Tested on 7887914b and 597ddfde (597ddfde). Each find showed on both, and each control passed. The causes
were read in the code; no patched build confirmed them. Paths are under `crates/`, and `search/` stands for
`tiermem-node/src/data/read/search/`. Finds 2 and 3 need `TIERMEM_RELEASED_BINARY` of **95fe88a6**; the default is f5579644.

## 1. Vector searches of a namespace that spans shards still exhaust memory

- `split_namespace_searches_exhaust_memory.py`; crash; L4; a remaining variant of SEARCH-8; plain use under load; 4 of 4
  runs. 95fe88a6 has it too (1 of 1).
- Trigger: 120 photos of 1 MB in 12 shards; 64 callers run `client.search(namespace, vector=...)` with the default limit.
  A node passes 3 GiB, where the script kills it, and no search succeeds. In one run, a second node followed. Without the
  splits, 876 searches succeed, and the peak is 708 MiB. A text search (`--text`) stayed under 900 MiB.
- Cause: `search_shards` keeps the hits of every shard, with their data, until the last shard has answered
  (tiermem-search/src/shards.rs:29), and its caller reserves nothing (tiermem-server/src/data_service/search.rs:36).
  A result of 10 MB thus holds 120 MB. The keys-only path runs only if one response exceeds 64 MiB.
- Fix: truncate `items` to the depth after each shard, and charge them to `call_memory`. Or use `keys_only` whenever the
  candidates exceed a small size.

## 2. During the rolling upgrade, a text search across shards ranks wrongly or fails

- `mixed_releases_swap_term_statistics.py`; wrong answer; S4, U1; regression; plain use during an upgrade; 3 of 3 runs
  had wrong scores, and the two with the final data set had a wrong first hit.
- Trigger: the shards of a namespace have leaders of both releases, and the query is "Łódź trip". Before and after the
  upgrade, the first hit is the one document with "Łódź" (4.399). In between, it is one of 120 with "trip" (0.7 to 1.7).
  There is no error. By the code, any word whose folding changes the order of the terms does it (`ł`, `ø`, `đ`, `ı`).
- With `--japanese` ("すし trip"; 2 of 2 runs), each search failed after 10 s, from the first upgraded node to the last. The client saw
  "no reply from ..." or "the node is overloaded", and never the new message about different releases. By the code,
  other hiragana and Thai queries are affected too. search.md and upgrade.md do not mention it.
- Cause: `TextStatistics.term_object_counts` is indexed by the position in the sorted terms, and only its length is checked
  (tiermem-search/src/query.rs:46). The old terms are `[trip, łodz]`, the new ones `[lodz, trip]`.
- Fix: select the tokenizer and the page format by the cluster version: the old ones until `finalize`. That also removes
  find 3 before `finalize`. At least, refuse at version 6 a search across shards whose old and new terms differ.

## 3. After the upgrade, a search of many archived groups times out

- `outdated_pages_slow_namespace_search.py`; hang; U1, S10; regression; plain use, default archive; 4 of 4 runs.
- Trigger: 95fe88a6 has stored the pages of 200 groups of 70 short notes, and they are in the archive. A namespace search
  takes 1.7 s. After the upgrade, it is `UNAVAILABLE` after 10 s ("the node is overloaded", on an idle cluster).
  With `touch=False`, the retry fails too, and so does the first search after `finalize`; the next takes 1.7 s again.
  With `--touch` (one of the four runs), the first search fails, and the second succeeds.
- Cause: a span whose stored page is unusable is estimated at 1 MiB for each document, up to 8 MiB
  (tiermem-search/src/layout.rs:42), and that is doubled (search/group.rs:37). A window of 48 MiB then has two or three groups
  of a few kB each (search/page_scan.rs:67), and the windows wait for the archive one after the other.
  That the documents must be read is no excuse: without the old pages, the same search takes 1.7 s.
- Elsewhere (only read): the same estimate applies to unreadable pages, and to a span that has lost its page (layout.rs:91).
- Fix: list the documents of such spans first, and size the windows by their real bytes.

## 4. The new tokenizer drops Kangxi radicals and squared words

- `text_search_drops_compatibility_symbols.py`; wrong answer; S4; regression; plain use; 4 of 4 runs, 6 of 6 cases each.
  95fe88a6 finds all six.
- Trigger: a text has Kangxi radicals (U+2F00 to U+2FD5), which look like Chinese characters and often replace them in
  text from PDF files. "人" does not find "⼀個⼈", and "⼤⼭" does not even find itself. "kg" does not find "5 ㎏", nor
  "株式会社" "㍿". Also seen once: "m2" finds "80 m²" in 95fe88a6, and no longer does; that follows from the fix of "Lisbon¹".
- Cause: symbols become spaces before NFKD (tiermem-search/src/tokens.rs:21, :81), and these have the category `So`.
- Fix: put spaces around a symbol instead of replacing it; the second `separate` removes what is still a symbol after NFKD.
  "Acme™" then gives `acme tm`. Do it before format 4 is released.

## SEARCH-18 is not fixed

`python/regressions/search/deleted_embeddings_block_new_dimensions.py` exits with 1 on both builds. The message of fa0b2e19
does not claim it, and no other commit message since 95fe88a6 names it.

## `tokens_ignore_case_accents_and_punctuation` is less strict

Only read. It has all five old inputs and two more, but it now compares `list_query_terms()`, which is a sorted set.

- The old test checked each occurrence. "Straße STRASSE ΟΔΟΣ οδος" now passes if "Straße" or "ΟΔΟΣ" is dropped entirely.
  A word that is not folded still fails it. The loss of the order is harmless.
- The old function served documents and queries. The new test never calls `count_document_tokens`, so it checks neither the
  tokens nor the frequencies of a document. `text_search_finds_exactly_the_words_of_a_text` checks only hit or no hit.
- Fix: also assert `count_document_tokens()` for each case, such as `strasse: 2, οδοσ: 2`.

## What held

- Pages of 95fe88a6, on NVMe and in the archive, in three shards: a rolling upgrade, a rolling rollback, a second upgrade,
  `finalize`, `erase` and a restart, with puts and deletes at each step. All 120 searches (ASCII BM25, and filtered dot
  products) equaled a model. No file had any of the 12 deleted terms that were checked.
- 48 groups with old pages after `finalize`: 995 searches beside 318 moves, commits, 6 backups and 6 kills or pauses. None
  was wrong or failed. After `erase`, no file had any of 181 deleted terms. A restore returned all groups correctly.
- Commits with search fields, with two nodes paused or killed, a third restarting, and a paused leader: none failed, they
  were as fast as plain commits, and each write time was within its call.
- With TLS and a tenant token, six queries over objects of 1.5 MB had the same hits before and after five splits.
- Another tenant's searches took under 0.1 s beside 64 searches that each tokenized 36 MB; that node stayed under 900 MiB.
- Large limits, and 32 or 64 concurrent searches, on NVMe and in the archive, were about as fast as in 95fe88a6.

## Leads

- Hits are fetched from the archive in sequential batches: `limit=5000, touch=False` takes 3 s (7 s with a vector), and
  `limit=20000` times out. 95fe88a6 does the same.
- Of those 64 searches of 36 MB with `touch=False`, none completed in 30 s.
- A page that is dropped in the archive is not stored again until a commit or search after the promotion (only read).
- SEARCH-16 in the keys-only path: `read_hits` fails if a hit has changed (only read).
- A search may keep `search_memory` while a warm copy is down and the archive hangs, because `prepare_fetch` checks only
  `is_only_in_archive` (only read).
- Not tested: wrong clocks, damaged pages, the request quota, ACCESS-17 by raw gRPC, HTTP, MCP and TypeScript.
