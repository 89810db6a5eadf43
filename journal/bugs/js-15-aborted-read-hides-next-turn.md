# JS-15: a run that was aborted during its first read hid the next turn

A model tester delayed the replies to one worker. LangGraph created the input checkpoint after the late reply, so it had the greatest ID, which [JS-11](js-11-aborted-run-hides-next-turn.md) accepted as the latest.

A run that is aborted before its claim now stores nothing. After the claim, the rule of [JS-13](js-13-failed-run-hides-next-turn.md) applies, which uses no ID or clock and has the cost given there.
The test is "a run that is aborted ... its read hides no turn" in `saver-runs.test.ts`.
