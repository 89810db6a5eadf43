# The undo log of a compaction through a session class

Earlier fixes steered the rollback of the OpenAI Agents SDK by comparing values and group versions, and many caused another bug.
They are replaced by one rule: a compaction deletes no item that is newer than its input unless it has appended that item, and its
rollback puts back what it has deleted.

- An item is its name and object version, so equal values and other objects of the group do not matter.
- The newest item is compared with the input before the first call of the replacement.
- Each commit is logged before it is sent (`_session_undo.py`), and is conditional on the version at which its deletions were checked.
- A pop of a foreign item is refused, and so is a clear while the history is stored. A later clear skips foreign items. If the class has
  read them, its next append must start with them, and they are not stored again.
- The rollback first runs through the class, and then repairs the stored items from the log. It increases the group version first if a
  commit has an unknown outcome, so that this commit cannot apply later.

The argument holds for any class whose calls have the compaction's context. `_session_compaction.py` still needs heuristics for
other calls, and the code has grown by about 230 lines.

## Rejected

- A rollback at the storage level alone leaves caches and mirrors empty, and restores items that a class cannot read if its clear has
  changed a key or an epoch.
- Refusing a first clear that finds the session empty, which the code did before, loses the history of a class that deletes the group
  itself and then calls the base class. The clear of another process looks the same, so the output can now follow it (ADAPTER-60).
- Treating each deletion through another instance outside the context as foreign lost data for a delegating class that creates an
  instance for each write in a thread.

## Results

| Matrix | 86a5a7f | 0880bcf2 | Undo log |
|---|---|---|---|
| A model tester's 820 cases (first two columns from its runs, the second on e6d4874e): wrong | 323 | 92 | 10, all ADAPTER-60 |
| 600 cases of delegating classes with the context: loss, extra items, needless refusal | 240, 15, 0 | 21, 69, 18 | 0, 0, 0 |
| 3,000 cases with a worker task or without the context: the same | 1,200, 75, 0 | 768, 363, 66 | 0, 635, 21 |

The last two rows combine four ways to clear, five to append, encryption, and a concurrent append or an error at three points.
`test_openai_agents_invariant.py` has a matrix of the same kind.

## Cost

Such a compaction reads the whole history twice more, and a rollback up to three times more. In doubt an append stays, so classes
with a worker task or without the context keep extra items more often (ADAPTER-50). A worker task that a failed replacement has
started cannot delete items afterwards, unless it has run the rollback or the failure was a `TiermemError`.

## After ADAPTER-80 to 88

Besides those fixes, three more kinds of append are recognized without the context: envelopes of the output, copies that together
equal the output, and objects that the compaction has read, deleted and written back. Each case was compared with each older build.

| Wrong cases (losses among them) | 86a5a7f | 0880bcf2 | d4c092d2 | Now |
|---|---|---|---|---|
| 5,472 cases of a model tester with caches, buffers and replicas | 1,956 (1,830) | 739 (487) | 455 (176) | 72 (18) |
| The 3,600 cases above | 1,530 (1,440) | 1,305 (789) | 656 (0) | 12 (0) |
| The 820 cases above | 323 | 92 | 10 | 10 |

No case is worse than on d4c092d2. In the 18 losses, the class ignores the error of its own background append. In the other 54
cases, a SQLite mirror gets the history twice.

3 of the 3,600 cases are worse than on 0880bcf2, and 9 than on 86a5a7f (221 and 288 before the three rules). They are refusals that keep
the history. The class writes through a new instance for each call without the context, its `clear_session` writes the first item
back, and its `add_items` pops or rewrites.

With two compacting processes and further tasks or node faults, 2 of about 1,650 sessions had a duplicate, and none a loss. The cause
was not traced. d4c092d2 had 24 of about 820, and 0880bcf2 none of as many.
