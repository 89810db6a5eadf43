# COPY-19: an idle client refused its cluster after a second move

- **Found by:** A model tester, with `operations/idle_client_refuses_cluster_after_second_move.py`.
- **Symptom:** A client that had connected in the first boot on copied directories failed with `UNAVAILABLE`.
- **Cause:** A boot with new files or a new address did not store the generation that it served.
- **Fix:** It stores that generation with the flush that lets it serve.
- **Test:** `idle_client_follows_a_move_during_the_first_boot_on_copied_directories` failed in 4 of 6 runs without the fix.
  `idle_client_follows_the_second_move_of_copied_directories` passes without it, because its restart before the move stores the generation.
- **Cost:** One more write of a small row in such a boot.
