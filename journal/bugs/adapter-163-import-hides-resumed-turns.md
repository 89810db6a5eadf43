# ADAPTER-163: the import of an older transcript hid the turns of a resumed session

**Found by** a model tester (`clients/import_hides_turns_of_resumed_session`, `clients/import_after_outage_hides_resumed_turns`). A resumed session does not write the local transcript. After its import, the
next resume continued at the old leaf.

**Cause.** `load` put the new entries of an import at the end, and could move its repeated entries without a `uuid` there too. The CLI follows the last `last-prompt` entry.

**Fix.** A batch that repeats an unchanged entry with a `uuid` is an import. Its new entries go into their gap: before the next repeated entry, or else before the first message that follows the last
repeated one. No stored entry moves. Stored data is unchanged, so the fix also covers earlier imports.

**Tests.** `test_import_of_an_older_transcript_keeps_the_latest_leaf`, and five new cases of `test_repetition_in_other_batches_duplicates_no_entry`. Two of its cases accepted a title behind a later
message, and now require the order of the transcript.

**What remains.**

- The summary folds each batch, so it has the title and the last prompt of the import until the next turn. The expected failure is `test_import_of_an_older_transcript_keeps_the_summary`. A fix would keep the
  latest timestamp with the summary, and fold the whole transcript again if a batch is older. That makes an append depend on a read of all records, and was not built.
- The SDK imports 500 entries or 1 MiB at a time. A last batch with only dropped entries equals the next turn of a process that still runs, so it still becomes the latest branch. A model tester
  showed that with the real CLI (`clients/import_in_several_batches_hides_resumed_turns`).

## Fix of both remainders

- The summary has a digest of the last `uuid`. An append that does not continue it folds the whole merged transcript, so a normal turn still reads no record.
- A batch that directly follows an import or a repeated batch continues that import if its timestamps precede the newest stored one. The next turn of a running process has later ones.

The tests are `test_import_of_an_older_transcript_keeps_the_summary` and `test_turn_after_an_import_is_ordered_by_its_time`.
