# Independent test of the LangGraph adapters

A model tested commit 23498351 against servers of f5579644. It read the adapters' source first, and the authors' journal entries only after most runs.

| Run | Result |
|---|---|
| 49 seeds of 25 turns, interrupts, forks, prunes, deletions and copies; five kinds of graph, two savers | 290 copies and 142 refusals, all correct |
| 135 copies with commits of six objects, of which 57 were interrupted, and then repeated | Correct. The first run had four failures, since the checker compared a state with pending writes to one without. |
| 120 races of a copy with a run on its target | No loss. In 7, a run that had read an absent target survived `overwrite=True` as its own branch; the manual now says so. |
| 576 reads of lists and dicts that a thread changes during puts; seven kinds of item, three serializers | All correct; with f5579644, 10 were wrong. |
| 1,500 random filters on 80 items, against a separate evaluator | All equal. `$gt: None` and an operator inside `$contains` match nothing; the manual now says so. |
| 28 deletions of runs in migrated threads, against native ones | `bugs/deleted-answer-resumes-subgraph.md`, and the first limit below |
| Six kinds of change after a real restore, and after a real loss in all shards; each over and under a quota | No rerun missed data with exit code 0. |
| A real loss in the shard of the threads, but not in that of the ledger | ADAPTER-125, also with f5579644 |
| A batch that replaces 4,000 of 8,000 vectors, while one to three processes replace the others | ADAPTER-124: 32 to 96 s, and up to 79 of 100 attempts. With puts of new keys, a similar batch took 1.2 s. |

ADAPTER-124 stays open: items share index pages, on which the batch is conditional. Its deterministic test fails with f5579644 too.

## Old formats

The adapters of formats 1 and 2 each wrote 160 random threads, half of them with skewed clocks. The table classifies the latest checkpoint.

| Threads | Correct, as with f5579644 | Was wrong, now refused | Was correct, now refused | Still wrong |
|---|---|---|---|---|
| Format 1 | 130 | 30 | 0 | 0 |
| Format 1, imported | 130 | 26 | 0 | 4 |
| Format 2 | 160 | 0 | 0 | 0 |
| Format 2, imported | 152 | 0 | 8 | 0 |

No thread without skew is refused.

## The two limits

- **The run ID** was never recorded. A refusal would have to reject every unknown or already deleted run ID, so none is usable. The limit was wider
  than its text: the result of a repeated task stays too.
- **The order of branches** was in the object versions until the rewrite. A refusal is possible, since the thread shows several leaves without an order.
  Among the imported threads of format 1, it would catch the 4 wrong ones, and refuse 38 correct ones, 22 of them without skew. It was not built.

## Not tried

PostgreSQL beyond the existing tests, TTLs, a lossy `shard repair`, a real loss in only the shard of store items, the asynchronous methods, workers of two
releases at once, servers of this build, and node faults during a copy.
