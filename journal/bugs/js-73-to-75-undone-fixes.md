# JS-73 to JS-75: regressions of the second fixes of TypeScript sessions

**Found by** a model tester, who compared 18c63400 with 1ef33200. That commit had fixed parts of [JS-65 to JS-67](js-65-to-67-clears-of-one-writer.md) and of [JS-71 and JS-72](js-71-views-of-other-runs.md).

| Bug | How it showed | Cause |
|---|---|---|
| JS-73 | On a plain session, the summary of a nested run hid the turn of a parallel nested run, or of its caller after a handoff. | The fix of JS-67 extended a view that all those runs share. After a handoff, the caller counted as nested. |
| JS-74 | A wrapper that made its own summary within the runner's `addItems` deleted a message that was appended meanwhile. | The fix of JS-71 assumed that such a wrapper stores the items of the object's last read, which can be that of another request. |
| JS-75 | Through a wrapper, after one failed run, 7 of 8 compactions after a rejection failed, and the other repeated a message. | The fix of JS-72 refused the first one, whose call stayed pending. Later runs got the view of that call. |

**Fix.** 18c63400 is undone in `typescript/src`, except for one rule. Its other parts had regressions too:

- The fix of JS-66 let 6 of 9,000 random scenarios reach JS-72, which were refused before.
- The fix of JS-71 gave no view to a call that the application had stored again, so a trim during an approval failed the run of the only writer.
- From reading: the fix of JS-65 applied the clear of a trimming wrapper in a bundle, where JS-71 would follow in place of a refusal. The intersection of views would repeat items that the oldest view covers.

The remaining rule omits the later items from an append that starts with a copy of the deleted model input. The copy has each of them that the model gets, so the rule only removes duplicates.
Of 6,000 random scenarios, 282 break the invariant on 1ef33200, and 281 of those do now, but no other.

**Tests.** These fail on 18c63400. In `session-runs.test.ts`: "does not hide the turn of a parallel nested run" and "of a caller that has ended after a handoff". In `session-wrappers.test.ts`: "a summary within the runner's append keeps a message that was appended meanwhile",
"after a failed run", and "the application can trim the items before a summary while a run awaits an approval".

**Cost.** JS-65, JS-66, JS-67, JS-71 and JS-72 are as on 1ef33200, except for those duplicates. 409 of the 9,000 scenarios hid, deleted or restored a message there, and 61 on 18c63400. All need a wrapper without `acceptsRunContext`.

**What remains of JS-75.** An abandoned approval leaves a pending call too, with the same effect, also on 1ef33200. That is an expected failure. To try: ignore a pending call whose view is invalid because a compaction has moved it, and refuse instead of moving a candidate's own call.
