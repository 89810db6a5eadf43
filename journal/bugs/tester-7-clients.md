# Clients and connectors, at 95fe88a6

The report of a model tester. `python/regressions/bugs.toml` maps its scripts to bug IDs.

Run each script under `run_isolated`. Every variant passed with `--control`. The Claude scripts run the real CLI of SDK 0.2.207
against a mock model on loopback. All clients have the default timeout. Causes come from reading the code.

## 1. The SDK's repair after an outage makes the Claude store hide acknowledged turns

- **Script:** `reimport_after_outage_hides_later_turns.py`. **Wrong answer**, priority 1, new; B2, B3, CA1, CA4.
- **Trigger:** three nodes are down for about 35 s during turn 2, so the SDK drops that batch with a `MirrorErrorMessage`. Turns 3 and 4 are
  acknowledged. The application calls `import_session_to_store`, which the SDK documents as the remedy and as "duplicate-safe". It succeeds.
  `load` then returns the turns in the order 1, 3, 4, 2. The entries are all stored, but the SDK's readers depend on their order.

  | Variant | Result, without an error | `InMemorySessionStore` with the same appends | Showed |
  |---|---|---|---|
  | Default | In a `fork_session_via_store`, the model receives turns 1 and 2, but not 3 and 4. A plain resume is correct. | Correct | 3 of 3 |
  | `--compact`: a `/compact` after the outage | `get_session_messages_from_store` returns turns 1 and 2 in place of 3 and 4. The fork lacks 3 and 4. | Correct | 3 of 3 |
  | `--large`: 6 MB, and the dropped batch is a `/compact` | **A plain resume** lacks turns 3 and 4, which it had before the repair. | Also wrong | 3 of 3 |

  In one further run, a fork with `up_to_message_id` at turn 3 lacked turns 1 and 2, and the messages of one at turn 2 included turn 3.
- **Cause:** `python/tiermem/claude_agent_sdk.py:88`. A repeated `uuid` gets the latest value, but keeps its first index. Only the entries of the
  gap are new, so they go to the end, although the import has appended all entries in the right order.
- **Fix:** in `load`, emit an entry only after its `parentUuid`, or else its `logicalParentUuid`, if the transcript has that one. A subclass with that rule gave
  the correct messages, resume and fork in all three variants (one run ). It also repairs stored sessions.
  Keeping the last index is probably not enough: `InMemorySessionStore`, which has the later copies, fails `--large`, and it resumed at turn 1 after the import of an outdated local file.

## 2. A dropped batch hides the acknowledged turns before it (script for ADAPTER-149)

- **Script:** `dropped_batch_hides_earlier_turns.py`. **Wrong answer**; B1, B3, CA1. Known, but it had no script. 3 of 3.
- **Trigger:** the same outage, without a repair. `get_session_messages_from_store` returns only turn 3. A plain resume has turns 1 and 3.
  New: in a fork, the model also receives only turn 3.
- **Cause:** `claude_agent_sdk.py:67-74` forgets a failed batch, and accepts a later one whose `parentUuid` it lacks. The SDK's readers stop at the missing parent.
  Any store that drops a batch would show it. From the SDK's code: a resumed session has its local file in a temporary directory, so no import can repair it after the disconnect.
- **Fix:** keep the failed batch of each key, and commit it with the next append; the SDK's own retry must replace it. Or let `load` link an entry whose parent is
  missing to the preceding one. Describe `MirrorErrorMessage` in the guide, but advise the import only after find 1 is fixed.

## 3. Values of up to 4 MiB time out while their bytes are moving

- **Script:** `steady_transfer_times_out_on_slow_link.py`. **Hang**, priority 2, new; CL3 ("for a large value it limits the time without progress").
  It uses the Python client; the cause is in the Rust crate below it.
- **Trigger:** a slow or shared link between client and nodes, and no other fault.

  | Variant | Result | Showed |
  |---|---|---|
  | Default: 2 Mbit/s | A read of 5 MB succeeds in 23 s. One of 4 MB is `UnavailableError` ("no reply") after 10 s. | 3 of 3 |
  | `--shared`: 50 readers on 100 Mbit/s | All 50 reads of 5 MB succeed, and **all 50** reads of 4 MB fail. | 2 of 2 |
  | `--upload`: 1 Mbit/s | Puts of 1.8 MB and 3 MB end with `OutcomeUnknownError`, after 10 s and 20 s. | 3 of 3 |

