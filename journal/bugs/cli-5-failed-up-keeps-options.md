# CLI-5: a failed `up` stored its invalid options

- **Found by:** A model tester of 95fe88a6.
- **Symptom:** After an impossible `dram.capacity`, or `--nodes 6` with a taken port, the cluster no longer started as before.
- **Cause:** Both files were written before any child had started.
- **Fix:** A failed launch restores the previous configuration. The ports of an added node are checked before the layout is written; the layout is not restored, because that node may have joined.
- **Tests:** `test_failed_start_keeps_the_stored_options`; `user/failed_up_breaks_later_starts`.
- **Cost:** None.
- **Second pass:** A model tester found that `--nodes` and `--credentials` were still stored. The layout is now restored too, except for added nodes that have files.
