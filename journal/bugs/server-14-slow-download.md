# SERVER-14: a slowly read download was reset

- **Found by:** A model tester, with `clients/slowly_read_download_is_reset.py`.
- **Symptom:** A plain gRPC client that read 1 MiB every 35 s got `CANCELLED` or `UNAVAILABLE`.
- **Cause:** A client reads from its flow-control window, and reports that only every few MiB. Two timers of 60 s saw no progress meanwhile.
- **Fix:** Both allow 60 s for each MiB that the stream has sent, from 1 to 10 minutes. The rule for stalled streams under overload and the
  limit for erasure are unchanged. An export keeps 60 s, because it holds a snapshot.
- **Tests:** `timeout_covers_the_bytes_that_the_client_may_have_buffered` and `read_completes_if_its_client_buffers_several_parts`.
  Both failed without the fix.
- **Cost:** Without overload, an abandoned download on an open connection keeps its memory and files for up to 10 minutes. A client that
  reports nothing for longer is still reset, because a node cannot tell it from one that has stopped.