- **Cause:** a node puts up to 4 MiB into the header message (`tiermem-node/src/data/read.rs:40`). In `tiermem-client/src`, `download.rs:46` waits for that whole message, and only
  data parts count as progress (`download.rs:68`, `call.rs:317`). A commit of up to 2 MiB is unary and has no progress (`upload.rs:24`). A larger one records progress
  when a part enters the buffers (`upload.rs:179`), so the buffered rest must leave within one timeout.
- **Fix:** count each received frame of a response as progress of its attempt; `channel.rs:149` already sees them. For uploads, pass the body in small frames, and count those
  that HTTP/2 takes. Or lower both thresholds, and document the minimum rate.

## 4. A follower ends a forwarded call after 10 s, whatever its deadline

- **Script:** `forwarded_call_ignores_longer_deadline.py`. **Promise**, priority 3, new; A11. 3 of 3.
- **Trigger:** a plain gRPC `Read` of 60 MiB with `no_touch` and a deadline of 60 s, from an archive with 4 MB/s. The leader answers in 16 s. A follower answers `UNAVAILABLE`
  after 10.0 s, and says "no reply" of the healthy leader. I found no such limit in api.md, limits.md or overload.md.
- **Cause:** `tiermem-server/src/data_service.rs:140-142` takes the minimum of the deadline and the default timeout of the client. Only `Move` overrides it.
  By the code, searches have the same limit, and so do the clients whenever a node forwards for them.
- **Fix:** use the caller's deadline, with a higher upper bound. Keep 10 s only for a call without a deadline.

## What held

- **Plain gRPC against an exact model,** in three runs of 9 minutes in all: 24,411 commits, 19,820 reads, 4,599 replays of old request IDs, 326 namespace deletions, and exports,
  searches, listings, TTL changes and moves. The calls went to random nodes: unary, pipelined, and streamed with interleaved parts and `new_request_id`, with deadlines from 20 ms.
  Each worker owned its namespace. No answer was wrong, no write applied twice, and no `UNAVAILABLE` or `NOT_LEADER` commit had an effect.
- **The Rust client** in the same runs: 13,740 commits from memory, readers and slow streams, 248 unknown outcomes resolved by their ID, 5,269 reads, 2,740 slow downloads and 2,517 exports. All matched.
- **The faults of those runs:** 38 kills or terminations of one to three nodes, 3 pauses, 14 partitions, 26 periods of resets or dropped replies on client ports, 5 archive outages and 22 split commands.
  One run had TLS, namespace tokens, and a recreated tenant with hidden shard boundaries.
- A Rust client shared by dropped, idle and per-thread Tokio runtimes. An export that is unread for 70 s ends with an error, and not early.
- gRPC: channels idle for 70 s, uploads and downloads with pauses of 22 to 30 s, values just under 64 MiB at each node, and invalid request IDs, tiers and shard IDs.
- Claude store: an import after an outage in the last turn, and the import of an outdated local file, gave correct sessions.


## Leads

All but the last two are only read.

- `QuotaExceededError` and `TierFullError` fail at once, so the SDK drops a Claude batch after 1 s, and finds 1 and 2 would need no long outage.
- A repeated Claude append folds the summary again, while `load` keeps the first index. After a retried rename, the listing and `get_session_info_from_store` may disagree.
- A namespace TTL that ends between the `load` of a resume and its first append leaves a transcript without its start.
- Rust: `SearchBuilder::limit(0)` returns 10 hits. `Snapshot::data` returns empty bytes after `metadata(name)`, like CLIENT-24.
- A commit that only deletes does not create its group, although api.md says that any commit does.
- Rust: a probe on an idle current-thread runtime keeps `is_probing` set, which could block the calls of other runtimes. It did not show in 40 attempts.
- A gzip-compressed gRPC request gets `UNIMPLEMENTED` without `tiermem-error-bin` (one run), so by api.md its outcome is unknown.
- Not tried: subagents through an outage, a live Claude session across a restore, and joins or drains under this load.
